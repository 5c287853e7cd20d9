// Package watch streams the changes of key ranges to the watchers of one node.
//
// Nothing is pushed. The node polls a replica for the entries after an index, and a reply
// applies to every subscription whose position it covers. Replicas so keep no state for a watcher, a
// lost or late reply is harmless, and a split, a move or a failover only changes who answers the next poll.
//
// Subscriptions share the replies of a feed. A shard has one for those that follow the end of its
// log, and one for those that catch up. Each range in which watches start has its own.
// Whatever waits or fails for one position delays only the subscriptions at that position.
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

const (
	// maxCursorBytes is enough for the positions of 10,000 shards.
	maxCursorBytes = 1 << 20
	// watcherBytes is the memory of a Watcher with one position, and positionBytes that of each further one.
	watcherBytes, positionBytes = 2 << 10, 768
)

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
	queries    map[uint64]sentQuery
	reads      readBudget
	startSlots map[feedKey]*startSlots
	// silentNodes has the time of each one's next probe.
	silentNodes map[ids.NodeID]time.Duration
	// lastSequence is the highest subscription.sequence.
	lastSequence uint64

	// changes is the reply that is being applied, and responseCount the number of its responses.
	changes          changeBatch
	responseCount    int
	advancedWatchers []*Watcher
	// readyStreams have a batch, and a call that waits for it.
	readyStreams               []*Stream
	cursorBuffer, eventsBuffer []byte
}

// NewHub returns a Hub without watchers.
func NewHub(options Options) *Hub {
	h := &Hub{
		Options: options, feeds: map[feedKey]*feed{}, queries: map[uint64]sentQuery{},
		startSlots: map[feedKey]*startSlots{}, silentNodes: map[ids.NodeID]time.Duration{},
	}
	h.queue = env.NewBatchQueue(options.Runtime, func() {
		h.reads.admitReads()
		h.deliverBatches()
	})
	return h
}

// EstimateBytes returns the memory that Open would take for request, beside events. It decodes nothing.
func EstimateBytes(request *pb.WatchRequest) int {
	return watcherBytes + request.SizeVT() + max(countPositions(request.Cursor)-1, 0)*positionBytes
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
			delete(h.silentNodes, sent.receiver)
			sent.receiveReply(sent.receiver, reply)
		} else {
			delete(h.silentNodes, ids.NodeID(reply.Id))
		}
	})
}

func (h *Hub) postAfter(delay time.Duration, task func()) (cancel func()) {
	return h.Runtime.After(delay, func() { h.queue.Post(task) })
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
