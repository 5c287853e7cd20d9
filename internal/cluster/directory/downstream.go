package directory

import (
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
)

const (
	// maxPageBytes bounds a page of the feed.
	maxPageBytes = 512 << 10
	// pageTimeout is how long a node may report no progress before its pages are
	// sent again. A node that waits reports every tick, so answering each report
	// with all that it lacks would multiply the traffic of a congested leader.
	pageTimeout = 2 * time.Second
	// A node sends at most maxPushesPerSecond pages unasked. The replies to reports carry the rest.
	maxPushesPerSecond = 100
)

// downstream serves the nodes that report to this one, as leader or as relay.
type downstream struct {
	service     *Service
	subscribers sortedMap[ids.NodeID, subscriber]
	// A change is pushed at once, unless another was pushed just before.
	nextPushTime time.Duration
}

type subscriber struct {
	sentRevision, reportedRevision uint64
	// progressTime is when the node last advanced, or lacked nothing that was sent.
	progressTime, reportTime time.Duration
	// pushUntil is zero for a node that only asks.
	pushUntil time.Duration
}

func (s *subscriber) recordRevision(revision uint64, now time.Duration) {
	switch {
	case revision >= s.sentRevision, revision < s.reportedRevision, revision == s.reportedRevision && now-s.progressTime >= pageTimeout:
		s.sentRevision, s.progressTime = revision, now
	case revision > s.reportedRevision:
		s.progressTime = now
	}
	s.reportedRevision, s.reportTime = revision, now
}

// takePage returns the page that follows those already sent, or nil.
func (s *subscriber) takePage(f *feed) *directorypb.Page {
	page := f.getPage(s.sentRevision, maxPageBytes)
	if page != nil {
		s.sentRevision = page.Through
	}
	return page
}

// handleReports answers any node with the routes and records that it lacks,
// whether or not this node can accept its reports.
func (d *downstream) handleReports(from ids.NodeID, batch *directorypb.ReportBatch) {
	s := d.service
	sender := d.subscribers.getOrCreate(from)
	sender.recordRevision(batch.Revision, s.getElapsed())
	update := &directorypb.Update{Page: sender.takePage(&s.cache.feed)}
	if route := s.cache.getSystemRoute(); route.GetShard().GetGeneration() > batch.SystemGeneration || route.GetTerm() > batch.SystemTerm {
		update.SystemRoute = route
	}
	for _, report := range batch.Reports {
		s.returnHops[ids.NodeID(report.NodeId)] = from
	}
	switch {
	case len(batch.Reports) == 0:
		update.SystemAddresses = s.hints.listHints()
	case s.leader.isReady():
		update.Verdict = directorypb.Update_VERDICT_ACCEPTED
		s.leader.handleReports(batch.Reports, update)
		if from != s.selfID {
			d.subscribe(from)
		}
	case batch.ForRelay:
		update.Verdict, update.LeaderTime = directorypb.Update_VERDICT_RELAYED, s.upstream.leaderTime
		if s.upstream.path.IsCutOff(s.getElapsed()) {
			update.Verdict = directorypb.Update_VERDICT_REFUSED
		}
		s.upstream.relayReports(batch.Reports)
		d.subscribe(from)
	default:
		update.Verdict = directorypb.Update_VERDICT_REFUSED
	}
	s.sendMessage(from, &directorypb.Message{Update: update})
}

func (d *downstream) subscribe(id ids.NodeID) {
	d.subscribers.getOrCreate(id).pushUntil = d.service.getElapsed() + 2*heartbeatInterval
}

func (d *downstream) tick() {
	now := d.service.getElapsed()
	d.subscribers.retain(func(_ ids.NodeID, s *subscriber) bool { return now-s.reportTime < 2*heartbeatInterval })
	d.pushIfDue()
}

func (d *downstream) pushIfDue() {
	s, now := d.service, d.service.getElapsed()
	if now < d.nextPushTime {
		return
	}
	var budgetedGap time.Duration
	for index, subscriber := range d.subscribers.values {
		if now >= subscriber.pushUntil {
			continue
		}
		if page := subscriber.takePage(&s.cache.feed); page != nil {
			s.sendMessage(d.subscribers.keys[index], &directorypb.Message{Update: &directorypb.Update{Page: page}})
			budgetedGap += time.Second / maxPushesPerSecond
			d.nextPushTime = now + max(tickInterval*3/4, budgetedGap)
		}
	}
}
