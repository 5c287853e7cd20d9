package server

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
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
	maxWatchBatchBytes   = 256 << 10
	minWatchResponseCost = pb.MaxUnacknowledgedWatchBytes / pb.MaxUnacknowledgedWatchResponses
)

// watchMultiplexer serves one call of WatchMany. The handler's goroutine owns all but results.
type watchMultiplexer struct {
	server   *Server
	conn     grpcBatchConn
	watches  map[uint64]*sharedWatch
	receiver watch.Receiver
	// spareResults and updates are reused.
	spareResults []watch.Result
	updates      []*pb.WatchUpdate

	wakeup chan struct{}
	mutex  sync.Mutex
	// results has at most one element for each watch.
	results []watch.Result
}

type sharedWatch struct {
	*watch.Watcher
	memoryBytes int
	// unreportedCost is the part of unacknowledgedCost that no update has stated.
	unacknowledgedCost, unreportedCost int
	// isPaused means that the watch has neither a request nor a result outstanding.
	isPaused bool
}

func (w *watchService) WatchMany(stream pb.Watch_WatchManyServer) error {
	if err := w.server.CheckReady(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	defer context.AfterFunc(w.server.draining, cancel)()
	m := &watchMultiplexer{server: w.server, conn: grpcBatchConn{stream, getCaller(ctx)}, watches: map[uint64]*sharedWatch{}, wakeup: make(chan struct{}, 1)}
	m.receiver.Deliver = m.addResults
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
			update := &pb.WatchUpdate{WatchId: command.WatchId}
			setWatchError(update, err)
			return m.conn.Send(&pb.WatchBatch{Updates: []*pb.WatchUpdate{update}})
		}
	case w == nil: // It has ended with an error.
	case command.AcknowledgedCost > 0:
		w.unacknowledgedCost = max(w.unacknowledgedCost-int(command.AcknowledgedCost), w.unreportedCost)
		if w.isPaused && w.unacknowledgedCost < pb.MaxUnacknowledgedWatchBytes {
			w.isPaused = false
			m.receiver.RequestResults(w.Watcher)
		}
	default:
		m.closeWatch(w)
	}
	return nil
}

func setWatchError(update *pb.WatchUpdate, err error) {
	failure := status.Convert(err)
	update.ErrorCode, update.ErrorMessage = uint32(failure.Code()), strings.ToValidUTF8(failure.Message(), "?")
}

func (m *watchMultiplexer) openWatch(id uint64, request *pb.WatchRequest) error {
	watcher, err := m.server.openWatch(m.conn.caller, request)
	if err != nil {
		return err
	}
	w := &sharedWatch{Watcher: watcher, memoryBytes: sharedWatchBytes + request.SizeVT()}
	// The call's own charge covers one watch.
	if len(m.watches) == 0 {
		w.memoryBytes = 0
	} else if !m.conn.caller.streams.TryAdd(w.memoryBytes) {
		watcher.Close()
		return errTooManyStreams
	}
	watcher.ID, m.watches[id] = id, w
	m.receiver.RequestResults(watcher)
	return nil
}

func (m *watchMultiplexer) addResults(results []watch.Result) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.results = append(m.results, results...); len(m.results) == len(results) {
		m.wakeup <- struct{}{} // It has room: results are taken only after the previous signal.
	}
}

func (m *watchMultiplexer) closeWatch(w *sharedWatch) {
	delete(m.watches, w.ID)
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
	m.results, m.spareResults = m.spareResults, results[:0]
	m.mutex.Unlock()
	for len(results) > 0 && waitForResponseRoom(ctx, caller.connection) {
		caller.lastUse.Store(int64(time.Since(caller.set.start)))
		count, err := m.sendBatch(results)
		if err != nil {
			return err
		}
		clear(results[:count])
		results = results[count:]
	}
	return nil
}

// sendBatch sends the first count of results.
func (m *watchMultiplexer) sendBatch(results []watch.Result) (count int, _ error) {
	var lastResponse []byte
	resumed, updateCount := make([]*watch.Watcher, 0, len(results)), 0
	for byteCount := 0; count < len(results) && byteCount < maxWatchBatchBytes; count++ {
		result := results[count]
		w := m.watches[result.WatcherID]
		if w == nil || w.Watcher != result.Watcher {
			continue
		}
		if updateCount++; updateCount > len(m.updates) {
			m.updates = append(m.updates, &pb.WatchUpdate{})
		}
		update := m.updates[updateCount-1]
		if update.WatchId = result.WatcherID; result.Err != nil {
			m.closeWatch(w)
			setWatchError(update, result.Err)
			byteCount += len(update.ErrorMessage)
			continue
		}
		if update.Cost = w.chargeResponse(len(result.Response)); !bytes.Equal(result.Response, lastResponse) {
			update.Response, lastResponse, byteCount = result.Response, result.Response, byteCount+len(result.Response)
		}
		if w.isPaused = w.unacknowledgedCost >= pb.MaxUnacknowledgedWatchBytes; !w.isPaused {
			resumed = append(resumed, w.Watcher)
		}
	}
	err := m.conn.Send(&pb.WatchBatch{Updates: m.updates[:updateCount]}) // encodes the batch before it returns
	for _, update := range m.updates[:updateCount] {
		*update = pb.WatchUpdate{}
	}
	m.receiver.RequestResults(resumed...)
	return count, err
}

// chargeResponse returns the cost that its update must state.
func (w *sharedWatch) chargeResponse(byteCount int) (reportedCost uint32) {
	cost := max(byteCount, minWatchResponseCost)
	w.unacknowledgedCost += cost
	if w.unreportedCost += cost; w.unreportedCost >= pb.MaxUnacknowledgedWatchBytes/2 {
		reportedCost, w.unreportedCost = uint32(w.unreportedCost), 0
	}
	return reportedCost
}
