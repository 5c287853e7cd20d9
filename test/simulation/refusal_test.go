package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// A client stays with an overloaded node, so a leader that is cut off must not claim to be one.
func TestIsolatedLeaderRefusesAsUnavailable(t *testing.T) {
	c := NewCluster(t, Options{Seed: *firstSeed, Log: getLogWriter()})
	const key = "p08#refused"
	leader := c.FindLeader(key)
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, c.NewClient().Execute(NewPut(key, "")).Outcome)

	c.Network.Isolate(leader)
	rejectionCounts := map[pb.Failure_Reason]int{}
	// Large values fill the pipeline and then the queue, before the leader steps down.
	for range 200 {
		leader.Send(NewPut(key, string(make([]byte, 128<<10))), func(response *pb.Response) {
			if response.Outcome == pb.Outcome_OUTCOME_REJECTED {
				rejectionCounts[response.Failure.Reason]++
			}
		})
		c.RunFor(3 * time.Millisecond)
	}
	require.Zero(t, rejectionCounts[pb.Failure_REASON_OVERLOADED])
	require.Positive(t, rejectionCounts[pb.Failure_REASON_UNAVAILABLE])
}
