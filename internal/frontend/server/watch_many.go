package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node/watch"
)

const (
	// sharedWatchBytes is the memory of a watch beside its request and its events.
	sharedWatchBytes = 2 << 10
	// maxWatchBatchBytes bounds a batch of several updates.
	maxWatchBatchBytes   = 64 << 10
	minWatchResponseCost = pb.MaxUnacknowledgedWatchBytes / pb.MaxUnacknowledgedWatchResponses
)

// watchMultiplexer serves one call of WatchMany. The handler's goroutine owns all but results.
type watchMultiplexer struct {
	server  *Server
	conn    grpcBatchConn
	watches map[uint64]*sharedWatch

	wakeup chan struct{}
	mutex  sync.Mutex
	// results has at most one element for each watch.
	results []watchResult
}

type sharedWatch struct {
	*watch.Watcher
	id          uint64
	memoryBytes int
	addResult   func(*pb.WatchResponse, error)
	// unreportedCost is the part of unacknowledgedCost that no update has stated.
	unacknowledgedCost, unreportedCost int
	// isPaused means that the watch has neither a call of Next nor a result outstanding.
	isPaused bool
}

type watchResult struct {
	watch    *sharedWatch
	response *pb.WatchResponse
	err      error
}

func (w *watchService) WatchMany(stream pb.Watch_WatchManyServer) error {
	if err := w.server.CheckReady(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	defer context.AfterFunc(w.server.draining, cancel)()
	m := &watchMultiplexer{server: w.server, conn: grpcBatchConn{stream, getCaller(ctx)}, watches: map[uint64]*sharedWatch{}, wakeup: make(chan struct{}, 1)}
	defer m.closeAll()
	commands, receiveErrors := make(chan *pb.WatchCommand), make(chan error, 1)
	go func() { receiveErrors <- receiveWatchCommands(ctx, stream, commands) }()
	var err error
	for err == nil {
		select {
		case command := <-commands:
			err = m.applyCommand(command)
		case <-m.wakeup:
			err = m.sendResults(ctx)
		case err = <-receiveErrors:
		case <-ctx.Done():
			err = status.FromContextError(ctx.Err()).Err()
		}
	}
	return cmp.Or(w.server.CheckReady(), err)
}

// receiveWatchCommands returns nil after the caller's last command, which ends no watch.
func receiveWatchCommands(ctx context.Context, stream pb.Watch_WatchManyServer, commands chan<- *pb.WatchCommand) error {
	for {
		command, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		select {
		case commands <- command:
		case <-ctx.Done():
			return nil
		}
	}
}

func (m *watchMultiplexer) applyCommand(command *pb.WatchCommand) error {
	switch w := m.watches[command.WatchId]; {
	case command.Open != nil && w != nil:
		return status.Errorf(codes.InvalidArgument, "watch_id %d is in use", command.WatchId)
	case command.Open != nil:
		if err := m.openWatch(command.WatchId, command.Open.CloneVT()); err != nil { // The copy does not retain the command.
			return m.conn.Send(&pb.WatchBatch{Updates: []*pb.WatchUpdate{newErrorUpdate(command.WatchId, err)}})
		}
	case w == nil: // It has ended with an error.
	case command.AcknowledgedCost > 0:
		w.unacknowledgedCost = max(w.unacknowledgedCost-int(command.AcknowledgedCost), w.unreportedCost)
		w.resumeIfAcknowledged()
	default:
		m.closeWatch(w)
	}
	return nil
}

func newErrorUpdate(id uint64, err error) *pb.WatchUpdate {
	failure := status.Convert(err)
	return &pb.WatchUpdate{WatchId: id, ErrorCode: uint32(failure.Code()), ErrorMessage: strings.ToValidUTF8(failure.Message(), "?")}
}

func (m *watchMultiplexer) openWatch(id uint64, request *pb.WatchRequest) error {
	watcher, err := m.server.openWatch(m.conn.caller, request)
	if err != nil {
		return err
	}
	w := &sharedWatch{Watcher: watcher, id: id, memoryBytes: sharedWatchBytes + request.SizeVT(), isPaused: true}
	// The call's own charge covers one watch.
	if len(m.watches) == 0 {
		w.memoryBytes = 0
	} else if !m.conn.caller.streams.TryAdd(w.memoryBytes) {
		watcher.Close()
		return errTooManyStreams
	}
	w.addResult = func(response *pb.WatchResponse, err error) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.results = append(m.results, watchResult{w, response, err}); len(m.results) == 1 {
			m.wakeup <- struct{}{} // It has room: results are taken only after the previous signal.
		}
	}
	m.watches[id] = w
	w.resumeIfAcknowledged()
	return nil
}

