package server

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/protocol/security"
	"github.com/finchline/splitkv/internal/shard/kv"
)

// executeFunc has the contract of Node.ExecuteBatch.
type executeFunc func(kv.RequestBatch, *admittedBatch)

// batchConn is a gRPC stream or a frame connection.
type batchConn interface {
	// Send must not retain the message.
	Send(rpc.Message) error
	Receive(rpc.Message) error
}

// stream holds the rules of a batchConn, whether goroutines or an event loop drive it.
type stream struct {
	server *Server
	node   Node
	conn   batchConn
	caller *authenticatedConn
	window *window
	// requests belongs to the reader.
	requests batchDecoder
	// reservedBytes are charged for the part that the reader is decoding.
	reservedBytes int
	// recoveryEpoch is the highest that the caller has sent.
	recoveryEpoch uint64
	// isSending lasts from a batch's Send until markSent.
	isSending bool
}

func (s *Server) newStream(conn batchConn, caller *authenticatedConn, wakeWriter func()) (*stream, error) {
	node, err := s.getNode()
	if err != nil {
		return nil, err
	}
	created := &stream{
		server: s, node: node, conn: conn, caller: caller,
		window: newWindow(caller.connection, &s.counters.requestDurations, wakeWriter),
	}
	created.window.allowedKeys = caller.allowedKeys
	created.requests.storms, created.requests.screenRequest = &created.window.storms, created.screenRequest
	if caller.identity.Role >= security.RoleReadWrite {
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

// receiveBatch reads the next batch for admitRequests. An empty batch is a ping.
func (s *stream) receiveBatch() error {
	s.requests.reset()
	err := s.conn.Receive(&s.requests)
	if err == nil && !s.hasRequests() {
		s.window.requestClock()
	}
	return err
}

func (s *stream) hasRequests() bool { return len(s.requests.undecoded) > 0 }

// admitRequests takes the next part of the batch. It answers the requests that the server
// itself rejects, and passes the others to execute. It never blocks, so the caller
// must first find room in the window.
func (s *stream) admitRequests(execute executeFunc) error {
	var transit time.Duration
	sentTime := ids.Timestamp(s.requests.otherFields.ClusterTimeMicros)
	if sentTime != 0 {
		now, _ := s.node.ReadClusterTime()
		transit = admission.MeasureTransit(sentTime, now)
	}
	defer s.releaseReservation()
	encodedBytes, err := s.requests.decodePart(transit)
	if err != nil {
		return status.Errorf(codes.InvalidArgument, "malformed RequestBatch: %v", err)
	}
	if sentTime != 0 {
		s.server.counters.transits.Observe(transit, s.requests.Len()+len(s.requests.refusals))
	}
	s.node.ObserveClientTime(ids.Timestamp(s.requests.otherFields.HybridTimeMicros))
	s.recoveryEpoch = max(s.recoveryEpoch, s.requests.otherFields.RecoveryEpoch)
	if len(s.requests.refusals) > 0 {
		s.window.refuseRequests(s.requests.refusals, s.requests.lastRefused)
	}
	requests := s.requests.RequestBatch
	if requests.Len() == 0 {
		return nil
	}
	admitted := s.window.admit(requests, encodedBytes)
	if admitted == nil {
		return nil
	}
	if s.server.draining.Err() != nil {
		rejectRequests(&requests, admitted, func(bool) *pb.Failure { return nodeStopping })
	} else if failure := checkRecoveryEpoch(s.node, s.recoveryEpoch); failure != nil {
		rejectRequests(&requests, admitted, func(bool) *pb.Failure { return failure })
	} else if s.caller.identity.Role < security.RoleReadWrite {
		rejectRequests(&requests, admitted, func(isWrite bool) *pb.Failure {
			if !isWrite {
				return nil
			}
			return s.denyWrite()
		})
	}
	if s.caller.allowedKeys != nil {
		s.rejectForbiddenKeys(&requests, admitted)
		s.limitProbes(requests.Messages)
	}
	if requests.Len() > 0 {
		execute(requests, admitted)
	}
	return nil
}

var nodeStopping = &pb.Failure{Reason: pb.Failure_REASON_UNAVAILABLE, Message: "node is stopping"}

// checkRecoveryEpoch refuses a caller that knows of a later recovery than node. Retired nodes that were only cut off
// can still form a majority. The node keeps nothing of callerEpoch, so a wrong one harms only its sender.
func checkRecoveryEpoch(node Node, callerEpoch uint64) *pb.Failure {
	if callerEpoch == 0 || callerEpoch <= node.GetRecoveryEpoch() {
		return nil
	}
	return &pb.Failure{Reason: pb.Failure_REASON_UNAVAILABLE, Message: fmt.Sprintf(
		"the node does not know of recovery epoch %d, so 'splitkv shard recover' may have retired it", callerEpoch)}
}

// rejectRequests answers and removes the requests for which getFailure does not return nil.
func rejectRequests(requests *kv.RequestBatch, responder Responder, getFailure func(isWrite bool) *pb.Failure) {
	rejectRequest := func(id uint64, isWrite bool) bool {
		failure := getFailure(isWrite)
		if failure != nil {
			responder.Respond(&pb.Response{Id: id, Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: failure})
		}
		return failure != nil
	}
	requests.Messages = slices.DeleteFunc(requests.Messages, func(request *pb.Request) bool { return rejectRequest(request.Id, request.IsWrite()) })
	requests.FlatWrites = slices.DeleteFunc(requests.FlatWrites, func(flat kv.FlatWrite) bool { return rejectRequest(flat.ID, true) })
}

// screenRequest authorizes a request, and reserves the memory of its decoded form.
func (s *stream) screenRequest(request rpc.RequestSummary) *pb.Failure {
	// Below this, which is more than any valid read or transaction takes, the window's back-pressure suffices.
	const minReservedBytes = 2 << 20
	if request.IsWrite && s.caller.identity.Role < security.RoleReadWrite {
		return s.denyWrite()
	}
	if err := request.Validate(); err != nil {
		return &pb.Failure{Reason: pb.Failure_REASON_INVALID, Message: err.Error()}
	}
	if byteCount := request.GetBytes(); byteCount >= minReservedBytes {
		// The request's batch holds part of the same pool, so it must not wait.
		if !s.window.connection.executing.TryAdd(byteCount) {
			return admission.FullFailure
		}
		s.reservedBytes += byteCount
	}
	return nil
}

// releaseReservation follows admission, which charges the decoded requests.
func (s *stream) releaseReservation() {
	if s.reservedBytes > 0 {
		s.window.connection.executing.Add(-s.reservedBytes)
		s.reservedBytes = 0
	}
}

func (s *stream) denyWrite() *pb.Failure {
	s.server.counters.deniedCalls.Add(1)
	return &pb.Failure{Reason: pb.Failure_REASON_PERMISSION_DENIED, Message: s.caller.identity.Authorize("a write", security.RoleReadWrite).Error()}
}

func newRejection(id uint64, reason pb.Failure_Reason, message string) *pb.Response {
	return &pb.Response{Id: id, Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: &pb.Failure{Reason: reason, Message: message}}
}

// sendResponses sends one batch, if one is due. An error says why the stream
// has ended: io.EOF or errDraining, once every request has been answered; or
// the connection's failure.
func (s *stream) sendResponses() error {
	batch := responseBatches.Get().(*responseBatch)
	defer batch.release()
	if isDue, err := s.window.takeResponses(batch); !isDue {
		return err
	}
	now, isConfirmed := s.node.ReadClusterTime()
	s.isSending, batch.ClusterTimeMicros, batch.ClusterTimeUnconfirmed = true, int64(now), !isConfirmed
	batch.HybridTimeMicros = int64(s.node.GetHybridTime())
	advice := s.node.FanIn().GetAdvice()
	batch.MinDirectRate, batch.LeaderRate = advice.MinDirectRate, advice.LeaderRate
	batch.BatchDelayMicros = uint32(s.server.options.Pacer.GetClientDelay().Microseconds())
	return s.conn.Send(&batch.ResponseBatch)
}

// markSent follows sendResponses, once the process no longer holds the batch.
func (s *stream) markSent() {
	if s.isSending {
		s.isSending = false
		s.window.markSent()
	}
}
