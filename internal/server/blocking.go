package server

import (
	"errors"
	"io"
	"runtime"

	"google.golang.org/grpc"

	"github.com/finchline/splitkv/internal/rpc"
	"github.com/finchline/splitkv/internal/security"
)

type grpcBatchConn struct{ grpc.ServerStream }

func (c grpcBatchConn) Send(message rpc.Message) error    { return c.SendMsg(message) }
func (c grpcBatchConn) Receive(message rpc.Message) error { return c.RecvMsg(message) }

// serveBlocking drives a stream with a reading and a writing goroutine, until
// it ends. The caller must then close conn, which ends the reader.
func (s *Server) serveBlocking(conn batchConn, identity security.Identity) error {
	wakeup := make(chan struct{}, 1)
	stream, err := s.newStream(conn, identity, func() {
		select {
		case wakeup <- struct{}{}:
		default:
		}
	})
	if err != nil {
		return err
	}
	defer stream.register()()
	go stream.readUntilError()
	for err == nil {
		<-wakeup
		// The task that woke this goroutine is probably answering more requests.
		runtime.Gosched()
		err = stream.sendResponses()
	}
	stream.window.abort(err)
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (s *stream) readUntilError() {
	for {
		requests, err := s.receiveRequests()
		if err != nil {
			s.window.endReading(err)
			return
		}
		for len(requests) > 0 {
			s.window.waitForRoom()
			requests = s.admitRequests(requests, s.node.Execute)
		}
	}
}
