package peers

import (
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// carriedPingInterval is the least time between two requests that other messages carry to one peer.
const carriedPingInterval = 50 * time.Millisecond

// exchange is the state of the pings between this node and a peer. A ping holds a
// request, a reply or both. Any message can carry one, so a peer with traffic needs no others.
type exchange struct {
	// request is the peer's latest whose reply waits for a message to carry it, and
	// urgentRequest one whose reply waits for the next Tick. Either may be nil.
	request, urgentRequest *pingRequest
	// roundStart, if set, is the stamp of a round that waits for a message to carry its request.
	roundStart time.Duration
	// lastStamp is that of the latest request to the peer.
	lastStamp time.Duration
	// answeredStamp is that of the latest request that the peer has answered.
	answeredStamp time.Duration
}

type pingRequest struct {
	bootID  uint64
	stamp   int64
	arrival time.Duration
}

// stampPingLocked returns the monotonic time, and never the same value twice.
func (t *Tracker) stampPingLocked() time.Duration {
	t.lastPingTime = max(t.lastPingTime+1, t.Runtime.Elapsed())
	return t.lastPingTime
}

// takeRequest returns the request to which the next message replies, or nil. An old one would prove no life.
func (e *exchange) takeRequest(now time.Duration) *pingRequest {
	request := e.request
	if e.request = nil; request != nil && now-request.arrival >= silenceTimeout {
		return nil
	}
	return request
}

func (t *Tracker) newRequest(stamp time.Duration) *peerpb.Ping {
	return &peerpb.Ping{
		BootId: t.bootID, SentNanos: int64(stamp), MaxClusterVersion: uint32(t.MaxClusterVersion),
		IsDraining: t.isDraining.Load(), IsDiskFull: t.isDiskFull.Load(), IsDiskExhausted: t.isDiskExhausted.Load(),
	}
}

// newPing returns the reply to request unless that is nil, and a request unless stamp is zero.
func (t *Tracker) newPing(p *peer, request *pingRequest, stamp time.Duration) *peerpb.Ping {
	ping := t.newRequest(stamp)
	if p.lastStamp = max(p.lastStamp, stamp); request == nil {
		return ping
	}
	ping.IsReply, ping.RequesterBootId, ping.SentNanos, ping.RequestNanos = true, request.bootID, request.stamp, int64(stamp)
	ping.WallMicros, ping.HeldNanos = int64(t.Runtime.Now()), int64(t.Runtime.Elapsed()-request.arrival)
	ping.RestoresConflictValues = true
	if t.GetHealth != nil {
		ping.Health = t.GetHealth()
	}
	return ping
}

// sendPingLocked sends a request, in a message of its own, that the peer answers at once.
func (t *Tracker) sendPingLocked(to ids.NodeID, p *peer, stamp time.Duration) {
	ping := t.newPing(p, p.takeRequest(stamp), stamp)
	ping.NeedsReply, p.sincePing, p.isPingDue = true, 0, false
	t.runAfterUnlock(func() { t.Send(to, ping) })
}

// sendConfirmationPingLocked is sendPingLocked, but postpones no other ping: only carried ones measure the queue of entries.
func (t *Tracker) sendConfirmationPingLocked(to ids.NodeID, stamp time.Duration) {
	ping := t.newRequest(stamp)
	t.runAfterUnlock(func() { t.Send(to, ping) })
}

// SendPing pings node at once, and returns the stamp for HasAnsweredSince.
func (t *Tracker) SendPing(node ids.NodeID) (stamp time.Duration) {
	t.mu.Lock()
	defer t.unlock()
	stamp = t.stampPingLocked()
	t.sendPingLocked(node, t.findOrAddPeerLocked(node), stamp)
	return stamp
}

// HasAnsweredSince reports whether node has answered the ping with stamp, or a later one.
func (t *Tracker) HasAnsweredSince(node ids.NodeID, stamp time.Duration) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	p := t.peers[node]
	return p != nil && p.answeredStamp >= stamp
}

