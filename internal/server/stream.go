package server

import (
	"context"
	"errors"
	"io"
	"runtime"
	"slices"
	"time"

	"google.golang.org/grpc"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/rpc"
	"github.com/finchline/splitkv/internal/security"
)

const (
	// maxExecuteRequests divides a large batch, so that the window applies within it.
	maxExecuteRequests = 1024
	// lingerTimeout gives a client time to read its last responses.
	lingerTimeout = time.Second
)

// batchConn is a gRPC stream or a frame connection.
type batchConn interface {
	// Send must not retain the message.
	Send(rpc.Message) error
	Receive(rpc.Message) error
}

type grpcBatchConn struct{ grpc.ServerStream }

func (c grpcBatchConn) Send(message rpc.Message) error    { return c.SendMsg(message) }
func (c grpcBatchConn) Receive(message rpc.Message) error { return c.RecvMsg(message) }

// stream serves one batchConn with a reading and a writing goroutine.
type stream struct {
	server   *Server
	node     Node
	conn     batchConn
	identity security.Identity
	window   *window
	// readerDone is closed when the reading goroutine exits.
	readerDone chan struct{}
}

func (s *Server) newStream(conn batchConn, identity security.Identity) (*stream, error) {
	node, err := s.getNode()
	if err != nil {
		return nil, err
	}
	return &stream{
		server: s, node: node, conn: conn, identity: identity,
		window: newWindow(&s.counters.requestDurations), readerDone: make(chan struct{}),
	}, nil
}

// serveFrames serves a ProtocolKV connection and closes it.
func (s *Server) serveFrames(conn *rpc.Conn, identity security.Identity) {
	defer conn.Close()
	stream, err := s.newStream(conn, identity)
	if err != nil || !s.addTask() {
		return
	}
	defer s.tasks.Done()
	defer context.AfterFunc(s.stopped, func() { conn.Close() })()
	stream.window.requestClock()
	if err := stream.serve(); !errors.Is(err, errDraining) {
		s.options.Logger.Debug("client connection ended", "remote", conn.RemoteAddr(), "error", err)
		return
	}
	// Closing a socket with unread requests resets it, which can destroy
	// responses in transit. So the client sees the end first, and closes.
	if conn.CloseWrite() == nil && conn.SetReadDeadline(time.Now().Add(lingerTimeout)) == nil {
		<-stream.readerDone
		_, _ = io.Copy(io.Discard, conn)
	}
}

// serve returns once the client has closed its side or the server drains, and
// every request has been answered; or as soon as the connection fails.
func (s *stream) serve() error {
	s.server.counters.streams.Add(1)
	defer s.server.counters.streams.Add(-1)
	defer context.AfterFunc(s.server.draining, func() { s.window.finish(errDraining) })()
	defer context.AfterFunc(s.server.stopped, func() { s.window.abort(errDraining) })()
	go s.readRequests()
	err := s.writeResponses()
	s.window.abort(err)
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (s *stream) readRequests() {
	defer close(s.readerDone)
	var batch pb.RequestBatch
	for {
		clear(batch.Requests)
		batch = pb.RequestBatch{Requests: batch.Requests[:0]}
		if err := s.conn.Receive(&batch); errors.Is(err, io.EOF) {
			s.window.finish(err)
			return
		} else if err != nil {
			s.window.abort(err)
			return
		}
		if len(batch.Requests) == 0 && !s.window.requestClock() {
			return
		}
		for requests := range slices.Chunk(batch.Requests, maxExecuteRequests) {
			admitted := s.window.admit(requests)
			if admitted == nil {
				return
			}
			s.execute(requests, admitted)
		}
	}
}

// execute passes to the node the requests that the server does not reject.
func (s *stream) execute(requests []*pb.Request, responder Responder) {
	if s.server.draining.Err() != nil {
		for _, request := range requests {
			responder.Respond(newRejection(request.Id, pb.Failure_REASON_UNAVAILABLE, "node is stopping"))
		}
		return
	}
	if s.identity.Role < security.RoleReadWrite {
		requests = slices.DeleteFunc(requests, func(request *pb.Request) bool {
			if !request.IsWrite() {
				return false
			}
			s.server.counters.deniedCalls.Add(1)
			message := s.identity.Authorize("a write", security.RoleReadWrite).Error()
			responder.Respond(newRejection(request.Id, pb.Failure_REASON_PERMISSION_DENIED, message))
			return true
		})
	}
	s.node.Execute(requests, responder)
}

func newRejection(id uint64, reason pb.Failure_Reason, message string) *pb.Response {
	return &pb.Response{Id: id, Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: &pb.Failure{Reason: reason, Message: message}}
}

func (s *stream) writeResponses() error {
	var batch pb.ResponseBatch
	for {
		expectsMore, err := s.window.waitForResponses()
		if err != nil {
			return err
		}
		if expectsMore {
			// The task that woke this goroutine is probably answering more requests.
			runtime.Gosched()
		}
		batch.Responses = s.window.takeResponses(batch.Responses[:0])
		batch.ClusterTimeMicros = int64(s.node.ClusterTime())
		if err := s.conn.Send(&batch); err != nil {
			return err
		}
		clear(batch.Responses)
	}
}
