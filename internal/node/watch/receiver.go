package watch

// Result answers one request for a watcher's next response.
type Result struct {
	Watcher *Watcher
	// WatcherID is Watcher.ID, which the caller so reads without a cache miss.
	WatcherID uint64
	// Response is an encoded pb.WatchResponse. It is shared, and must not be changed.
	Response []byte
	// Err is the gRPC status that has ended the watch.
	Err error
}

// Receiver collects the results of one caller's watchers, so that one reply wakes that caller once.
type Receiver struct {
	// Deliver must not block, nor keep results.
	Deliver func(results []Result)
	results []Result
}

// RequestResults asks for one Result of each of watchers, and takes ownership of that slice.
// They must be of one Hub, and the caller must be done with their previous responses.
func (r *Receiver) RequestResults(watchers ...*Watcher) {
	if len(watchers) == 0 {
		return
	}
	h := watchers[0].hub
	h.queue.Post(func() {
		now := h.Runtime.Elapsed()
		for _, w := range watchers {
			w.requestResult(r, now)
		}
	})
}

func (h *Hub) addResult(r *Receiver, result Result) {
	if h.resultCount++; len(r.results) == 0 {
		h.receivers = append(h.receivers, r)
	}
	r.results = append(r.results, result)
}

// deliverResults follows each batch of the hub's tasks.
func (h *Hub) deliverResults() {
	for _, r := range h.receivers {
		r.Deliver(r.results)
		clear(r.results)
		r.results = r.results[:0]
	}
	clear(h.receivers)
	h.receivers, h.lastResponse = h.receivers[:0], nil
}
