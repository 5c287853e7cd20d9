package transport

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/frontend/server"
	"github.com/finchline/splitkv/internal/platform/packetloss"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// recordingListener passes on each accepted connection.
type recordingListener struct {
	net.Listener
	accepted chan *net.TCPConn
}

func (l recordingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err == nil {
		l.accepted <- connection.(*net.TCPConn)
	}
	return connection, err
}

// dropInboundPackets makes the kernel discard, unacknowledged, all that arrives for connection.
func dropInboundPackets(t *testing.T, connection *net.TCPConn) {
	socket, err := connection.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(descriptor uintptr) {
		require.NoError(t, packetloss.SetSocketRate(int(descriptor), 1))
	}))
}

// Heartbeats cross a one-way partition, so their timeout must not be what ends the connection.
func TestReplacesConnectionWhoseFramesAreNotAcknowledged(t *testing.T) {
	if err := packetloss.CheckSupport(); err != nil {
		t.Skip(err)
	}
	first, second := newPair(t, nil)
	first.timing.acknowledgementTimeout = time.Hour
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	accepted := make(chan *net.TCPConn, 100)
	recording := server.New(server.Options{
		Logger: slog.New(slog.DiscardHandler), Peers: second.Transport,
		GetIdentity: func() rpc.Identity { return rpc.Identity{} }, Budget: budget.New(budget.Limits{MemoryBytes: 8 << 30}),
	})
	go func() { _ = recording.Serve(recordingListener{listener, accepted}) }()
	defer recording.Shutdown(t.Context())
	defer second.Close()
	first.LearnAddress(2, listener.Addr().String())
	first.start(1)
	second.start(2)
	require.True(t, first.Send(2, newPing(1)))
	second.receiveMessage(t)

	dropInboundPackets(t, <-accepted)
	require.True(t, first.Send(2, newPing(2)))
	waitUntil(t, func() bool { // The loss must show without a further write.
		_, lostCount := first.GetSegmentCounts(2)
		return lostCount > 0
	})
	waitUntil(t, func() bool { return first.downCount.Load() > 0 })
	waitUntil(t, func() bool { return first.Send(2, newPing(3)) })
	require.EqualValues(t, 3, second.receiveMessage(t).Ping.SentNanos)
}
