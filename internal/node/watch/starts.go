package watch

import (
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

const (
	// Each watcher gets a copy of its page. One reply makes up to maxStartCopyBytes, because the hub's other work waits meanwhile.
	maxStartCopyBytes = 4 << 20
	// startMemoryDelay separates the queries of starts that wait for memory.
	startMemoryDelay = 10 * time.Millisecond
)

// getStartSequence returns the last subscription that a query can start. Its index, or its barrier,
// may precede a write that was acknowledged before a later watch opened. first is the earliest.
func (f *feed) getStartSequence(first *subscription) uint64 {
	if f.barrier != nil && first.sequence <= f.barrierSequence {
		return f.barrierSequence
	}
	f.barrier = nil
	return f.hub.lastSequence
}

// hasStartMemory keeps half of the pool for the events of established watches.
func (h *Hub) hasStartMemory() bool {
	usedBytes, limitBytes := h.Memory.GetUsage()
	return usedBytes < limitBytes/2
}

// applyStarts gives one page to the subscriptions, whose ranges are equal. It leaves the others to a later query.
func (f *feed) applyStarts(q *query, changes *changeBatch, now time.Duration) {
	page, copiedBytes := slices.Clip(changes.Events), 0
	f.barrier = nil
	for _, s := range f.subscriptions {
		if s.feed != f || s.sequence > q.sequence {
			continue
		}
		if copiedBytes > 0 && (copiedBytes >= maxStartCopyBytes || !f.hub.hasStartMemory()) {
			return
		}
		if copiedBytes += len(page); s.watcher.addEvents(page) {
			f.hub.advanceStart(s, changes)
			s.watcher.respond(now)
		}
	}
}

func (h *Hub) advanceStart(s *subscription, changes *changeBatch) {
	last := len(s.positions) - 1
	unstarted := s.positions[last]
	// The reply's bounds would retain its page.
	started := position{Range: unstarted.Range, index: ids.Index(changes.ThroughIndex), nodeIDs: changes.memberIDs}
	if s.positions[last], s.search = started, (sourceSearch{}); !changes.covered.Covers(unstarted.Range) {
		end := slices.Clone(changes.End)
		s.positions[last].End = end
		s.positions = append(s.positions, position{Range: keys.Range{Start: end, End: unstarted.End}})
		// The pages of one partition follow the log together, once all have been read.
		if !keys.IsPartitionBoundary(end) {
			s.joinFirstFeed()
			return
		}
		rest := s.splitAt(end)
		rest.joinFirstFeed()
		rest.feed.source = s.feed.source
	}
	if len(s.positions) == 1 { // Earlier pages are older than this one.
		s.progress = changes.getProgress()
	}
	h.followIfCurrent(s, changes)
}
