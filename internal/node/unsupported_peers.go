package node

import (
	"fmt"
	"strings"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/shard/recovery"
)

// NotifyPeerUnsupported implements transport.Handler.
func (n *Node) NotifyPeerUnsupported(peer ids.NodeID, refusal *rpc.UnsupportedReleaseError) {
	n.unsupportedPeers.Store(peer, refusal)
}

// adviseUpgrade adds the upgrade step to the reason of a replica without a leader, if another member is refused for its release.
// That replaces the advice to confirm the disk: the member is not lost, and may hold writes that this node lacks.
func (n *Node) adviseUpgrade(route *pb.Route, reason string) string {
	for _, member := range route.GetShard().GetReplicas() {
		if refusal, isRefused := n.unsupportedPeers.Load(member.NodeID()); isRefused && route.LeaderNodeId == 0 {
			cause, _ := recovery.CutAdvice(reason)
			return strings.TrimPrefix(fmt.Sprintf("%s; %v", cause, refusal), "; ")
		}
	}
	return reason
}
