package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/shard/replica"
)

func TestCallWithoutCreditIsCopiedOnlyOnceArrivalsCouldFillThePool(t *testing.T) {
	f, _ := newFixtureWithoutCredit(t)
	isOldestDetached := func() (isDetached bool) {
		f.Tick()
		f.forwarder.flows.queued[0].queue.PopWhile(func(c replica.Call) bool {
			isDetached = c.(*call).isDetached
			return false
		}, f.Elapsed())
		return isDetached
	}
	f.Tick()
	f.RunFor(pollInterval)
	request := newPut(2, "b")
	request.RemainingMs = 10_000
	f.submit(request)
	f.RunFor(minDetachDelay + pollInterval)
	require.False(t, isOldestDetached())
	require.True(t, f.HasStandingBacklog())

	_, limitBytes := f.Queues.GetUsage()
	for range limitBytes / 2 / admission.RequestOverheadBytes {
		f.submit(&pb.Request{Id: 3})
	}
	require.True(t, isOldestDetached())
}
