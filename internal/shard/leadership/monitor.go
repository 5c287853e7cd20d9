package leadership

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/signals"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

const (
	// A round trip or a sync time is the median of medianSampleCount samples.
	medianSampleCount = 5
	// A throttled process runs on time for part of each period, so a high quantile of its delays counts.
	schedulingSampleCount = 12
	schedulingQuantile    = 0.85
	sampleLifetime        = 3 * time.Second
	syncSampleLifetime    = 100 * time.Millisecond
	// A slow node keeps its first reason, whose duration may be that of a sync that then runs for hungSyncTimeout.
	hungSyncTimeout = 5 * time.Second
)

// Readings are a node's own measurements at one moment.
type Readings struct {
	// SyncCount and SyncDuration are cumulative. PendingSyncDuration is the age of the running sync.
	SyncCount                         uint64
	SyncDuration, PendingSyncDuration time.Duration
	// ReadProbe answers Monitor.GetReadProbeRequest.
	ReadProbe diskio.ReadProbeResult
	// IsCatchingUp means that the syncs hold a learner's backlog, and so say nothing about the disk.
	IsCatchingUp              bool
	RunQueueDelay             time.Duration
	CoreCount, CPUUtilization float64
	// AvailableCoreCount is signals.Resources.AvailableCPUShare of CoreCount.
	AvailableCoreCount float64
	// UncommittedBytes is the size of the entries that the node's leaders are replicating.
	UncommittedBytes int
	// GetSegmentCounts returns the cumulative counts of the TCP segments to a peer.
	GetSegmentCounts func(ids.NodeID) (sentCount, lostCount int64)
	// VoterSets holds the distinct, ascending lists of voters of the shards in which the node votes.
	VoterSets [][]ids.NodeID
}

// Monitor judges the health of its own node, and remembers its peers' verdicts
// on themselves. It is safe for concurrent use.
type Monitor struct {
	self ids.NodeID
	// published is immutable, so that readers take no lock.
	published   atomic.Pointer[assessment]
	delayMeters sync.Map // ids.NodeID to *delayMeter

	mu                      sync.Mutex
	peers                   map[ids.NodeID]*peerSamples
	syncs, schedulingDelays sampleWindow
	lastReadings            Readings
	lastUpdate              time.Duration
	verdict                 verdict
	starvation              starvationDetector
	reads                   slowReadDetector
	losses                  lossyPeerDetector
	congestion              congestionDetector
	// reportsValidFrom is when the node next adopts its peers' verdict that it is congested.
	reportsValidFrom time.Duration
}

type assessment struct {
	view   healthView
	sample *peerpb.HealthSample
	// slowReason is empty unless the node is slow.
	slowReason                            string
	probeTarget                           ids.NodeID
	urgentPeers                           []ids.NodeID
	lossyPeers, congestedPeers            []ids.NodeID
	verdict                               verdict
	isStarved, hasSlowReads, hasHungReads bool
	readProbeRequest                      diskio.ReadProbeRequest
}

type peerSamples struct {
	roundTrips sampleWindow
	// previousReplyTime stands for the start of the latest round trip, whose reply the peer may have held for long.
	previousReplyTime time.Duration
	loss              lossMeter
	// health is nil until the peer has sent a sample.
	health *nodeHealth
}

// NewMonitor returns a Monitor to which every node is healthy.
func NewMonitor(self ids.NodeID) *Monitor {
	m := &Monitor{self: self, peers: map[ids.NodeID]*peerSamples{}, losses: lossyPeerDetector{}}
	m.congestion.onsets = map[ids.NodeID]messageDelay{}
	m.published.Store(&assessment{})
	return m
}

