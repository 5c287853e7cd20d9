package server

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

// kvService implements the KV service on top of Node.Execute.
type kvService struct {
	pb.UnimplementedKVServer
	server *Server
}

func (k *kvService) Stream(grpcStream pb.KV_StreamServer) error {
	caller := getCaller(grpcStream.Context())
	stream, err := k.server.newBlockingStream(expiringBatchConn{grpcBatchConn{grpcStream, caller}}, caller)
	if err != nil {
		return err
	}
	defer context.AfterFunc(caller.expiring, func() { stream.window.finish(errExpiring) })()
	return stream.serve()
}

func (k *kvService) GetRoutes(_ context.Context, request *pb.GetRoutesRequest) (*pb.GetRoutesResponse, error) {
	node, err := k.server.getNode()
	if err != nil {
		return nil, err
	}
	if err := validate(&pb.Request{Scan: &pb.ScanRequest{Start: request.Start, End: request.End}}); err != nil {
		return nil, err
	}
	now, isConfirmed := node.ReadClusterTime()
	response := &pb.GetRoutesResponse{ClusterTimeMicros: int64(now), ClusterTimeUnconfirmed: !isConfirmed}
	for _, route := range node.Routes().List(keys.Range{Start: request.Start, End: request.End}) {
		response.Routes = append(response.Routes, node.WithAddresses(route))
		if len(response.Routes) == int(request.Limit) {
			break
		}
	}
	return response, nil
}

func (k *kvService) Put(ctx context.Context, request *pb.PutRequest) (*pb.WriteResponse, error) {
	mutation := &pb.Mutation{Kind: pb.Mutation_KIND_PUT, Key: request.Key, Value: request.Value, TtlMs: request.TtlMs}
	return k.writeKey(ctx, mutation, request.Condition, request)
}

func (k *kvService) Delete(ctx context.Context, request *pb.DeleteRequest) (*pb.WriteResponse, error) {
	return k.writeKey(ctx, &pb.Mutation{Kind: pb.Mutation_KIND_DELETE, Key: request.Key}, request.Condition, request)
}

func (k *kvService) Increment(ctx context.Context, request *pb.IncrementRequest) (*pb.WriteResponse, error) {
	mutation := &pb.Mutation{
		Kind: pb.Mutation_KIND_INCREMENT, Key: request.Key, TtlMs: request.TtlMs,
		Delta: request.Delta, Min: request.Min, Max: request.Max,
	}
	return k.writeKey(ctx, mutation, nil, request)
}

// retryIdentity is the part that all write requests share.
type retryIdentity interface {
	proto.Message
	GetIdempotencyKey() []byte
	GetWriteId() *pb.WriteID
}

// writeKey runs a transaction of one mutation and an optional condition on its key.
func (k *kvService) writeKey(
	ctx context.Context, mutation *pb.Mutation, condition *pb.Condition, identity retryIdentity,
) (*pb.WriteResponse, error) {
	if err := convertInvalid(pb.ValidateKnownFields(identity)); err != nil {
		return nil, err
	}
	txn := &pb.TxnRequest{
		Mutations: []*pb.Mutation{mutation}, IdempotencyKey: identity.GetIdempotencyKey(),
		WriteId: identity.GetWriteId(),
	}
	if condition != nil {
		if len(condition.Key) > 0 && !bytes.Equal(condition.Key, mutation.Key) {
			return nil, status.Errorf(codes.InvalidArgument,
				"condition has key %.100q, but the write has key %.100q; use Txn to test another key",
				condition.Key, mutation.Key)
		}
		condition.Key = mutation.Key
		txn.Conditions = []*pb.Condition{condition}
	}
	return k.Txn(ctx, txn)
}

func (k *kvService) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.WriteResponse, error) {
	response, err := k.execute(ctx, &pb.Request{Txn: request}, nil)
	if err != nil {
		return nil, err
	}
	return &pb.WriteResponse{
		Outcome: response.Outcome, Version: response.Version, Counters: response.Counters,
		Current: response.Current, Failure: response.Failure, Replayed: response.Replayed, Records: response.Records,
	}, nil
}

func (k *kvService) DeleteRange(ctx context.Context, request *pb.DeleteRangeRequest) (*pb.WriteResponse, error) {
	hasKey := len(request.IdempotencyKey) > 0
	switch id := request.WriteId; {
	case hasKey:
	case id != nil:
		request.IdempotencyKey = fmt.Appendf(nil, "write_id %x-%x-%d", id.ClientHigh, id.ClientLow, id.Sequence)
	default:
		request.IdempotencyKey, request.IsNewKey = []byte(rand.Text()), true
	}
	response, err := request.ExecuteParts(func(part *pb.Request) (*pb.Response, error) { return k.execute(ctx, part, nil) })
	if err != nil {
		return nil, err
	}
	return &pb.WriteResponse{Outcome: response.Outcome, Failure: response.Failure, Replayed: hasKey && response.Replayed}, nil
}

// execute waits for the response to request. An invalid request is an error, beside its response.
func (k *kvService) execute(ctx context.Context, request *pb.Request, partial *partialResult) (*pb.Response, error) {
	node, err := k.server.getNode()
	if err != nil {
		return nil, err
	}
	if err := k.server.authorizeKeys(getCaller(ctx), request); err != nil {
		return nil, err
	}
	start := time.Now()
	k.server.grpcReads.callCount.Add(1)
	response := executeUnary(ctx, node, request, partial)
	k.server.grpcReads.callCount.Add(-1)
	if response == nil {
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	k.server.counters.requestDurations.Observe(time.Since(start), 1)
	if allowed := getCaller(ctx).allowedKeys; allowed != nil && !response.IsWithin(allowed) {
		response = newForeignResultResponse(response.Id)
	}
	if response.Failure.GetSnapshotLost() {
		return response, status.Error(codes.Aborted, response.Failure.Message)
	}
	// An unknown outcome stays a response: INVALID_ARGUMENT would say that nothing was written.
	if response.Outcome == pb.Outcome_OUTCOME_REJECTED && response.Failure.GetReason() == pb.Failure_REASON_INVALID {
		return response, status.Error(codes.InvalidArgument, response.Failure.Message)
	}
	return response, nil
}

func validate(request *pb.Request) error { return convertInvalid(request.Validate()) }

func convertInvalid(err error) error {
	if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	return nil
}
