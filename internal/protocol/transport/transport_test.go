package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/goleak"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/frontend/server"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/protocol/security"
	"github.com/finchline/splitkv/internal/protocol/security/securitytest"
	"github.com/finchline/splitkv/internal/tools/localcluster"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const testCluster = "cluster-a"

// testNode is a transport behind a real server. It is its own Handler and AddressBook.
type testNode struct {
	*Transport
	server    *server.Server
	address   string
	book      sync.Map
	onReceive func(*peerpb.Message)
	received  chan *peerpb.Message
	downCount atomic.Int64
	lossCount atomic.Int64

	onConnection func(isControlLane bool)

	diskVersion ids.ClusterVersion
}

func newTestNode(t testing.TB, address string, credentials *security.NodeCredentials) *testNode {
	var listener net.Listener
	var err error
	waitUntil(t, func() bool { // An earlier server may close its listener after its Shutdown has returned.
		listener, err = net.Listen("tcp", address)
		return !errors.Is(err, syscall.EADDRINUSE)
	})
	require.NoError(t, err)
	logger := slog.New(slog.DiscardHandler)
	n := &testNode{address: listener.Addr().String(), received: make(chan *peerpb.Message, 1<<16)}
	n.onReceive = func(message *peerpb.Message) { n.received <- message }
	n.Transport = New(Options{Logger: logger, Credentials: credentials, Address: n.address, Responses: budget.NewPool(1 << 30)})
	n.server = server.New(server.Options{
		Logger: logger, Credentials: credentials, Peers: n.Transport,
		GetIdentity: func() rpc.Identity { return rpc.Identity{} }, Budget: budget.New(budget.Limits{MemoryBytes: 8 << 30}),
	})
	served := make(chan error)
	go func() { served <- n.server.Serve(listener) }()
	t.Cleanup(func() {
		n.stop()
		require.NoError(t, <-served)
	})
	return n
}

func (n *testNode) start(id ids.NodeID) { n.Start(testCluster, id, n, n) }

func (n *testNode) stop() {
	n.server.Shutdown(context.Background())
	n.Close()
}

func (n *testNode) Receive(_ ids.NodeID, messages []*peerpb.Message) {
	for _, message := range messages {
		n.onReceive(message)
	}
}

func (n *testNode) NotifyPeerConnected(_ ids.NodeID, isControlLane bool) {
	if n.onConnection != nil {
		n.onConnection(isControlLane)
	}
}

func (n *testNode) NotifyPeerDown(ids.NodeID)                                      { n.downCount.Add(1) }
func (n *testNode) NotifyRequestsLost(ids.NodeID)                                  { n.lossCount.Add(1) }
func (n *testNode) NotifyPeerUnsupported(ids.NodeID, *rpc.UnsupportedReleaseError) {}
func (n *testNode) GetRequiredVersion(ids.NodeID) ids.ClusterVersion               { return n.diskVersion }
func (n *testNode) LearnAddress(id ids.NodeID, address string)                     { n.book.Store(id, address) }

func (n *testNode) GetAddress(id ids.NodeID) string {
	address, _ := n.book.Load(id)
	text, _ := address.(string)
	return text
}

func (n *testNode) receiveMessage(t testing.TB) *peerpb.Message {
	select {
	case message := <-n.received:
		return message
	case <-time.After(time.Minute):
		require.FailNow(t, "no message arrived")
		return nil
	}
}

// newPair returns nodes 1 and 2, not yet started. Only node 1 knows the other's address.
func newPair(t testing.TB, credentials *security.NodeCredentials) (first, second *testNode) {
	first, second = newTestNode(t, "127.0.0.1:0", credentials), newTestNode(t, "127.0.0.1:0", credentials)
	first.LearnAddress(2, second.address)
	return first, second
}

func startPair(t testing.TB, credentials *security.NodeCredentials) (first, second *testNode) {
	first, second = newPair(t, credentials)
	first.start(1)
	second.start(2)
	return first, second
}

func newPing(sequence int64) *peerpb.Message {
	return &peerpb.Message{Ping: &peerpb.Ping{SentNanos: sequence}}
}

func newAppend(data []byte) *peerpb.Message {
	return &peerpb.Message{
		Replica: &peerpb.ReplicaMessage{ShardId: 2, Raft: &peerpb.Raft{Entries: []*peerpb.Entry{{Index: 1, Data: data}}}},
	}
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, time.Millisecond)
}

