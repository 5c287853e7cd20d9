package directory

import (
	"cmp"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
)

const (
	// heartbeatInterval is the longest gap between reports.
	heartbeatInterval = time.Second
	// A node under pressure, or with an unanswered report, sends one every tick, unless
	// all nodes together would then exceed urgentReportsPerSecond.
	urgentReportsPerSecond = 1000
	// replyTimeout is how long a report may go unanswered before the node looks elsewhere.
	// It doubles with each silent relay, up to maxReplyTimeout, as the network is then the likelier cause.
	replyTimeout    = 750 * time.Millisecond
	maxReplyTimeout = 3 * time.Second
	// relayRetryInterval spaces out the copies of a report that test a skipped relay.
	relayRetryInterval = 5 * time.Second
	// maxRelayedBytes keeps a batch of reports within the payload limit of Host.Send.
	maxRelayedBytes = 1 << 20
)

// upstream sends this node's reports, and those that it relays, toward the leader.
type upstream struct {
	service *Service

	selector relaySelector
	// selectorVersion is the version of the address book from which the relays were listed.
	selectorVersion uint64
	nextRetryTime   time.Duration
	search          leaderSearch

	// relayed holds the reports of other nodes that wait for the next batch.
	relayed      []*directorypb.Report
	relayedBytes int

	// leaderTime is the latest reading of the leader's clock that has arrived.
	leaderTime *directorypb.LeaderTime
	reportTime time.Duration
	// unanswered and unaccepted run from the first report that has had no such reply.
	unanswered, unaccepted stopwatch
	timeout                time.Duration
}

// stopwatch measures the time since its first start. Its zero value is stopped.
type stopwatch struct {
	isRunning bool
	startTime time.Duration
}

func (w *stopwatch) start(now time.Duration) {
	if !w.isRunning {
		*w = stopwatch{isRunning: true, startTime: now}
	}
}

func (w *stopwatch) hasReached(limit, now time.Duration) bool {
	return w.isRunning && now-w.startTime >= limit
}

func newUpstream(service *Service) *upstream {
	return &upstream{service: service, selector: relaySelector{states: map[ids.NodeID]relayState{}}, timeout: replyTimeout}
}

// getRelayID returns zero if reports go straight to the leader.
func (u *upstream) getRelayID() ids.NodeID {
	s := u.service
	if version := s.cache.addresses.registryVersion.Load(); version != u.selectorVersion {
		u.selector.relays, u.selectorVersion = listRelays(s.cache.addresses.listNodes(), s.options.Self), version
	}
	if s.leader != nil {
		return 0
	}
	return u.selector.getSelected()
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
	switch relayID := u.getRelayID(); {
	case relayID != 0 && u.unanswered.hasReached(u.timeout, now):
		u.selector.states[relayID], u.timeout = relaySilent, min(2*u.timeout, maxReplyTimeout)
		u.changeTarget()
	case relayID == 0 && u.unaccepted.hasReached(replyTimeout, now):
		for _, id := range u.search.takeTargets(s.cache, now) {
			s.sendMessage(id, &directorypb.Message{Reports: u.newBatch()})
		}
	}
	// Half a tick early, so that timer jitter does not delay a report by a tick.
	sinceReport := now - u.reportTime + tickInterval/2
	urgentInterval := time.Duration(s.cache.addresses.countNodes()) * time.Second / urgentReportsPerSecond
	if len(u.relayed) > 0 || sinceReport >= heartbeatInterval ||
		sinceReport >= max(tickInterval, urgentInterval) && (u.unaccepted.isRunning || s.reporter.isUrgent()) {
		u.sendReport()
	}
}

// changeTarget reports to a newly selected relay, or to the leader.
func (u *upstream) changeTarget() {
	u.unanswered, u.unaccepted = stopwatch{}, stopwatch{}
	u.nextRetryTime = u.service.getElapsed() + relayRetryInterval
	u.sendReport()
	u.service.caller.resendAll()
}

func (u *upstream) sendReport() {
	s, now, relayID := u.service, u.service.getElapsed(), u.getRelayID()
	report := s.reporter.buildReport(len(s.cache.feed.entries))
	report.MadeAfter = u.leaderTime
	u.sendReports(relayID, append(u.relayed, report))
	u.relayed, u.relayedBytes, u.reportTime = nil, 0, now
	u.unanswered.start(now)
	u.unaccepted.start(now)
	if now >= u.nextRetryTime {
		u.nextRetryTime = now + relayRetryInterval
		if skippedID := u.selector.takeRetry(); skippedID != 0 {
			u.sendReports(skippedID, []*directorypb.Report{report})
		}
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

// isCutOff reports that no path from this node to the leader has worked for longer than an election.
func (u *upstream) isCutOff() bool {
	return u.unaccepted.hasReached(liveTimeout, u.service.getElapsed())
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
	leaderID, relayID := u.getLeaderID(), u.getRelayID()
	s.options.Routes.Update(update.SystemRoute)
	if s.cache.applyPage(update.Page) {
		s.downstream.pushIfDue()
		if update.Page.More {
			s.sendMessage(from, &directorypb.Message{Reports: u.newBatch()})
		}
	}
	u.search.recordReply(s.cache, from)
	if update.Verdict != directorypb.Update_VERDICT_UNSPECIFIED {
		u.recordVerdict(from, relayID, update)
	}

	hasNewLeader := u.getLeaderID() != leaderID
	if hasNewLeader {
		s.caller.resendAll()
	}
	for _, id := range update.ResendNodeIds {
		if ids.NodeID(id) != s.selfID {
			s.route(&directorypb.Message{ToNodeId: id, Update: &directorypb.Update{ResendNodeIds: []uint64{id}}})
		}
	}
	needsFullReport := slices.Contains(update.ResendNodeIds, uint64(s.selfID))
	s.reporter.needsFullReport = s.reporter.needsFullReport || needsFullReport
	if u.getRelayID() != relayID {
		u.changeTarget()
	} else if needsFullReport || hasNewLeader {
		u.sendReport()
	}
}

// recordVerdict takes a reply to reports while relayID is selected.
func (u *upstream) recordVerdict(from, relayID ids.NodeID, update *directorypb.Update) {
	isRefused := update.Verdict == directorypb.Update_VERDICT_REFUSED
	if isRefused && slices.Contains(u.selector.relays, from) {
		u.selector.states[from] = relayRefusing
	} else {
		delete(u.selector.states, from)
	}
	if from == relayID || relayID == 0 && update.Verdict == directorypb.Update_VERDICT_ACCEPTED {
		u.unanswered, u.timeout = stopwatch{}, replyTimeout
		if !isRefused {
			u.unaccepted, u.search, u.leaderTime = stopwatch{}, leaderSearch{}, update.LeaderTime
		}
	}
}