// ObserveRoundTrip takes a peer's reply. sample may be nil.
func (m *Monitor) ObserveRoundTrip(node ids.NodeID, roundTrip time.Duration, sample *peerpb.HealthSample, now time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	peer := m.peers[node]
	if peer == nil {
		peer = &peerSamples{}
		m.peers[node] = peer
	}
	peer.previousReplyTime = peer.roundTrips.lastTime
	peer.roundTrips.add(roundTrip, now, medianSampleCount)
	if sample != nil {
		peer.health = decodeHealth(sample, now-roundTrip/2)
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

	by := slowMargin
	if m.verdict.isSlow {
		by = recoveryMargin
	}
	isSuspect := next.view.isMostlyOutperformed(readings.VoterSets, by)
	recentView := m.buildConfirmingView(next.view)
	if elapsed > minCongestedDelay { // The peers may take this pause for a stalled link.
		m.reportsValidFrom = now + congestionLifetime + sampleLifetime
	}
	isCongested := now >= m.reportsValidFrom && next.view.isReportedCongested(readings.VoterSets)
	m.verdict.observeQueue(isCongested || isSuspect, readings.UncommittedBytes, next.view.findShortestRoundTrip(readings.VoterSets), now)
	m.verdict.update(isCongested || isSuspect, isCongested || isSuspect && recentView.isMostlyOutperformed(readings.VoterSets, by), elapsed, now)
	m.starvation.update(&next.view, readings, elapsed, now)
	readPeers := m.reads.update(&next.view, readings, elapsed, now)
	next.hasSlowReads, next.hasHungReads, next.readProbeRequest = m.reads.verdict.isSlow, readings.ReadProbe.IsHung, m.reads.request
	switch next.isStarved = m.starvation.isStarved; {
	case !m.hasSlowVerdict():
		next.slowReason = ""
	case next.hasSlowReads && next.hasHungReads:
		next.slowReason = "reads of its disk have hung"
	case m.verdict.isSlow && readings.PendingSyncDuration >= hungSyncTimeout:
		next.slowReason = "a sync of its log has hung"
	case next.slowReason != "":
	case next.hasSlowReads:
		next.slowReason = fmt.Sprintf("a read of its disk takes %v", readings.ReadProbe.Duration.Round(time.Millisecond))
	case !m.verdict.isSlow:
		next.slowReason = fmt.Sprintf("it gets %.1f of its %g cores, and a majority needs it", readings.AvailableCoreCount, readings.CoreCount)
	case isCongested:
		next.slowReason = "its messages reach its peers late"
	default:
		next.slowReason = next.view.describeSlowness()
	}
	next.congestedPeers, next.urgentPeers = m.congestion.update(&next.view, readings.VoterSets, now)
	next.sample = m.encodeHealth(next.view.nodes[m.self], next.congestedPeers, now)
	next.sample.IsSuspect, next.verdict = isSuspect, m.verdict
	next.probeTarget = next.view.findProbeTarget(readings.VoterSets)
	next.urgentPeers = slices.Concat(next.urgentPeers, next.view.listUrgentPeers(readings.VoterSets), readPeers)
	next.lossyPeers = m.losses.update(m.self, readings, now)
	m.published.Store(next)
}

func (m *Monitor) hasSlowVerdict() bool {
	return m.verdict.isSlow || m.starvation.verdict.isSlow || m.reads.verdict.isSlow
}

func (m *Monitor) addReadings(readings Readings, elapsed, now time.Duration) {
	if count := readings.SyncCount - m.lastReadings.SyncCount; count > 0 && !readings.IsCatchingUp {
		m.syncs.add((readings.SyncDuration-m.lastReadings.SyncDuration)/time.Duration(count), now, medianSampleCount)
	} else if readings.PendingSyncDuration > elapsed && !readings.IsCatchingUp {
		m.syncs.add(readings.PendingSyncDuration, now, medianSampleCount)
	}
	for node, peer := range m.peers {
		if now-peer.roundTrips.lastTime < sampleLifetime || m.getMessageDelay(node).getRecent(now) >= minLateDelay {
			sentCount, lostCount := readings.GetSegmentCounts(node)
			peer.loss.update(sentCount, lostCount, elapsed)
		} else {
			delete(m.peers, node)
		}
	}
	m.lastReadings, m.lastUpdate = readings, now
}

func (m *Monitor) buildView(readings Readings, now time.Duration) healthView {
	view := healthView{
		self: m.self, usedCoreCount: readings.CoreCount * readings.CPUUtilization, runQueueDelay: readings.RunQueueDelay,
		nodes: map[ids.NodeID]nodeHealth{},
	}
	own := nodeHealth{
		schedulingDelay: m.schedulingDelays.getQuantile(schedulingQuantile), coreCount: readings.CoreCount, availableCoreCount: readings.AvailableCoreCount,
		links: make(map[ids.NodeID]linkHealth, len(m.peers)), isSlow: m.verdict.isSlow, readTime: readings.ReadProbe.Duration,
	}
	if now-m.syncs.lastTime < syncSampleLifetime { // An idle node could not disprove an old sample.
		own.logSync = m.syncs.getQuantile(0.5)
	}
	maxTimerDelay := m.schedulingDelays.getQuantile(1)
	if maxTimerDelay < minLateDelay {
		maxTimerDelay = 0
	}
	for node, peer := range m.peers {
		latest, delay := peer.roundTrips.getLatest(), m.getMessageDelay(node)
		// A pause of this process delays both its ping and the echo, and a timer sees only a part of it.
		delay.duration = max(delay.duration-2*maxTimerDelay, 0)
		own.links[node] = linkHealth{
			roundTrip: min(peer.roundTrips.getQuantile(0.5), latest), segmentCounts: peer.loss.segmentCounts, measuredAt: peer.previousReplyTime,
			latestRoundTrip: latest, replyTime: peer.roundTrips.lastTime, delay: delay,
		}
		if peer.health != nil {
			view.nodes[node] = *peer.health
		}
	}
	view.nodes[m.self] = own
	return view
}

// buildConfirmingView returns view without the measurements that can mislead.
func (m *Monitor) buildConfirmingView(view healthView) healthView {
	// Idle links are seldom measured. So a burst seems to last, and a slowdown of the whole network first looks like this node's.
	view.minMeasuredAt = m.verdict.suspicionStart
	view.minOwnMeasuredAt = m.verdict.suspicionStart + confirmationPeriod - maxEvidenceStep
	// The queue of the node's own entries, which would follow the leadership, interrupts the suspicion
	// whenever their limit drains it. So round trips then count only as far as a wait for a core explains them.
	own := view.nodes[m.self]
	own.links = maps.Clone(own.links)
	for node, link := range own.links {
		if m.verdict.mayIncludeOwnQueue(m.peers[node].roundTrips.lastTime - link.latestRoundTrip) {
			link.roundTrip = min(link.roundTrip, 2*own.schedulingDelay)
			own.links[node] = link
		}
	}
	view.nodes = maps.Clone(view.nodes)
	view.nodes[m.self] = own
	return view
}

// GetSample returns what the node tells its peers. The caller must not change it.
func (m *Monitor) GetSample() *peerpb.HealthSample { return m.published.Load().sample }

// GetProbeTarget returns the peer to which the node should send a stream of empty messages, or zero.
func (m *Monitor) GetProbeTarget() ids.NodeID { return m.published.Load().probeTarget }

// ListUrgentPeers returns the peers to which the verdict on a suspect or late peer needs new round trips. It may repeat one.
func (m *Monitor) ListUrgentPeers() []ids.NodeID { return m.published.Load().urgentPeers }

// GetMaxUncommittedBytes returns the size of uncommitted entries at which a leader on this node stops proposing, or zero.
func (m *Monitor) GetMaxUncommittedBytes() int {
	return m.published.Load().verdict.getMaxUncommittedBytes()
}

// IsLinkFull reports whether the node's round trips have repeatedly been long until it held its own entries back.
func (m *Monitor) IsLinkFull() bool { return m.published.Load().verdict.isLinkFull }

// GetSlowReason says why this node is slow, or returns "".
func (m *Monitor) GetSlowReason() string { return m.published.Load().slowReason }

// GetReadProbeRequest returns the probe that the next Readings need.
func (m *Monitor) GetReadProbeRequest() diskio.ReadProbeRequest {
	return m.published.Load().readProbeRequest
}

// HasSlowReads reports whether this node is slow because of its disk's reads.
func (m *Monitor) HasSlowReads() bool { return m.published.Load().hasSlowReads }

// HasHungReads reports whether this node's disk finishes no read, whatever its peers' disks do.
func (m *Monitor) HasHungReads() bool { return m.published.Load().hasHungReads }

// IsStarved reports whether others take most of this node's cores, and leave it clearly fewer than a healthy peer has.
func (m *Monitor) IsStarved() bool { return m.published.Load().isStarved }

// IsSlow reports whether node, which may be this one, has declared itself slow, or IsImpaired.
func (m *Monitor) IsSlow(node ids.NodeID) bool {
	if node == m.self {
		return m.GetSlowReason() != ""
	}
	return m.published.Load().view.nodes[node].isSlow || m.IsImpaired(node)
}

// IsImpaired reports whether node is a lossy or congested peer, whose network does not let it hand over.
func (m *Monitor) IsImpaired(node ids.NodeID) bool {
	published := m.published.Load()
	return slices.Contains(published.lossyPeers, node) || slices.Contains(published.congestedPeers, node)
}

// IsProbablySlow is IsSlow, but includes this node from halfway to its verdict.
func (m *Monitor) IsProbablySlow(node ids.NodeID) bool {
	return m.IsSlow(node) || node == m.self && m.published.Load().verdict.suspectDuration >= confirmationPeriod/2
}

// GetAvailableCoreCount returns Readings.AvailableCoreCount of node, which may be this one. It is zero if unknown.
func (m *Monitor) GetAvailableCoreCount(node ids.NodeID) float64 {
	return m.published.Load().view.nodes[node].availableCoreCount
}

// HasContendedCores reports whether node clearly gets fewer cores than it has. A smaller machine does not count.
func (m *Monitor) HasContendedCores(node ids.NodeID) bool {
	health := m.published.Load().view.nodes[node]
	return signals.GetCPURatio(health.availableCoreCount, health.coreCount) < 1
}

// GetLogSyncTime returns how long a sync of node's log takes, or has taken so far. It is zero if unknown.
func (m *Monitor) GetLogSyncTime(node ids.NodeID) time.Duration {
	return m.published.Load().view.nodes[node].logSync
}
