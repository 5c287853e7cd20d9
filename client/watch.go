package client

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

const (
	// A node responds about once a second. A watch leaves one that is silent for minWatchSilence. That
	// doubles while no node responds, so that one has the time to find that a cursor is too old.
	minWatchSilence = 5 * time.Second
	maxWatchSilence = time.Minute
	// The delay before a watch resumes is random, below a limit that doubles likewise.
	minWatchBackoff = 50 * time.Millisecond
	maxWatchBackoff = 2 * time.Second
)

// ErrCursorTooOld is wrapped by the RejectedError of a watch whose next changes are no longer kept.
// Discard what was built from the watch, and start a new one with IncludeExisting.
var ErrCursorTooOld = errors.New("the watch's cursor is too old")

// EventKind says what happened to a record.
type EventKind = pb.WatchEvent_Kind

// The kinds of event.
const (
	// EventExisting is a record that was there when the watch began.
	EventExisting = pb.WatchEvent_KIND_EXISTING
	// EventPut is the result of any write that leaves a record.
	EventPut = pb.WatchEvent_KIND_PUT
	// EventDelete has only a key, which may have been absent already.
	EventDelete = pb.WatchEvent_KIND_DELETE
	// EventExpire has the record that expired.
	EventExpire = pb.WatchEvent_KIND_EXPIRE
	// EventDeleteRange says that every record in [Key, RangeEnd) is gone. One DeleteRange may yield several.
	EventDeleteRange = pb.WatchEvent_KIND_DELETE_RANGE
)

// Event is one change of one record, or the deletion of a range.
type Event struct {
	Kind EventKind
	Record
	// RangeEnd is set for EventDeleteRange, unless the range has no upper bound.
	RangeEnd string
}

// Affects reports whether the event changes key.
func (e Event) Affects(key string) bool {
	return key == e.Key || e.Kind == EventDeleteRange && key > e.Key && (e.RangeEnd == "" || key < e.RangeEnd)
}

// Changes is one step of a watch. It may have no events.
type Changes struct {
	// Events are in commit order for each partition, and include all or none of a transaction's changes to it.
	Events []Event
	// Cursor resumes the watch after Events. It is printable text.
	Cursor string
	// Established means that every existing record has been yielded, and that every later change will be.
	Established bool
	// Every change that was logged before CompleteBefore has been yielded. It is the zero Time if that is unknown.
	CompleteBefore time.Time
}

// WatchOptions says where a watch begins. The default is the present.
type WatchOptions struct {
	// IncludeExisting begins with the range's current records.
	IncludeExisting bool
	// Cursor is that of an earlier watch with the same range and IncludeExisting.
	Cursor string
}

// Watch yields each committed change of [start, end) exactly once, expiries included. An empty end means no upper bound.
// It continues through splits, moves and failures of nodes, until ctx ends or it has yielded an error.
func (c *Client) Watch(ctx context.Context, start, end string, options WatchOptions) iter.Seq2[Changes, error] {
	return func(yield func(Changes, error) bool) {
		cursor, err := base64.StdEncoding.DecodeString(options.Cursor)
		if err != nil {
			yield(Changes{}, newInvalidError(fmt.Errorf("the cursor is damaged: %w", err)))
			return
		}
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		defer context.AfterFunc(c.dispatcher.lifetime, func() { cancel(errors.New(closedMessage)) })()
		w := &watch{
			client: c, yield: yield, silenceTimeout: minWatchSilence, backoff: minWatchBackoff,
			request: &pb.WatchRequest{Start: []byte(start), End: []byte(end), IncludeExisting: options.IncludeExisting, Cursor: cursor},
		}
		if err := w.runStreams(ctx); err != nil {
			yield(Changes{}, err)
		}
	}
}

// watch is one call of Client.Watch. Its request has the cursor of the last response.
type watch struct {
	client                  *Client
	request                 *pb.WatchRequest
	yield                   func(Changes, error) bool
	silenceTimeout, backoff time.Duration
}

// runStreams returns nil once the caller has stopped the iteration.
func (w *watch) runStreams(ctx context.Context) error {
	for address := ""; ; w.backoff = min(2*w.backoff, maxWatchBackoff) {
		address = w.client.selectWatchAddress(address)
		failure := status.Convert(w.runStream(ctx, address))
		switch failure.Code() {
		case codes.OK:
			return nil
		case codes.InvalidArgument:
			return &RejectedError{Reason: ReasonInvalid, Message: failure.Message()}
		case codes.OutOfRange:
			return &RejectedError{Reason: ReasonInvalid, Message: failure.Message(), cause: ErrCursorTooOld}
		case codes.PermissionDenied:
			return &RejectedError{Reason: ReasonPermissionDenied, Message: failure.Message()}
		case codes.FailedPrecondition, codes.Unimplemented:
			return &RejectedError{Reason: ReasonUnavailable, Message: "watches begin to work once every node is upgraded: " + failure.Message()}
		}
		select {
		case <-time.After(1 + rand.N(w.backoff)):
		case <-ctx.Done():
			return &RejectedError{Reason: ReasonUnavailable, Message: "the watch has ended: " + context.Cause(ctx).Error(), cause: ctx.Err()}
		}
	}
}

func (w *watch) runStream(ctx context.Context, address string) error {
	c := w.client
	channel, err := c.watchChannels.acquire(address, c.dialer.config.TLS)
	if err != nil {
		return err
	}
	defer c.watchChannels.release(channel)
	ctx, cancel := context.WithCancel(rpc.WithExpectedIdentity(ctx, rpc.Identity{ClusterID: c.ClusterID()}))
	defer cancel()
	silence := time.AfterFunc(w.silenceTimeout, cancel)
	defer silence.Stop()
	stream, err := pb.NewWatchClient(channel).Watch(ctx, w.request)
	for err == nil {
		var response *pb.WatchResponse
		if response, err = stream.Recv(); err != nil {
			break
		}
		silence.Stop()
		w.request.Cursor, w.silenceTimeout, w.backoff = bytes.Clone(response.Cursor), minWatchSilence, minWatchBackoff
		if !w.yield(convertChanges(response), nil) {
			return nil
		}
		silence.Reset(w.silenceTimeout)
	}
	if !silence.Stop() {
		w.silenceTimeout = min(2*w.silenceTimeout, maxWatchSilence)
	}
	return err
}

func convertChanges(response *pb.WatchResponse) Changes {
	changes := Changes{
		Events: make([]Event, len(response.Events)), Cursor: base64.StdEncoding.EncodeToString(response.Cursor), Established: response.Established,
	}
	for index, event := range response.Events {
		changes.Events[index] = Event{event.Kind, convertRecord(event.Record), string(event.RangeEnd)}
	}
	if response.CompleteBeforeMicros != 0 {
		changes.CompleteBefore = time.UnixMicro(response.CompleteBeforeMicros)
	}
	return changes
}
