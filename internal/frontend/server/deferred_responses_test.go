package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/platform/eventloop"
)

func TestResponseWaitsForOthersOnlyIfItsBatchAllowsThat(t *testing.T) {
	if !eventloop.IsSupported {
		t.Skip("only an event loop defers responses")
	}
	t.Parallel()
	node := newFakeNode()
	node.setHolding(true)
	conn := streamKinds["frames"](t, startServer(t, node, nil).address, nil)
	requests := []*pb.Request{newPut(1, nil), newPut(2, nil), newPut(3, nil), newPut(4, nil)}
	require.NoError(t, conn.Send(&pb.RequestBatch{Requests: requests, ResponseDelayMicros: uint32(time.Hour.Microseconds())}))
	waitUntil(t, func() bool { return len(node.listExecuted()) == len(requests) })
	respond := func(index int) {
		node.mutex.Lock()
		defer node.mutex.Unlock()
		node.held[index]()
	}

	// The other requests stay unanswered, so only the bounded delay ends this wait.
	start := time.Now()
	respond(0)
	require.Contains(t, receiveResponses(t, conn, 1), uint64(1))
	require.GreaterOrEqual(t, time.Since(start), maxResponseDelay-responseDelayStep)

	respond(1)
	respond(2)
	respond(3)
	require.Len(t, receiveResponses(t, conn, 3), 3)
}

func TestWindowEndsDeferralWithLastResponseOrFullPacket(t *testing.T) {
	for name, test := range map[string]struct{ executingCount, size int }{"last response": {0, 20}, "full packet": {1, maxSmallResponseBytes}} {
		w, wakeCount := newTestWindow(), 0
		w.executingCount, w.wakeWriter = 1, func() { wakeCount++ }
		queued := queuedResponse{size: test.size, memoryBytes: test.size}
		w.enqueueResponse(queued)
		require.True(t, w.deferResponses(true), name)
		w.executingCount = test.executingCount
		w.enqueueResponse(queued)
		require.Equal(t, 2, wakeCount, name)
		require.False(t, w.deferResponses(true), name)
	}
}
