package client

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync/atomic"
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
	// A watch of a client without a connection asks for one within each watchDialInterval.
	watchDialInterval = 500 * time.Millisecond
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
	// Every change that committed before CompleteBefore has been yielded. It is the zero Time if that is unknown.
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
// It fails once the nodes have refused the client's certificate, or have belonged to another cluster, for 10 s.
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
	decoder                 changesDecoder
	failures                watchFailures
}

// runStreams returns nil once the caller has stopped the iteration.
func (w *watch) runStreams(ctx context.Context) error {
	for {
		addresses, refusal := w.client.dispatcher.listWatchAddresses()
		if refusal != nil {
			return refusal
		} else if addresses == nil {
			if err := sleepRandomly(ctx, watchDialInterval); err != nil {
				return err
			}
			continue
		}
		address := w.client.watchChannels.selectAddress(w.failures.listCandidates(addresses, readClock()))
		failure := status.Convert(w.runStream(ctx, address))
		w.failures.recordFailure(address, readClock())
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
		if err := sleepRandomly(ctx, w.backoff); err != nil {
			return err
		}
		w.backoff = min(2*w.backoff, maxWatchBackoff)
	}
}

// sleepRandomly returns the error of a watch whose context has ended, or nil.
func sleepRandomly(ctx context.Context, maxDelay time.Duration) error {
	select {
	case <-time.After(1 + rand.N(maxDelay)):
		return nil
	case <-ctx.Done():
		return &RejectedError{Reason: ReasonUnavailable, Message: "the watch has ended: " + context.Cause(ctx).Error(), cause: ctx.Err()}
	}
}

// runStream returns nil once the caller has stopped the iteration.
func (w *watch) runStream(ctx context.Context, address string) error {
	c := w.client
	channel, id, updates := c.watchChannels.acquire(address, c.dialer.config.TLS, c.ClusterID())
	defer c.watchChannels.release(channel, id)
	// The loop waits for one channel alone. A select would lock ctx.Done, which thousands of watches may share.
	var isInterrupted atomic.Bool
	interrupt := func() {
		isInterrupted.Store(true)
		offerUpdate(updates, nil)
	}
	defer context.AfterFunc(ctx, interrupt)()
	silence := time.AfterFunc(w.silenceTimeout, interrupt)
	defer silence.Stop()
	recoveryEpoch := c.routes.GetRecoveryEpoch()
	channel.sendCommand(&pb.WatchCommand{WatchId: id, Open: w.request.CloneVT(), RecoveryEpoch: recoveryEpoch})
	for update, isFirst := <-updates, true; !isInterrupted.Load() && ctx.Err() == nil; update, isFirst = <-updates, false {
		if silence.Stop(); update.ErrorCode != 0 {
			return status.Error(codes.Code(update.ErrorCode), update.ErrorMessage)
		}
		if c.routes.GetRecoveryEpoch() != recoveryEpoch {
			return status.Error(codes.Unavailable, "a recovery may have retired the node")
		}
		changes, cursor, err := w.decoder.decodeChanges(update.Response)
		if err != nil {
			return err
		}
		w.request.Cursor, w.silenceTimeout, w.backoff = append(w.request.Cursor[:0], cursor...), minWatchSilence, minWatchBackoff
		if !isFirst { // Even a node that reaches no replica sends one response.
			w.failures = watchFailures{}
		}
		if !w.yield(changes, nil) {
			return nil
		}
		if silence.Reset(w.silenceTimeout); update.Cost > 0 {
			channel.sendCommand(&pb.WatchCommand{WatchId: id, AcknowledgedCost: update.Cost})
		}
	}
	w.silenceTimeout = min(2*w.silenceTimeout, maxWatchSilence)
	return context.Canceled
}

// changesDecoder reuses the messages into which it decodes a pb.WatchResponse.
type changesDecoder struct {
	response pb.WatchResponse
	event    pb.WatchEvent
	record   pb.Record
}

// decodeChanges returns a cursor that aliases encoded.
func (d *changesDecoder) decodeChanges(encoded []byte) (changes Changes, cursor []byte, _ error) {
	eventCount := 0
	for field := range rpc.ListFields(encoded) {
		if field.Number == pb.WatchEventsField {
			eventCount++
		}
	}
	changes.Events = make([]Event, 0, eventCount)
	err := rpc.DecodeRepeatedField(&d.response, encoded, pb.WatchEventsField, func(content []byte) error {
		d.event, d.record = pb.WatchEvent{Record: &d.record}, pb.Record{}
		err := d.event.UnmarshalVTUnsafe(content)
		changes.Events = append(changes.Events, Event{d.event.Kind, convertRecord(&d.record), string(d.event.RangeEnd)})
		return err
	})
	cursor = d.response.Cursor
	changes.Cursor, changes.Established = base64.StdEncoding.EncodeToString(cursor), d.response.Established
	if micros := d.response.CompleteBeforeMicros; micros != 0 {
		changes.CompleteBefore = time.UnixMicro(micros)
	}
	*d = changesDecoder{}
	return changes, cursor, err
}
