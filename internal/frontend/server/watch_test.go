package server

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/node/watch"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// startWatchServer opens watches that no replica answers, and counts them.
func startWatchServer(t *testing.T, openCount *atomic.Int64) (pb.WatchClient, *budget.Budget) {
	system, node := env.NewSystem(), newFakeNode()
	t.Cleanup(system.Close)
	hub := watch.NewHub(watch.Options{
		Runtime: system, Routes: node.routes, Memory: budget.NewPool(1 << 20), SendQuery: func(ids.NodeID, *peerpb.WatchQuery) bool { return false },
	})
	server := startServer(t, node, nil, func(s *Server) {
		s.options.Budget.Streams = budget.NewPool(4 << 20)
		s.options.NewWatchStream, s.options.OpenWatch = hub.NewStream, func(request *pb.WatchRequest) (*watch.Watcher, error) {
			defer openCount.Add(1)
			return hub.Open(request)
		}
	})
	return pb.NewWatchClient(dialGRPC(t, server.address, nil)), server.options.Budget
}

func forgeCursor(t *testing.T, positionCount int) []byte {
	var cursor statepb.WatchCursor
	for index := range positionCount {
		cursor.Positions = append(cursor.Positions, &statepb.WatchCursor_Position{Start: fmt.Appendf(nil, "%06d", index), Index: 1})
	}
	encoded, err := cursor.MarshalVT()
	require.NoError(t, err)
	return binary.LittleEndian.AppendUint32(encoded, crc32.ChecksumIEEE(bytes.Join([][]byte{[]byte("   false"), encoded}, nil)))
}

func TestPositionsOfCursorAreChargedBeforeTheyAreDecoded(t *testing.T) {
	var openCount atomic.Int64
	watchClient, nodeBudget := startWatchServer(t, &openCount)
	ctx, oversized := newTimeoutContext(t), &pb.WatchRequest{Cursor: forgeCursor(t, 20_000)}
	single, err := watchClient.Watch(ctx, oversized)
	require.NoError(t, err)
	many, err := watchClient.WatchMany(ctx)
	require.NoError(t, err)
	require.NoError(t, many.Send(&pb.WatchCommand{Open: oversized}))
	_, err = single.Recv()
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
	batch, err := many.Recv()
	require.NoError(t, err)
	require.EqualValues(t, codes.ResourceExhausted, batch.Updates[0].ErrorCode)
	require.Zero(t, openCount.Load())

	isCharged := func() bool { usedBytes, _ := nodeBudget.Streams.GetUsage(); return usedBytes > 500<<10 }
	require.NoError(t, many.Send(&pb.WatchCommand{WatchId: 1, Open: &pb.WatchRequest{Cursor: forgeCursor(t, 1000)}}))
	waitUntil(t, func() bool { return openCount.Load() == 1 && isCharged() })
	require.NoError(t, many.Send(&pb.WatchCommand{WatchId: 1}))
	waitUntil(t, func() bool { return !isCharged() })
}

func TestOpenWatchHoldsNothingOfPoolForRequests(t *testing.T) {
	var openCount atomic.Int64
	watchClient, nodeBudget := startWatchServer(t, &openCount)
	_, err := watchClient.Watch(metadata.AppendToOutgoingContext(newTimeoutContext(t), "padding", strings.Repeat("x", 30<<10)), &pb.WatchRequest{})
	require.NoError(t, err)
	waitUntil(t, func() bool { return openCount.Load() == 1 })
	usedBytes, _ := nodeBudget.Requests.GetUsage()
	require.Zero(t, usedBytes)
}
