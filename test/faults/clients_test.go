package faults

import (
	"context"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
)

// kvClient is one of the ways to reach the data. Each ctx has a deadline.
type kvClient interface {
	getName() string
	write(ctx context.Context, txn *pb.TxnRequest) *pb.WriteResponse
	getRecords(ctx context.Context, keys [][]byte) ([]*pb.Record, error)
	scanPage(ctx context.Context, request *pb.ScanRequest) (*pb.ScanResponse, error)
}

// goClient retries by itself, and reports the outcome of all its attempts.
type goClient struct{ *client.Client }

func (goClient) getName() string { return "go" }

func (c goClient) write(ctx context.Context, txn *pb.TxnRequest) *pb.WriteResponse {
	deadline, _ := ctx.Deadline()
	done := make(chan *pb.Response, 1)
	c.Submit(&pb.Request{Txn: txn.CloneVT()}, time.Until(deadline), func(response *pb.Response) { done <- response.CloneVT() })
	response := <-done
	return &pb.WriteResponse{
		Outcome: response.Outcome, Version: response.Version, Counters: response.Counters,
		Current: response.Current, Failure: response.Failure, Records: response.Records,
	}
}

func (c goClient) getRecords(ctx context.Context, keys [][]byte) ([]*pb.Record, error) {
	var names []string
	for _, key := range keys {
		names = append(names, string(key))
	}
	records, err := c.BatchGet(ctx, names...)
	return convertRecords(records), err
}

func (c goClient) scanPage(ctx context.Context, request *pb.ScanRequest) (*pb.ScanResponse, error) {
	page, err := c.ScanPage(ctx, string(request.Start), string(request.End), int(request.Limit))
	return &pb.ScanResponse{Records: convertRecords(page.Records), NextStart: []byte(page.NextStart)}, err
}

func convertRecords(records []client.Record) (converted []*pb.Record) {
	for _, record := range records {
		next := &pb.Record{Key: []byte(record.Key), Value: []byte(string(record.Value)), Version: record.Version}
		if !record.ExpiresAt.IsZero() {
			next.ExpiresAtMicros = record.ExpiresAt.UnixMicro()
		}
		converted = append(converted, next)
	}
	return converted
}

// unaryClient sends each request once, to a random node, and keeps no routes.
type unaryClient []pb.KVClient

func (unaryClient) getName() string { return "unary" }

func (c unaryClient) write(ctx context.Context, txn *pb.TxnRequest) *pb.WriteResponse {
	response, err := sendUnaryWrite(ctx, chooseOne(c...), txn)
	switch {
	case status.Code(err) == codes.InvalidArgument:
		return &pb.WriteResponse{
			Outcome: pb.Outcome_OUTCOME_REJECTED,
			Failure: &pb.Failure{Reason: pb.Failure_REASON_INVALID, Message: err.Error()},
		}
	case err != nil:
		return &pb.WriteResponse{Outcome: pb.Outcome_OUTCOME_UNKNOWN, Failure: &pb.Failure{Message: err.Error()}}
	}
	return response
}

// sendUnaryWrite uses the most specific method that can express txn.
func sendUnaryWrite(ctx context.Context, node pb.KVClient, txn *pb.TxnRequest) (*pb.WriteResponse, error) {
	mutation := txn.Mutations[0]
	var condition *pb.Condition
	if len(txn.Conditions) > 0 {
		condition = txn.Conditions[0]
	}
	switch {
	case len(txn.Mutations) > 1:
	case mutation.Kind == pb.Mutation_KIND_PUT:
		return node.Put(ctx, &pb.PutRequest{
			Key: mutation.Key, Value: mutation.Value, TtlMs: mutation.TtlMs, Condition: condition,
			IdempotencyKey: txn.IdempotencyKey,
		})
	case mutation.Kind == pb.Mutation_KIND_DELETE:
		return node.Delete(ctx, &pb.DeleteRequest{Key: mutation.Key, Condition: condition, IdempotencyKey: txn.IdempotencyKey})
	case mutation.Kind == pb.Mutation_KIND_INCREMENT && condition == nil:
		return node.Increment(ctx, &pb.IncrementRequest{
			Key: mutation.Key, Delta: mutation.Delta, Min: mutation.Min, Max: mutation.Max,
			TtlMs: mutation.TtlMs, IdempotencyKey: txn.IdempotencyKey,
		})
	}
	return node.Txn(ctx, txn)
}

func (c unaryClient) getRecords(ctx context.Context, keys [][]byte) ([]*pb.Record, error) {
	if len(keys) > 1 {
		response, err := chooseOne(c...).BatchGet(ctx, &pb.BatchGetRequest{Keys: keys})
		return response.GetRecords(), err
	}
	response, err := chooseOne(c...).Get(ctx, &pb.GetRequest{Key: keys[0]})
	if response.GetRecord() == nil {
		return []*pb.Record{{Key: keys[0]}}, err
	}
	return []*pb.Record{response.Record}, nil
}

func (c unaryClient) scanPage(ctx context.Context, request *pb.ScanRequest) (*pb.ScanResponse, error) {
	return chooseOne(c...).Scan(ctx, request)
}

// chooseOne is not seeded: the schedule of real processes cannot be replayed anyway.
func chooseOne[T any](choices ...T) T { return choices[rand.IntN(len(choices))] }

func chooseMilliseconds(choices ...int) time.Duration {
	return time.Duration(chooseOne(choices...)) * time.Millisecond
}
