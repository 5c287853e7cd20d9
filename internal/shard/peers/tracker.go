// Package peers tracks the liveness and the clocks of the nodes that share a
// shard with this one.
//
// Liveness is per node pair, so an idle shard needs no heartbeats of its own.
// It affects only how soon things happen, never what is safe.
package peers

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

const (
	pingInterval = time.Second
	// retryInterval applies to a peer that is suspected, or has never answered.
	retryInterval = 100 * time.Millisecond
	// silenceTimeout is counted in calls to Tick, so that a pause of this node
	// does not make it suspect every other.
	silenceTimeout = 2500 * time.Millisecond
)

// Options configures a Tracker.
type Options struct {
	Runtime env.Runtime
	Self    ids.NodeID
	Send    func(ids.NodeID, *peerpb.Ping)
	// OnChange reports that a peer fell silent, returned or restarted.
	OnChange func(ids.NodeID)
}

// Tracker is safe for concurrent use.
type Tracker struct {
	Options
	bootID     uint64
	isDraining atomic.Bool
	isDiskFull atomic.Bool
	// clusterOffset is cluster time minus the monotonic clock, if known.
	clusterOffset atomic.Int64

	mu           sync.RWMutex
	peers        map[ids.NodeID]*peer
	lastPingTime time.Duration
	voterSets    map[string]*voterSet
	rounds       []*round // in order of their start
	// afterUnlock holds the sends and callbacks that must not run under mu.
	afterUnlock []func()
}

type peer struct {
	referenceCount int
	bootID         uint64
	silence        time.Duration
	sincePing      time.Duration
	// clockOffset is the wall clock of the last reply minus the local monotonic clock, or zero.
	clockOffset ids.Timestamp
	roundTrips  roundTrips
	isDraining  bool
	isDiskFull  bool
	// startTime is Runtime.Elapsed when the tracking began.
	startTime time.Duration
	// lastMessageTime is Runtime.Elapsed at the last message of any kind.
	lastMessageTime atomic.Int64
}

func (p *peer) isLive() bool { return p.silence < silenceTimeout }

// NewTracker returns a Tracker with no peers.
func NewTracker(options Options) *Tracker {
	return &Tracker{
		Options: options, bootID: options.Runtime.Uint64(), peers: make(map[ids.NodeID]*peer), voterSets: make(map[string]*voterSet),
	}
}

func (t *Tracker) runAfterUnlock(task func()) { t.afterUnlock = append(t.afterUnlock, task) }

func (t *Tracker) unlock() {
	tasks := t.afterUnlock
	t.afterUnlock = nil
	t.mu.Unlock()
	for _, task := range tasks {
		task()
	}
}

// Replace tracks the nodes of next in place of those of previous. Either may be nil.
func (t *Tracker) Replace(previous, next *pb.Shard) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.replaceVoterSetLocked(previous, next)
	for _, replica := range next.GetReplicas() {
		if replica.NodeID() == t.Self {
			continue
		}
		if t.peers[replica.NodeID()] == nil {
			t.peers[replica.NodeID()] = &peer{sincePing: pingInterval, startTime: t.Runtime.Elapsed()}
		}
		t.peers[replica.NodeID()].referenceCount++
	}
	for _, replica := range previous.GetReplicas() {
		if p := t.peers[replica.NodeID()]; p != nil {
			if p.referenceCount--; p.referenceCount == 0 {
				delete(t.peers, replica.NodeID())
			}
		}
	}
}

// IsLive reports whether node is this one or has answered recently.
func (t *Tracker) IsLive(node ids.NodeID) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	p := t.peers[node]
	return node == t.Self || p != nil && p.isLive()
}

// BeginDrain tells the peers, at the next Tick, that this node is about to stop.
func (t *Tracker) BeginDrain() {
	t.isDraining.Store(true)
	t.announce()
}

// SetDiskFull tells the peers, at the next Tick, whether this node refuses client writes.
func (t *Tracker) SetDiskFull(isFull bool) {
	if t.isDiskFull.Swap(isFull) != isFull {
		t.announce()
	}
}

// HasDiskSpace reports whether node is another one that is live, and would accept client writes.
func (t *Tracker) HasDiskSpace(node ids.NodeID) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	p := t.peers[node]
	return p != nil && p.isLive() && !p.isDiskFull
}

