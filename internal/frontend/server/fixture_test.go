package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/histogram"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/node/fanin"
	"github.com/finchline/splitkv/internal/node/watch"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/routing"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/protocol/security"
	"github.com/finchline/splitkv/internal/shard/kv"
)

const testClusterTime = 12345

var testIdentity = rpc.Identity{ClusterID: "test", NodeID: 7, ClusterVersion: ids.ClusterVersion2}

// fakeNode answers reads from fixed records, one shard at a time, as a real
// node does. It records writes, and answers each with writeResponse.
type fakeNode struct {
	// shards decides what is served; routes, which may be stale, is what the server sees.
	shards, routes *routing.Table
	records        map[string][]byte
	writeResponse  *pb.Response

	mutex    sync.Mutex
	holding  bool
	held     []func()
	executed []*pb.Request
	// shedWrite, if set, implements ShedWrite.
	shedWrite func(key []byte, isLate bool) bool
}

func newFakeNode(splitKeys ...string) *fakeNode {
	n := &fakeNode{
		shards: routing.NewTable(), records: map[string][]byte{},
		writeResponse: &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED, Version: 9},
	}
	n.routes = n.shards
	bounds := slices.Concat([]string{""}, splitKeys, []string{""})
	for index := range len(bounds) - 1 {
		n.shards.Update(&pb.Route{
			Shard: &pb.Shard{Id: uint64(index + 2), Generation: 1, Start: []byte(bounds[index]), End: []byte(bounds[index+1])},
		})
	}
	return n
}

func (n *fakeNode) Routes() *routing.Table { return n.routes }

var idleMeter = fanin.NewMeter(fanin.Config{}, 1, nil)

func (n *fakeNode) FanIn() *fanin.Meter { return idleMeter }

func (n *fakeNode) GetRecoveryEpoch() uint64 { return n.routes.GetRecoveryEpoch() }

func (*fakeNode) GetHybridTime() ids.Timestamp { return 0 }

func (*fakeNode) ObserveClientTime(ids.Timestamp) {}

func (n *fakeNode) ReadClusterTime() (ids.Timestamp, bool) { return testClusterTime, true }

func (n *fakeNode) WithAddresses(route *pb.Route) *pb.Route {
	return &pb.Route{Shard: route.Shard, Addresses: []string{"node:1"}}
}

func (n *fakeNode) Execute(requests []*pb.Request, responder Responder) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, request := range requests {
		n.executed = append(n.executed, request)
		response := n.evaluate(request)
		response.Id = request.Id
		if n.holding {
			n.held = append(n.held, func() { responder.Respond(response) })
		} else {
			responder.Respond(response)
		}
	}
}

func (n *fakeNode) ExecuteBatch(requests kv.RequestBatch, responder Responder) {
	n.Execute(listMessages(requests), responder)
}

// listMessages returns the messages of requests, followed by those of its flat writes.
func listMessages(requests kv.RequestBatch) []*pb.Request {
	messages := slices.Clone(requests.Messages)
	for _, flat := range requests.FlatWrites {
		message := flat.NewRequest()
		message.Txn, messages = flat.Write.DecodeTxn(), append(messages, message)
	}
	return messages
}

func (n *fakeNode) ShedWrite(write admission.EncodedWrite) *pb.Failure {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.shedWrite != nil && n.shedWrite(write.Key, write.IsLate) {
		return admission.OverloadedFailure
	}
	return nil
}

func (*fakeNode) CountStores() int { return 0 }

func newTestBudget() *budget.Budget { return budget.New(budget.Limits{MemoryBytes: 8 << 30}) }

func newTestWindow() *window {
	return newWindow(newConnectionSet(newTestBudget(), refusalLog{}).add(nil), &histogram.Durations{}, func() {})
}

func (n *fakeNode) evaluate(request *pb.Request) *pb.Response {
	if err := request.Validate(); err != nil {
		return newRejection(0, pb.Failure_REASON_INVALID, err.Error())
	}
	if request.IsWrite() {
		return n.writeResponse.CloneVT()
	}
	owned := n.shards.Lookup(request.FirstKey()).Shard.Range()
	response := &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED}
	for _, key := range request.Get.GetKeys() {
		if !owned.Contains(key) || len(response.Records) == 3 {
			break
		}
		response.Records = append(response.Records, n.getRecord(string(key)))
	}
	if scan := request.Scan; scan != nil {
		scanned := owned.Intersect(keys.Range{Start: scan.Start, End: scan.End})
		if !bytes.Equal(scanned.End, scan.End) {
			response.NextStart = scanned.End
		}
		for _, key := range slices.Sorted(maps.Keys(n.records)) {
			if !scanned.Contains([]byte(key)) {
				continue
			}
			if len(response.Records) == min(int(scan.Limit), 3) {
				response.NextStart = []byte(key)
				break
			}
			response.Records = append(response.Records, n.getRecord(key))
		}
	}
	return response
}

