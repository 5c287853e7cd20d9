package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node/watch"
)

// watchMultiplexer serves one call of WatchMany. The handler's goroutine owns it.
type watchMultiplexer struct {
	server  *Server
	conn    grpcBatchConn
	stream  *watch.Stream
	watches map[uint64]chargedWatch
}

func (w *watchService) WatchMany(stream pb.Watch_WatchManyServer) error {
	if err := w.server.CheckReady(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	defer context.AfterFunc(w.server.draining, cancel)()
	m := &watchMultiplexer{w.server, grpcBatchConn{stream, getCaller(ctx)}, w.server.options.NewWatchStream(), map[uint64]chargedWatch{}}
	defer m.closeAll()
	batches := make(chan []watch.Update, 1)
	receiveBatch := func(updates []watch.Update) { batches <- updates }
	m.stream.Next(receiveBatch)
	commands, receiveErrors := make(chan *pb.WatchCommand), make(chan error, 1)
	go func() { receiveErrors <- receiveWatchCommands(ctx, stream, commands) }()
	var err error
	for err == nil {
		select {
		case command := <-commands:
			err = m.applyCommand(command)
		case updates := <-batches:
			err = m.sendBatch(ctx, updates)
			m.stream.Next(receiveBatch)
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
	switch w, isOpen := m.watches[command.WatchId]; {
	case command.Open != nil && isOpen:
		return status.Errorf(codes.InvalidArgument, "watch_id %d is in use", command.WatchId)
	case command.Open != nil:
		if err := m.openWatch(command.WatchId, command.Open.CloneVT(), command.RecoveryEpoch); err != nil { // The copy does not retain the command.
			return m.conn.Send(newWatchBatch(watch.Update{WatchID: command.WatchId, Err: err}))
		}
	case isOpen && command.AcknowledgedCost > 0:
		w.Acknowledge(command.AcknowledgedCost)
	default:
		m.closeWatch(command.WatchId)
	}
	return nil
}

func (m *watchMultiplexer) openWatch(id uint64, request *pb.WatchRequest, recoveryEpoch uint64) error {
	node, err := m.server.getNode()
	if err != nil {
		return err
	}
	if failure := checkRecoveryEpoch(node, recoveryEpoch); failure != nil {
		return status.Error(codes.Unavailable, failure.Message)
	}
	w, err := m.server.openChargedWatch(m.conn.caller, request, len(m.watches) == 0)
	if err != nil {
		return err
	}
	m.watches[id] = w
	m.stream.Add(w.Watcher, id)
	return nil
}

// closeWatch ignores a watch that has ended.
func (m *watchMultiplexer) closeWatch(id uint64) {
	if w, isOpen := m.watches[id]; isOpen {
		delete(m.watches, id)
		w.close()
	}
}

func (m *watchMultiplexer) closeAll() {
	for id := range m.watches {
		m.closeWatch(id)
	}
	m.stream.Close()
}

func (m *watchMultiplexer) sendBatch(ctx context.Context, updates []watch.Update) error {
	caller := m.conn.caller
	if !waitForResponseRoom(ctx, caller.connection) {
		return status.FromContextError(ctx.Err()).Err()
	}
	for index := range updates {
		if updates[index].Err != nil {
			m.closeWatch(updates[index].WatchID)
		}
	}
	caller.lastUse.Store(int64(time.Since(caller.set.start)))
	return m.conn.Send(newWatchBatch(updates...))
}
