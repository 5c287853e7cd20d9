package watch

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

const (
	// A watcher is suspended once maxPendingBytes of events wait for its stream.
	// It gives those up after maxPendingDuration, so that one that has stalled holds no memory.
	maxPendingBytes    = 2 << 20
	maxPendingDuration = 2 * time.Second
	// progressInterval separates the responses without events.
	progressInterval = time.Second
)

var errNoMemory = status.Error(codes.ResourceExhausted, "the node has no memory for the watch's events; resume it from its cursor")

// Watcher is one watch. Its methods are safe for concurrent use.
type Watcher struct {
	hub       *Hub
	codec     cursorCodec
	startKind peerpb.WatchQuery_Kind
	account   *budget.Account

	stream *Stream
	id     uint64
	window window
	// grantedCost, unless it is zero, is the allowance with which a cohort responds in the watcher's place.
	grantedCost int
	// isBlocked means that stream.blocked has the watcher.
	isBlocked bool
	// isEnded means that no update follows.
	isEnded bool
	// hasAdvanced means that Hub.advancedWatchers has the watcher.
	hasAdvanced bool
	// readRound is that of its last read in the readBudget.
	readRound uint64

	// Exactly one of these is set. subscriptions is in key order.
	subscriptions []*subscription
	suspendedAt   positions

	// pending has the encoded events that the positions include, and delivered does not.
	pending    []byte
	isTimerSet bool
	err        error

	// These describe the last response.
	delivered         positions
	deliveryTime      time.Duration
	isEstablished     bool
	deliveredProgress progress
}

// subscription is the part of a watch that one feed serves. It never divides a partition.
type subscription struct {
	watcher *Watcher
	// feed is nil once the subscription has ended.
	feed *feed
	// cohort, if set, is in feed.current, which may have advanced beyond positions and progress.
	cohort    *cohort
	positions positions
	progress  progress
	search    sourceSearch
	// sequence orders the times at which subscriptions joined their feeds, or last advanced.
	sequence uint64
	// retryTime is zero unless the last pass of a search for changes has failed.
	retryTime time.Duration
}

func (s *subscription) getIndex() ids.Index {
	if len(s.positions) == 1 {
		return s.positions[0].index
	}
	return s.positions.getOldest().index
}

// findShard uses the node's routes, which only group the subscriptions, and may be stale.
func (s *subscription) findShard() ids.ShardID {
	return s.watcher.hub.Routes.Lookup(s.positions.getOldest().Start).GetShard().ShardID()
}

// Next is for a watcher that has a call to itself, and is not added to a Stream. It calls receiver, which must not block, with
// the next encoded pb.WatchResponse, or the gRPC status that ended the watch. The caller must be done with the previous one.
func (w *Watcher) Next(receiver func(response []byte, err error)) {
	w.hub.queue.Post(func() {
		if w.stream == nil {
			w.stream = &Stream{hub: w.hub, account: w.hub.Memory.NewAccount(), windowCost: exclusiveWindowCost}
		}
		now := w.hub.Runtime.Elapsed()
		w.stream.requestBatch(func(updates []Update) { receiver(updates[0].Response, updates[0].Err) }, now)
		w.window = window{}
		w.resume(now)
	})
}

// Acknowledge takes the Cost of an Update that the client has processed.
func (w *Watcher) Acknowledge(cost uint32) {
	w.hub.queue.Post(func() {
		w.window.unacknowledgedCost = max(w.window.unacknowledgedCost-int(cost), w.window.unreportedCost)
		w.resume(w.hub.Runtime.Elapsed())
	})
}

// Close ends the watch.
func (w *Watcher) Close() {
	w.hub.queue.Post(func() {
		w.releaseEvents()
		if w.isEnded = true; w.stream != nil && w.stream.windowCost == exclusiveWindowCost {
			w.stream.discardUpdates()
		}
	})
}

func (w *Watcher) releaseEvents() {
	w.suspend()
	w.pending = nil
	w.account.Close()
}

func (w *Watcher) fail(err error) {
	w.releaseEvents()
	w.err = cmp.Or(w.err, err)
	w.respond(w.hub.Runtime.Elapsed())
}

