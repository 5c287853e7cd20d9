package directory

import (
	"time"

	"github.com/finchline/splitkv/internal/directory/directorypb"
	"github.com/finchline/splitkv/internal/ids"
)

// maxPageBytes bounds a page of the feed.
const maxPageBytes = 512 << 10

// downstream serves the nodes that report to this one, as leader or as relay.
type downstream struct {
	service     *Service
	subscribers sortedMap[ids.NodeID, subscriber]
	// A change is pushed at once, unless another was pushed less than a tick ago.
	nextPushTime time.Duration
}

type subscriber struct {
	// revision is the last that was sent. If that page is lost, the next report corrects it.
	revision   uint64
	reportTime time.Duration
}

// handleReports answers any node with the routes and records that it lacks,
// whether or not this node can accept its reports.
func (d *downstream) handleReports(from ids.NodeID, batch *directorypb.ReportBatch) {
	s := d.service
	update := &directorypb.Update{Page: s.cache.feed.getPage(batch.Revision, maxPageBytes)}
	if route := s.cache.getSystemRoute(); route.GetShard().GetGeneration() > batch.SystemGeneration || route.GetTerm() > batch.SystemTerm {
		update.SystemRoute = route
	}
	switch {
	case len(batch.Reports) == 0:
	case s.leader.isReady():
		update.Verdict = directorypb.Update_VERDICT_ACCEPTED
		s.leader.handleReports(from, batch.Reports, update)
		if update.RelayNodeId == 0 && from != s.selfID {
			d.subscribe(from)
		}
	case batch.ForRelay && s.upstream.canRelay():
		update.Verdict = directorypb.Update_VERDICT_RELAYED
		s.upstream.relayReports(batch.Reports)
		d.subscribe(from)
	default:
		update.Verdict = directorypb.Update_VERDICT_REFUSED
	}
	s.sendMessage(from, &directorypb.Message{Update: update})
}

func (d *downstream) subscribe(id ids.NodeID) {
	*d.subscribers.getOrCreate(id) = subscriber{revision: d.service.cache.feed.revision, reportTime: d.service.getElapsed()}
}

// requestFullReports passes the leader's request on to those of nodeIDs that report here.
func (d *downstream) requestFullReports(nodeIDs []uint64) {
	s := d.service
	for _, id := range nodeIDs {
		if d.subscribers.get(ids.NodeID(id)) != nil {
			s.sendMessage(ids.NodeID(id), &directorypb.Message{Update: &directorypb.Update{ResendNodeIds: []uint64{id}}})
		}
	}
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
	for index, subscriber := range d.subscribers.values {
		if page := s.cache.feed.getPage(subscriber.revision, maxPageBytes); page != nil {
			s.sendMessage(d.subscribers.keys[index], &directorypb.Message{Update: &directorypb.Update{Page: page}})
			subscriber.revision, d.nextPushTime = s.cache.feed.revision, now+tickInterval*3/4
		}
	}
}