func TestDeliversEachLaneInOrder(t *testing.T) {
	for name, credentials := range map[string]*security.NodeCredentials{"plaintext": nil,
		"TLS": securitytest.NewAuthority(t).Node} {
		t.Run(name, func(t *testing.T) {
			first, second := startPair(t, credentials)
			random := rand.New(rand.NewPCG(1, 2))
			var expected [laneCount][]*peerpb.Message
			const messageCount = 600
			for sequence := range uint64(messageCount) {
				data := binary.BigEndian.AppendUint64(make([]byte, random.IntN(1<<random.IntN(18))), sequence)
				if sequence == 300 {
					data = make([]byte, 9<<20)
				}
				message := []*peerpb.Message{newAppend(data), {Forward: &peerpb.Forward{Id: sequence}},
					{Directory: data}}[sequence%3]
				expected[sequence%3] = append(expected[sequence%3], message)
				require.True(t, first.Send(2, message))
			}
			for range messageCount {
				message := second.receiveMessage(t)
				kind := getLaneKind(message)
				if message.Forward != nil {
					require.GreaterOrEqual(t, int(message.Forward.FrameBytes), expected[kind][0].SizeVT())
					message.Forward.FrameBytes = 0
				}
				require.True(t, message.EqualVT(expected[kind][0]))
				expected[kind] = expected[kind][1:]
			}
			require.True(t, second.Send(1, newPing(1)), "the handshake teaches the sender's address")
			require.NotNil(t, first.receiveMessage(t).Ping)
			require.Zero(t, first.downCount.Load()+second.downCount.Load())
		})
	}
}

func TestQueuesUntilStart(t *testing.T) {
	first, second := newPair(t, nil)
	require.True(t, first.Send(2, newPing(7)))
	second.start(2)
	first.start(1)
	require.EqualValues(t, 7, second.receiveMessage(t).Ping.SentNanos)
}

func TestRefusesUnknownPeerAndOversizedMessage(t *testing.T) {
	first, _ := startPair(t, nil)
	require.False(t, first.Send(3, newPing(1)))
	require.False(t, first.Send(2, newAppend(make([]byte, rpc.MaxMessageBytes))))
	require.Zero(t, first.downCount.Load())
}

func TestReportsStoppedPeerAndReconnects(t *testing.T) {
	address, err := localcluster.FindFreeAddress() // Any connection could take an ephemeral port while the node is down.
	require.NoError(t, err)
	first, second := newTestNode(t, "127.0.0.1:0", nil), newTestNode(t, address, nil)
	first.LearnAddress(2, address)
	first.start(1)
	second.start(2)
	require.True(t, first.Send(2, newPing(1)))
	second.receiveMessage(t)

	second.stop()
	waitUntil(t, func() bool { return first.downCount.Load() > 0 })
	require.False(t, first.Send(2, newPing(2)))
	require.False(t, first.Send(2, &peerpb.Message{Forward: &peerpb.Forward{}}), "a lane that never connected knows too")

	restarted := newTestNode(t, second.address, nil)
	restarted.start(2)
	waitUntil(t, func() bool { return first.Send(2, newPing(3)) })
	require.EqualValues(t, 3, restarted.receiveMessage(t).Ping.SentNanos)
}

func TestReportsBrokenInboundConnection(t *testing.T) {
	first, second := startPair(t, nil)
	require.True(t, first.Send(2, newPing(1)))
	second.receiveMessage(t)
	first.stop()
	waitUntil(t, func() bool { return second.downCount.Load() == 1 })
}

func TestReportsSilentPeer(t *testing.T) {
	first, second := newPair(t, nil)
	first.timing.checkInterval, first.timing.acknowledgementTimeout = time.Millisecond, 20*time.Millisecond
	second.timing.acknowledgementDelay = time.Hour
	first.start(1)
	second.start(2)
	require.True(t, first.Send(2, newPing(1)))
	waitUntil(t, func() bool { return first.downCount.Load() > 0 })
}

func TestRefusesWrongIdentity(t *testing.T) {
	_, second := startPair(t, nil)
	for expected, hello := range map[string]*peerpb.Hello{
		`caller belongs to cluster "cluster-b"`: {ClusterId: "cluster-b", FromNodeId: 1, FromAddress: "a:1", ToNodeId: 2},
		"caller expects node 5":                 {ClusterId: testCluster, FromNodeId: 1, FromAddress: "a:1", ToNodeId: 5},
		"lacks from_node_id":                    {ClusterId: testCluster, ToNodeId: 2},
	} {
		_, err := rpc.DialFrames(t.Context(), second.address, nil, rpc.ProtocolPeer, hello)
		require.ErrorContains(t, err, expected)
	}
	require.Empty(t, second.GetAddress(1))
}

