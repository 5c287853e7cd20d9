package server

import (
	"context"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/protocol/security"
)

// maxExecuteRequests divides a large batch, so that the window applies within it.
const maxExecuteRequests = 1024

// executeFunc has the contract of Node.Execute.
type executeFunc func([]*pb.Request, Responder)

// batchConn is a gRPC stream or a frame connection.
type batchConn interface {
	// Send must not retain the message.
	Send(rpc.Message) error
	Receive(rpc.Message) error
}

// stream holds the rules of a batchConn, whether goroutines or an event loop drive it.
type stream struct {
	server   *Server
	node     Node
	conn     batchConn
	identity security.Identity
	window   *window
	// requests belongs to the reader, and responses to the writer.
	requests  batchDecoder
	responses pb.ResponseBatch
}

func (s *Server) newStream(conn batchConn, identity security.Identity, wakeWriter func()) (*stream, error) {
	node, err := s.getNode()
	if err != nil {
		return nil, err
	}
	created := &stream{
		server: s, node: node, conn: conn, identity: identity, window: newWindow(&s.counters.requestDurations, wakeWriter),
	}
	created.requests.storms = &created.window.storms
	if identity.Role >= security.RoleReadWrite {
		created.requests.shedWrite = node.ShedWrite
	}
	return created, nil
}

// register counts the stream, and makes Shutdown end it.
func (s *stream) register() (unregister func()) {
	s.server.counters.streams.Add(1)
	cancelFinish := context.AfterFunc(s.server.draining, func() { s.window.finish(errDraining) })
	cancelAbort := context.AfterFunc(s.server.stopped, func() { s.window.abort(errDraining) })
	return func() {
		cancelFinish()
		cancelAbort()
		s.server.counters.streams.Add(-1)
	}
}

// receiveRequests returns the next batch, which is valid until the next call,
// without the writes that it has refused. An empty batch is a ping.
func (s *stream) receiveRequests() ([]*pb.Request, error) {
	s.requests.reset()
	if err := s.conn.Receive(&s.requests); err != nil {
		return nil, err
	}
	if len(s.requests.refusedIDs) > 0 {
		s.window.refuseWrites(s.requests.refusedIDs, s.requests.lastRefused)
	} else if len(s.requests.Requests) == 0 {
		s.window.requestClock()
	}
	return s.requests.Requests, nil
}

// admitRequests answers the requests that the server itself rejects, and passes
// the others to execute. It returns those beyond maxExecuteRequests, for the
// next call. It never blocks, so the caller must first find room in the window.
func (s *stream) admitRequests(batch []*pb.Request, execute executeFunc) (rest []*pb.Request) {
	count := min(len(batch), maxExecuteRequests)
	requests, rest := batch[:count], batch[count:]
	admitted := s.window.admit(requests)
	if admitted == nil {
		return nil
	}
	if s.server.draining.Err() != nil {
		for _, request := range requests {
			admitted.Respond(newRejection(request.Id, pb.Failure_REASON_UNAVAILABLE, "node is stopping"))
		}
		return rest
	}
	if s.identity.Role < security.RoleReadWrite {
		requests = slices.DeleteFunc(requests, func(request *pb.Request) bool {
			if !request.IsWrite() {
				return false
			}
			s.server.counters.deniedCalls.Add(1)
			message := s.identity.Authorize("a write", security.RoleReadWrite).Error()
			admitted.Respond(newRejection(request.Id, pb.Failure_REASON_PERMISSION_DENIED, message))
			return true
		})
	}
	execute(requests, admitted)
	return rest
}

func newRejection(id uint64, reason pb.Failure_Reason, message string) *pb.Response {
	return &pb.Response{Id: id, Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: &pb.Failure{Reason: reason, Message: message}}
}

// sendResponses sends one batch, if one is due. An error says why the stream
// has ended: io.EOF or errDraining, once every request has been answered; or
// the connection's failure.
func (s *stream) sendResponses() error {
	responses, isDue, err := s.window.takeResponses(s.responses.Responses[:0])
	if !isDue {
		return err
	}
	defer clear(responses)
	s.responses.Responses, s.responses.ClusterTimeMicros = responses, int64(s.node.ClusterTime())
	return s.conn.Send(&s.responses)
}
