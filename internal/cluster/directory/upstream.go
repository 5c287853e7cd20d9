package directory

import (
	"cmp"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
	"github.com/finchline/splitkv/internal/cluster/reportpath"
)

const (
	// heartbeatInterval is the longest gap between reports.
	heartbeatInterval = time.Second
	// A node under pressure, or with an unanswered report, sends one every tick, unless
	// all nodes together would then exceed urgentReportsPerSecond.
	urgentReportsPerSecond = 1000
	// maxRelayedBytes keeps a batch of reports within the payload limit of Host.Send.
	maxRelayedBytes = 1 << 20
)

// upstream sends this node's reports, and those that it relays, toward the leader.
type upstream struct {
	service *Service

	path reportpath.Path
	// relays is as of registryVersion.
	relays          []ids.NodeID
	registryVersion uint64

	// relayed holds the reports of other nodes that wait for the next batch.
	relayed      []*directorypb.Report
	relayedBytes int

	// leaderTime is the latest reading of the leader's clock that has arrived.
	leaderTime *directorypb.LeaderTime
	reportTime time.Duration
}

// getRelayID returns zero if reports go straight to the leader.
func (u *upstream) getRelayID() ids.NodeID {
	s := u.service
	if version := s.cache.addresses.registryVersion.Load(); version != u.registryVersion {
		isDead := map[ids.NodeID]bool{}
		for _, node := range s.cache.addresses.selectNodes((*directorypb.Entry).GetIsDead) {
			isDead[ids.NodeID(node.Id)] = true
		}
		// A node that was taken for dead keeps its relays. They may have shared its outage, and all would turn to the leader.
		if u.registryVersion == 0 || !isDead[s.selfID] {
			// Dead nodes keep their ranks, so that no path that works changes.
			relays := reportpath.ListRelays(s.cache.addresses.listNodes(), s.options.Self)
			u.relays = slices.DeleteFunc(relays, func(id ids.NodeID) bool { return isDead[id] })
		}
		u.registryVersion = version
	}
	if u.path.Relays = u.relays; s.leader != nil {
		u.path.Relays = nil
	}
	return u.path.GetRelayID()
}

// getLeaderID returns the node that is believed to lead the system shard, or zero.
func (u *upstream) getLeaderID() ids.NodeID {
	if u.service.leader != nil {
		return u.service.selfID
	}
	return ids.NodeID(u.service.cache.getSystemRoute().GetLeaderNodeId())
}

func (u *upstream) tick() {
	s, now := u.service, u.service.getElapsed()
	if u.path.SkipSilentRelay(now) {
		u.resendAll()
	}
	u.path.JoinIDs = s.cache.addresses.listJoinIDs()
	for _, id := range u.path.TakeSearchTargets(s.selfID, s.cache.getSystemRoute().GetShard(), s.cache.addresses.listKnownIDs, now) {
		s.sendMessage(id, &directorypb.Message{Reports: u.newBatch()})
	}
	// Half a tick early, so that timer jitter does not delay a report by a tick.
	sinceReport := now - u.reportTime + tickInterval/2
	urgentInterval := time.Duration(s.cache.addresses.countNodes()) * time.Second / urgentReportsPerSecond
	if len(u.relayed) > 0 || sinceReport >= heartbeatInterval ||
		sinceReport >= max(tickInterval, urgentInterval) && (u.path.IsWaiting() || s.reporter.isUrgent()) {
		u.sendReport()
	}
}

// resendAll follows a change of the relay or of the leader.
func (u *upstream) resendAll() {
	u.sendReport()
	u.service.caller.resendAll()
}

func (u *upstream) sendReport() {
	s, now, relayID := u.service, u.service.getElapsed(), u.getRelayID()
	report := s.reporter.buildReport(len(s.cache.feed.entries))
	report.MadeAfter = u.leaderTime
	u.sendReports(relayID, append(u.relayed, report))
	u.relayed, u.relayedBytes, u.reportTime = nil, 0, now
	if skippedID := u.path.RecordReport(now); skippedID != 0 {
		u.sendReports(skippedID, []*directorypb.Report{report})
	}
}

// sendReports addresses the leader if relayID is zero.
func (u *upstream) sendReports(relayID ids.NodeID, reports []*directorypb.Report) {
	batch := u.newBatch()
	batch.Reports, batch.ForRelay = reports, relayID != 0
	u.service.sendMessage(cmp.Or(relayID, u.getLeaderID()), &directorypb.Message{Reports: batch})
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

func (u *upstream) relayReports(reports []*directorypb.Report) {
	for _, report := range reports {
		u.relayed = append(u.relayed, report)
		if u.relayedBytes += report.SizeVT(); u.relayedBytes >= maxRelayedBytes {
			u.sendReport()
		}
	}
}

func (u *upstream) handleUpdate(from ids.NodeID, update *directorypb.Update) {
	s := u.service
	leaderID, relayID, term := u.getLeaderID(), u.getRelayID(), u.leaderTime.GetTerm()
	s.options.Routes.Update(update.SystemRoute)
	if s.cache.applyPage(update.Page) {
		s.downstream.pushIfDue()
		if update.Page.More {
			s.sendMessage(from, &directorypb.Message{Reports: u.newBatch()})
		}
	}
	if from != s.selfID {
		s.hints.applyHints(from, update.SystemAddresses)
		u.path.RecordReply(from, s.cache.getSystemRoute().GetShard())
	}
	if update.Verdict != directorypb.Update_VERDICT_UNSPECIFIED && u.path.RecordVerdict(from, update.Verdict, s.getElapsed()) {
		u.leaderTime = update.LeaderTime
	}
	for _, id := range update.ResendNodeIds {
		if ids.NodeID(id) == s.selfID {
			s.reporter.needsFullReport = true
		} else {
			s.routeMessage(&directorypb.Message{ToNodeId: id, Update: &directorypb.Update{ResendNodeIds: []uint64{id}}})
		}
	}
	if u.getLeaderID() != leaderID || u.getRelayID() != relayID || u.leaderTime.GetTerm() > term {
		u.resendAll()
	} else if s.reporter.needsFullReport {
		u.sendReport()
	}
}
