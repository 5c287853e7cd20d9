package client

import (
	"cmp"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/nodeselect"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/routing"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// clockOffset advances the clock of every client, so no test may run in parallel.
var clockOffset atomic.Int64

// frozenClockTime, unless zero, is the result of readClock.
var frozenClockTime atomic.Int64

func TestMain(m *testing.M) {
	readClock = func() time.Duration {
		return cmp.Or(time.Duration(frozenClockTime.Load()), time.Since(clockEpoch)+time.Duration(clockOffset.Load()))
	}
	goleak.VerifyTestMain(m)
}

// testTimeout detects a hang, not slowness.
const testTimeout = time.Minute

// mockClusterTime is decades from the machine's clock, which the client must not use.
var mockClusterTime = time.Date(2090, 1, 1, 0, 0, 0, 0, time.UTC)

// mockCluster speaks the frame protocol, and passes every request to one handler.
type mockCluster struct {
	t     testing.TB
	nodes []*mockNode
}

type mockNode struct {
	cluster  *mockCluster
	listener net.Listener
	// paused makes the node discard what it reads, pings included.
	paused    atomic.Bool
	sockets   sync.Map
	pingCount atomic.Int64
	// While handshakeGate is locked, new connections wait.
	handshakeGate sync.RWMutex
	// routes, if set, answers queries for routes. Otherwise the answer is one shard, on node 0 alone.
	routes atomic.Pointer[routing.Table]
	// clockError is added to the node's time, which is confirmed unless isTimeUnconfirmed.
	clockError        atomic.Int64
	isTimeUnconfirmed atomic.Bool
	hybridTime        atomic.Int64
	// isForeign makes the node one of another cluster.
	isForeign atomic.Bool
	// minDirectRate is the request rate below which a client must use its gateways.
	minDirectRate atomic.Uint32
}

// exchange is one attempt as a node received it.
type exchange struct {
	*pb.Request
	nodeIndex int
	send      func(*pb.ResponseBatch)
}

func (e exchange) respond(response *pb.Response) {
	response.Id = e.Id
	e.send(&pb.ResponseBatch{Responses: []*pb.Response{response}})
}

// startMock starts three nodes. handle returns nil to leave a request unanswered.
func startMock(t testing.TB, handle func(exchange) *pb.Response) *mockCluster {
	return startMockNodes(t, 3, handle)
}

func startMockNodes(t testing.TB, nodeCount int, handle func(exchange) *pb.Response) *mockCluster {
	cluster := &mockCluster{t: t}
	for index := range nodeCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		node := &mockNode{cluster: cluster, listener: listener}
		cluster.nodes = append(cluster.nodes, node)
		t.Cleanup(node.kill)
		go func() {
			for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
				go node.serve(socket, index, handle)
			}
		}()
	}
	return cluster
}

// startManualMock returns a cluster whose attempts the test answers one by one.
func startManualMock(t *testing.T) (cluster *mockCluster, receive func() exchange) {
	exchanges := make(chan exchange, 1000)
	cluster = startMock(t, func(e exchange) *pb.Response {
		exchanges <- e
		return nil
	})
	return cluster, func() exchange { return waitForValue(t, exchanges) }
}

func waitForValue[T any](t testing.TB, values <-chan T) T {
	t.Helper()
	select {
	case value := <-values:
		return value
	case <-time.After(testTimeout):
		require.FailNow(t, "timed out")
		panic("unreachable")
	}
}

