package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// test/compatibility runs the probe against the released binaries.
func TestPeerThatDoesNotAnswerProbeIsRefusedOnlyByItsVersion(t *testing.T) {
	first, second := startPair(t, nil) // Neither serves clients.
	hello := &peerpb.Hello{ClusterId: testCluster, FromNodeId: 1, FromAddress: first.address, ToNodeId: 2}
	require.ErrorAs(t, second.CheckHello(hello), new(*rpc.UnsupportedReleaseError))
	hello.MaxClusterVersion, hello.Lane = uint32(ids.ClusterVersion2), "control"
	require.NoError(t, second.CheckHello(hello))
}

func TestEpochWithoutBootIDEndsConnectionUndelivered(t *testing.T) {
	first, second := startPair(t, nil)
	require.True(t, first.Send(2, &peerpb.Message{DiskEpoch: 1, BootId: 1, Ping: &peerpb.Ping{}}))
	second.receiveMessage(t)
	c := second.getPeer(1).lanes[controlLane].getConnection()
	require.True(t, first.Send(2, &peerpb.Message{DiskEpoch: 1, Ping: &peerpb.Ping{}}))
	waitUntil(t, c.isClosed)
	require.ErrorAs(t, c.err, new(*rpc.UnsupportedReleaseError))
	require.Empty(t, second.received)
}
