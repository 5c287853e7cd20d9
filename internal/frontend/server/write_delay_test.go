package server

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

type archivedNode struct {
	*fakeNode
	hybridTime ids.Timestamp
}

func (n archivedNode) GetHybridTime() ids.Timestamp { return n.hybridTime }

// rawFrames is a frame connection whose Hello the test chooses.
type rawFrames struct{ net.Conn }

func (c rawFrames) Send(message rpc.Message) error {
	payload := make([]byte, message.SizeVT())
	if _, err := message.MarshalToSizedBufferVT(payload); err != nil {
		return err
	}
	header := binary.LittleEndian.AppendUint32(nil, uint32(len(payload)))
	_, err := c.Write(slices.Concat(binary.LittleEndian.AppendUint32(header, crc32.Checksum(payload, crc32.MakeTable(crc32.Castagnoli))), payload))
	return err
}

func (c rawFrames) Receive(message rpc.Message) error {
	header := make([]byte, 8)
	if _, err := io.ReadFull(c, header); err != nil {
		return err
	}
	payload := make([]byte, binary.LittleEndian.Uint32(header))
	if _, err := io.ReadFull(c, payload); err != nil {
		return err
	}
	return message.UnmarshalVTUnsafe(payload)
}

func TestOnlyClientWithoutHybridTimeWaitsForArchivedWrite(t *testing.T) {
	t.Parallel()
	// The longest delay cannot be mistaken for a slow machine.
	hybridTime := ids.Timestamp(testClusterTime).Add(time.Minute)
	for name, variant := range map[string]struct {
		release    ids.Release
		hybridTime ids.Timestamp
		isDelayed  bool
	}{
		"old client": {0, hybridTime, true}, "no archive": {0, 0, false}, "new client": {ids.Release1, hybridTime, false},
	} {
		t.Run(name, func(t *testing.T) {
			conn := dialAsRelease(t, startServer(t, archivedNode{newFakeNode(), variant.hybridTime}, nil).address, variant.release)
			start := time.Now()
			require.NoError(t, conn.Send(&pb.RequestBatch{Requests: []*pb.Request{newPut(1, nil)}}))
			require.Equal(t, pb.Outcome_OUTCOME_APPLIED, receiveResponses(t, conn, 1)[1].Outcome)
			require.Equal(t, variant.isDelayed, time.Since(start) >= maxWriteDelay)
		})
	}
}

func TestOldClientGetsFinalReasonForFence(t *testing.T) {
	t.Parallel()
	for release, expected := range map[ids.Release]pb.Failure_Reason{0: pb.Failure_REASON_RESULTS_MISSING, ids.Release1: pb.Failure_REASON_RESTORING} {
		node := newFakeNode()
		node.writeResponse = &pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: (&pb.RestoreFence{}).NewFailure()}
		conn := dialAsRelease(t, startServer(t, node, nil).address, release)
		require.NoError(t, conn.Send(&pb.RequestBatch{Requests: []*pb.Request{newPut(1, nil)}}))
		require.Equal(t, expected, receiveResponses(t, conn, 1)[1].Failure.Reason)
	}
}

func dialAsRelease(t *testing.T, address string, release ids.Release) rawFrames {
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	conn := rawFrames{socket}
	_, err = conn.Write(append([]byte("splitkv"), byte(rpc.ProtocolKV)))
	require.NoError(t, err)
	require.NoError(t, conn.Send(&peerpb.Hello{WireVersion: 1, MaxClusterVersion: uint32(ids.ClusterVersion2), Release: uint32(release)}))
	require.NoError(t, conn.Receive(&peerpb.HelloReply{}))
	requireClock(t, conn)
	return conn
}
