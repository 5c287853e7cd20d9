package rpc

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// queueMessage does what gRPC's SendMsg does, and returns the reference that the connection's writer holds.
func queueMessage(ctx context.Context, t *testing.T, releaseCount *int) mem.BufferSlice {
	record := &pb.Record{Value: make([]byte, 4<<10)}
	data, err := codec{}.Marshal(&TrackedMessage{
		Message: record, Buffer: make([]byte, record.SizeVT()), Context: ctx, OnReleased: func() { *releaseCount++ },
	})
	require.NoError(t, err)
	data.Ref()
	data.Free()
	return data
}

func TestMessageOfResetStreamIsReleasedOnce(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	releaseCount := 0
	queued := queueMessage(ctx, t, &releaseCount)
	require.Equal(t, 1, releaseCount)
	queued.Free()
	require.Equal(t, 1, releaseCount)
}

func TestMessageOfFinishedCallIsHeldUntilWritten(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	releaseCount := 0
	queued := queueMessage(ctx, t, &releaseCount)
	cancel()
	reader := queued.Reader()
	queued.Free()
	require.Zero(t, releaseCount)
	require.NoError(t, reader.Close())
	require.Equal(t, 1, releaseCount)
}
