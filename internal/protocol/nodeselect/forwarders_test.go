package nodeselect

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
)

// A zone is lost, so the client's connections close one by one, and its shard on
// nodes 1 to 3 is slow. Each other node that gets a request has to dial the leader.
func TestSlowShardIsNotDialedByEveryNode(t *testing.T) {
	const nodeCount = 900
	for lostReplicaCount, maxNodeCount := range map[int]int{2: 0, 3: maxForwarderCount} {
		f := newFixture(1, nodeCount)
		for id := uint64(nodeCount - 1); id > 0; id-- {
			f.LearnRoute(newRoute(777, nodeCount-id, "", "", id, id+1, id+2))
			f.dials.planDial(f.getNode(ids.NodeID(id)), 0)
			f.completeDials(0)
		}
		for index := range lostReplicaCount {
			f.MarkFailed(f.getNode(ids.NodeID(1+index)), f.now)
		}
		forwarders := map[ids.NodeID]bool{}
		for lostID := ids.NodeID(4); lostID < nodeCount/3; lostID++ {
			f.MarkFailed(f.getNode(lostID), f.now)
			f.now += 300 * time.Millisecond
			f.TakeDials(f.now)
			for call, count := f.send("a"), 0; call.Node != nil && count < 3; count++ {
				if id := parseID(call.Node); id > 3 {
					forwarders[id] = true
				}
				f.RecordRetry(call, true, f.now)
				f.attempt(call)
			}
		}
		require.LessOrEqual(t, len(forwarders), maxNodeCount, "%d replicas are not connected", lostReplicaCount)
	}
}