// checkRoom reports whether the window and the stream can take a response. If not, resume is called once they may.
func (w *Watcher) checkRoom() bool {
	if w.isEnded || w.isBlocked || w.window.unacknowledgedCost >= w.stream.windowCost {
		return false
	}
	if w.isBlocked = !w.stream.hasRoom(); w.isBlocked {
		w.stream.blocked = append(w.stream.blocked, w)
	}
	return !w.isBlocked
}

func (w *Watcher) resume(now time.Duration) {
	if w.suspendedAt != nil && w.err == nil && w.checkRoom() {
		w.subscribe()
	}
	w.respond(now)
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

func (s *subscription) joinFirstFeed() {
	if w, oldest := s.watcher, s.positions.getOldest(); oldest.index == 0 {
		w.hub.assignFeed(s, feedKey{kind: w.startKind, start: string(oldest.Start), end: string(oldest.End)})
	} else {
		w.hub.assignFeed(s, feedKey{kind: peerpb.WatchQuery_KIND_CATCH_UP, shard: s.findShard()})
	}
}

// splitAt leaves s the keys before boundary, and returns a subscription to the others, without a feed.
func (s *subscription) splitAt(boundary []byte) *subscription {
	w := s.watcher
	rest := &subscription{watcher: w, positions: s.positions.intersect(keys.Range{Start: boundary}), progress: s.progress}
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
		if last == nil || last.feed != s.feed || s.feed.kind != peerpb.WatchQuery_KIND_FOLLOW || last.getIndex() != s.getIndex() {
			last = s
			return false
		}
		last.positions, last.progress, s.feed = append(last.positions, s.positions...).coalesce(), minProgress(last.progress, s.progress), nil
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
		if s.feed = nil; s.cohort != nil {
			s.cohort.hasEndedMembers = true
		}
	}
	w.subscriptions = nil
}

// addEvents reports whether the watcher has taken events. If not, its subscriptions have ended.
func (w *Watcher) addEvents(events []byte) bool {
	byteCount := len(events)
	switch isIdle := len(w.pending) == 0; {
	case byteCount == 0:
		return true
	case isIdle && !w.account.CanKeep(byteCount):
		if w.suspend(); w.checkRoom() { // Nothing would resume it.
			w.fail(errNoMemory)
		}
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
		w.account.Set(0)
	}
	w.respond(w.hub.Runtime.Elapsed())
}

// respond adds an update to the stream, if there is anything to tell.
func (w *Watcher) respond(now time.Duration) {
	switch {
	case w.err == nil && len(w.pending) == 0 && (w.grantedCost > 0 || w.isEstablished && now-w.deliveryTime < progressInterval):
		return
	case !w.checkRoom():
		if len(w.pending) > 0 && !w.isTimerSet {
			w.isTimerSet = true
			w.hub.postAfter(maxPendingDuration, w.discardIfStalled)
		}
		return
	case w.err != nil:
		w.isEnded = true
		w.stream.addUpdate(Update{WatchID: w.id, Err: w.err})
		return
	}
	reached := maxProgress(w.deliveredProgress, w.findLeastProgress())
	if len(w.pending) == 0 && reached == w.deliveredProgress {
		return
	}
	w.delivered, w.deliveredProgress = w.listPositions(w.delivered), reached
	response := w.hub.encodeResponse(w.pending, w.codec, w.delivered, reached.completeBefore)
	w.pending, w.deliveryTime, w.isEstablished = nil, now, w.delivered.isStarted()
	w.account.Set(0)
	w.hub.responseCount++
	w.stream.addUpdate(Update{WatchID: w.id, Response: response, Cost: w.window.addCost(getResponseCost(response), w.stream.windowCost)})
}

// findLeastProgress returns zero unless every subscription has had a reply.
func (w *Watcher) findLeastProgress() (least progress) {
	for index, s := range w.subscriptions {
		if s.copySharedPosition(); index == 0 {
			least = s.progress
		}
		least = minProgress(least, s.progress)
	}
	return least
}
