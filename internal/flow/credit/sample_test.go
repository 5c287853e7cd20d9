package credit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runBackloggedFlow returns the credit at which a flow settles. describe completes its sample for a cost in flight.
func runBackloggedFlow(describe func(inFlightCost int) Sample) int {
	var budget Budget
	cost := InitialCost
	for now := time.Duration(0); now < time.Minute; {
		sample := describe(cost)
		sample.InFlightCost, sample.ServedShare, sample.SenderWait = cost, 1, time.Second
		now += sample.getLatency()
		cost = min(budget.GrantCredit(sample, now), 1<<20)
	}
	return cost
}

func TestSlowCommitsRaiseCreditsOnlyWhileCoresAreIdle(t *testing.T) {
	const costPerSecond = 60_000
	measureLatency := func(saturatedCoreCount float64) time.Duration {
		getLatency := func(cost int) time.Duration { return time.Duration(cost) * time.Second / costPerSecond }
		return getLatency(runBackloggedFlow(func(cost int) Sample {
			return Sample{Residence: getLatency(cost), Service: Service{RoundDuration: getLatency(cost) / 2, SaturatedCoreCount: saturatedCoreCount}}
		}))
	}
	require.Greater(t, measureLatency(0), time.Second)
	require.Less(t, measureLatency(1), 100*time.Millisecond)
}

func TestSaturatedNodeWithSlowFollowersGrantsWhatItsCoresCanServe(t *testing.T) {
	for _, coreCount := range []float64{0.5, 2} {
		cost := runBackloggedFlow(func(int) Sample {
			return Sample{Residence: 200 * time.Millisecond, Service: Service{RoundDuration: 100 * time.Millisecond, SaturatedCoreCount: coreCount}}
		})
		require.InEpsilon(t, coreCount*maxCostPerCore, cost, 0.5)
	}
}

func TestShortTimeoutBoundsOnlyTheDelayAboveTheMinimum(t *testing.T) {
	const costPerSecond, roundTrip = 30_000, 40 * time.Millisecond
	cost := runBackloggedFlow(func(cost int) Sample {
		queueDelay := max(time.Duration(cost)*time.Second/costPerSecond-2*roundTrip, 0)
		return Sample{
			Transit: roundTrip, Residence: roundTrip + queueDelay, Timeout: 200 * time.Millisecond,
			Service: Service{RoundDuration: roundTrip + queueDelay, MinDuration: roundTrip},
		}
	})
	latency := time.Duration(cost) * time.Second / costPerSecond
	require.Greater(t, latency, 2*roundTrip, "the node idles")
	require.Less(t, latency, 4*roundTrip)
}
