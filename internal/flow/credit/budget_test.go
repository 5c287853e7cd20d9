package credit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
)

// runBackloggedFlows lets flows that always use their credits take roundCount round trips through a node
// that serves costPerSecond. It returns the last latency, and the fraction of the time that the node is then busy.
func runBackloggedFlows(credits []int, costPerSecond float64, roundDuration time.Duration, roundCount int) (latency time.Duration, utilization float64) {
	var budget Budget
	var now time.Duration
	for range roundCount {
		totalCost := 0
		for _, cost := range credits {
			totalCost += cost
		}
		work := time.Duration(float64(totalCost) / costPerSecond * float64(time.Second))
		latency = max(work, 3*roundDuration)
		utilization = float64(work) / float64(latency)
		for index, cost := range credits {
			now += latency / time.Duration(len(credits))
			credits[index] = budget.GrantCredit(Sample{
				Source: Source{Sender: ids.NodeID(index)}, InFlightCost: cost, ServedShare: 1, Residence: latency, RoundDuration: roundDuration,
			}, now)
		}
	}
	return latency, utilization
}

func TestCreditsKeepNodeBusyWithAShortQueueForAnyNumberOfFlows(t *testing.T) {
	for _, flowCount := range []int{1, 18, 324} {
		t.Run(fmt.Sprint(flowCount), func(t *testing.T) {
			latency, utilization := runBackloggedFlows(slices.Repeat([]int{InitialCost}, flowCount), 50_000, 5*time.Millisecond, 20)
			require.Less(t, latency, 50*time.Millisecond)
			require.InDelta(t, 1, utilization, 0.01)
		})
	}
}

func TestCreditsGrowToFillALongRoundTrip(t *testing.T) {
	_, utilization := runBackloggedFlows([]int{InitialCost}, 60_000, 100*time.Millisecond, 10)
	require.InDelta(t, 1, utilization, 0.01)
}

func TestUnequalCreditsConverge(t *testing.T) {
	credits := []int{1, 100_000}
	runBackloggedFlows(credits, 50_000, 5*time.Millisecond, 20)
	require.InEpsilon(t, credits[0], credits[1], 0.05)
}

func TestRefusalsEarnNoCredit(t *testing.T) {
	var budget Budget
	sample := Sample{InFlightCost: 100_000, Residence: time.Microsecond, RoundDuration: time.Second}
	require.Equal(t, reserveCost, budget.GrantCredit(sample, 0))
}
