package server

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/node/watch"
	"github.com/finchline/splitkv/internal/shard/kv"
)

// The node that receives a request checks its keys, before it routes or forwards it. A
// certificate with prefixes has no role that reaches the Admin service or the peer protocol.

type keyedRequest interface {
	CheckKeyAccess(allowed keys.RangeSet) error
}

// authorizeKeys returns a gRPC error if request needs a key outside the caller's prefixes.
func (s *Server) authorizeKeys(caller *authenticatedConn, request keyedRequest) error {
	if caller.allowedKeys == nil {
		return nil
	}
	err := request.CheckKeyAccess(caller.allowedKeys)
	if err == nil {
		return nil
	}
	s.counters.deniedCalls.Add(1)
	s.refusals.warn("denied a key", "caller", caller.identity.Name, "remote", caller.RemoteAddr().String(), "error", err)
	return status.Error(codes.PermissionDenied, caller.identity.ExplainKeyDenial(err).Error())
}

func (s *Server) openWatch(caller *authenticatedConn, request *pb.WatchRequest) (*watch.Watcher, error) {
	if err := s.authorizeKeys(caller, request); err != nil {
		return nil, err
	}
	return s.options.OpenWatch(request)
}

var foreignResult = &pb.Failure{
	Reason:  pb.Failure_REASON_PERMISSION_DENIED,
	Message: "the result holds keys outside the certificate's prefixes, because another caller has used the write's ID; choose a random client ID",
}

// newForeignResultResponse replaces a response that is not within the caller's prefixes. An earlier attempt may have applied.
func newForeignResultResponse(requestID uint64) *pb.Response {
	return &pb.Response{Id: requestID, Outcome: pb.Outcome_OUTCOME_UNKNOWN, Failure: foreignResult}
}

// hideForeignResult requires allowed, which is not nil.
func (q queuedResponse) hideForeignResult(allowed keys.RangeSet) queuedResponse {
	if q.response != nil && !q.response.IsWithin(allowed) {
		return newQueuedResponse(newForeignResultResponse(q.response.Id))
	}
	if conflict := q.plain.Conflict; conflict != nil && !allowed.Contains(conflict.Key) {
		return newQueuedResponse(newForeignResultResponse(q.requestID))
	}
	return q
}

// limitProbes keeps the caller's probes from voiding the loads of other prefixes.
func (s *stream) limitProbes(requests []*pb.Request) {
	for _, request := range requests {
		if load := request.Load; load != nil {
			load.FencedPrefixes = nil
			if load.IsProbe() && s.server.options.GetIdentity().ClusterVersion.Allows(ids.FeatureScopedProbes) {
				for _, prefix := range s.caller.identity.Prefixes {
					load.FencedPrefixes = append(load.FencedPrefixes, []byte(prefix))
				}
			}
		}
	}
}

// rejectForbiddenKeys answers and removes the requests that authorizeKeys refuses.
func (s *stream) rejectForbiddenKeys(requests *kv.RequestBatch, responder Responder) {
	rejectRequest := func(request *pb.Request) bool {
		err := s.server.authorizeKeys(s.caller, request)
		if err != nil {
			responder.Respond(newRejection(request.Id, pb.Failure_REASON_PERMISSION_DENIED, status.Convert(err).Message()))
		}
		return err != nil
	}
	requests.Messages = slices.DeleteFunc(requests.Messages, rejectRequest)
	requests.FlatWrites = slices.DeleteFunc(requests.FlatWrites, func(flat kv.FlatWrite) bool {
		return !flat.Write.IsWithin(s.caller.allowedKeys) && rejectRequest(&pb.Request{Id: flat.ID, Txn: flat.Write.DecodeTxn()})
	})
}
