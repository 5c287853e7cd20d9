package admin

import (
	"errors"
	"fmt"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/finchline/splitkv/internal/cluster/shardrecovery"
	"github.com/finchline/splitkv/test/knownbugs"
)

// A listener that accepts nothing stands for a paused process. See journal/bug-loss-60-silence-retires-node.md.
func TestKnownBugPausedNodeWithFullAcceptQueueCountsAsOff(t *testing.T) {
	t.Parallel()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	socket, err := listener.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(descriptor uintptr) { require.NoError(t, syscall.Listen(int(descriptor), 0)) }))
	queued, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer queued.Close()

	service := &Service{}
	service.options.Dial = func(string) (*grpc.ClientConn, error) { return nil, errors.New("the node accepts connections") }
	network := &recoveryNetwork{service: service, ctx: t.Context()}
	_, err = network.callNode(&shardrecovery.Call{NodeID: 2, Address: listener.Addr().String()})
	knownbugs.ExpectFailure(t, "LOSS-60", errors.Is(err, shardrecovery.ErrNotRunning), fmt.Sprint("the survey's call returned: ", err))
}
