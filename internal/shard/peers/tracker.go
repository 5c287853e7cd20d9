// Package peers tracks the liveness and the clocks of the nodes that share a
// shard with this one.
//
// Liveness is per node pair, so an idle shard needs no heartbeats of its own.
// It affects only how soon things happen, never what is safe.
package peers

import (
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/rounds"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// Options configures a Tracker.
type Options struct {
	Runtime env.Runtime
	Self    ids.NodeID
	Send    func(ids.NodeID, *peerpb.Ping)
	// Cork, if set, lets the shards that are at work share a round.
	Cork *rounds.Cork
	// OnChange reports that a peer fell silent, returned or restarted.
	OnChange func(ids.NodeID)
	// MaxClusterVersion is the highest that this node's release knows.
	MaxClusterVersion ids.ClusterVersion
	// GetHealth, if set, supplies the sample in each reply. It must not call the Tracker.
	GetHealth func() *peerpb.HealthSample
	// OnRoundTrip, if set, reports each reply. health is nil if the peer sent none.
	OnRoundTrip func(node ids.NodeID, roundTrip time.Duration, health *peerpb.HealthSample)
}

// Tracker is safe for concurrent use.
type Tracker struct {
	Options
	bootID          uint64
	isDraining      atomic.Bool
	isDiskFull      atomic.Bool
	isDiskExhausted atomic.Bool
	// clusterTime is nil until a majority has confirmed one.
	clusterTime atomic.Pointer[clusterTime]
	hybridTime  atomic.Int64

	mu    sync.RWMutex
	peers map[ids.NodeID]*peer
	// transients holds the nodes that share no shard, but were recently watched or sent a carried ping.
	transients map[ids.NodeID]*peer
	// lastTickTime, queueingDelay, baseRoundTrip and campaignCredit are as of the last Tick.
	lastTickTime, queueingDelay, baseRoundTrip, campaignCredit time.Duration
	lastPingTime, nextTimeRequest                              time.Duration
	voterSets                                                  map[string]*voterSet
	rounds                                                     []*round // in order of their start
	// afterUnlock holds the sends and callbacks that must not run under mu.
	afterUnlock []func()
}

type peer struct {
	referenceCount int
	bootID         uint64
	isSuspected    bool
	isPingDue      bool
	// The durations since the last reply and the last ping count calls of Tick, so
	// that a pause of this node does not make it suspect every other.
	silence, sincePing time.Duration
	pingDelay          time.Duration
	// watchedSilence is the part of silence for which a watch has lasted.
	watchedSilence, remainingWatch time.Duration
	exchange
	// clock brackets the wall clock of the last reply, and clusterTime is the last that the peer has reported.
	clock, clusterTime timeBounds
	roundTrips         roundTrips
	isDraining         bool
	isDiskFull         bool
	isDiskExhausted    bool
	// startTime is Runtime.Elapsed when the tracking began.
	startTime time.Duration
	// Until reconnectDeadline, a peer that is suspected for a broken connection may still answer promptly.
	reconnectDeadline time.Duration
	// lastMessageTime is Runtime.Elapsed at the last message of any kind.
	lastMessageTime atomic.Int64
}

func (p *peer) isLive() bool { return !p.isSuspected }

// NewTracker returns a Tracker with no peers.
func NewTracker(options Options) *Tracker {
	return &Tracker{
		Options: options, bootID: options.Runtime.Uint64(), peers: make(map[ids.NodeID]*peer),
		transients: make(map[ids.NodeID]*peer), voterSets: make(map[string]*voterSet),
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
			delete(t.transients, replica.NodeID())
			t.peers[replica.NodeID()] = &peer{isPingDue: true, startTime: t.Runtime.Elapsed()}
			if replica.NodeID() < t.Self {
				t.peers[replica.NodeID()].pingDelay = pingStagger
			}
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

// IsDown reports whether node shares a shard with this one, and is not live.
func (t *Tracker) IsDown(node ids.NodeID) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	p := t.peers[node]
	return p != nil && !p.isLive()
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

// SetDiskExhausted tells the peers, at the next Tick, whether this node refuses entries that add rows.
func (t *Tracker) SetDiskExhausted(isExhausted bool) {
	if t.isDiskExhausted.Swap(isExhausted) != isExhausted {
		t.announce()
	}
}

// IsDiskExhausted reports whether node is another one that is live, and refuses entries that add rows.
func (t *Tracker) IsDiskExhausted(node ids.NodeID) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	p := t.peers[node]
	return p != nil && p.isDiskExhausted && p.isLive()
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
		p.isPingDue = true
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

// RecordMessage notes that node has sent a message, which tells a slow peer from a silent one.
func (t *Tracker) RecordMessage(node ids.NodeID) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if p := t.peers[node]; p != nil {
		p.lastMessageTime.Store(int64(t.Runtime.Elapsed()))
	}
}