func (n *mockNode) serve(socket net.Conn, nodeIndex int, handle func(exchange) *pb.Response) {
	defer socket.Close()
	n.sockets.Store(socket, nil)
	protocol, _, err := rpc.ReadPreface(socket)
	if err != nil {
		return
	}
	conn, _, err := rpc.AcceptFrames(socket, protocol, func(*peerpb.Hello) (rpc.Welcome, error) {
		n.handshakeGate.RLock()
		defer n.handshakeGate.RUnlock()
		if n.isForeign.Load() {
			return rpc.Welcome{}, rpc.Identity{ClusterID: "other"}.CheckExpected(rpc.Identity{ClusterID: "mock"})
		}
		return rpc.Welcome{Identity: rpc.Identity{ClusterID: "mock", NodeID: ids.NodeID(nodeIndex + 1)}}, nil
	})
	if err != nil {
		return
	}
	var sendMutex sync.Mutex
	send := func(batch *pb.ResponseBatch) {
		sendMutex.Lock()
		defer sendMutex.Unlock()
		batch.ClusterTimeMicros = mockClusterTime.Add(time.Duration(n.clockError.Load())).UnixMicro()
		batch.HybridTimeMicros, batch.MinDirectRate = n.hybridTime.Load(), n.minDirectRate.Load()
		if batch.ClusterTimeUnconfirmed = n.isTimeUnconfirmed.Load(); !n.paused.Load() {
			_ = conn.Send(batch) // The client may have gone.
		}
	}
	send(&pb.ResponseBatch{})
	for batch := new(pb.RequestBatch); conn.Receive(batch) == nil; batch = new(pb.RequestBatch) {
		if n.paused.Load() {
			continue
		}
		if batch.HybridTimeMicros != 0 {
			n.hybridTime.Store(batch.HybridTimeMicros)
		}
		reply := &pb.ResponseBatch{}
		for _, request := range batch.Requests {
			var response *pb.Response
			if routes := n.routes.Load(); request.GetRoutes == nil {
				response = handle(exchange{request, nodeIndex, send})
			} else if request.Id == nodeselect.LeaderQueryID && (routes == nil || len(request.GetRoutes.Start)+len(request.GetRoutes.End) > 0) {
				response = newApplied()
			} else if request.Id == nodeselect.PingID {
				n.pingCount.Add(1)
				response = newApplied()
			} else if query := request.GetRoutes; routes != nil {
				response = newApplied(routes.ListFirst(keys.Range{Start: query.Start, End: query.End}, int(cmp.Or(query.Limit, 1024)))...)
			} else {
				route := n.cluster.newRoute(2, 1, "", "", 0)
				route.Shard.Replicas, route.Addresses = route.Shard.Replicas[:1], route.Addresses[:1]
				response = newApplied(route)
			}
			if response != nil {
				response.Id = request.Id
				reply.Responses = append(reply.Responses, response)
			}
		}
		if len(batch.Requests) == 0 || len(reply.Responses) > 0 {
			send(reply)
		}
	}
}

func (n *mockNode) kill() {
	n.listener.Close()
	n.closeConnections()
}

func (n *mockNode) closeConnections() {
	for socket := range n.sockets.Range {
		socket.(net.Conn).Close()
	}
}

// newRoute returns a route whose replicas are the leader's group of three nodes. Node IDs count from 1.
func (m *mockCluster) newRoute(id, generation uint64, start, end string, leaderIndex int) *pb.Route {
	route := &pb.Route{
		Shard:        &pb.Shard{Id: id, Generation: generation, Start: []byte(start), End: []byte(end)},
		LeaderNodeId: uint64(leaderIndex + 1), Term: 1,
	}
	for offset := range 3 {
		index := leaderIndex/3*3 + offset
		route.Shard.Replicas = append(route.Shard.Replicas, &pb.Replica{NodeId: uint64(index + 1)})
		route.Addresses = append(route.Addresses, m.nodes[index].listener.Addr().String())
	}
	return route
}

// testClient gives a test the state of a Client's dispatcher too.
type testClient struct {
	*Client
	*dispatcher
}

func newTestClient(ctx context.Context, config Config) (*testClient, error) {
	c, err := New(ctx, config)
	if err != nil {
		return nil, err
	}
	return &testClient{c, c.dispatcher}, nil
}

// connect returns a client that knows node 0 only. Unless config says
// otherwise, no attempt times out.
func (m *mockCluster) connect(config Config) *testClient {
	config.Endpoints = []string{m.nodes[0].listener.Addr().String()}
	if config.Timeout == 0 {
		config.Timeout = testTimeout
	}
	if config.AttemptTimeout == 0 {
		config.AttemptTimeout = 2 * testTimeout
	}
	ctx, cancel := context.WithTimeout(m.t.Context(), testTimeout) // A short config.Timeout is meant for requests.
	defer cancel()
	c, err := newTestClient(ctx, config)
	require.NoError(m.t, err)
	m.t.Cleanup(c.Close)
	return c
}

func newApplied(routes ...*pb.Route) *pb.Response {
	return &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED, Version: 7, Routes: routes}
}

func newPut(key string) *pb.Request {
	return &pb.Request{Txn: &pb.TxnRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_KIND_PUT, Key: []byte(key)}}}}
}

// submitPut returns the channel that receives the write's final response.
func submitPut(c *testClient, key string) <-chan *pb.Response {
	result := make(chan *pb.Response, 1)
	c.Submit(newPut(key), testTimeout, func(response *pb.Response) { result <- response })
	return result
}
