package eventloop

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// overflowBytes is more than the kernel buffers for one connection.
const overflowBytes = 48 << 20

func TestBlockingReadEndsLikeThatOfATCPConn(t *testing.T) {
	socket, remote := connectSockets(t)
	readByte := func() error {
		_, err := socket.Read(make([]byte, 1))
		return err
	}
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(time.Millisecond)))
	require.ErrorIs(t, readByte(), os.ErrDeadlineExceeded)
	require.NoError(t, socket.SetReadDeadline(time.Time{}))
	require.NoError(t, remote.CloseWrite())
	require.Equal(t, io.EOF, readByte())
	require.NoError(t, socket.Close())
	require.ErrorIs(t, readByte(), net.ErrClosed)
}

func TestBacklogWithoutALoopArrivesInOrder(t *testing.T) {
	socket, remote := connectSockets(t)
	socket.EnableBacklog()
	data := make([]byte, overflowBytes+10)
	rand.Read(data)
	for _, part := range [][]byte{data[:overflowBytes], data[overflowBytes:]} {
		count, err := socket.Write(part)
		require.NoError(t, err)
		require.Len(t, part, count)
		require.True(t, socket.HasBacklog())
	}
	go func() {
		socket.WaitForBacklog()
		socket.Close()
	}()
	received, err := io.ReadAll(remote)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, received))
}

func TestCloseEndsTheWaitForABacklogWithoutALoop(t *testing.T) {
	socket, _ := connectSockets(t)
	socket.EnableBacklog()
	_, err := socket.Write(make([]byte, overflowBytes))
	require.NoError(t, err)
	time.AfterFunc(time.Millisecond, func() { socket.Close() })
	socket.WaitForBacklog()
	_, err = socket.Write([]byte{0})
	require.ErrorIs(t, err, net.ErrClosed)
}
