package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/flow/budget"
)

// At a cutover, returned forwards, the parent's backlog and new requests reach a child's queue in any order.
func TestSenderQueueReleasesRequestsInOrderOfArrival(t *testing.T) {
	var expected []unsentRequest
	for arrival := range time.Duration(100) {
		expected = append(expected, unsentRequest{Deadline: Deadline{Arrival: arrival, Timeout: time.Second}})
	}
	for _, batchSize := range []int{1, 7, 50, 100} {
		queue, shuffled := NewSenderQueue[unsentRequest](budget.NewPool(1<<30)), slices.Clone(expected)
		rand.New(rand.NewPCG(1, 2)).Shuffle(len(shuffled), func(a, b int) { shuffled[a], shuffled[b] = shuffled[b], shuffled[a] })
		for batch := range slices.Chunk(shuffled, batchSize) {
			require.Empty(t, queue.Push(batch, time.Millisecond))
		}
		actual, _ := queue.PopWhile(func(unsentRequest) bool { return true }, time.Millisecond)
		require.Equal(t, expected, actual, "batchSize %d", batchSize)
	}
}
