package bench

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// Call runs one request as a blocking call. An error means an unknown outcome.
type Call func(context.Context, *pb.Request) (*pb.Response, error)

type unaryConnection struct {
	channel    *grpc.ClientConn
	call       Call
	writeCount atomic.Uint64
}

// NewUnaryConnection returns a Connection that makes one call for each request
// and never retries. Its Close closes channel.
func NewUnaryConnection(channel *grpc.ClientConn, call Call) Connection {
	return &unaryConnection{channel: channel, call: call}
}

func (c *unaryConnection) Submit(request *pb.Request, timeout time.Duration, done func(*pb.Response)) {
	if request.IsWrite() {
		c.writeCount.Add(1)
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		response, err := c.call(ctx, request)
		if errors.Is(err, rpc.ErrCallNotExecuted) {
			response = &pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: admission.OverloadedFailure}
		} else if err != nil {
			response = &pb.Response{
				Outcome: pb.Outcome_OUTCOME_UNKNOWN,
				Failure: &pb.Failure{Reason: pb.Failure_REASON_UNAVAILABLE, Message: err.Error()},
			}
		}
		done(response)
	}()
}

func (c *unaryConnection) Stats() client.Stats {
	count := c.writeCount.Load()
	return client.Stats{WriteCount: count, WriteAttemptCount: count, DialCount: 1}
}

func (c *unaryConnection) Close() { _ = c.channel.Close() } // fails only if closed already

// newStubConnection is what a user of another language has: generated stubs on
// one gRPC channel to one node, which forwards to the leader.
func newStubConnection(channel *grpc.ClientConn, expected rpc.Identity) Connection {
	stub := pb.NewKVClient(channel)
	return NewUnaryConnection(channel, func(ctx context.Context, request *pb.Request) (*pb.Response, error) {
		switch ctx = rpc.WithExpectedIdentity(ctx, expected); {
		case request.Txn != nil:
			r, err := stub.Txn(ctx, request.Txn)
			return &pb.Response{
				Outcome: r.GetOutcome(), Version: r.GetVersion(), Counters: r.GetCounters(), Current: r.GetCurrent(),
				Failure: r.GetFailure(),
			}, err
		case request.Get != nil:
			r, err := stub.BatchGet(ctx, request.Get)
			return &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED, Records: r.GetRecords()}, err
		default:
			r, err := stub.Scan(ctx, request.Scan)
			return &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED, Records: r.GetRecords(), NextStart: r.GetNextStart()}, err
		}
	})
}
