package server

import (
	"context"
	"crypto/rand"
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/protocol/security"
	"github.com/finchline/splitkv/internal/protocol/security/securitytest"
)

func newTimeoutContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	t.Cleanup(cancel)
	return ctx
}

func waitUntilPoolsAreEmpty(t *testing.T, nodeBudget *budget.Budget) {
	t.Helper()
	for _, pool := range nodeBudget.ListPools() {
		waitUntil(t, func() bool { return getUsedBytes(pool) == 0 })
	}
}

func TestCallIsDeniedBeforeItsMessageIsSent(t *testing.T) {
	t.Parallel()
	authority := securitytest.NewAuthority(t)
	server := startServer(t, newFakeNode(), authority.Node)
	channel := dialGRPC(t, server.address, authority.NewClientTLS(t, security.RoleReadOnly))
	call, err := channel.NewStream(newTimeoutContext(t), &grpc.StreamDesc{ClientStreams: true}, pb.KV_Txn_FullMethodName)
	require.NoError(t, err)
	require.Equal(t, codes.PermissionDenied, status.Code(call.RecvMsg(&pb.WriteResponse{})))
}

func TestOversizedRequestsAreRefusedUndecoded(t *testing.T) {
	t.Parallel()
	node := newFakeNode()
	server := startServer(t, node, nil)
	kv := pb.NewKVClient(dialGRPC(t, server.address, nil))
	txn := &pb.TxnRequest{Mutations: slices.Repeat([]*pb.Mutation{{}}, 300_000)}
	_, err := kv.Txn(t.Context(), txn)
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	_, err = kv.Put(t.Context(), &pb.PutRequest{Key: []byte("key"), Value: make([]byte, 6<<20)})
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	for _, open := range streamKinds {
		stream := open(t, server.address, nil)
		sendRequests(t, stream, &pb.Request{Id: 1, Txn: txn}, &pb.Request{Id: 2, Load: &pb.LoadRequest{ExpectedVersions: make([]uint64, 300_000)}})
		for _, response := range receiveResponses(t, stream, 2) {
			require.Equal(t, pb.Failure_REASON_INVALID, response.Failure.GetReason())
		}
	}
	require.Zero(t, len(node.listExecuted()))
}

// It is not parallel, because it measures the allocations of the process.
func TestRefusalAllocatesNoElements(t *testing.T) {
	const mutationCount = pb.MaxLoadRecords + 1
	server := startServer(t, newFakeNode(), nil)
	txn := &pb.TxnRequest{Mutations: slices.Repeat([]*pb.Mutation{{}}, mutationCount)}
	requireUndecoded := func(transport string, sendTxn func()) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		sendTxn()
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(mutationCount*reflect.TypeFor[pb.Mutation]().Size()/2), transport)
	}
	kv := pb.NewKVClient(dialGRPC(t, server.address, nil))
	requireUndecoded("unary", func() {
		_, err := kv.Txn(t.Context(), txn)
		require.Equal(t, codes.InvalidArgument, status.Code(err))
		require.ErrorContains(t, err, fmt.Sprint(mutationCount, " elements"))
	})
	for transport, open := range streamKinds {
		stream := open(t, server.address, nil)
		requireUndecoded(transport, func() {
			sendRequests(t, stream, &pb.Request{Id: 1, Txn: txn})
			failure := receiveResponses(t, stream, 1)[1].Failure
			require.Equal(t, pb.Failure_REASON_INVALID, failure.GetReason())
			require.Contains(t, failure.Message, fmt.Sprint(mutationCount, " elements"))
		})
	}
}

func TestLoadNeedsRoomBeforeItIsDecoded(t *testing.T) {
	t.Parallel()
	server, small := startSmallServer(t)
	node := (*server.node.Load()).(*fakeNode)
	node.setHolding(true)
	load := &pb.Request{Id: 1, Load: &pb.LoadRequest{}}
	for index := range 250_000 {
		load.Load.Records = append(load.Load.Records, &pb.Record{Key: fmt.Appendf(nil, "%06d", index)})
	}
	first, second := streamKinds["gRPC"](t, server.address, nil), streamKinds["frames"](t, server.address, nil)
	sendRequests(t, first, load)
	waitUntil(t, func() bool { return len(node.listExecuted()) == 1 })
	sendRequests(t, second, load, newGet(2, "key"))
	waitUntil(t, func() bool { return len(node.listExecuted()) > 1 })
	node.setHolding(false)
	require.Equal(t, pb.Failure_REASON_OVERLOADED, receiveResponses(t, second, 2)[1].Failure.GetReason())
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, receiveResponses(t, first, 1)[1].Outcome)
	waitUntilPoolsAreEmpty(t, small)
}

