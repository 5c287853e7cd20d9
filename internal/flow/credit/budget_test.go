package credit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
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
				Source: Source{Sender: ids.NodeID(index)}, InFlightCost: cost, ServedShare: 1, Residence: latency,
				Service: Service{RoundDuration: roundDuration}, SenderWait: time.Second,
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
	sample := Sample{InFlightCost: 100_000, Residence: time.Microsecond, Service: Service{RoundDuration: time.Second}}
	require.Equal(t, reserveCost, budget.GrantCredit(sample, 0))
}

func TestSenderWithLongerWaitGetsLargerShare(t *testing.T) {
	var budget Budget
	credits := map[ids.NodeID]int{}
	for now := time.Duration(0); now < time.Second; now += 10 * time.Millisecond {
		for sender := ids.NodeID(1); sender <= 2; sender++ {
			credits[sender] = budget.GrantCredit(Sample{Source: Source{Sender: sender}, InFlightCost: 1000, SenderWait: time.Duration(sender) * time.Second}, now)
		}
	}
	require.Equal(t, reserveCost/2, credits[1])
	require.Greater(t, credits[2], credits[1]*11/10)
}

func TestShortTimeoutLowersCredit(t *testing.T) {
	sample := Sample{InFlightCost: 6000, ServedShare: 1, Residence: 120 * time.Millisecond, Service: Service{RoundDuration: 30 * time.Millisecond}}
	require.Greater(t, new(Budget).GrantCredit(sample, 0), 6000)
	sample.Timeout = 240 * time.Millisecond
	require.Equal(t, 3000+reserveCost, new(Budget).GrantCredit(sample, 0))
}

// A saturated core's rounds count for less than they take, so every flow's latency exceeds the target.
func TestQuietShardKeepsItsRateBesideAnOverloadedOne(t *testing.T) {
	const latency, senderCount, neededCost = 200 * time.Millisecond, 17, 200
	var budget Budget
	sample := Sample{ServedShare: 1, Residence: latency, Service: Service{RoundDuration: 20 * time.Millisecond}, SenderWait: time.Second}
	quietCost := burstCost
	for now := time.Duration(0); now < 10*latency; now += latency {
		for sender := range ids.NodeID(senderCount) {
			sample.Source, sample.InFlightCost = Source{Sender: sender, Shard: 2}, 300
			budget.GrantCredit(sample, now)
		}
		sample.Source, sample.InFlightCost = Source{Shard: 3}, min(quietCost, neededCost)
		quietCost = budget.GrantCredit(sample, now)
	}
	require.GreaterOrEqual(t, quietCost, neededCost)
	sample.InFlightCost = 2000
	require.Less(t, budget.GrantCredit(sample, 10*latency), 2000, "the shard is no longer quiet")
}

func TestLateRequestsLowerCreditOnlyBesideAQueue(t *testing.T) {
	var budget Budget
	late := Sample{InFlightCost: 3000, LateShare: 1, Residence: time.Millisecond}
	require.Equal(t, 3000+reserveCost, budget.GrantCredit(late, time.Hour))
	budget.GrantCredit(Sample{InFlightCost: 3000, ServedShare: 1, Residence: time.Second}, time.Hour)
	require.Equal(t, reserveCost, budget.GrantCredit(late, time.Hour))
	require.False(t, budget.HasQueue(time.Hour+queueMemory))
}

func TestLastReplyOfSlowBatchRaisesNoCredit(t *testing.T) {
	var budget Budget
	const now, roundDuration = time.Second, 25 * time.Millisecond
	grantCredit := func(class admission.Class, inFlightCost int, latency, now time.Duration) int {
		return budget.GrantCredit(Sample{
			Class: class, InFlightCost: inFlightCost, ServedShare: 1, Residence: latency, Service: Service{RoundDuration: roundDuration},
		}, now)
	}
	const inFlightCost, shortLatency = 2000, 50 * time.Millisecond
	grantCredit(admission.SmallWrites, 500, 300*time.Millisecond, now)
	require.Less(t, grantCredit(admission.SmallWrites, inFlightCost, shortLatency, now+time.Millisecond), inFlightCost)
	require.Greater(t, grantCredit(admission.CheapReads, inFlightCost, shortLatency, now+time.Millisecond), 2*inFlightCost, "another flow")
	require.Greater(t, grantCredit(admission.SmallWrites, inFlightCost, shortLatency, now+roundDuration), 2*inFlightCost, "the next batch")
}
