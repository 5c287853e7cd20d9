package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// earlierProcess imitates one process of node 2 on a release of cluster version 1.
type earlierProcess struct {
	t      *testing.T
	voter  *testNode
	bootID uint64
	// inbound is the voter's control lane.
	inbound, outbound *rpc.Conn
	unansweredPings   []*peerpb.Ping
}

func startEarlierProcess(t *testing.T, voter *testNode, bootID uint64) *earlierProcess {
	conn, err := rpc.DialFrames(t.Context(), voter.address, nil, rpc.ProtocolPeer,
		&peerpb.Hello{ClusterId: testCluster, FromNodeId: 2, FromAddress: voter.address, ToNodeId: 1})
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return &earlierProcess{t: t, voter: voter, bootID: bootID, outbound: conn}
}

// takeAddress connects the voter's control lane to p, with queued waiting in it.
func (p *earlierProcess) takeAddress(queued ...*peerpb.Message) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(p.t, err)
	defer listener.Close()
	p.voter.LearnAddress(2, listener.Addr().String())
	control, dialed := &p.voter.getPeer(2).lanes[controlLane], make(chan *connection, 1)
	go func() {
		c, _ := control.dial(time.Minute)
		dialed <- c
	}()
	socket, err := listener.Accept()
	require.NoError(p.t, err)
	p.t.Cleanup(func() { socket.Close() })
	_, _, err = rpc.ReadPreface(socket)
	require.NoError(p.t, err)
	p.inbound, _, err = rpc.AcceptFrames(socket, rpc.ProtocolPeer, func(*peerpb.Hello) (rpc.Welcome, error) { return rpc.Welcome{}, nil })
	require.NoError(p.t, err)

	c := <-dialed
	require.NotNil(p.t, c)
	c.isDuplex = false // AcceptFrames announces the current release.
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	control.addConnection(c)
	go control.serveConnection(c)
	for _, message := range queued {
		require.True(p.t, p.voter.Send(2, message))
	}
}

// sendPing returns once the voter's transport has finished with ping.
func (p *earlierProcess) sendPing(ping *peerpb.Ping) {
	ping.BootId = p.bootID
	for _, message := range []*peerpb.Message{{Ping: ping}, newAppend(nil)} {
		require.NoError(p.t, p.outbound.Send(&peerpb.MessageBatch{Messages: []*peerpb.Message{message}}))
		p.voter.receiveMessage(p.t)
	}
}

func (p *earlierProcess) answerPings() {
	for _, ping := range p.unansweredPings {
		p.sendPing(&peerpb.Ping{IsReply: true, RequesterBootId: ping.BootId})
	}
	p.unansweredPings = nil
}

// countDelivered has the voter send messages, and counts the replica messages that p has received since the last call.
func (p *earlierProcess) countDelivered(messages ...*peerpb.Message) (count int) {
	for _, message := range append(messages, &peerpb.Message{Replica: &peerpb.ReplicaMessage{Wake: &peerpb.Wake{}}}) {
		require.True(p.t, p.voter.Send(2, message))
	}
	for hasEnded := false; !hasEnded; {
		var batch peerpb.MessageBatch
		require.NoError(p.t, p.inbound.Receive(&batch))
		require.NotEmpty(p.t, batch.Messages, "an empty batch closes the connection")
		for _, message := range batch.Messages {
			switch {
			case message.Ping != nil:
				p.unansweredPings = append(p.unansweredPings, message.Ping)
			case message.Replica.Wake != nil:
				hasEnded = true
			default:
				count++
			}
		}
	}
	return count
}

