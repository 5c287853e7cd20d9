package watch

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

const (
	// A watcher is suspended once maxPendingBytes of events wait for the request for its next result.
	// It gives those up after maxPendingDuration, so that one that has stalled holds no memory.
	maxPendingBytes    = 2 << 20
	maxPendingDuration = 2 * time.Second
	// progressInterval separates the responses without events.
	progressInterval = time.Second
)

var errNoMemory = status.Error(codes.ResourceExhausted, "the node has no memory for the watch's events; resume it from its cursor")

// Watcher is one watch. Its methods are safe for concurrent use.
type Watcher struct {
	// ID is the caller's to set, before it requests a result.
	ID uint64

	hub       *Hub
	codec     cursorCodec
	startKind peerpb.WatchQuery_Kind
	account   *budget.Account

	// Exactly one of these is set. subscriptions is in key order.
	subscriptions []*subscription
	suspendedAt   positions

	// pending has the encoded events that the positions include, and delivered does not.
	pending    []byte
	isTimerSet bool
	receiver   *Receiver
	err        error

	// These describe the last response. deliveredBytes is zero once the caller is done with it.
	delivered      positions
	deliveredBytes int
	deliveryTime   time.Duration
	isEstablished  bool
	completeBefore ids.Timestamp
}

// subscription is the part of a watch that one feed serves. It never divides a partition.
type subscription struct {
	watcher *Watcher
	// feed is nil once the subscription has ended.
	feed *feed
	// cohortSet, if set, may have advanced beyond positions and logTime.
	cohortSet *cohortSet
	positions positions
	logTime   ids.Timestamp
	search    sourceSearch
}

func (w *Watcher) requestResult(receiver *Receiver, now time.Duration) {
	w.receiver, w.deliveredBytes = receiver, 0
	if w.account.Set(len(w.pending)); w.suspendedAt != nil && w.err == nil {
		w.subscribe()
	}
	w.respond(now)
}

// Close ends the watch.
func (w *Watcher) Close() {
	w.hub.queue.Post(func() { w.fail(status.Error(codes.Canceled, "the watch is closed")) })
}

func (w *Watcher) fail(err error) {
	w.suspend()
	w.err, w.pending = cmp.Or(w.err, err), nil
	w.account.Close()
	w.respond(w.hub.Runtime.Elapsed())
}

func (w *Watcher) subscribe() {
	for rest := w.suspendedAt; len(rest) > 0; {
		count := 1
		for count < len(rest) && !keys.IsPartitionBoundary(rest[count].Start) {
			count++
		}
		s := &subscription{watcher: w, positions: slices.Clone(rest[:count])}
		w.subscriptions, rest = append(w.subscriptions, s), rest[count:]
		s.joinFirstFeed()
	}
	w.suspendedAt = nil
}

// joinFirstFeed uses the node's routes, which only group the subscriptions, and may be stale.
func (s *subscription) joinFirstFeed() {
	h, oldest := s.watcher.hub, s.positions.getOldest()
	key := feedKey{h.Routes.Lookup(oldest.Start).GetShard().ShardID(), peerpb.WatchQuery_KIND_CATCH_UP}
	if oldest.index == 0 {
		key.kind = s.watcher.startKind
	}
	h.assignFeed(s, key)
}

// splitAt leaves s the keys before boundary, and returns a subscription to the others, without a feed.
func (s *subscription) splitAt(boundary []byte) *subscription {
	w := s.watcher
	rest := &subscription{watcher: w, positions: s.positions.intersect(keys.Range{Start: boundary}), logTime: s.logTime}
	s.positions = s.positions.intersect(keys.Range{End: boundary})
	w.subscriptions = slices.Insert(w.subscriptions, slices.Index(w.subscriptions, s)+1, rest)
	return rest
}

// joinSubscriptions undoes the divisions between the pages of existing records.
func (w *Watcher) joinSubscriptions() {
	if len(w.subscriptions) < 2 {
		return
	}
	var last *subscription
	w.subscriptions = slices.DeleteFunc(w.subscriptions, func(s *subscription) bool {
		if last == nil || last.feed != s.feed || s.feed.kind != peerpb.WatchQuery_KIND_FOLLOW ||
			last.positions.getOldest().index != s.positions.getOldest().index {
			last = s
			return false
		}
		last.positions, last.logTime, s.feed = append(last.positions, s.positions...).coalesce(), min(last.logTime, s.logTime), nil
		return true
	})
}

