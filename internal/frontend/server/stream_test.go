package server

import (
	"context"
	"io"
	"runtime"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/protocol/security/securitytest"
	"github.com/finchline/splitkv/internal/shard/kv"
)

func runOnEachStream(t *testing.T, test func(*testing.T, *fakeNode, *testServer, testStream)) {
	for name, open := range streamKinds {
		t.Run(name, func(t *testing.T) {
			node := newFakeNode()
			server := startServer(t, node, nil)
			test(t, node, server, open(t, server.address, nil))
		})
	}
	t.Run("frames without event loops", func(t *testing.T) {
		node := newFakeNode()
		server := startServer(t, node, nil, func(s *Server) { s.serveFrames = s.serveFramesBlocking })
		test(t, node, server, streamKinds["frames"](t, server.address, nil))
	})
}

func TestStreamAnswersEveryRequestBeforeItEnds(t *testing.T) {
	runOnEachStream(t, func(t *testing.T, node *fakeNode, server *testServer, stream testStream) {
		node.setHolding(true)
		sendRequests(t, stream, newPut(1, nil), &pb.Request{Id: 2}, newGet(3, "key"))
		sendRequests(t, stream)
		requireClock(t, stream)
		require.NoError(t, stream.CloseWrite())
		node.setHolding(false)

		responses := receiveResponses(t, stream, 3)
		require.EqualValues(t, 9, responses[1].Version)
		require.Equal(t, pb.Failure_REASON_INVALID, responses[2].Failure.Reason)
		require.Len(t, responses[3].Records, 1)
		require.Equal(t, io.EOF, stream.Receive(&pb.ResponseBatch{}))
		require.Zero(t, server.Stats().StreamCount)
	})
}

func TestStreamStopsReadingAtItsWindow(t *testing.T) {
	for name, load := range map[string]struct{ batchCount, batchLength, valueBytes, expectedCount int }{
		"requests": {1, 2 * maxWindowRequests, 0, maxWindowRequests},
		"bytes":    {40, 1, 1 << 20, maxWindowBytes >> 20},
	} {
		t.Run(name, func(t *testing.T) {
			runOnEachStream(t, func(t *testing.T, node *fakeNode, _ *testServer, stream testStream) {
				node.setHolding(true)
				go func() {
					for batchIndex := range load.batchCount {
						var batch pb.RequestBatch
						for index := range load.batchLength {
							batch.Requests = append(batch.Requests,
								newPut(uint64(batchIndex*load.batchLength+index), make([]byte, load.valueBytes)))
						}
						if stream.Send(&batch) != nil {
							return
						}
					}
				}()
				waitUntil(t, func() bool { return len(node.listExecuted()) >= load.expectedCount })
				time.Sleep(50 * time.Millisecond)
				require.Equal(t, load.expectedCount, len(node.listExecuted()))
				node.setHolding(false)
				receiveResponses(t, stream, load.batchCount*load.batchLength)
			})
		})
	}
}

func TestClientThatDoesNotReadDelaysNoOther(t *testing.T) {
	const requestCount, valueBytes = 48, 1 << 20
	authority := securitytest.NewAuthority(t)
	node := newFakeNode()
	node.records["large"] = make([]byte, valueBytes)
	server := startServer(t, node, authority.Node)
	openStream := func() testStream { return streamKinds["frames"](t, server.address, authority.Node.ClientTLS()) }
	stuck := openStream()
	for id := range uint64(requestCount) {
		sendRequests(t, stuck, newGet(id, "large"))
	}
	// Some of these share the stuck client's loop, and all use the same request ID.
	others := make([]testStream, 2*runtime.GOMAXPROCS(0))
	for index := range others {
		others[index] = openStream()
	}
	for index, other := range others {
		sendRequests(t, other, newGet(7, strconv.Itoa(index)))
	}
	for index, other := range others {
		require.Equal(t, strconv.Itoa(index), string(receiveResponses(t, other, 1)[7].Records[0].Key))
	}
	for _, response := range receiveResponses(t, stuck, requestCount) {
		require.Len(t, response.Records[0].Value, valueBytes)
	}
}

// An event loop is both the reader and the writer, so it would wait for itself.
func TestAdmitDoesNotBlockIfResponsesFillWindowAfterCheck(t *testing.T) {
	w := newTestWindow()
	earlier := w.admit(kv.RequestBatch{Messages: []*pb.Request{{}}}, 0)
	require.False(t, w.isFull())
	earlier.Respond(&pb.Response{Records: []*pb.Record{{Value: make([]byte, maxWindowBytes)}}})
	require.True(t, w.isFull())

	var admitted atomic.Pointer[admittedBatch]
	go func() { admitted.Store(w.admit(kv.RequestBatch{Messages: []*pb.Request{{}}}, 0)) }()
	waitUntil(t, func() bool { return admitted.Load() != nil })
}