func (n *fakeNode) getRecord(key string) *pb.Record {
	if value, ok := n.records[key]; ok {
		return &pb.Record{Key: []byte(key), Value: value, Version: 1}
	}
	return &pb.Record{Key: []byte(key)}
}

// setHolding delays responses until it is called with false.
func (n *fakeNode) setHolding(holding bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, respond := range n.held {
		respond()
	}
	n.holding, n.held = holding, nil
}

func (n *fakeNode) listExecuted() []*pb.Request {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.executed)
}

type acceptingPeers struct{}

func (acceptingPeers) CheckHello(*peerpb.Hello) error            { return nil }
func (acceptingPeers) ServeConn(conn *rpc.Conn, _ *peerpb.Hello) { conn.Close() }

type logBuffer struct {
	mutex sync.Mutex
	text  []byte
}

func (b *logBuffer) Write(line []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.text = append(b.text, line...)
	return len(line), nil
}

func (b *logBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return string(b.text)
}

type testServer struct {
	*Server
	address string
	log     logBuffer
}

// startServer serves node, unless it is nil, and an Admin service without methods.
func startServer(t testing.TB, node Node, credentials *security.NodeCredentials, changes ...func(*Server)) *testServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s := &testServer{address: listener.Addr().String()}
	system := env.NewSystem()
	t.Cleanup(system.Close)
	s.Server = New(Options{
		OpenWatch: func(*pb.WatchRequest) (*watch.Watcher, error) {
			return nil, status.Error(codes.Unimplemented, "fake node")
		},
		NewWatchStream: watch.NewHub(watch.Options{Runtime: system, Memory: budget.NewPool(0)}).NewStream,
		AuditLogger:    slog.New(slog.DiscardHandler),
		Logger:         slog.New(slog.NewTextHandler(&s.log, nil)), Credentials: credentials, Peers: acceptingPeers{}, Budget: newTestBudget(),
		GetIdentity: func() rpc.Identity { return testIdentity },
	})
	pb.RegisterAdminServer(s, pb.UnimplementedAdminServer{})
	for _, change := range changes {
		change(s.Server)
	}
	if node != nil {
		s.Start(node)
	}
	served := make(chan error)
	go func() { served <- s.Serve(listener) }()
	t.Cleanup(func() {
		s.Shutdown(t.Context())
		require.NoError(t, <-served)
	})
	return s
}

func dialGRPC(t testing.TB, address string, config *tls.Config) *grpc.ClientConn {
	channel, err := rpc.Dial(address, config)
	require.NoError(t, err)
	t.Cleanup(func() { channel.Close() })
	return channel
}

type clientStream struct{ grpc.ClientStream }

func (c clientStream) Send(message rpc.Message) error    { return c.SendMsg(message) }
func (c clientStream) Receive(message rpc.Message) error { return c.RecvMsg(message) }
func (c clientStream) CloseWrite() error                 { return c.CloseSend() }

type testStream interface {
	batchConn
	CloseWrite() error
}

// streamKinds opens each kind of stream and consumes the reply that shows it ready.
var streamKinds = map[string]func(t testing.TB, address string, config *tls.Config) testStream{
	"frames": func(t testing.TB, address string, config *tls.Config) testStream {
		conn, err := rpc.DialKV(t.Context(), address, config, "")
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		requireClock(t, conn)
		return conn
	},
	"gRPC": func(t testing.TB, address string, config *tls.Config) testStream {
		stream, err := pb.NewKVClient(dialGRPC(t, address, config)).Stream(context.Background())
		require.NoError(t, err)
		require.NoError(t, stream.Send(&pb.RequestBatch{}))
		requireClock(t, clientStream{stream})
		return clientStream{stream}
	},
}

func requireClock(t testing.TB, conn batchConn) {
	var batch pb.ResponseBatch
	require.NoError(t, conn.Receive(&batch))
	require.Empty(t, batch.Responses)
	require.EqualValues(t, testClusterTime, batch.ClusterTimeMicros)
}

func receiveResponses(t testing.TB, conn batchConn, count int) map[uint64]*pb.Response {
	responses := map[uint64]*pb.Response{}
	for len(responses) < count {
		var batch pb.ResponseBatch
		require.NoError(t, conn.Receive(&batch))
		for _, response := range batch.Responses {
			require.Nil(t, responses[response.Id], "request %d was answered twice", response.Id)
			responses[response.Id] = response
		}
	}
	return responses
}

func newPut(id uint64, value []byte) *pb.Request {
	return &pb.Request{
		Id:  id,
		Txn: &pb.TxnRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_KIND_PUT, Key: []byte("key"), Value: value}}},
	}
}

func newGet(id uint64, key string) *pb.Request {
	return &pb.Request{Id: id, Get: &pb.BatchGetRequest{Keys: [][]byte{[]byte(key)}}}
}

func sendRequests(t testing.TB, conn batchConn, requests ...*pb.Request) {
	require.NoError(t, conn.Send(&pb.RequestBatch{Requests: requests}))
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, time.Millisecond)
}
