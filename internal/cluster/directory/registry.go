package directory

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
	"github.com/finchline/splitkv/internal/cluster/placement"
)

const (
	// liveTimeout is the silence after which a node is no longer live. It covers
	// a heartbeat interval and the fallback from a dead relay.
	liveTimeout = 4 * time.Second
	// recoveryGrace is how long nodes that fell silent together are spared once one of them is back.
	recoveryGrace = 10 * time.Second
)

// registry is the leader's table of nodes and of their liveness.
type registry struct {
	store           *store
	deadNodeTimeout time.Duration
	// members is indexed by ID - 1. A removed node keeps its record, so no ID is reused.
	members []*member
}

type member struct {
	*pb.Node
	joinToken uint64
	// isPublishedDead is Entry.IsDead of the node's last record.
	isPublishedDead bool
	isRetired       bool

	// hasReported is false until the first report to this leader.
	hasReported bool
	bootID      uint32
	sequence    uint64
	// fullSequence is that of the last full report of this boot.
	fullSequence uint64
	// isSynchronized means that no report is missing since the last full one.
	isSynchronized bool
	load           *pb.NodeLoad
	diskVersion    ids.ClusterVersion
	// pendingSyncDuration is the age of the running sync of its log, at the last report.
	pendingSyncDuration time.Duration

	// startTime is when this leader learned of the node.
	startTime time.Duration
	// hasPeerReport means that another node has reported when it last heard this one.
	hasPeerReport bool
	// Until the first report, reportTime is the latest time that a peer reported, or else startTime.
	reportTime time.Duration
	// earliestReportTime is at or before the time at which the node made its last report.
	earliestReportTime    time.Duration
	liveSince, graceUntil time.Duration
	// isReplaced means that an empty node has joined at the same address or machine since the last report.
	isReplaced bool
}

func (r *registry) load(entry *directorypb.Entry, now time.Duration) {
	for uint64(len(r.members)) < entry.Node.Id {
		r.members = append(r.members, &member{startTime: now, reportTime: now})
	}
	m := r.members[entry.Node.Id-1]
	m.Node, m.joinToken, m.isPublishedDead, m.isRetired = entry.Node, entry.JoinToken, entry.IsDead, entry.IsRetired
}

// find returns nil if id was never assigned.
func (r *registry) find(id ids.NodeID) *member {
	if index := uint64(id) - 1; index < uint64(len(r.members)) {
		return r.members[index]
	}
	return nil
}

func (r *registry) setNode(m *member, node *pb.Node) {
	if !node.EqualVT(m.Node) {
		m.Node = node
		r.publishMember(m)
	}
}

func (r *registry) publishMember(m *member) {
	r.store.publish(&directorypb.Entry{Node: m.Node, JoinToken: m.joinToken, IsDead: m.isPublishedDead, IsRetired: m.isRetired})
}

// publishHealth marks the nodes that have died, and unmarks those that are live again.
func (r *registry) publishHealth(now time.Duration) {
	for _, m := range r.members {
		health := r.getHealth(m, now)
		if isDead := health == placement.Dead; health != placement.Suspect && isDead != m.isPublishedDead && m.State != pb.Node_STATE_REMOVED {
			m.isPublishedDead = isDead
			r.publishMember(m)
		}
	}
}

// join returns the member that token created earlier, or else a new one.
func (r *registry) join(node *pb.Node, token uint64, now time.Duration) *member {
	for _, m := range r.members {
		if token != 0 && m.joinToken == token {
			return m
		}
	}
	for _, m := range r.members {
		if m.Address == node.Address || node.Machine != "" && m.Machine == node.Machine {
			m.isReplaced = true
		}
	}
	m := &member{joinToken: token, startTime: now, reportTime: now}
	r.members = append(r.members, m)
	r.setNode(m, newNodeRecord(ids.NodeID(len(r.members)), node, pb.Node_STATE_ACTIVE))
	return m
}

