package gateway

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

var isolated = &pb.Failure{Reason: pb.Failure_REASON_UNAVAILABLE, Message: "the node reaches no other replica of the shard"}

// isNewlyIsolated reports whether the last other member of shard has stopped answering within
// holdTimeout. During an election no node serves, so a client cannot tell which one to leave.
// Later the gateway reports it as unreachable, and if the members are down, prompt rejections would only multiply its retries.
func (g *Gateway) isNewlyIsolated(shard *pb.Shard, now time.Duration) bool {
	if g.GetPeerSilence == nil {
		return false
	}
	duration := holdTimeout
	for _, member := range shard.GetReplicas() {
		if member.NodeID() != g.Self {
			duration = min(duration, g.checkSilence(member.NodeID(), now))
		}
	}
	return silenceTimeout < duration && duration < holdTimeout
}

// checkSilence probes a silent peer, which may only be idle, and returns for how long it has stayed silent since.
func (g *Gateway) checkSilence(node ids.NodeID, now time.Duration) time.Duration {
	silence := g.GetPeerSilence(node)
	if silence < 2*silenceTimeout {
		return 0
	}
	g.forwarder.mu.Lock()
	peer := g.forwarder.getPeerLocked(node)
	isDue := peer.silenceProbeTime <= now-silence
	if isDue {
		peer.silenceProbeTime = now
	}
	duration := now - peer.silenceProbeTime
	g.forwarder.mu.Unlock()
	if isDue {
		g.requestReply(node)
	}
	return duration
}
