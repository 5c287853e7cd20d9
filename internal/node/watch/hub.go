// Package watch streams the changes of key ranges to the watchers of one node.
//
// Nothing is pushed. The node polls a replica for the entries after an index, and a reply
// applies to every subscription whose position it covers. Replicas so keep no state for a watcher, a
// lost or late reply is harmless, and a split, a move or a failover only changes who answers the next poll.
//
// All subscriptions to one shard share its feeds: one for those that start, one for those that
// catch up, and one for those that follow the end of the log. Each feed has one query in flight.
//
// A watcher that does not keep up is unsubscribed, and later continues from the log.
package watch

import (
	"cmp"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/routing"
)

// maxCursorBytes is enough for the positions of 10,000 shards.
const maxCursorBytes = 1 << 20

// Options connects a Hub to its node.
type Options struct {
	Runtime   env.Runtime
	Self      ids.NodeID
	ClusterID string
	Routes    *routing.Table
	// Memory is charged for the events that watchers have not yet sent on.
	Memory         *budget.Pool
	GetClusterTime func() ids.Timestamp
	// SendQuery reports whether the node, which may be Self, may answer. It must not block.
	SendQuery func(ids.NodeID, *peerpb.WatchQuery) bool
	// QueryTimeout is longer than a replica holds a query.
	QueryTimeout time.Duration
}

// Hub is safe for concurrent use. Its queue owns all feeds, subscriptions and watchers.
type Hub struct {
	Options
	queue *env.Queue
	feeds map[feedKey]*feed
	// queries has those in flight, by ID.
	queries map[uint64]sentQuery

	// changes is the reply that is being applied, and responseCount the number of its responses.
	changes       changeBatch
	responseCount int
	// readyStreams have a batch, and a call that waits for it.
	readyStreams               []*Stream
	cursorBuffer, eventsBuffer []byte
}

type sentQuery struct {
	feed *feed
	node ids.NodeID
}

// NewHub returns a Hub without watchers.
func NewHub(options Options) *Hub {
	h := &Hub{Options: options, feeds: map[feedKey]*feed{}, queries: map[uint64]sentQuery{}}
	h.queue = env.NewBatchQueue(options.Runtime, h.deliverBatches)
	return h
}

// Open returns a watcher, which starts with Stream.Add, or with its first Next. request must not change. An error is a gRPC status.
func (h *Hub) Open(request *pb.WatchRequest) (*Watcher, error) {
	bounds := &pb.Request{Scan: &pb.ScanRequest{Start: request.Start, End: request.End}}
	if err := cmp.Or(bounds.Validate(), pb.ValidateKnownFields(request)); err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "invalid watch: %v", err)
	}
	w := &Watcher{hub: h, codec: newCursorCodec(h.ClusterID, request), account: h.Memory.NewAccount()}
	if request.IncludeExisting {
		w.startKind = peerpb.WatchQuery_KIND_START_WITH_RECORDS
	}
	switch {
	case w.codec.watched.IsEmpty():
		return nil, status.Errorf(codes.InvalidArgument, "the watched range %v is empty", w.codec.watched)
	case len(request.Cursor) > maxCursorBytes:
		return nil, status.Errorf(codes.InvalidArgument, "the cursor is %d bytes; the limit is %d", len(request.Cursor), maxCursorBytes)
	}
	if w.delivered = w.codec.decode(request.Cursor); w.delivered == nil {
		return nil, status.Error(codes.InvalidArgument, "the cursor is damaged, or is that of another cluster, range or include_existing")
	}
	w.suspendedAt = w.delivered
	return w, nil
}

// ReceiveReply takes ownership of reply.
func (h *Hub) ReceiveReply(reply *peerpb.WatchReply) {
	h.queue.Post(func() {
		if sent, isInFlight := h.queries[reply.Id]; isInFlight {
			sent.feed.receiveReply(sent.node, reply)
		}
	})
}

func (h *Hub) postAfter(delay time.Duration, task func()) (cancel func()) {
	return h.Runtime.After(delay, func() { h.queue.Post(task) })
}

// assignFeed moves s to the feed with key.
func (h *Hub) assignFeed(s *subscription, key feedKey) {
	f := h.feeds[key]
	if f == nil {
		f = &feed{hub: h, feedKey: key, cancelHedge: func() {}, source: source{queryDuration: maxHedgeDelay}}
		if h.feeds[key] = f; s.feed != nil {
			f.source = s.feed.source
		}
		h.queue.Post(f.sendQuery)
	}
	if s.feed != f {
		s.feed, f.subscriptions, f.isSorted = f, append(f.subscriptions, s), false
	}
}

// encodeResponse copies events, which are encoded.
func (h *Hub) encodeResponse(events []byte, codec cursorCodec, reached positions, completeBefore ids.Timestamp) []byte {
	h.cursorBuffer = codec.encode(h.cursorBuffer, reached)
	fields := pb.WatchResponse{Cursor: h.cursorBuffer, Established: reached.isStarted(), CompleteBeforeMicros: int64(completeBefore)}
	response := make([]byte, len(events)+fields.SizeVT())
	copy(response, events)
	_, _ = fields.MarshalToSizedBufferVT(response) // cannot fail, and fills the end
	return response
}
