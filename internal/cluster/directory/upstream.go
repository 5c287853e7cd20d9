package directory

import (
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
)

const (
	// heartbeatInterval is the longest gap between reports. A node under
	// pressure, or with an unanswered report, sends one every tick.
	heartbeatInterval = time.Second
	// replyTimeout is how long a report may go unanswered before the node looks elsewhere.
	replyTimeout = 750 * time.Millisecond
	// outsiderProbeTicks spaces out probes of nodes outside the system shard, each of which opens a connection.
	outsiderProbeTicks = 4
	// relayRetryDelay is how long a node avoids a relay that has failed it.
	relayRetryDelay = 30 * time.Second
	// maxRelayedBytes keeps a batch of reports within the payload limit of Host.Send.
	maxRelayedBytes = 1 << 20
)

// upstream sends reports toward the leader, and finds the leader when they go unanswered.
type upstream struct {
	service *Service

	relayID       ids.NodeID // zero if reports go straight to the leader
	failedRelayID ids.NodeID
	failedUntil   time.Duration

	// relayed holds the reports of other nodes that wait for the next batch.
	relayed      []*directorypb.Report
	relayedBytes int

	nextReportTime time.Duration
	// isWaiting means that no report has been accepted since waitStart.
	isWaiting  bool
	waitStart  time.Duration
	probeCount int
}

func (u *upstream) tick() {
	s := u.service
	if u.getWaitDuration() >= replyTimeout {
		if u.relayID != 0 {
			u.abandonRelay()
		} else {
			u.probe()
		}
	}
	if u.isWaiting || len(u.relayed) > 0 || s.getElapsed() >= u.nextReportTime || s.reporter.isUrgent() {
		u.sendReport()
	}
}

func (u *upstream) getWaitDuration() time.Duration {
	if !u.isWaiting {
		return 0
	}
	return u.service.getElapsed() - u.waitStart
}

// getLeaderID returns the node that is believed to lead the system shard, or zero.
func (u *upstream) getLeaderID() ids.NodeID {
	if u.service.leader != nil {
		return u.service.selfID
	}
	return ids.NodeID(u.service.cache.getSystemRoute().GetLeaderNodeId())
}

func (u *upstream) sendReport() {
	s, now := u.service, u.service.getElapsed()
	if s.leader != nil {
		u.relayID = 0
	}
	batch := u.newBatch()
	batch.Reports, batch.ForRelay = append(u.relayed, s.reporter.buildReport(len(s.cache.feed.entries))), u.relayID != 0
	u.relayed, u.relayedBytes = nil, 0
	// Half a tick early, so that timer jitter does not delay the heartbeat by a tick.
	u.nextReportTime = now + heartbeatInterval - tickInterval/2
	if !u.isWaiting {
		u.isWaiting, u.waitStart = true, now
	}
	to := u.relayID
	if to == 0 {
		to = u.getLeaderID()
	}
	s.sendMessage(to, &directorypb.Message{Reports: batch})
}

// newBatch returns a batch without reports, which only asks for what this node lacks.
func (u *upstream) newBatch() *directorypb.ReportBatch {
	route := u.service.cache.getSystemRoute()
	batch := &directorypb.ReportBatch{Revision: u.service.cache.feed.revision, SystemGeneration: route.GetShard().GetGeneration()}
	if route.GetLeaderNodeId() != 0 {
		batch.SystemTerm = route.Term
	}
	return batch
}

// probe asks the system shard's members for a newer route, and at times a
// random node, because every member may have moved while this node was away.
func (u *upstream) probe() {
	s := u.service
	var targets []ids.NodeID
	for _, replica := range s.cache.getSystemRoute().GetShard().GetReplicas() {
		targets = append(targets, replica.NodeID())
	}
	u.probeCount++
	if len(targets) > 0 {
		targets = []ids.NodeID{targets[u.probeCount%len(targets)]}
	}
	if u.probeCount%outsiderProbeTicks == 0 && u.getWaitDuration() >= liveTimeout {
		known := s.cache.addresses.listLearned()
		for _, node := range s.cache.addresses.listNodes() {
			known = append(known, ids.NodeID(node.Id))
		}
		if len(known) > 0 {
			targets = append(targets, known[s.options.Runtime.Uint64()%uint64(len(known))])
		}
	}
	for _, id := range targets {
		s.sendMessage(id, &directorypb.Message{Reports: u.newBatch()})
	}
}

// canRelay reports whether this node has a working path of one hop to the leader.
// It stays true through an election, so that the group does not fall back on the leader.
func (u *upstream) canRelay() bool { return u.relayID == 0 && u.getWaitDuration() < liveTimeout }

func (u *upstream) relayReports(reports []*directorypb.Report) {
	for _, report := range reports {
		u.relayed = append(u.relayed, report)
		if u.relayedBytes += report.SizeVT(); u.relayedBytes >= maxRelayedBytes {
			u.sendReport()
		}
	}
}

func (u *upstream) abandonRelay() {
	u.failedRelayID, u.failedUntil = u.relayID, u.service.getElapsed()+relayRetryDelay
	u.relayID, u.isWaiting, u.nextReportTime = 0, false, 0
}

func (u *upstream) handleUpdate(from ids.NodeID, update *directorypb.Update) {
	s := u.service
	leaderID := u.getLeaderID()
	s.options.Routes.Update(update.SystemRoute)
	if s.cache.applyPage(update.Page) {
		s.downstream.pushIfDue()
		if update.Page.More {
			s.sendMessage(from, &directorypb.Message{Reports: u.newBatch()})
		}
	}

	switch isFromRelay := from == u.relayID; {
	case update.Verdict == directorypb.Update_VERDICT_ACCEPTED && (u.relayID == 0 || isFromRelay):
		u.isWaiting, u.relayID = false, ids.NodeID(update.RelayNodeId)
		if s.GetAddress(u.relayID) == "" || u.relayID == u.failedRelayID && s.getElapsed() < u.failedUntil {
			u.relayID = 0
		}
	case update.Verdict == directorypb.Update_VERDICT_RELAYED && isFromRelay:
		u.isWaiting = false
	case update.Verdict == directorypb.Update_VERDICT_REFUSED && isFromRelay:
		u.abandonRelay()
	}

	hasNewLeader := u.getLeaderID() != leaderID
	if hasNewLeader {
		s.caller.resendAll()
	}
	s.downstream.requestFullReports(update.ResendNodeIds)
	if slices.Contains(update.ResendNodeIds, uint64(s.selfID)) {
		s.reporter.needsFullReport = true
		u.sendReport()
	} else if hasNewLeader {
		u.sendReport()
	}
}