func TestFullLaneDoesNotBlockOthers(t *testing.T) {
	first, second := newPair(t, nil)
	release := make(chan struct{})
	defer close(release)
	second.onReceive = func(message *peerpb.Message) {
		if message.Directory != nil {
			<-release
			return
		}
		second.received <- message
	}
	first.start(1)
	second.start(2)
	chunk := &peerpb.Message{Directory: make([]byte, 1<<20)}
	for queuedCount := 0; first.Send(2, chunk); queuedCount++ {
		require.Less(t, queuedCount, 1000, "the queue is unbounded")
	}
	require.True(t, first.Send(2, newPing(1)))
	require.NotNil(t, second.receiveMessage(t).Ping)
	require.EqualValues(t, 1, first.Stats()[bulkLane].DroppedMessageCount)
}

func TestRepliesToAllPeersShareOnePool(t *testing.T) {
	const limitBytes, replyBytes = 8 << 20, 1 << 20
	first, _ := newPair(t, nil)
	first.options.Responses = budget.NewPool(limitBytes)
	response := &pb.Response{Records: []*pb.Record{{Value: make([]byte, replyBytes)}}}
	reply := &peerpb.Message{ForwardReply: &peerpb.ForwardReply{Responses: []*pb.Response{response}}}
	var queuedCounts [3]int
	for index := range queuedCounts {
		for first.Send(ids.NodeID(2+index), reply) {
			queuedCounts[index]++
		}
	}
	require.Equal(t, [3]int{6, 2, 1}, queuedCounts)
}

func TestIdleCloseLosesNothing(t *testing.T) {
	first, second := newPair(t, nil)
	first.timing.idleTimeout = time.Millisecond
	first.start(1)
	second.start(2)
	random := rand.New(rand.NewPCG(3, 4))
	for sequence := range int64(200) {
		require.True(t, first.Send(2, newPing(sequence)))
		time.Sleep(time.Duration(random.IntN(3000)) * time.Microsecond)
	}
	for sequence := range int64(200) {
		require.Equal(t, sequence, second.receiveMessage(t).Ping.SentNanos)
	}
	waitUntil(t, func() bool { return first.Stats()[controlLane].ConnectionCount == 0 })
	require.Zero(t, first.downCount.Load()+second.downCount.Load())
}

func TestContactGivesPeerTheAddressAndNeverRedials(t *testing.T) {
	first, second := startPair(t, nil)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	first.LearnAddress(3, listener.Addr().String())
	first.Contact(3)
	conn, err := listener.Accept()
	require.NoError(t, err)
	require.NoError(t, conn.Close())
	require.NoError(t, listener.(*net.TCPListener).SetDeadline(time.Now().Add(20*minRedialDelay)))
	_, err = listener.Accept()
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Zero(t, first.downCount.Load())

	first.Contact(2)
	require.Eventually(t, func() bool { return second.GetAddress(1) == first.address }, time.Minute, time.Millisecond)
	require.True(t, second.Send(1, newPing(7)))
	require.EqualValues(t, 7, first.receiveMessage(t).Ping.SentNanos)
}

// cuttingPeers closes each connection after a random time.
type cuttingPeers struct{ *Transport }

func (p cuttingPeers) ServeConn(conn *rpc.Conn, hello *peerpb.Hello) {
	defer time.AfterFunc(rand.N(5*time.Millisecond), func() { conn.Close() }).Stop()
	p.Transport.ServeConn(conn, hello)
}

