package nodeselect

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/readspread"
)

func TestReadsOfBusyShardGoToTheLeastLoadedVoter(t *testing.T) {
	const readCount = 300
	f := newFixture(1, 1, 2, 3)
	f.LearnRoute(newRoute(2, 1, "", "", 1, 2, 3))
	for _, member := range f.Routes.Get(2).Shard.Replicas {
		member.Role = pb.Replica_ROLE_VOTER
	}
	countReads := func(isBusy bool, silent ids.NodeID) map[ids.NodeID]int {
		counts := map[ids.NodeID]int{}
		for range readCount {
			call := f.send("a")
			node := parseID(call.Node)
			require.Equal(t, node != 1, call.Request.ToFollower)
			if counts[node]++; node != silent {
				f.RecordResponse(call.Node, call, &pb.Response{Id: 1, Outcome: pb.Outcome_OUTCOME_APPLIED, SpreadReads: isBusy}, f.now)
			}
		}
		return counts
	}
	require.Equal(t, readCount, countReads(false, 0)[1])
	counts := countReads(true, 0)
	require.Greater(t, min(counts[1], counts[2], counts[3]), readCount/4)
	require.Equal(t, 1, countReads(true, 3)[3])

	for _, request := range []*pb.Request{
		{Scan: &pb.ScanRequest{}}, // Only gets were reported.
		{Get: &pb.BatchGetRequest{Keys: [][]byte{[]byte("a")}, SnapshotId: 1}},
	} {
		for range 3 {
			require.EqualValues(t, 1, parseID(f.attempt(&Call{Request: request}).Node))
		}
	}
	f.now += readspread.Duration
	require.Equal(t, readCount, countReads(false, 0)[1])
}
