package server

import (
	"encoding/binary"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

func startSmallServer(t *testing.T) (*testServer, *budget.Budget) {
	node, small := newFakeNode(), budget.New(budget.Limits{MemoryBytes: budget.MinMemoryBytes, OpenFileCount: 256})
	node.records["large"] = make([]byte, pb.MaxValueBytes)
	return startServer(t, node, nil, func(s *Server) { s.connections = newConnectionSet(small, s.refusals) }), small
}

func getUsedBytes(pool *budget.Pool) int64 {
	usedBytes, _ := pool.GetUsage()
	return usedBytes
}

func TestClientsThatDoNotReadAreBoundedTogetherAndThenClosed(t *testing.T) {
	for name, open := range streamKinds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, small := startSmallServer(t)
			for range 8 {
				stuck := open(t, server.address, nil)
				for id := range uint64(30) {
					sendRequests(t, stuck, newGet(id, "large"))
				}
			}
			other := open(t, server.address, nil)
			for isServed := false; !isServed || server.Stats().EvictedConnectionCount == 0; time.Sleep(10 * time.Millisecond) {
				usedBytes, limitBytes := small.Responses.GetUsage()
				require.Less(t, usedBytes, limitBytes*3/2)
				sendRequests(t, other, newGet(1, "small"), newGet(2, "large"))
				responses := receiveResponses(t, other, 2)
				require.Nil(t, responses[1].Failure)
				isServed = responses[2].Failure == nil
			}
		})
	}
}

// discardingConn accepts every write at once.
type discardingConn struct{ net.Conn }

func (discardingConn) Write(buffer []byte) (int, error) { return len(buffer), nil }

func TestGRPCConnectionIsClosedOnlyAfterItStopsReading(t *testing.T) {
	small := budget.New(budget.Limits{MemoryBytes: budget.MinMemoryBytes, OpenFileCount: 256})
	set := newConnectionSet(small, startServer(t, nil, nil).refusals)
	socket, _ := net.Pipe()
	caller := &authenticatedConn{Conn: discardingConn{socket}, connection: set.add(socket)}
	caller.chargeUntilSent(t.Context(), &pb.Record{Value: make([]byte, maxBatchGetBytes)})
	runSweeps := func(duration time.Duration, bytesPerSweep int) {
		for range duration/sweepInterval + 1 {
			_, err := caller.Write(make([]byte, bytesPerSweep))
			require.NoError(t, err)
			set.sweep(0)
		}
	}
	runSweeps(stallTimeout, progressBytes/2)
	require.False(t, caller.isClosed.Load())
	const pingFrameBytes = 17
	runSweeps(scarceStallTimeout, pingFrameBytes)
	require.True(t, caller.isClosed.Load())
}

func TestHalfSentFramesYieldTheirMemory(t *testing.T) {
	t.Parallel()
	server, small := startSmallServer(t)
	for range 3 {
		_, err := streamKinds["frames"](t, server.address, nil).(*rpc.Conn).Write(binary.LittleEndian.AppendUint64(nil, 30<<20))
		require.NoError(t, err)
	}
	waitUntil(t, func() bool { return getUsedBytes(small.Requests) >= 60<<20 })
	other, value := streamKinds["frames"](t, server.address, nil), make([]byte, pb.MaxValueBytes)
	sendRequests(t, other, newPut(1, value), newPut(2, value))
	receiveResponses(t, other, 2)
	require.Contains(t, server.log.String(), "does not complete its requests")
}

func TestFinishedRequestsLeaveNoCharge(t *testing.T) {
	server, small := startSmallServer(t)
	kv, value := pb.NewKVClient(dialGRPC(t, server.address, nil)), make([]byte, pb.MaxValueBytes)
	var group errgroup.Group
	for range 10 {
		group.Go(func() error {
			if _, err := kv.Put(t.Context(), &pb.PutRequest{Key: []byte("key"), Value: value}); err != nil {
				return err
			}
			_, err := kv.BatchGet(t.Context(), newGet(0, "large").Get)
			return err
		})
	}
	require.NoError(t, group.Wait())
	for _, open := range streamKinds {
		stream := open(t, server.address, nil)
		sendRequests(t, stream, newPut(1, value), newGet(2, "large"))
		receiveResponses(t, stream, 2)
	}
	waitUntil(t, func() bool { return getUsedBytes(small.Requests)+getUsedBytes(small.Responses) == 0 })
	require.Zero(t, server.Stats().EvictedConnectionCount)
}

func TestIdleConnectionsYieldTheirDescriptors(t *testing.T) {
	server, _ := startSmallServer(t)
	active := streamKinds["frames"](t, server.address, nil)
	sendRequests(t, active, newPut(1, nil))
	receiveResponses(t, active, 1)
	for range 150 {
		silent, err := net.Dial("tcp", server.address)
		require.NoError(t, err)
		defer silent.Close()
		streamKinds["frames"](t, server.address, nil)
		require.LessOrEqual(t, server.Stats().ConnectionCount, server.Stats().ConnectionLimit)
	}
	sendRequests(t, active, newPut(2, nil))
	receiveResponses(t, active, 1)
}

func TestWaitBeforeTheNodeCountsAgainstRemainingTime(t *testing.T) {
	runOnEachStream(t, func(t *testing.T, node *fakeNode, _ *testServer, stream testStream) {
		// The second round follows a refusal, so it takes the path that does not decode.
		for round := range 2 {
			late, timely := newPut(1, nil), newPut(2, nil)
			late.RemainingMs, timely.RemainingMs = 12, 100
			require.NoError(t, stream.Send(&pb.RequestBatch{
				Requests: []*pb.Request{late, timely}, ClusterTimeMicros: testClusterTime - 10_000,
			}))
			require.True(t, admission.ExpiredFailure.EqualVT(receiveResponses(t, stream, 2)[1].Failure))
			require.Len(t, node.listExecuted(), round+1)
			require.EqualValues(t, 90, node.listExecuted()[round].RemainingMs)
		}
	})
}
