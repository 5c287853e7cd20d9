package fragments

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

const slowBytesPerSecond, largeBytes = 500_000, 1_000_000

// linkModel connects a Sender and a Receiver by a link with an unbounded queue.
type linkModel struct {
	*sim.Scheduler
	sender   Sender
	receiver Receiver

	queueEnd                    time.Duration
	fragmentCount, lostFragment int
	urgentShard                 ids.ShardID
	received                    []*peerpb.Message
}

func newLinkModel(bytesPerSecond int, delay time.Duration) *linkModel {
	m := &linkModel{Scheduler: sim.NewScheduler(1)}
	m.sender.Runtime, m.sender.MayDelay = m.NewProcess("sender"), func(shard ids.ShardID) bool { return shard != m.urgentShard }
	m.sender.Transmit = func(_ ids.NodeID, message *peerpb.Message) bool {
		m.queueEnd = max(m.queueEnd, m.Elapsed()) + time.Duration(message.SizeVT())*time.Second/time.Duration(bytesPerSecond)
		m.After(m.queueEnd-m.Elapsed()+delay, func() {
			var reply *peerpb.FragmentReply
			if message.Fragment != nil {
				if m.fragmentCount++; m.fragmentCount == m.lostFragment {
					return
				}
				message, reply = m.receiver.AddFragment(1, message.Fragment, m.Elapsed())
			}
			if message != nil {
				m.received = append(m.received, message)
			} else {
				m.After(delay, func() { m.sender.ReceiveReply(2, reply) })
			}
		})
		return true
	}
	return m
}

func (m *linkModel) sendRaft(messageType raftpb.MessageType, shard uint64, entryBytes int) *peerpb.Message {
	entry := &peerpb.Entry{Data: make([]byte, entryBytes)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(entry.Data)
	message := &peerpb.Message{Replica: &peerpb.ReplicaMessage{ShardId: shard, Raft: &peerpb.Raft{Type: int32(messageType), Entries: []*peerpb.Entry{entry}}}}
	m.sender.Send(2, message)
	return message
}

func (m *linkModel) requireReceived(t *testing.T, duration time.Duration, expected ...*peerpb.Message) {
	t.Helper()
	m.received = nil
	for end := m.Elapsed() + duration; m.Elapsed() < end; m.sender.Tick() {
		m.RunFor(10 * time.Millisecond)
	}
	require.Equal(t, len(expected), len(m.received))
	for index, message := range expected {
		require.True(t, message.EqualVT(m.received[index]), "message %d", index)
	}
}

func TestOnlyAppendsOfSameShardWaitForLargeAppend(t *testing.T) {
	m := newLinkModel(slowBytesPerSecond, time.Millisecond)
	large, later := m.sendRaft(raftpb.MsgApp, 1, largeBytes), m.sendRaft(raftpb.MsgApp, 1, 10)
	for range 10 {
		m.requireReceived(t, 150*time.Millisecond, m.sendRaft(raftpb.MsgHeartbeat, 1, 0), m.sendRaft(raftpb.MsgApp, 2, 10))
	}
	m.requireReceived(t, 600*time.Millisecond, large, later)
	require.Empty(t, m.sender.links)
}

func TestSecondLargeAppendOnCongestedLinkTravelsInFragments(t *testing.T) {
	m := newLinkModel(2*slowBytesPerSecond, time.Millisecond)
	first := m.sendRaft(raftpb.MsgApp, 1, largeBytes)
	m.requireReceived(t, 200*time.Millisecond)
	second, later := m.sendRaft(raftpb.MsgApp, 2, largeBytes), m.sendRaft(raftpb.MsgApp, 2, 10)
	m.requireReceived(t, time.Second, first)
	for range 4 {
		m.requireReceived(t, 150*time.Millisecond, m.sendRaft(raftpb.MsgHeartbeat, 2, 0), m.sendRaft(raftpb.MsgApp, 1, 10))
	}
	m.requireReceived(t, 600*time.Millisecond, second, later)
}

func TestFastLinkCarriesLaterAppendsWhole(t *testing.T) {
	m := newLinkModel(1<<30, 10*time.Millisecond)
	// The window doubles six times before it covers the rest.
	m.requireReceived(t, 140*time.Millisecond, m.sendRaft(raftpb.MsgApp, 1, largeBytes))
	m.requireReceived(t, 20*time.Millisecond, m.sendRaft(raftpb.MsgApp, 1, largeBytes))
}

func TestBacklogIsTransmittedAtOnce(t *testing.T) {
	m := newLinkModel(slowBytesPerSecond, time.Millisecond)
	expected := []*peerpb.Message{m.sendRaft(raftpb.MsgApp, 1, largeBytes), m.sendRaft(raftpb.MsgApp, 1, 1)}
	require.Equal(t, largeBytes+1, m.sender.GetQueuedBytes(2))
	expected = append(expected, m.sendRaft(raftpb.MsgApp, 1, largeBytes+2))
	require.Zero(t, m.sender.GetQueuedBytes(2))
	m.requireReceived(t, 7*time.Second, expected...)
}

func TestShardThatBecomesUrgentStopsWaiting(t *testing.T) {
	m := newLinkModel(slowBytesPerSecond, time.Millisecond)
	large := m.sendRaft(raftpb.MsgApp, 1, largeBytes)
	m.urgentShard = 1
	m.sender.Tick()
	require.Zero(t, m.sender.GetQueuedBytes(2))
	m.requireReceived(t, 3*time.Second, large)
}

func TestAppendIsRepeatedAfterLostFragment(t *testing.T) {
	for _, lostFragment := range []int{1, 5} {
		m := newLinkModel(slowBytesPerSecond, time.Millisecond)
		m.lostFragment = lostFragment
		m.requireReceived(t, 3*time.Second, m.sendRaft(raftpb.MsgApp, 1, largeBytes))
	}
}

func TestSilentPeerRetainsNoMemory(t *testing.T) {
	m := newLinkModel(slowBytesPerSecond, time.Hour)
	m.sendRaft(raftpb.MsgApp, 1, largeBytes)
	m.requireReceived(t, 2*acknowledgementTimeout+streamTimeout)
	require.Empty(t, m.sender.links)

	m.receiver.AddFragment(1, &peerpb.Fragment{TotalBytes: largeBytes}, 0)
	require.Len(t, m.receiver.assemblies, 1)
	m.receiver.RemoveExpired(assemblyTimeout)
	require.Empty(t, m.receiver.assemblies)
}

func FuzzReceiver(f *testing.F) {
	f.Add(uint32(1), uint32(2), []byte{0x0a}, []byte{0})
	f.Add(uint32(1), uint32(2), []byte{0x0a}, []byte{0, 0})
	f.Add(uint32(1<<31), uint32(1<<31), []byte{}, []byte{1})
	f.Fuzz(func(t *testing.T, offset, totalBytes uint32, first, second []byte) {
		var receiver Receiver
		for _, fragment := range []*peerpb.Fragment{{TotalBytes: totalBytes, Data: first}, {Offset: offset, TotalBytes: totalBytes, Data: second}} {
			message, reply := receiver.AddFragment(1, fragment, 0)
			require.Equal(t, reply == nil, message.GetReplica() != nil)
		}
	})
}
