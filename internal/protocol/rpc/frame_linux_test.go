package rpc

import (
	"crypto/tls"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/finchline/splitkv/internal/platform/eventloop"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/security/securitytest"
)

// writeObserver calls observe before each write to a socket.
type writeObserver struct {
	*eventloop.Socket
	observe func()
}

func (o writeObserver) Write(data []byte) (int, error) {
	o.observe()
	return o.Socket.Write(data)
}

func TestTLSRecordsOfOneFrameSharePackets(t *testing.T) {
	node := securitytest.NewAuthority(t).Node
	listener, err := tls.Listen("tcp", "127.0.0.1:0", node.ServerTLS(tls.RequireAndVerifyClientCert))
	require.NoError(t, err)
	defer listener.Close()
	received := make(chan error)
	go func() {
		accepted, err := listener.Accept()
		if err == nil {
			defer accepted.Close()
			err = newConn(accepted, 16).Receive(&peerpb.SnapshotChunk{})
		}
		received <- err
	}()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	socket := eventloop.NewSocket(dialed.(*net.TCPConn))
	isCorked := func() bool {
		raw, _ := socket.SyscallConn()
		var value int
		require.NoError(t, raw.Control(func(descriptor uintptr) {
			value, _ = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CORK)
		}))
		return value != 0
	}
	var corkStates []bool
	config := node.ClientTLS()
	config.ServerName = "127.0.0.1"
	secured := tls.Client(writeObserver{socket, func() { corkStates = append(corkStates, isCorked()) }}, config)
	require.NoError(t, secured.HandshakeContext(t.Context()))

	corkStates = nil
	require.NoError(t, (&Conn{Conn: secured, Socket: socket}).Send(&peerpb.SnapshotChunk{Data: make([]byte, 16*tlsRecordBytes)}))
	require.NoError(t, <-received)
	require.Greater(t, len(corkStates), 16)
	require.NotContains(t, corkStates, false)
	require.False(t, isCorked(), "the frame's end must not wait for the next")
}
