package gateway

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node/relay"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/replica"
)

// attachAdvice counts the calls of a shard that this node leads, and gives its
// advice to those whose senders follow another.
func (g *Gateway) attachAdvice(route *pb.Route, calls []replica.Call) {
	batch := relay.Batch{Shard: route.Shard, Forwarder: calls[0].(*call).forwarder}
	for _, element := range calls {
		if request := element.(*call).request; request.RelayAdviceId != 0 {
			if batch.RequestCount++; request.IsRelayed() {
				batch.RelayedCount++
			}
		}
	}
	if batch.RequestCount == 0 {
		return
	}
	advice := g.Advisor.Advise(batch)
	if advice == nil {
		return
	}
	for _, element := range calls {
		if c := element.(*call); c.request.RelayAdviceId != 0 && c.request.RelayAdviceId != advice.Id {
			c.advice = advice
		}
	}
}

// sendProbe takes the path of forwarded requests, in both directions.
func (g *Gateway) sendProbe(to ids.NodeID, sentAt time.Duration) {
	g.Send(to, &peerpb.Message{Forward: &peerpb.Forward{Probe: &peerpb.ForwardProbe{SentNanos: int64(sentAt)}}})
}

// requestReply sends a probe whose time, being negative, the Advisor ignores.
func (g *Gateway) requestReply(node ids.NodeID) { g.sendProbe(node, -1) }

func (g *Gateway) answerProbe(from ids.NodeID, probe *peerpb.ForwardProbe) {
	g.replies.send(from, &peerpb.ForwardReply{Probe: &peerpb.ForwardProbe{
		SentNanos: probe.SentNanos, NodeId: uint64(g.Self), IsUnfit: !g.CanRelay(), IsAdvising: g.Advisor.CountRelays() > 0,
	}})
}

func (g *Gateway) receiveProbeReply(reply *peerpb.ForwardReply) {
	probe, from := reply.Probe, ids.NodeID(reply.Probe.NodeId)
	g.forwarder.mu.Lock()
	g.forwarder.recordReplyLocked(from, reply)
	g.forwarder.mu.Unlock()
	g.Advisor.ReceiveStatus(from, time.Duration(probe.SentNanos), relay.Status{IsUnfit: probe.IsUnfit, IsAdvising: probe.IsAdvising})
}
