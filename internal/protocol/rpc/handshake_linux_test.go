package rpc

import (
	"context"
	"net"
	"os"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/platform/packetloss"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// getKeepAliveIdleSeconds reads the option from this process's socket that is bound to address.
func getKeepAliveIdleSeconds(t *testing.T, address net.Addr) int {
	entries, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	for _, entry := range entries {
		descriptor, _ := strconv.Atoi(entry.Name())
		bound, _ := syscall.Getsockname(descriptor) // nil unless it is a socket
		if bound, ok := bound.(*syscall.SockaddrInet4); ok && bound.Port == address.(*net.TCPAddr).Port {
			seconds, err := syscall.GetsockoptInt(descriptor, syscall.IPPROTO_TCP, syscall.TCP_KEEPIDLE)
			require.NoError(t, err)
			return seconds
		}
	}
	require.FailNow(t, "no socket is bound to "+address.String())
	return 0
}

// A node cannot lose power on the loopback interface, so the test checks the probes' interval.
func TestDialProbesEachSecondOnlyDuringHandshake(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var dialed *Conn
	dialResult := make(chan error)
	go func() {
		var err error
		dialed, err = DialKV(t.Context(), listener.Addr().String(), nil, "")
		dialResult <- err
	}()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	protocol, connection, err := ReadPreface(accepted)
	require.NoError(t, err)
	require.Equal(t, 1, getKeepAliveIdleSeconds(t, accepted.RemoteAddr()))

	_, _, err = AcceptFrames(connection, protocol, func(*peerpb.Hello) (Welcome, error) { return Welcome{}, nil })
	require.NoError(t, err)
	require.NoError(t, <-dialResult)
	defer dialed.Close()
	require.Greater(t, getKeepAliveIdleSeconds(t, accepted.RemoteAddr()), 1)
}

func TestPeerDialOutlastsTheUserTimeout(t *testing.T) {
	if err := packetloss.CheckSupport(); err != nil {
		t.Skip(err)
	}
	t.Parallel()
	var config net.ListenConfig
	config.SetMultipathTCP(false) // which takes no filter
	listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	socket, err := listener.(*net.TCPListener).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(descriptor uintptr) {
		require.NoError(t, packetloss.SetSocketRate(int(descriptor), 1))
	}))
	ctx, cancel := context.WithTimeout(t.Context(), peerUserTimeout+time.Second/2)
	defer cancel()
	_, err = DialFrames(ctx, listener.Addr().String(), nil, ProtocolPeer, &peerpb.Hello{})
	require.Error(t, err)
	require.NotErrorIs(t, err, syscall.ETIMEDOUT)
}