func (w *sharedWatch) resumeIfAcknowledged() {
	if w.isPaused && w.unacknowledgedCost < pb.MaxUnacknowledgedWatchBytes {
		w.isPaused = false
		w.Next(w.addResult)
	}
}

func (m *watchMultiplexer) closeWatch(w *sharedWatch) {
	delete(m.watches, w.id)
	m.conn.caller.streams.Add(-w.memoryBytes)
	w.Close()
}

func (m *watchMultiplexer) closeAll() {
	for _, w := range m.watches {
		m.closeWatch(w)
	}
}

// sendResults resumes a watch only after its response is sent, because the watcher's account covers the events until then.
func (m *watchMultiplexer) sendResults(ctx context.Context) error {
	m.mutex.Lock()
	results, caller := m.results, m.conn.caller
	m.results = make([]watchResult, 0, len(results))
	m.mutex.Unlock()
	for len(results) > 0 && waitForResponseRoom(ctx, caller.connection) {
		caller.lastUse.Store(int64(time.Since(caller.set.start)))
		count, err := m.sendBatch(results)
		if err != nil {
			return err
		}
		for _, result := range results[:count] {
			result.watch.isPaused = m.watches[result.watch.id] == result.watch
			result.watch.resumeIfAcknowledged()
		}
		clear(results[:count])
		results = results[count:]
	}
	return nil
}

var watchResponseBuffers = sync.Pool{New: func() any { return new([2 * maxWatchBatchBytes]byte) }}

// sendBatch sends the first count of results.
func (m *watchMultiplexer) sendBatch(results []watchResult) (count int, _ error) {
	buffer := watchResponseBuffers.Get().(*[2 * maxWatchBatchBytes]byte)
	defer watchResponseBuffers.Put(buffer) // Send encodes the batch before it returns.
	batch, free := &pb.WatchBatch{}, buffer[:0]
	for byteCount := 0; count < len(results) && byteCount < maxWatchBatchBytes; count++ {
		var update *pb.WatchUpdate
		switch result := results[count]; {
		case m.watches[result.watch.id] != result.watch:
			continue
		case result.err != nil:
			m.closeWatch(result.watch)
			update = newErrorUpdate(result.watch.id, result.err)
		default:
			size := result.response.SizeVT()
			free = slices.Grow(free, size)[:size]
			_, _ = result.response.MarshalToSizedBufferVT(free) // cannot fail
			update, free = result.watch.chargeResponse(free), free[size:]
		}
		batch.Updates, byteCount = append(batch.Updates, update), byteCount+update.SizeVT()
	}
	return count, m.conn.Send(batch)
}

func (w *sharedWatch) chargeResponse(encoded []byte) *pb.WatchUpdate {
	update, cost := &pb.WatchUpdate{WatchId: w.id, Response: encoded}, max(len(encoded), minWatchResponseCost)
	w.unacknowledgedCost += cost
	if w.unreportedCost += cost; w.unreportedCost >= pb.MaxUnacknowledgedWatchBytes/2 {
		update.Cost, w.unreportedCost = uint32(w.unreportedCost), 0
	}
	return update
}
