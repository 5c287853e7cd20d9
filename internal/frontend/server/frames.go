package server

import (
	"context"
	"errors"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/rounds"
	"github.com/finchline/splitkv/internal/platform/eventloop"
	"github.com/finchline/splitkv/internal/platform/maxprocs"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/shard/kv"
)

const (
	// lingerTimeout gives a client time to read its last responses.
	lingerTimeout = time.Second
	// maxBacklogDuration is how long a socket may stay undrained before its requests count as late.
	maxBacklogDuration = 20 * time.Millisecond
)

// frameLoops serve the ProtocolKV connections.
type frameLoops struct {
	*eventloop.Group
	mergers []requestMerger // by loop
}

// newFrameLoops leaves a quarter of the cores to the replicas, whatever clients send.
func newFrameLoops(getNode func() Node, pacer *rounds.Pacer, cork *rounds.Cork) frameLoops {
	execute := func(requests kv.RequestBatch, responder Responder) {
		node := getNode()
		maxprocs.CountRequests(requests.Len())
		pacer.CountRequests(requests.Len(), requests.CountGets(), func(index int) ids.ShardID {
			if key, isValid := requests.GetFirstKey(index); isValid {
				return node.Routes().Lookup(key).GetShard().ShardID()
			}
			return 0
		})
		node.ExecuteBatch(requests, responder)
	}
	mergers := slices.Repeat([]requestMerger{{execute: execute}}, max(1, runtime.GOMAXPROCS(0)*3/4))
	// A paced round is executed once for all loops, so that each shard gets one batch or one forward.
	var sharedMutex sync.Mutex
	shared := requestMerger{execute: execute}
	var group *eventloop.Group
	group = eventloop.NewGroup(len(mergers), func(loopIndex int) {
		if merger := &mergers[loopIndex]; len(merger.senders) > 0 && group.IsRoundShared(loopIndex) {
			sharedMutex.Lock()
			defer sharedMutex.Unlock()
			shared.takeRequests(merger)
		} else {
			merger.flush()
		}
	})
	group.AfterSharedRound = func() {
		sharedMutex.Lock()
		defer sharedMutex.Unlock()
		shared.flush()
	}
	group.HasLowPriority, group.Pacer, group.Cork = true, pacer, cork
	return frameLoops{group, mergers}
}

// frameStream drives a stream in the turns of its socket.
type frameStream struct {
	*stream
	frames *rpc.Conn
	// merger and release are set in the first turn.
	merger  *requestMerger
	release func()

	// frameBytes are charged for the frame that is being received or admitted.
	frameBytes int
	// pollTime is when the last timer that polls for room fires.
	pollTime  time.Time
	readError error
	deferral  responseDeferral
	// undrainedSince is the end of the first turn that left bytes in the socket, or zero.
	undrainedSince time.Time
	// lingerDeadline is set once the last response of a draining server is sent.
	lingerDeadline time.Time
}

func (s *Server) serveFramesOnLoop(frames *rpc.Conn, caller *authenticatedConn) {
	stream, err := s.newStream(frames, caller, frames.Socket.Wake)
	if err != nil || !s.addTask() {
		caller.Close()
		return
	}
	f := &frameStream{stream: stream, frames: frames}
	frames.Reserve = f.reserveFrame
	if err = s.loops.Adopt(frames.Socket, f.handleReadiness); err != nil {
		s.refusals.warn("cannot serve a connection", "error", err)
		caller.Close()
		s.tasks.Done()
	}
}

// reserveFrame implements rpc.Conn.Reserve.
func (f *frameStream) reserveFrame(size int) error {
	switch connection := f.window.connection; {
	case connection.isClosed.Load():
		return net.ErrClosed
	case connection.receiving.HasRoom(size):
		connection.receiving.Add(size)
		f.frameBytes = size
		return nil
	}
	if now := time.Now(); !now.Before(f.pollTime) {
		f.pollTime = now.Add(roomPollInterval)
		time.AfterFunc(roomPollInterval, f.frames.Socket.Wake)
	}
	return eventloop.ErrWouldBlock
}

func (f *frameStream) handleReadiness(loopIndex int) (isDone bool) {
	if f.merger == nil {
		f.begin(&f.server.loops.mergers[loopIndex])
	}
	err := f.server.stopped.Err()
	if err == nil && f.lingerDeadline.IsZero() {
		err = f.exchangeBatches()
	}
	if err == nil && !f.lingerDeadline.IsZero() {
		err = f.linger()
	}
	if err != nil {
		f.end(err)
	}
	return err != nil
}

func (f *frameStream) begin(merger *requestMerger) {
	unregister, cancelWake := f.register(), context.AfterFunc(f.server.stopped, f.frames.Socket.Wake)
	f.merger, f.release = merger, func() {
		unregister()
		cancelWake()
	}
	f.window.requestClock()
}

func (f *frameStream) exchangeBatches() error {
	if !f.frames.Socket.HasBacklog() {
		f.markSent()
	}
	if !f.frames.Socket.HasBacklog() && !f.checkDeferral() {
		if err := f.sendResponses(); errors.Is(err, errDraining) {
			f.lingerDeadline = time.Now().Add(lingerTimeout)
			time.AfterFunc(lingerTimeout, f.frames.Socket.Wake)
			return f.frames.CloseWrite()
		} else if err != nil {
			return err
		}
		if f.isSending && !f.frames.Socket.HasBacklog() {
			f.markSent()
		}
	}
	for f.readError == nil && !f.window.isFull() {
		var err error
		if f.hasRequests() {
			err = f.admitRequests(f.merger.add)
			f.server.options.Pacer.CountFrame(f.requests.Len() + len(f.requests.refusals))
			f.recordBatch()
			f.frames.Socket.SetUnpaced(f.requests.otherFields.IsBlocking && f.server.options.Pacer.IsPaced())
		} else if err = f.receiveBatch(); errors.Is(err, eventloop.ErrWouldBlock) {
			break
		}
		if f.readError = err; err != nil {
			f.window.endReading(err)
		} else if !f.hasRequests() {
			f.window.connection.receiving.Add(-f.frameBytes)
			f.window.connection.receiving.recordProgress()
		} else if len(f.requests.undecoded) < f.frameBytes {
			f.frames.Socket.Yield() // other sockets get a turn between the parts of a large frame
			break
		}
	}
	f.measureBacklog()
	return nil
}

// measureBacklog finds a standing queue in the socket, which no shard's queue
// shows. It forms when the replicas leave the loop too little CPU.
func (f *frameStream) measureBacklog() {
	switch {
	case f.frames.Socket.IsDrained():
		f.undrainedSince, f.requests.isLate = time.Time{}, false
	case f.undrainedSince.IsZero():
		f.undrainedSince = time.Now()
	default:
		f.requests.isLate = time.Since(f.undrainedSince) > maxBacklogDuration
	}
}

// linger discards requests until the client closes. Closing a socket with unread
// bytes resets it, which can destroy responses in transit.
func (f *frameStream) linger() (err error) {
	for buffer := make([]byte, 4<<10); err == nil; {
		_, err = f.frames.Socket.Read(buffer)
	}
	if errors.Is(err, eventloop.ErrWouldBlock) && time.Now().Before(f.lingerDeadline) {
		return nil
	}
	return errDraining
}

func (f *frameStream) end(cause error) {
	f.server.options.Logger.Debug("client connection ended", "remote", f.frames.RemoteAddr(), "error", cause)
	f.window.abort(cause)
	f.release()
	f.window.connection.release()
	f.frames.Close()
	f.server.tasks.Done()
}
