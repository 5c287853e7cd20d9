package leadership

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

const (
	// A round trip or a sync time is the median of medianSampleCount samples.
	medianSampleCount = 5
	// A throttled process runs on time for part of each period, so a high quantile of its delays counts.
	schedulingSampleCount = 20
	schedulingQuantile    = 0.9
	sampleLifetime        = 3 * time.Second
)

// Readings are a node's own measurements at one moment.
type Readings struct {
	// SyncCount and SyncDuration are cumulative. PendingSyncDuration is the age of the running sync.
	SyncCount                         uint64
	SyncDuration, PendingSyncDuration time.Duration
	RunQueueDelay                     time.Duration
	CoreCount, CPUUtilization         float64
	// GetSegmentCounts returns the cumulative counts of the TCP segments to a peer.
	GetSegmentCounts func(ids.NodeID) (sentCount, lostCount int64)
	// VoterSets holds the distinct results of ListVoters for the shards in which the node votes.
	VoterSets [][]ids.NodeID
}

// Monitor judges the health of its own node, and remembers its peers' verdicts
// on themselves. It is safe for concurrent use.
type Monitor struct {
	self ids.NodeID
	// published is immutable, so that readers take no lock.
	published atomic.Pointer[assessment]

	mu                      sync.Mutex
	peers                   map[ids.NodeID]*peerSamples
	syncs, schedulingDelays sampleWindow
	lastReadings            Readings
	lastUpdate              time.Duration
	verdict                 verdict
}

type assessment struct {
	view   healthView
	sample *peerpb.HealthSample
	// slowReason is empty unless the node is slow.
	slowReason  string
	probeTarget ids.NodeID
}

type peerSamples struct {
	roundTrips sampleWindow
	loss       lossMeter
	// health is nil for a node of cluster version 1.
	health *nodeHealth
}

// NewMonitor returns a Monitor to which every node is healthy.
func NewMonitor(self ids.NodeID) *Monitor {
	m := &Monitor{self: self, peers: map[ids.NodeID]*peerSamples{}}
	m.published.Store(&assessment{})
	return m
}

// ObserveRoundTrip takes a peer's reply. sample may be nil.
func (m *Monitor) ObserveRoundTrip(node ids.NodeID, roundTrip time.Duration, sample *peerpb.HealthSample, now time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.peers[node] == nil {
		m.peers[node] = &peerSamples{}
	}
	m.peers[node].roundTrips.add(roundTrip, now, medianSampleCount)
	if sample != nil {
		m.peers[node].health = decodeHealth(sample)
	}
}

// ObserveTimerDelay takes the lateness of a timer, which shows a process that
// is throttled or whose machine is busy. Timers must be due at random times.
func (m *Monitor) ObserveTimerDelay(delay time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.schedulingDelays.add(delay, 0, schedulingSampleCount)
}

// Update renews the verdict. The node calls it many times a second.
func (m *Monitor) Update(readings Readings, now time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	elapsed := now - m.lastUpdate
	m.addReadings(readings, elapsed, now)
	next := &assessment{view: m.buildView(readings, now), slowReason: m.published.Load().slowReason}

	by, outperformedCount := slowMargin, 0
	if m.verdict.isSlow {
		by = recoveryMargin
	}
	for _, voters := range readings.VoterSets {
		if next.view.isOutperformed(voters, by) {
			outperformedCount++
		}
	}
	roundTrip, lossRate := next.view.findWorstLink()
	m.verdict.update(outperformedCount > 0 && 2*outperformedCount >= len(readings.VoterSets), elapsed, roundTrip)
	if !m.verdict.isSlow {
		next.slowReason = ""
	} else if next.slowReason == "" {
		next.slowReason = describeSlowness(next.view.nodes[m.self], roundTrip, lossRate)
	}
	next.sample = m.encodeHealth(next.view.nodes[m.self], readings)
	next.probeTarget = next.view.findProbeTarget(readings.VoterSets)
	m.published.Store(next)
}

func (m *Monitor) addReadings(readings Readings, elapsed, now time.Duration) {
	if count := readings.SyncCount - m.lastReadings.SyncCount; count > 0 {
		m.syncs.add((readings.SyncDuration-m.lastReadings.SyncDuration)/time.Duration(count), now, medianSampleCount)
	} else if readings.PendingSyncDuration > elapsed {
		m.syncs.add(readings.PendingSyncDuration, now, medianSampleCount)
	}
	decay := math.Exp2(-float64(elapsed) / float64(lossHalfLife))
	for node, peer := range m.peers {
		if peer.roundTrips.isFresh(now) {
			sentCount, lostCount := readings.GetSegmentCounts(node)
			peer.loss.update(sentCount, lostCount, decay)
		} else {
			delete(m.peers, node)
		}
	}
	m.lastReadings, m.lastUpdate = readings, now
}