// recordReport notes that m is alive, and reports whether report is newer than the last one.
func (r *registry) recordReport(m *member, report *directorypb.Report, now time.Duration) bool {
	isSameBoot := m.hasReported && m.bootID == report.BootId
	if isSameBoot && report.Sequence <= m.sequence {
		return false
	}
	if !isSameBoot {
		m.liveSince, m.fullSequence = now, 0
	} else if !m.isLive(now) {
		m.liveSince = now
	}
	isLate := !m.hasReported && now-m.startTime > liveTimeout
	if (isLate || now-m.reportTime > r.deadNodeTimeout/2) && now >= m.graceUntil {
		r.extendGrace(m, now)
	}
	r.recordPendingSync(m, time.Duration(report.PendingSyncSeconds)*time.Second, now)
	m.isSynchronized = report.Node != nil || m.isSynchronized && isSameBoot && report.Sequence == m.sequence+1
	m.hasReported = true
	m.bootID = report.BootId
	m.sequence = report.Sequence
	m.load = report.Load
	m.diskVersion = ids.DecodeClusterVersion(report.DiskVersion)
	m.reportTime = now
	m.isReplaced = false
	if report.Node != nil {
		m.fullSequence = report.Sequence
		r.setNode(m, newNodeRecord(ids.NodeID(m.Id), report.Node, m.State))
	}
	r.recordSilences(report.PeerSilences, now)
	return true
}

// recordSilences backdates the silence of nodes that have not reported to this
// leader, so that a change of leader does not restart their timeouts. The
// shortest silence counts, because a longer one may be a fault of the reporter.
func (r *registry) recordSilences(silences []*directorypb.PeerSilence, now time.Duration) {
	for _, silence := range silences {
		m := r.find(ids.NodeID(silence.NodeId))
		if m == nil || m.hasReported {
			continue
		}
		messageTime := min(now-time.Duration(silence.Seconds)*time.Second, m.startTime)
		if !m.hasPeerReport || messageTime > m.reportTime {
			m.reportTime, m.hasPeerReport = messageTime, true
		}
	}
}

// extendGrace spares the nodes that fell silent together with returned, or that
// like it were silent before this leader began. They shared a cause, such as a
// partition that cut off the leader itself, and that cause may have just ended.
// Without this, the first nodes back would be told to replace all the rest.
func (r *registry) extendGrace(returned *member, now time.Duration) {
	for _, m := range r.members {
		if (m.reportTime-returned.reportTime).Abs() < liveTimeout || !m.hasReported && !returned.hasReported {
			m.graceUntil = now + recoveryGrace
		}
	}
}

// recordPendingSync spares the nodes whose disks froze together with that of m, once it has resumed: they may share their storage.
func (r *registry) recordPendingSync(m *member, duration, now time.Duration) {
	previous := m.pendingSyncDuration
	if m.pendingSyncDuration = duration; duration >= previous || previous <= r.deadNodeTimeout/2 {
		return
	}
	for _, other := range r.members {
		if other.pendingSyncDuration > 0 && (other.pendingSyncDuration-previous).Abs() < liveTimeout {
			other.graceUntil = now + recoveryGrace
		}
	}
}

// getPlacementHealth also counts a node with a frozen disk as dead. Recoveries and upgrades must not: it still runs.
func (r *registry) getPlacementHealth(m *member, now time.Duration) placement.Health {
	switch health, timeout := r.getHealth(m, now), max(r.deadNodeTimeout, liveTimeout); {
	case m.pendingSyncDuration >= timeout && now >= m.graceUntil:
		return placement.Dead
	case m.pendingSyncDuration > timeout/2 && health == placement.Live: // It must not count toward a repair's majority.
		return placement.Suspect
	default:
		return health
	}
}

func (m *member) isLive(now time.Duration) bool {
	return m.hasReported && now-m.reportTime < liveTimeout
}

func (r *registry) getHealth(m *member, now time.Duration) placement.Health {
	silence := now - m.reportTime
	switch {
	case m.isLive(now):
		return placement.Live
	case silence >= liveTimeout && (m.isReplaced || m.State != pb.Node_STATE_ACTIVE),
		silence >= max(r.deadNodeTimeout, liveTimeout) && now >= m.graceUntil:
		return placement.Dead
	default:
		return placement.Suspect
	}
}