func TestIdleStreamsAreBoundedAndLockNobodyOut(t *testing.T) {
	t.Parallel()
	server, small := startSmallServer(t)
	kv := pb.NewKVClient(dialGRPC(t, server.address, nil))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var refusal error
	for count := 0; refusal == nil && count < 2000; count++ {
		stream, err := kv.Stream(ctx)
		require.NoError(t, err)
		_ = stream.Send(&pb.RequestBatch{}) // Recv returns the cause of a failure.
		_, refusal = stream.Recv()
	}
	require.Equal(t, codes.ResourceExhausted, status.Code(refusal))
	other := streamKinds["gRPC"](t, server.address, nil)
	sendRequests(t, other, newPut(1, make([]byte, pb.MaxValueBytes)))
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, receiveResponses(t, other, 1)[1].Outcome)
	cancel()
	waitUntilPoolsAreEmpty(t, small)
}

// dialWithoutEviction returns a client whose connection the server never closes as stalled.
// On a busy machine the client does stall for a second. A deadlock still ends the calls, at their timeout.
func dialWithoutEviction(t *testing.T, server *testServer) pb.KVClient {
	kv := pb.NewKVClient(dialGRPC(t, server.address, nil))
	_, err := kv.GetRoutes(newTimeoutContext(t), &pb.GetRoutesRequest{})
	require.NoError(t, err)
	server.connections.mutex.Lock()
	defer server.connections.mutex.Unlock()
	clear(server.connections.open)
	return kv
}

func TestConcurrentLargePutsAreAppliedOrRejected(t *testing.T) {
	server, small := startSmallServer(t)
	kv, ctx, value := dialWithoutEviction(t, server), newTimeoutContext(t), make([]byte, pb.MaxValueBytes)
	var group errgroup.Group
	var appliedCount atomic.Int64
	for range 150 {
		group.Go(func() error {
			response, err := kv.Put(ctx, &pb.PutRequest{Key: []byte("key"), Value: value})
			if response.GetOutcome() == pb.Outcome_OUTCOME_APPLIED {
				appliedCount.Add(1)
			} else if err == nil && (response.Outcome != pb.Outcome_OUTCOME_REJECTED || !response.Failure.GetTransient()) {
				return fmt.Errorf("unexpected response %v", response)
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	require.Positive(t, appliedCount.Load())
	require.EqualValues(t, len((*server.node.Load()).(*fakeNode).listExecuted()), appliedCount.Load())
	waitUntilPoolsAreEmpty(t, small)
}

func TestHeadersLeaveNoCharge(t *testing.T) {
	t.Parallel()
	server, small := startSmallServer(t)
	kv := pb.NewKVClient(dialGRPC(t, server.address, nil))
	for range 50 {
		ctx := metadata.AppendToOutgoingContext(t.Context(), "baggage", strings.Repeat(rand.Text(), 200))
		_, err := kv.Put(ctx, &pb.PutRequest{Key: []byte("key")})
		require.NoError(t, err)
	}
	require.Zero(t, getUsedBytes(small.Requests))
}

// waitingNode runs a read only once its responder has room, as a replica does.
type waitingNode struct{ *fakeNode }

func (n waitingNode) Execute(requests []*pb.Request, responder Responder) {
	go func() {
		call := responder.(*unaryCall)
		for isReady := false; !isReady; isReady = call.ctx.Err() != nil || call.HasRoom(0, pb.MaxValueBytes) {
			time.Sleep(5 * time.Millisecond)
		}
		n.fakeNode.Execute(requests, responder)
	}()
}

func TestConcurrentLargeBatchGetsAreServedOrRefused(t *testing.T) {
	server, small := startSmallServer(t)
	server.Start(waitingNode{(*server.node.Load()).(*fakeNode)})
	kv, ctx := dialWithoutEviction(t, server), newTimeoutContext(t)
	var group errgroup.Group
	for range 8 {
		group.Go(func() error {
			for {
				_, err := kv.BatchGet(ctx, &pb.BatchGetRequest{Keys: slices.Repeat([][]byte{[]byte("large")}, 8)})
				if status.Code(err) != codes.ResourceExhausted {
					return err
				}
			}
		})
	}
	require.NoError(t, group.Wait())
	waitUntilPoolsAreEmpty(t, small)
}
