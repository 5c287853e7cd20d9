package watch

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/budget"
)

const (
	// A batch ends with the update that takes it to maxBatchBytes.
	maxBatchBytes = 256 << 10
	// updateOverheadBytes is the memory of an Update beside its response.
	updateOverheadBytes = 64
	// exclusiveWindowCost admits one response at a time, for Watcher.Next.
	exclusiveWindowCost = 1
	minResponseCost     = pb.MaxUnacknowledgedWatchBytes / pb.MaxUnacknowledgedWatchResponses
)

// Update is a pb.WatchUpdate.
type Update struct {
	WatchID uint64
	// Response is shared, and must not be changed.
	Response []byte
	Cost     uint32
	// Err is the gRPC status that has ended the watch.
	Err error
}

// Stream collects the updates of one call's watchers, so that a reply wakes that call once.
// Its methods are safe for concurrent use.
type Stream struct {
	hub     *Hub
	account *budget.Account
	// windowCost is the unacknowledged cost at which a watcher pauses.
	windowCost int

	// updates is the next batch, and lastResponse the last that it holds. sentUpdates is the previous batch.
	updates, sentUpdates []Update
	lastResponse         []byte
	byteCount            int
	// receiver is nil unless a call of Next is waiting.
	receiver func([]Update)
	// blocked wait for room in a batch.
	blocked  []*Watcher
	isClosed bool
}

// NewStream returns a Stream for any number of watchers. The caller must close it, and them.
func (h *Hub) NewStream() *Stream {
	return &Stream{hub: h, account: h.Memory.NewAccount(), windowCost: pb.MaxUnacknowledgedWatchBytes}
}

// Add starts a watcher of the stream's Hub.
func (s *Stream) Add(w *Watcher, watchID uint64) {
	w.stream, w.id = s, watchID
	w.Acknowledge(0)
}

// Next calls receiver, which must not block, with the next batch. The caller must be done with the previous one.
func (s *Stream) Next(receiver func([]Update)) {
	s.hub.queue.Post(func() { s.requestBatch(receiver, s.hub.Runtime.Elapsed()) })
}

// Close releases the stream's memory.
func (s *Stream) Close() { s.hub.queue.Post(s.discardUpdates) }

func (s *Stream) discardUpdates() {
	s.account.Close()
	s.updates, s.sentUpdates, s.lastResponse, s.blocked, s.receiver, s.isClosed = nil, nil, nil, nil, nil, true
}

func (s *Stream) requestBatch(receiver func([]Update), now time.Duration) {
	clear(s.sentUpdates)
	s.account.Set(s.byteCount)
	if s.receiver = receiver; len(s.updates) > 0 {
		s.hub.readyStreams = append(s.hub.readyStreams, s)
	}
	s.resumeBlocked(now)
}

func (s *Stream) resumeBlocked(now time.Duration) {
	for len(s.blocked) > 0 && s.hasRoom() {
		w := s.blocked[0]
		s.blocked[0], s.blocked, w.isBlocked = nil, s.blocked[1:], false
		w.resume(now)
	}
}

// hasRoom is always true while the stream holds nothing.
func (s *Stream) hasRoom() bool { return s.byteCount < maxBatchBytes && s.account.HasRoom(0) }

func (s *Stream) addUpdate(update Update) {
	if s.isClosed {
		return
	}
	if len(s.updates) == 0 && s.receiver != nil {
		s.hub.readyStreams = append(s.hub.readyStreams, s)
	}
	if len(update.Response) > 0 {
		if len(s.lastResponse) > 0 && &s.lastResponse[0] == &update.Response[0] {
			update.Response = nil
		} else {
			s.lastResponse = update.Response
		}
	}
	byteCount := updateOverheadBytes + len(update.Response)
	s.updates, s.byteCount = append(s.updates, update), s.byteCount+byteCount
	s.account.Add(byteCount)
}

// deliverBatches follows each batch of the hub's tasks.
func (h *Hub) deliverBatches() {
	for _, s := range h.readyStreams {
		if receiver := s.receiver; receiver != nil {
			s.updates, s.sentUpdates, s.lastResponse, s.byteCount, s.receiver = s.sentUpdates[:0], s.updates, nil, 0, nil
			receiver(s.sentUpdates)
			s.resumeBlocked(h.Runtime.Elapsed())
		}
	}
	clear(h.readyStreams)
	h.readyStreams = h.readyStreams[:0]
}

// window is the flow control of one watcher.
type window struct {
	// unreportedCost is the part of unacknowledgedCost that no update has stated.
	unacknowledgedCost, unreportedCost int
}

func getResponseCost(response []byte) int { return max(len(response), minResponseCost) }

// addCost returns the cost that the next update must state.
func (w *window) addCost(cost, windowCost int) (reportedCost uint32) {
	w.unacknowledgedCost += cost
	if w.unreportedCost += cost; w.unreportedCost >= windowCost/2 {
		reportedCost, w.unreportedCost = uint32(w.unreportedCost), 0
	}
	return reportedCost
}

// getAllowance returns the cost from which addCost would report, or close the window.
func (w *window) getAllowance(windowCost int) int {
	return max(min(windowCost/2-w.unreportedCost, windowCost-w.unacknowledgedCost), 0)
}