func TestBrokenConnectionsNeverDuplicate(t *testing.T) {
	first, second := newPair(t, nil)
	var seen, refused sync.Map
	var deliveredCount, duplicateCount atomic.Int64
	second.onReceive = func(message *peerpb.Message) {
		deliveredCount.Add(1)
		if _, duplicate := seen.LoadOrStore(message.Ping.SentNanos, true); duplicate {
			duplicateCount.Add(1)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	cutting := server.New(server.Options{
		Logger: slog.New(slog.DiscardHandler), Peers: cuttingPeers{second.Transport},
		GetIdentity: func() rpc.Identity { return rpc.Identity{} }, Budget: budget.New(budget.Limits{MemoryBytes: 8 << 30}),
	})
	go func() { _ = cutting.Serve(listener) }()
	defer cutting.Shutdown(t.Context())
	first.LearnAddress(2, listener.Addr().String())
	first.start(1)
	second.start(2)

	for sequence := int64(0); first.downCount.Load() < 20 || deliveredCount.Load() < 100; sequence++ {
		if !first.Send(2, newPing(sequence)) {
			refused.Store(sequence, true)
			time.Sleep(time.Millisecond)
		}
	}
	second.Close()
	require.Zero(t, duplicateCount.Load())
	for sequence := range refused.Range {
		_, delivered := seen.Load(sequence)
		require.False(t, delivered, "refused message %d arrived", sequence)
	}
}

func TestSetBlockedDropsSilently(t *testing.T) {
	first, second := startPair(t, nil)
	first.SetBlocked(false, true)
	require.True(t, first.Send(2, newPing(1)))
	first.SetBlocked(false, false)
	require.True(t, first.Send(2, newPing(2)))
	require.EqualValues(t, 2, second.receiveMessage(t).Ping.SentNanos)

	// The idle close is the only sign that the blocked receiver has read the message.
	third := newTestNode(t, "127.0.0.1:0", nil)
	third.timing.idleTimeout = time.Millisecond
	third.LearnAddress(2, second.address)
	third.start(3)
	second.SetBlocked(true, false)
	require.True(t, third.Send(2, newPing(3)))
	waitUntil(t, func() bool { return third.getPeer(2).lanes[controlLane].getState() == stateStopped })
	require.Empty(t, second.received)
	require.Zero(t, third.downCount.Load())
}

func TestPingDoesNotWaitBehindEntries(t *testing.T) {
	first, second := newPair(t, nil)
	release := make(chan struct{})
	defer close(release)
	second.onReceive = func(message *peerpb.Message) {
		if message.Replica != nil {
			<-release
			return
		}
		second.received <- message
	}
	first.start(1)
	second.start(2)
	require.True(t, first.Send(2, newAppend(make([]byte, 1<<20))))
	waitUntil(t, func() bool { return first.Send(2, newPing(1)) && len(second.received) > 0 })
}

func TestPingLaneIsConnectedOnlyWhileManyEntriesAreSent(t *testing.T) {
	first, second := newPair(t, nil)
	first.timing.idleTimeout = 100 * time.Millisecond
	first.start(1)
	second.start(2)
	require.True(t, first.Send(2, newPing(1)))
	second.receiveMessage(t)
	require.Equal(t, stateStopped, first.getPeer(2).lanes[pingLane].getState())

	waitUntil(t, func() bool {
		return first.Send(2, newAppend(make([]byte, 32<<10))) && first.Send(2, newPing(2)) && first.Stats()[pingLane].SentMessageCount > 0
	})
	waitUntil(t, func() bool { return first.Send(2, newPing(3)) && first.Stats()[pingLane].ConnectionCount == 0 })
	require.Zero(t, first.downCount.Load()+second.downCount.Load())
}

func TestPingUsesControlLaneOnceEntriesAreAcknowledged(t *testing.T) {
	first, second := newPair(t, nil)
	second.onReceive = func(*peerpb.Message) {}
	first.start(1)
	second.start(2)
	sent := newAppend(make([]byte, 8<<20))
	sent.Replica.ShardId, sent.Replica.Raft.Entries[0].Index = 7, 10
	require.True(t, first.Send(2, sent))
	choosePingLane := func() laneKind { return first.getPeer(2).chooseLane(newPing(1), 0).kind }
	waitUntil(t, func() bool { return choosePingLane() == pingLane })
	for _, test := range []struct {
		shardID, index uint64
		isRejected     bool
		expected       laneKind
	}{{7, 9, false, pingLane}, {8, 10, false, pingLane}, {7, 10, true, pingLane}, {7, 10, false, controlLane}} {
		response := &peerpb.Raft{Type: int32(raftpb.MsgAppResp), Index: test.index, Reject: test.isRejected}
		waitUntil(t, func() bool {
			return second.Send(1, &peerpb.Message{Replica: &peerpb.ReplicaMessage{ShardId: test.shardID, Raft: response}})
		})
		first.receiveMessage(t)
		require.Equal(t, test.expected, choosePingLane(), "%+v", test)
	}
}

func TestBothEndsShareOneConnectionAndLoseNothing(t *testing.T) {
	for range 20 {
		first, second := newPair(t, nil)
		second.LearnAddress(1, first.address)
		first.start(1)
		second.start(2)
		// A node that dials again before its first dial has returned may order the two connections
		// unlike its peer. Each end then closes another one, without a loss, and the next message dials.
		const maxExchangeCount = 4
		for exchangeCount := 1; exchangePings(t, first, second) == 0; exchangeCount++ {
			require.Less(t, exchangeCount, maxExchangeCount, "the ends keep closing all connections")
		}
		require.Zero(t, first.downCount.Load()+second.downCount.Load())
	}
}

// exchangePings makes both nodes dial at once. It returns their number of connections once that is at most 1.
func exchangePings(t *testing.T, first, second *testNode) (connectionCount int64) {
	const messageCount = 50
	for sequence := range int64(messageCount) {
		require.True(t, first.Send(2, newPing(sequence)) && second.Send(1, newPing(sequence)))
		time.Sleep(20 * time.Microsecond)
	}
	for range messageCount {
		first.receiveMessage(t)
		second.receiveMessage(t)
	}
	waitUntil(t, func() bool {
		connectionCount = first.Stats()[controlLane].ConnectionCount
		return connectionCount <= 1 && second.Stats()[controlLane].ConnectionCount == connectionCount
	})
	return connectionCount
}

func TestUnansweredMessagesAreAcknowledged(t *testing.T) {
	first, second := newPair(t, nil)
	second.timing.checkInterval, second.timing.acknowledgementDelay = time.Millisecond, time.Millisecond
	first.start(1)
	second.start(2)
	require.True(t, first.Send(2, newPing(1)))
	second.receiveMessage(t)
	c := first.getPeer(2).lanes[controlLane].getConnection()
	waitUntil(t, func() bool { return c.unacknowledgedSince.Load() == 0 })
}

func TestBrokenRequestLaneDoesNotReportPeerDown(t *testing.T) {
	first, second := startPair(t, nil)
	require.True(t, first.Send(2, &peerpb.Message{Forward: &peerpb.Forward{}}))
	second.receiveMessage(t)
	second.getPeer(1).lanes[requestLane].getConnection().close(errUnacknowledged)
	waitUntil(t, func() bool { return first.lossCount.Load() > 0 && second.lossCount.Load() > 0 })
	require.Zero(t, first.downCount.Load()+second.downCount.Load())
}

func TestEndOfInjectedPartitionReportsLostRequestsToBothEnds(t *testing.T) {
	first, second := startPair(t, nil)
	require.True(t, first.Send(2, &peerpb.Message{Forward: &peerpb.Forward{}}))
	second.receiveMessage(t)
	second.SetBlocked(true, true)
	second.SetBlocked(false, false)
	waitUntil(t, func() bool { return first.lossCount.Load() > 0 && second.lossCount.Load() > 0 })
	require.Zero(t, first.downCount.Load()+second.downCount.Load())
}

func TestBreakOfSupersededConnectionReportsLostRequests(t *testing.T) {
	first, second := startPair(t, nil)
	l := &second.getPeer(1).lanes[requestLane]
	dialLane := func() *rpc.Conn {
		previous := l.getConnection()
		conn, err := rpc.DialFrames(t.Context(), second.address, nil, rpc.ProtocolPeer,
			&peerpb.Hello{ClusterId: testCluster, FromNodeId: 1, FromAddress: first.address, ToNodeId: 2, Lane: "request"})
		require.NoError(t, err)
		waitUntil(t, func() bool { return l.getConnection() != previous })
		return conn
	}
	superseded := dialLane()
	defer dialLane().Close()
	require.NoError(t, superseded.Close())
	waitUntil(t, func() bool { return second.lossCount.Load() > 0 })
	require.Zero(t, second.downCount.Load())
}

func TestHandshakeRefusesReleaseBelowDiskVersion(t *testing.T) {
	first, second := newPair(t, nil)
	second.diskVersion = ids.MaxClusterVersion + 1
	first.start(1)
	second.start(2)
	_, err := first.getPeer(2).lanes[0].dial(time.Minute)
	require.ErrorContains(t, err, "the release of node 1 knows cluster version")
	require.Empty(t, second.GetAddress(1))

	second.LearnAddress(1, first.address)
	_, err = second.getPeer(1).lanes[0].dial(time.Minute)
	require.ErrorContains(t, err, "the release of node 1 knows cluster version")
}

func TestConnectionIsReportedBeforeItsMessages(t *testing.T) {
	first, second := newPair(t, nil)
	senderReports, receiverReports := make(chan bool), make(chan bool, 1)
	first.onConnection = func(isControlLane bool) { senderReports <- isControlLane }
	second.onConnection = func(isControlLane bool) { receiverReports <- isControlLane }
	first.start(1)
	second.start(2)
	for isControlLane, message := range map[bool]*peerpb.Message{true: newAppend(nil), false: {Forward: &peerpb.Forward{}}} {
		require.True(t, first.Send(2, message))
		receiverReport := <-receiverReports
		time.Sleep(20 * time.Millisecond) // The sender's report is still blocked.
		earlyCount := len(second.received)
		require.Equal(t, []bool{isControlLane, isControlLane}, []bool{<-senderReports, receiverReport})
		require.Zero(t, earlyCount)
		second.receiveMessage(t)
	}
}
