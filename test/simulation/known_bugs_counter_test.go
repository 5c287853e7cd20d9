package simulation

import (
	"fmt"
	"testing"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/test/knownbugs"
)

func TestKnownBugSecondHotCounterRunsAlone(t *testing.T) {
	t.Parallel()
	duration := measureCheckouts(t, func(int) []*pb.Request {
		return []*pb.Request{newBoundedIncrement(leftPartition, 1000), newBoundedIncrement(rightPartition, 1000)}
	})
	knownbugs.ExpectFailure(t, "LOAD-57", duration > maxCheckoutsDuration, fmt.Sprint("100 checkouts of two counters took ", duration))
}
