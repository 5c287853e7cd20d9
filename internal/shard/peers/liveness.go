package peers

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// A peer is pinged once no message has completed a round trip for pingInterval.
	pingInterval = time.Second
	// WatchedPingInterval is pingInterval for a peer that is watched.
	WatchedPingInterval = 250 * time.Millisecond
	// Of two idle nodes, the one with the higher ID waits pingStagger longer, so that one exchange serves both.
	pingStagger    = 150 * time.Millisecond
	watchDuration  = 150 * time.Millisecond
	silenceTimeout = 2500 * time.Millisecond
	// Each Tick also pings one peer that is suspected, or has never answered, but none more often than each retryInterval.
	retryInterval = 100 * time.Millisecond
	// stoppedTimerTimeout is the time without a Tick from which the node answers no ping.
	stoppedTimerTimeout = 500 * time.Millisecond

	// A node repeats one failed campaign each campaignCost, after a burst worth maxCampaignCredit.
	campaignCost      = 20 * time.Millisecond
	maxCampaignCredit = 5 * time.Second
)

func (t *Tracker) findPeerLocked(node ids.NodeID) *peer {
	if p := t.peers[node]; p != nil {
		return p
	}
	return t.transients[node]
}

func (t *Tracker) findOrAddPeerLocked(node ids.NodeID) *peer {
	if t.findPeerLocked(node) == nil {
		t.transients[node] = &peer{}
	}
	return t.findPeerLocked(node)
}

// Watch makes the silence of node, which need share no shard, show early. It must be called
// at each Tick. It returns for how long the node has been watched without a round trip.
func (t *Tracker) Watch(node ids.NodeID) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.findOrAddPeerLocked(node)
	if p.remainingWatch <= 0 {
		p.watchedSilence = 0
	}
	p.remainingWatch = watchDuration
	return p.watchedSilence
}

// RequestPings makes the next Tick ping the nodes of shard, each in a message of its own.
func (t *Tracker) RequestPings(shard *pb.Shard) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, replica := range shard.Replicas {
		if p := t.peers[replica.NodeID()]; p != nil && p.isLive() {
			p.isPingDue = true
		}
	}
}

// MarkDown suspects node at once, because a connection to it broke.
func (t *Tracker) MarkDown(node ids.NodeID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p := t.peers[node]; p != nil {
		if p.isLive() {
			p.reconnectDeadline = t.Runtime.Elapsed() + promptReplyTimeout
		}
		p.isSuspected, p.isPingDue = true, true
	}
}

// AllowRepeatedCampaign reports whether the node's budget has room for one, and then spends it.
func (t *Tracker) AllowRepeatedCampaign() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.campaignCredit < campaignCost {
		return false
	}
	t.campaignCredit -= campaignCost
	return true
}

func (p *peer) advanceTimers(interval time.Duration) {
	p.silence += interval
	p.sincePing += interval
	p.watchedSilence += interval
	p.remainingWatch -= interval
}

// needsPing waits longer for a peer that is known to be slow, so that slowness causes no packets.
// After a late reply, carried pings postpone none: they cannot show that only entries still queue.
func (p *peer) needsPing(extension time.Duration) bool {
	interval := pingInterval + p.pingDelay + extension/2
	return p.remainingWatch > 0 && min(p.watchedSilence, p.sincePing) >= WatchedPingInterval+extension/2 ||
		p.referenceCount > 0 && (p.isPingDue || p.sincePing >= interval && (p.silence >= interval || p.roundTrips.slowSince != 0))
}

// Tick sends the pings that are due. The caller runs it once each interval.
func (t *Tracker) Tick(interval time.Duration) {
	t.mu.Lock()
	defer t.unlock()
	now := t.Runtime.Elapsed()
	if now/summaryInterval != t.lastTickTime/summaryInterval || t.clusterTime.Load() == nil {
		t.updateClusterTimeLocked(now)
		t.updateQueueingDelayLocked()
	}
	t.lastTickTime, t.campaignCredit = now, min(t.campaignCredit+interval, maxCampaignCredit)

	var due, retries []ids.NodeID
	for _, peers := range []map[ids.NodeID]*peer{t.peers, t.transients} {
		for id, p := range peers {
			p.advanceTimers(interval)
			switch extension := t.getTimeoutExtensionLocked(p); {
			case p.needsPing(extension) || p.roundStart != 0 || p.urgentRequest != nil || p.hasTimedOut(extension):
				due = append(due, id)
			case p.referenceCount == 0 && p.remainingWatch < -silenceTimeout:
				delete(peers, id)
			case p.referenceCount > 0 && (p.isSuspected || p.bootID == 0) && p.sincePing >= retryInterval+extension:
				retries = append(retries, id)
			}
		}
	}
	if len(retries) > 0 {
		oldest := slices.MaxFunc(retries, func(a, b ids.NodeID) int {
			return cmp.Or(cmp.Compare(t.peers[a].sincePing, t.peers[b].sincePing), cmp.Compare(a, b))
		})
		t.peers[oldest].isPingDue, due = true, append(due, oldest)
	}
	slices.Sort(due)
	for _, id := range due {
		t.tickPeerLocked(id, t.findPeerLocked(id))
	}
	t.tickRoundsLocked(now)
}

func (p *peer) hasTimedOut(extension time.Duration) bool {
	return p.referenceCount > 0 && !p.isSuspected && p.silence >= silenceTimeout+extension
}

func (t *Tracker) tickPeerLocked(id ids.NodeID, p *peer) {
	extension := t.getTimeoutExtensionLocked(p)
	if p.hasTimedOut(extension) {
		p.isSuspected = true
		t.runAfterUnlock(func() { t.OnChange(id) })
	}
	switch {
	case p.roundStart != 0:
		t.sendPingLocked(id, p, p.roundStart)
		p.roundStart = 0
	case p.needsPing(extension):
		t.sendPingLocked(id, p, t.stampPingLocked())
	}
	if p.urgentRequest != nil {
		t.sendReplyLocked(id, p)
	}
}
