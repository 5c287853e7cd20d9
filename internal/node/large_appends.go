package node

import (
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/reshard"
)

// cutoverPausePeriod is how long after a cutover a write can still be one that it has paused.
const cutoverPausePeriod = 2 * time.Second

// mayDelayAppends is false around a cutover. If the leader's link alone is slow, only an election bounds the write pause.
func (n *Node) mayDelayAppends(shard ids.ShardID) bool {
	r := n.replicas.get(shard)
	if r == nil || !n.shared.Host.GetClusterVersion().Allows(ids.FeatureFragments) {
		return false
	}
	record := r.View().Split
	return record == nil || !reshard.IsRunning(record) && n.shared.Peers.ClusterTime().Sub(ids.Timestamp(record.EndTimeMicros)) > cutoverPausePeriod
}

func (n *Node) receiveFragment(from ids.NodeID, fragment *peerpb.Fragment) {
	if message, reply := n.fragmentReceiver.AddFragment(from, fragment, n.shared.Runtime.Elapsed()); message != nil {
		n.Receive(from, []*peerpb.Message{message})
	} else {
		n.sendWithPing(from, &peerpb.Message{FragmentReply: reply})
	}
}