func (t *Tracker) announce() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range t.peers {
		p.sincePing = pingInterval
	}
}

// IsDraining reports whether node, which may be this one, is about to stop.
func (t *Tracker) IsDraining(node ids.NodeID) bool {
	if node == t.Self {
		return t.isDraining.Load()
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	p := t.peers[node]
	return p != nil && p.isDraining
}

// Tick sends the pings that are due. The caller runs it once each interval.
func (t *Tracker) Tick(interval time.Duration) {
	var due, suspected []ids.NodeID
	elapsed := t.Runtime.Elapsed()
	t.mu.Lock()
	defer t.unlock()
	for id, p := range t.peers {
		wasLive := p.isLive()
		p.silence += interval
		p.sincePing += interval
		if wasLive && !p.isLive() {
			suspected = append(suspected, id)
		}
		if p.sincePing >= pingInterval || p.sincePing >= retryInterval && (!p.isLive() || p.clockOffset == 0) {
			p.sincePing = 0
			due = append(due, id)
		}
	}
	if len(due) > 0 {
		t.updateClusterOffsetLocked(elapsed)
	}
	sent := t.stampPingLocked()
	slices.Sort(due)
	slices.Sort(suspected)
	for _, id := range due {
		t.sendPingLocked(id, sent)
	}
	for _, id := range suspected {
		t.runAfterUnlock(func() { t.OnChange(id) })
	}
	t.tickRoundsLocked(elapsed)
}

// stampPingLocked returns the monotonic time, and never the same value twice.
func (t *Tracker) stampPingLocked() time.Duration {
	t.lastPingTime = max(t.lastPingTime+1, t.Runtime.Elapsed())
	return t.lastPingTime
}

func (t *Tracker) sendPingLocked(to ids.NodeID, sent time.Duration) {
	ping := &peerpb.Ping{BootId: t.bootID, SentNanos: int64(sent), IsDraining: t.isDraining.Load(), IsDiskFull: t.isDiskFull.Load()}
	t.runAfterUnlock(func() { t.Send(to, ping) })
}

// MarkDown suspects node at once, because a connection to it broke.
func (t *Tracker) MarkDown(node ids.NodeID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p := t.peers[node]; p != nil {
		p.silence, p.sincePing = silenceTimeout, pingInterval
	}
}

// RecordMessage notes that node has sent a message, which tells a slow peer from a silent one.
func (t *Tracker) RecordMessage(node ids.NodeID) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if p := t.peers[node]; p != nil {
		p.lastMessageTime.Store(int64(t.Runtime.Elapsed()))
	}
}

// Receive handles a ping or its reply.
func (t *Tracker) Receive(from ids.NodeID, ping *peerpb.Ping) {
	if !ping.IsReply {
		t.Send(from, &peerpb.Ping{
			BootId: t.bootID, SentNanos: ping.SentNanos, RequesterBootId: ping.BootId,
			IsReply: true, WallMicros: int64(t.Runtime.Now()), IsDraining: t.isDraining.Load(), IsDiskFull: t.isDiskFull.Load(),
		})
	}
	changed := false
	t.mu.Lock()
	switch p := t.peers[from]; {
	case p == nil:
	case !ping.IsReply:
		p.isDraining, p.isDiskFull = ping.IsDraining, ping.IsDiskFull
		// Only a reply shows that both directions work, so ask for one now.
		if !p.isLive() || p.bootID != ping.BootId {
			p.sincePing = pingInterval
		}
	case ping.RequesterBootId == t.bootID:
		wall, sent, received := ids.Timestamp(ping.WallMicros), time.Duration(ping.SentNanos), t.Runtime.Elapsed()
		p.roundTrips.observe(sent, received)
		changed = !p.isLive() || p.bootID != ping.BootId
		p.silence, p.bootID, p.isDraining, p.isDiskFull = 0, ping.BootId, ping.IsDraining, ping.IsDiskFull
		p.clockOffset = wall.Add(-received)
		t.addReadingLocked(from, sent, newReading(wall, sent, received))
	}
	t.unlock()
	if changed {
		t.OnChange(from)
	}
}