// startTwoProcesses returns a process that gets the voter's Raft messages, and one that has sent no ping.
func startTwoProcesses(t *testing.T) (known, unknown *earlierProcess) {
	voter := newTestNode(t, "127.0.0.1:0", nil)
	voter.timing.acknowledgementTimeout = time.Hour
	voter.start(1)
	known, unknown = startEarlierProcess(t, voter, 1), startEarlierProcess(t, voter, 2)
	require.NoError(t, unknown.outbound.Send(&peerpb.MessageBatch{Messages: []*peerpb.Message{newAppend(nil)}}))
	voter.receiveMessage(t) // Both handshakes set the address, and must precede takeAddress.
	known.sendPing(&peerpb.Ping{})
	known.takeAddress()
	known.countDelivered()
	known.answerPings()
	require.Equal(t, 1, known.countDelivered(newAppend(nil)))
	return known, unknown
}

func TestQueuedEntryDoesNotReachNextProcessOfEarlierRelease(t *testing.T) {
	_, next := startTwoProcesses(t)
	next.takeAddress(newAppend([]byte("cutover")))
	require.Zero(t, next.countDelivered())

	// This entry stays queued until the next process has identified itself.
	c := next.voter.getPeer(2).lanes[controlLane].getConnection()
	c.writeMutex.Lock()
	isQueued := next.voter.Send(2, newAppend([]byte("cutover")))
	next.answerPings()
	c.writeMutex.Unlock()
	require.True(t, isQueued)
	require.Zero(t, next.countDelivered())
	require.Equal(t, 1, next.countDelivered(newAppend(nil)))
}

// The leader's thread stalls between its check and Send, while the next process identifies itself.
func TestEntryCheckedForOneProcessDoesNotReachNext(t *testing.T) {
	first, next := startTwoProcesses(t)
	newCheckedAppend := func(bootID uint64) *peerpb.Message {
		message := newAppend([]byte("cutover"))
		message.Replica.Raft.CheckedBootId = bootID
		return message
	}
	require.Equal(t, 1, first.countDelivered(newCheckedAppend(first.bootID)))
	next.takeAddress()
	next.countDelivered()
	next.answerPings()
	require.Zero(t, next.countDelivered(newCheckedAppend(first.bootID)))
	require.Equal(t, 1, next.countDelivered(newCheckedAppend(next.bootID)))
}

func TestOnlyProcessOfLastPingTakesPartInElection(t *testing.T) {
	first, second := startTwoProcesses(t)
	vote := &peerpb.Message{Replica: &peerpb.ReplicaMessage{Raft: &peerpb.Raft{Term: 2}}}
	newQuery := func(nodeID, bootID uint64) *peerpb.Message {
		return &peerpb.Message{Replica: &peerpb.ReplicaMessage{RecoveryQuery: &peerpb.RecoveryQuery{GuardedNodeId: nodeID, GuardedBootId: bootID}}}
	}
	second.takeAddress()
	require.Zero(t, second.countDelivered(vote))
	first.sendPing(&peerpb.Ping{IsReply: true, RequesterBootId: 9})
	require.Zero(t, second.countDelivered(vote), "the reply to another ping identified the connection")
	require.Equal(t, 2, second.countDelivered(newQuery(0, 0), newQuery(3, first.bootID)))

	second.answerPings()
	require.Equal(t, 2, second.countDelivered(vote, newQuery(2, second.bootID)))
	first.sendPing(&peerpb.Ping{})
	require.Zero(t, second.countDelivered(vote, newQuery(2, first.bootID)))
	second.sendPing(&peerpb.Ping{})
	require.Equal(t, 1, second.countDelivered(vote))
}

func TestUnansweredProcessProbeIsRepeated(t *testing.T) {
	_, next := startTwoProcesses(t)
	next.takeAddress()
	for deadline := time.Now().Add(time.Minute); len(next.unansweredPings) < 2; time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "no second probe arrived")
		require.Zero(t, next.countDelivered(newAppend(nil)))
	}
	next.unansweredPings = next.unansweredPings[1:]
	next.answerPings()
	require.Equal(t, 1, next.countDelivered(newAppend(nil)))
	require.Empty(t, next.unansweredPings)
}