func (m *Monitor) buildView(readings Readings, now time.Duration) healthView {
	view := healthView{self: m.self, usedCoreCount: readings.CoreCount * readings.CPUUtilization, nodes: map[ids.NodeID]nodeHealth{}}
	own := nodeHealth{
		schedulingDelay: max(m.schedulingDelays.getQuantile(schedulingQuantile), readings.RunQueueDelay),
		links:           make(map[ids.NodeID]linkHealth, len(m.peers)), isSlow: m.verdict.isSlow,
	}
	if m.syncs.isFresh(now) { // An idle node could not disprove an old sample.
		own.logSync = m.syncs.getQuantile(0.5)
	}
	for node, peer := range m.peers {
		own.links[node] = linkHealth{peer.roundTrips.getQuantile(0.5), peer.loss.segmentCounts}
		if peer.health != nil {
			view.nodes[node] = *peer.health
		}
	}
	view.nodes[m.self] = own
	return view
}

func describeSlowness(own nodeHealth, roundTrip time.Duration, lossRate float64) string {
	// A wait for a core lengthens each round trip twice.
	switch max(2*own.schedulingDelay, own.logSync, roundTrip, getLossPenalty(lossRate)) {
	case 2 * own.schedulingDelay:
		return fmt.Sprintf("it waits %v for a core", own.schedulingDelay.Round(time.Millisecond))
	case own.logSync:
		return fmt.Sprintf("a sync of its log takes %v", own.logSync.Round(time.Millisecond))
	case roundTrip:
		return fmt.Sprintf("its round trips take up to %v", roundTrip.Round(time.Millisecond))
	default:
		return fmt.Sprintf("its connections lose %.1f%% of their packets", 100*lossRate)
	}
}

// encodeHealth reports a rise of a round trip at once, so that a peer does not
// take a slowdown of the whole network for its own.
func (m *Monitor) encodeHealth(own nodeHealth, readings Readings) *peerpb.HealthSample {
	sample := &peerpb.HealthSample{
		LogSyncMicros: encodeDelay(m.syncs.getQuantile(0.5)), SchedulingDelayMicros: encodeDelay(own.schedulingDelay),
		CoreCount: float32(readings.CoreCount), IsSlow: m.verdict.isSlow,
	}
	for _, node := range slices.Sorted(maps.Keys(m.peers)) {
		peer := m.peers[node]
		roundTrip := max(own.links[node].roundTrip, peer.roundTrips.samples[len(peer.roundTrips.samples)-1])
		sample.Links = append(sample.Links, &peerpb.LinkSample{
			NodeId: uint64(node), RoundTripMicros: encodeDelay(roundTrip),
			SentSegmentCount: float32(peer.loss.sent), LostSegmentCount: float32(peer.loss.lost),
		})
	}
	return sample
}

func encodeDelay(delay time.Duration) uint32 {
	return uint32(min(max(delay.Microseconds(), 0), math.MaxUint32))
}

func decodeDelay(micros uint32) time.Duration { return time.Duration(micros) * time.Microsecond }

func decodeHealth(sample *peerpb.HealthSample) *nodeHealth {
	health := &nodeHealth{
		logSync: decodeDelay(sample.LogSyncMicros), schedulingDelay: decodeDelay(sample.SchedulingDelayMicros),
		coreCount: float64(sample.CoreCount), links: make(map[ids.NodeID]linkHealth, len(sample.Links)), isSlow: sample.IsSlow,
	}
	for _, link := range sample.Links {
		counts := segmentCounts{float64(link.SentSegmentCount), float64(link.LostSegmentCount)}
		health.links[ids.NodeID(link.NodeId)] = linkHealth{decodeDelay(link.RoundTripMicros), counts}
	}
	return health
}

// GetSample returns what the node tells its peers. The caller must not change it.
func (m *Monitor) GetSample() *peerpb.HealthSample { return m.published.Load().sample }

// GetProbeTarget returns the peer to which the node should send a stream of empty messages, or zero.
func (m *Monitor) GetProbeTarget() ids.NodeID { return m.published.Load().probeTarget }

// GetSlowReason says why this node is slow, or returns "".
func (m *Monitor) GetSlowReason() string { return m.published.Load().slowReason }

// IsSlow reports whether node, which may be this one, has declared itself slow.
func (m *Monitor) IsSlow(node ids.NodeID) bool {
	if node == m.self {
		return m.GetSlowReason() != ""
	}
	return m.published.Load().view.nodes[node].isSlow
}

// GetLogSyncTime returns how long a sync of node's log takes, or has taken so far. It is zero if unknown.
func (m *Monitor) GetLogSyncTime(node ids.NodeID) time.Duration {
	return m.published.Load().view.nodes[node].logSync
}

// ListVoters returns the nodes of shard's voters, in ascending order.
func ListVoters(shard *pb.Shard) (voters []ids.NodeID) {
	for _, member := range shard.Replicas {
		if member.IsVoter() {
			voters = append(voters, member.NodeID())
		}
	}
	slices.Sort(voters)
	return voters
}
