package simulation

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/test/knownbugs"
)

// All checkouts share the bounded counter, and each has an unbounded one of its own.
func TestKnownBugBoundedIncrementBeforeUnboundedOneRunsAlone(t *testing.T) {
	t.Parallel()
	const checkoutCount = 100
	measureDuration := func(isBoundedFirst bool) time.Duration {
		s := newTxnScenario(newScenario(t, 1, []scenarioOption{withHomeShard, withUniformDisks}))
		startTime, answeredCount := s.Elapsed(), 0
		for index := range checkoutCount {
			first, second := NewIncrement(fmt.Sprint("account", index)), newBoundedIncrement(rightPartition, checkoutCount)
			if isBoundedFirst {
				first, second = second, first
			}
			s.other.Send(addOperations(newCheckout("buyer", fmt.Sprint("order", index)), first, second), func(*pb.Response) { answeredCount++ })
		}
		s.WaitUntil("all checkouts are answered", func() bool { return answeredCount == checkoutCount })
		return s.Elapsed() - startTime
	}
	before, after := measureDuration(true), measureDuration(false)
	knownbugs.ExpectFailure(t, "LOAD-57", before > 3*after, fmt.Sprintf("the checkouts took %v with the bounded increment first, and %v with it last", before, after))
}