// sendReplyLocked adds a request, so that the peer's next ping completes a round trip for this node too,
// unless the peer is live and has just had one.
func (t *Tracker) sendReplyLocked(to ids.NodeID, p *peer) {
	var stamp time.Duration
	if p.isSuspected || p.bootID != p.urgentRequest.bootID || t.Runtime.Elapsed()-p.lastStamp >= carriedPingInterval {
		stamp = t.stampPingLocked()
	}
	ping := t.newPing(p, p.urgentRequest, stamp)
	t.addClusterTime(ping)
	p.urgentRequest = nil
	t.runAfterUnlock(func() { t.Send(to, ping) })
}

// TakeCarriedPing returns the ping that a message about to be sent to node must carry, or nil.
func (t *Tracker) TakeCarriedPing(node ids.NodeID) *peerpb.Ping {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.findPeerLocked(node)
	if p == nil {
		return nil
	}
	now := t.Runtime.Elapsed()
	stamp, request := p.roundStart, p.takeRequest(now)
	if p.roundStart = 0; stamp == 0 && now-p.lastStamp >= carriedPingInterval {
		stamp = t.stampPingLocked()
	}
	if stamp == 0 && request == nil {
		return nil
	}
	return t.newPing(p, request, stamp)
}

// Receive handles a ping that came in a message of its own.
func (t *Tracker) Receive(from ids.NodeID, ping *peerpb.Ping) { t.receive(from, ping, false) }

// ReceiveCarried handles a ping that another message carried.
func (t *Tracker) ReceiveCarried(from ids.NodeID, ping *peerpb.Ping) { t.receive(from, ping, true) }

func (t *Tracker) receive(from ids.NodeID, ping *peerpb.Ping, isCarried bool) {
	t.mu.Lock()
	defer t.unlock()
	p, now := t.findOrAddPeerLocked(from), t.Runtime.Elapsed()
	p.isDiskExhausted = ping.IsDiskExhausted
	p.isDraining, p.isDiskFull = ping.IsDraining, ping.IsDiskFull
	request, needsReply := pingRequest{bootID: ping.BootId, stamp: ping.SentNanos, arrival: now}, !isCarried
	if ping.IsReply {
		request.stamp, needsReply = ping.RequestNanos, ping.NeedsReply
		if ping.RequesterBootId == t.bootID {
			t.receiveReplyLocked(from, p, ping, isCarried)
		}
	}
	// Only a reply shows that both directions work, so ask for one now.
	p.isPingDue = p.isPingDue || needsReply && (p.isSuspected || p.bootID != ping.BootId)
	switch {
	case request.stamp == 0:
	case !needsReply:
		p.request = &request
	default:
		// A node whose timers have stopped must not pass for live.
		if p.urgentRequest = &request; now-t.lastTickTime < stoppedTimerTimeout {
			t.sendReplyLocked(from, p)
		}
	}
}

func (t *Tracker) receiveReplyLocked(from ids.NodeID, p *peer, ping *peerpb.Ping, isCarried bool) {
	wall, sent, received := ids.Timestamp(ping.WallMicros), time.Duration(ping.SentNanos), t.Runtime.Elapsed()
	roundTrip := max(received-sent-time.Duration(ping.HeldNanos), 0)
	p.roundTrips.observeReply(roundTrip, received, isCarried)
	// The averages and medians of round trips count samples. At the rate of confirmations, they would follow every burst.
	if index, found := t.findRoundLocked(sent); !found || !t.rounds[index].isConfirmation {
		p.roundTrips.addSample(received-roundTrip, received)
		if t.OnRoundTrip != nil {
			t.runAfterUnlock(func() { t.OnRoundTrip(from, roundTrip, ping.Health) })
		}
	}
	if p.referenceCount > 0 && (p.isSuspected || p.bootID != ping.BootId) {
		t.runAfterUnlock(func() { t.OnChange(from) })
	}
	p.isSuspected, p.silence, p.watchedSilence, p.bootID = false, 0, 0, ping.BootId
	p.clock = newReading(wall, received-roundTrip, received)
	t.adoptClusterTimeLocked(p, ping, received-roundTrip, received)
	p.answeredStamp = max(p.answeredStamp, sent)
	t.addReadingLocked(from, sent, newReading(wall, sent, received))
}
