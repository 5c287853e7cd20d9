package gateway

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/replica"
)

// A client survives a broken link by changing its gateway. Only a lock's own leader resolves it, so a resolution needs
// a second path: if the leader does not answer, another member gets it, and passes it on once. Any node may send a
// resolution any number of times. Prepares and commits are never relayed.

// relayTimeout is the silence, beyond two round trips, after which a resolution leaves a node.
const relayTimeout = 2 * silenceTimeout

func (c *call) isResolution() bool { return c.message.GetResolution() != nil }

// mayForward is false for a call that must go back to the node that has forwarded it.
func (c *call) mayForward() bool { return c.forwarder == 0 || c.mayRelay && c.rejectionCount == 0 }

// isFirstHopResolution reports whether c may go to a member as one to relay.
func isFirstHopResolution(c replica.Call) bool {
	return c.(*call).isResolution() && c.(*call).forwarder == 0
}

// forwardResolutions is forwardCalls for the calls that may be relayed. They bypass the searchLimiter, because none is sent back at once.
func (g *Gateway) forwardResolutions(route *pb.Route, view *replica.View, calls []replica.Call, now time.Duration) []replica.Call {
	rejectionCount := prioritizeRejected(route, calls)
	if view.Leader != 0 && g.forwarder.isSuspect(view.Leader) { // The link may be broken in one direction.
		view = &replica.View{}
	}
	for _, node := range g.listCandidates(route, view, rejectionCount) {
		isLeader := uint64(node) == route.LeaderNodeId || node == view.Leader
		if !isLeader {
			g.forwarder.probeSuspect(ids.NodeID(route.LeaderNodeId), now)
		}
		batches := divideCalls(calls)
		for index := range batches {
			batches[index].mayRelay = !isLeader
		}
		if calls = g.forwarder.sendBatches(node, route, batches); len(calls) == 0 {
			break
		}
	}
	return calls
}

// redirectSilentResolutions dispatches again the resolutions whose node has left its probes unanswered. It is suspect by then.
func (f *forwarder) redirectSilentResolutions() {
	var redirected []replica.Call
	now := f.gateway.Runtime.Elapsed()
	f.abandon(func(pending *forward) bool {
		if !f.isSilent(pending, now+silenceTimeout-relayTimeout-2*f.peers[pending.node].probes.roundTrip) {
			return false
		}
		takenCount := len(redirected)
		for index, element := range pending.calls {
			if c, isPending := element.(*call); isPending && c.isResolution() {
				c.rejectionCount, c.rejectedRoute = c.rejectionCount+1, pending.route
				redirected = append(redirected, pending.takeCall(index))
			}
		}
		return len(redirected) > takenCount && pending.remaining == 0
	})
	f.gateway.waiting.add(redirected, true)
}
