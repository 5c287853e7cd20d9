package server

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/platform/eventloop"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/protocol/security"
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
func newFrameLoops(execute executeFunc) frameLoops {
	mergers := slices.Repeat([]requestMerger{{execute: execute}}, max(1, runtime.GOMAXPROCS(0)*3/4))
	return frameLoops{eventloop.NewGroup(len(mergers), func(loopIndex int) { mergers[loopIndex].flush() }), mergers}
}

// frameStream drives a stream in the turns of its socket.
type frameStream struct {
	*stream
	frames *rpc.Conn
	// merger and release are set in the first turn.
	merger  *requestMerger
	release func()

	// waiting has been received, and waits for room in the window.
	waiting   []*pb.Request
	readError error
	// undrainedSince is the end of the first turn that left bytes in the socket, or zero.
	undrainedSince time.Time
	// lingerDeadline is set once the last response of a draining server is sent.
	lingerDeadline time.Time
}

func (s *Server) serveFramesOnLoop(frames *rpc.Conn, identity security.Identity) {
	stream, err := s.newStream(frames, identity, frames.Socket.Wake)
	if err != nil || !s.addTask() {
		frames.Close()
		return
	}
	if err = s.loops.Adopt(frames.Socket, (&frameStream{stream: stream, frames: frames}).handleReadiness); err != nil {
		s.refusals.warn("cannot serve a connection", "error", err)
		frames.Close()
		s.tasks.Done()
	}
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
		if err := f.sendResponses(); errors.Is(err, errDraining) {
			f.lingerDeadline = time.Now().Add(lingerTimeout)
			time.AfterFunc(lingerTimeout, f.frames.Socket.Wake)
			return f.frames.CloseWrite()
		} else if err != nil {
			return err
		}
	}
	for f.readError == nil && !f.window.isFull() {
		var err error
		if len(f.waiting) > 0 {
			f.waiting = f.admitRequests(f.waiting, f.merger.add)
		} else if f.waiting, err = f.receiveRequests(); errors.Is(err, eventloop.ErrWouldBlock) {
			break
		} else if err != nil {
			f.readError = err
			f.window.endReading(err)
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
	f.frames.Close()
	f.server.tasks.Done()
}
