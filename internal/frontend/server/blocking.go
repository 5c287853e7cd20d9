package server

import (
	"context"
	"errors"
	"io"
	"runtime"
	"time"

	"google.golang.org/grpc"

	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/protocol/security"
)

type grpcBatchConn struct{ grpc.ServerStream }

func (c grpcBatchConn) Send(message rpc.Message) error    { return c.SendMsg(message) }
func (c grpcBatchConn) Receive(message rpc.Message) error { return c.RecvMsg(message) }

// blockingStream drives a stream with a reading and a writing goroutine.
type blockingStream struct {
	*stream
	wakeup chan struct{}
	// readerDone is closed once the connection has nothing more to read.
	readerDone chan struct{}
}

func (s *Server) newBlockingStream(conn batchConn, identity security.Identity) (*blockingStream, error) {
	wakeup := make(chan struct{}, 1)
	stream, err := s.newStream(conn, identity, func() {
		select {
		case wakeup <- struct{}{}:
		default:
		}
	})
	if err != nil {
		return nil, err
	}
	return &blockingStream{stream: stream, wakeup: wakeup, readerDone: make(chan struct{})}, nil
}

// serveFramesBlocking is for systems without event loops.
func (s *Server) serveFramesBlocking(frames *rpc.Conn, identity security.Identity) {
	stream, err := s.newBlockingStream(frames, identity)
	if err != nil || !s.addTask() {
		frames.Close()
		return
	}
	defer s.tasks.Done()
	defer frames.Close()
	// Nothing else ends a write to a client that does not read.
	defer context.AfterFunc(s.stopped, func() { frames.Socket.Close() })()
	stream.window.requestClock()
	if errors.Is(stream.serve(), errDraining) && frames.CloseWrite() == nil {
		select {
		case <-stream.readerDone:
		case <-time.After(lingerTimeout):
		}
	}
}

// serve returns when the stream ends. The reader discards further requests until
// the caller closes the connection.
func (s *blockingStream) serve() (err error) {
	defer s.register()()
	go s.readUntilError()
	for err == nil {
		<-s.wakeup
		// The task that woke this goroutine is probably answering more requests.
		runtime.Gosched()
		err = s.sendResponses()
	}
	s.window.abort(err)
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (s *blockingStream) readUntilError() {
	defer close(s.readerDone)
	for {
		requests, err := s.receiveRequests()
		if err != nil {
			s.window.endReading(err)
			return
		}
		// Refused writes fill the window too.
		for s.window.waitForRoom(); len(requests) > 0; s.window.waitForRoom() {
			requests = s.admitRequests(requests, s.node.Execute)
		}
	}
}