// listPositions reuses the memory of buffer, which may be nil.
func (w *Watcher) listPositions(buffer positions) positions {
	all := append(buffer[:0], w.suspendedAt...)
	for _, s := range w.subscriptions {
		s.copySharedPosition()
		all = append(all, s.positions...)
	}
	return all.coalesce()
}

func (w *Watcher) suspend() {
	w.suspendedAt = w.listPositions(nil)
	for _, s := range w.subscriptions {
		s.feed = nil
	}
	w.subscriptions = nil
}

// addEvents reports whether the watcher has taken events. If not, its subscriptions have ended.
func (w *Watcher) addEvents(events []byte) bool {
	byteCount := len(events)
	switch isIdle := len(w.pending)+w.deliveredBytes == 0; {
	case byteCount == 0:
		return true
	case isIdle && !w.account.CanKeep(byteCount):
		w.fail(errNoMemory)
		return false
	case !isIdle && (len(w.pending) >= maxPendingBytes || !w.account.HasRoom(byteCount)):
		w.suspend()
		return false
	}
	if len(w.pending) > 0 {
		events = append(w.pending, events...)
	}
	w.pending = events
	w.account.Add(byteCount)
	return true
}

// discardIfStalled runs maxPendingDuration after events were left pending.
func (w *Watcher) discardIfStalled() {
	if w.isTimerSet = false; len(w.pending) > 0 && w.hub.Runtime.Elapsed()-w.deliveryTime >= maxPendingDuration {
		w.suspend()
		w.suspendedAt, w.pending = w.delivered, nil
		w.account.Set(w.deliveredBytes)
	}
	w.respond(w.hub.Runtime.Elapsed())
}

// respond answers a waiting request, if there is anything to tell.
func (w *Watcher) respond(now time.Duration) {
	receiver := w.receiver
	switch {
	case receiver == nil:
		if len(w.pending) > 0 && !w.isTimerSet {
			w.isTimerSet = true
			w.hub.postAfter(maxPendingDuration, w.discardIfStalled)
		}
		return
	case w.err != nil:
		w.receiver = nil
		w.hub.addResult(receiver, Result{Watcher: w, WatcherID: w.ID, Err: w.err})
		return
	case len(w.pending) == 0 && w.isEstablished && now-w.deliveryTime < progressInterval:
		return
	}
	logTime := w.findOldestLogTime()
	if len(w.pending) == 0 && logTime <= w.completeBefore {
		return
	}
	w.delivered, w.completeBefore = w.listPositions(w.delivered), max(w.completeBefore, logTime)
	w.isEstablished = w.delivered.getOldest().index != 0
	w.hub.addResult(receiver, Result{Watcher: w, WatcherID: w.ID, Response: w.encodeResponse()})
	w.receiver, w.pending, w.deliveredBytes, w.deliveryTime = nil, nil, len(w.pending), now
}

// encodeResponse returns one copy for consecutive watchers with equal responses.
func (w *Watcher) encodeResponse() []byte {
	h := w.hub
	h.cursorBuffer = w.codec.encode(h.cursorBuffer, w.delivered)
	fields := pb.WatchResponse{Cursor: h.cursorBuffer, Established: w.isEstablished, CompleteBeforeMicros: int64(w.completeBefore)}
	size := fields.SizeVT()
	h.fieldsBuffer = slices.Grow(h.fieldsBuffer[:0], size)[:size]
	_, _ = fields.MarshalToSizedBufferVT(h.fieldsBuffer) // cannot fail
	if events, hasFields := bytes.CutSuffix(h.lastResponse, h.fieldsBuffer); !hasFields || !bytes.Equal(events, w.pending) {
		h.lastResponse = slices.Concat(w.pending, h.fieldsBuffer)
	}
	return h.lastResponse
}

// findOldestLogTime returns zero unless every subscription has had a reply.
func (w *Watcher) findOldestLogTime() ids.Timestamp {
	if len(w.subscriptions) == 0 {
		return 0
	}
	oldest := ids.Timestamp(math.MaxInt64)
	for _, s := range w.subscriptions {
		s.copySharedPosition()
		oldest = min(oldest, s.logTime)
	}
	return oldest
}