func TestWindowBoundsQueuedResponses(t *testing.T) {
	w := newTestWindow()
	requests := make([]*pb.Request, 200)
	for index := range requests {
		requests[index] = newGet(0, "key")
	}
	admitted := w.admit(kv.RequestBatch{Messages: requests}, 0)
	record := &pb.Record{Value: make([]byte, 1<<20)}
	for range len(requests) - 3 {
		admitted.Respond(&pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED, Records: []*pb.Record{record}})
	}
	admitted.Respond(&pb.Response{Outcome: pb.Outcome_OUTCOME_CONFLICT, Current: record})
	admitted.Respond(&pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED, Version: 1, ConflictingIndexes: make([]uint32, 1<<16)})
	admitted.Respond(&pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED, Version: 1})
	require.Less(t, w.queuedBytes, 2*maxWindowBytes+2<<20)

	var responses []*pb.Response
	for len(responses) < len(requests) {
		responses, _, _ = w.appendResponses(responses)
	}
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, responses[0].Outcome)
	require.Equal(t, pb.Outcome_OUTCOME_REJECTED, responses[196].Outcome, "a read")
	require.Equal(t, pb.Outcome_OUTCOME_REJECTED, responses[197].Outcome, "a conflict")
	require.Equal(t, pb.Outcome_OUTCOME_UNKNOWN, responses[198].Outcome, "an applied write is never called rejected")
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, responses[199].Outcome, "a small response")
	require.Zero(t, w.queuedBytes+w.executingCount+w.executingBytes)
}

func TestShutdownFinishesRequestsInFlight(t *testing.T) {
	runOnEachStream(t, func(t *testing.T, node *fakeNode, server *testServer, stream testStream) {
		node.setHolding(true)
		sendRequests(t, stream, newPut(1, nil))
		unaryErrors := make(chan error)
		kv := pb.NewKVClient(dialGRPC(t, server.address, nil))
		go func() {
			_, err := kv.Put(t.Context(), &pb.PutRequest{Key: []byte("key")})
			unaryErrors <- err
		}()
		waitUntil(t, func() bool { return len(node.listExecuted()) == 2 })
		stopped := make(chan struct{})
		go func() {
			server.Shutdown(t.Context())
			close(stopped)
		}()
		waitUntil(t, func() bool { return server.CheckReady() != nil })

		sendRequests(t, stream, newPut(2, nil))
		require.Equal(t, pb.Failure_REASON_UNAVAILABLE, receiveResponses(t, stream, 1)[2].Failure.Reason)
		node.setHolding(false)
		require.Equal(t, pb.Outcome_OUTCOME_APPLIED, receiveResponses(t, stream, 1)[1].Outcome)
		require.NoError(t, <-unaryErrors)
		require.Error(t, stream.Receive(&pb.ResponseBatch{}))
		<-stopped
		require.Len(t, node.listExecuted(), 2)
	})
}

func TestShutdownStopsWaitingWithContext(t *testing.T) {
	runOnEachStream(t, func(t *testing.T, node *fakeNode, server *testServer, stream testStream) {
		node.setHolding(true)
		sendRequests(t, stream, newPut(1, nil))
		waitUntil(t, func() bool { return len(node.listExecuted()) == 1 })
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer cancel()
		server.Shutdown(ctx)
		require.Error(t, stream.Receive(&pb.ResponseBatch{}))
		node.setHolding(false)
	})
}

func TestShutdownEndsWriteToClientThatDoesNotRead(t *testing.T) {
	runOnEachStream(t, func(t *testing.T, node *fakeNode, server *testServer, stream testStream) {
		const requestCount = 24 // More megabytes than the sockets' buffers hold.
		node.mutex.Lock()
		node.records["large"] = make([]byte, 1<<20)
		node.mutex.Unlock()
		for id := range uint64(requestCount) {
			sendRequests(t, stream, newGet(id, "large"))
		}
		waitUntil(t, func() bool { return len(node.listExecuted()) == requestCount })
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		var hasStopped atomic.Bool
		go func() {
			server.Shutdown(ctx)
			hasStopped.Store(true)
		}()
		waitUntil(t, hasStopped.Load)
	})
}

func TestUnavailableUntilStart(t *testing.T) {
	server := startServer(t, nil, nil)
	kv := pb.NewKVClient(dialGRPC(t, server.address, nil))
	_, err := kv.Get(t.Context(), &pb.GetRequest{Key: []byte("key")})
	require.Equal(t, codes.Unavailable, status.Code(err))
	_, err = rpc.DialKV(t.Context(), server.address, nil, "")
	require.Equal(t, codes.Unavailable, status.Code(err))

	server.Start(newFakeNode())
	_, err = kv.Get(t.Context(), &pb.GetRequest{Key: []byte("key")})
	require.NoError(t, err)
}

func TestStreamRefusesCallerThatKnowsOfLaterRecovery(t *testing.T) {
	runOnEachStream(t, func(t *testing.T, node *fakeNode, _ *testServer, stream testStream) {
		require.NoError(t, stream.Send(&pb.RequestBatch{RecoveryEpoch: 1, Requests: []*pb.Request{newGet(1, "key")}}))
		sendRequests(t, stream, newPut(2, nil))
		for _, response := range receiveResponses(t, stream, 2) {
			require.Equal(t, pb.Outcome_OUTCOME_REJECTED, response.Outcome)
			require.Equal(t, pb.Failure_REASON_UNAVAILABLE, response.Failure.Reason)
		}
		node.routes.Update(&pb.Route{Shard: &pb.Shard{Id: 100, Generation: ids.RecoveryEpochStride}})
		sendRequests(t, stream, newGet(3, "key"))
		require.Len(t, receiveResponses(t, stream, 1)[3].Records, 1)
	})
}
