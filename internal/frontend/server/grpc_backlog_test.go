package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// backloggedCaller is a gRPC connection whose kernel holds unreadBytes after each read.
type backloggedCaller struct {
	authenticatedConn
	unreadBytes int
}

func newBackloggedCaller() *backloggedCaller {
	c := &backloggedCaller{}
	c.backlog = socketBacklog{countUnreadBytes: func() int { return c.unreadBytes }, isEmpty: true}
	return c
}

func (c *backloggedCaller) readAfter(delay time.Duration, byteCount, unreadBytes int) {
	time.Sleep(delay)
	c.unreadBytes, c.backlog.pacer = unreadBytes, nil
	c.backlog.recordRead(byteCount)
}

func (c *backloggedCaller) tapCall(method string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(peer.NewContext(context.Background(), &peer.Peer{AuthInfo: &c.authenticatedConn}), timeout)
	defer cancel()
	_, err := new(Server).refuseLateCall(ctx, &tap.Info{FullMethodName: method})
	return err
}

func TestOnlyUnaryKVCallsThatWaitedInTheSocketAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newBackloggedCaller()
		c.readAfter(time.Minute, 1000, 1000)
		require.NoError(t, c.tapCall(pb.KV_Put_FullMethodName, 200*time.Millisecond))
		c.readAfter(50*time.Millisecond, 1000, 0)
		require.ErrorIs(t, c.tapCall(pb.KV_Put_FullMethodName, 200*time.Millisecond), rpc.ErrCallNotExecuted)
		require.NoError(t, c.tapCall(pb.KV_Put_FullMethodName, 10*time.Second))
		require.NoError(t, c.tapCall(pb.KV_Stream_FullMethodName, 200*time.Millisecond))
		require.NoError(t, c.tapCall(pb.Admin_SplitShard_FullMethodName, 200*time.Millisecond))
		c.readAfter(time.Minute, 1000, 0)
		require.NoError(t, c.tapCall(pb.KV_Put_FullMethodName, 200*time.Millisecond), "the connection was idle")
	})
}

func TestSocketThatStaysFullForATimeoutIsRefusedUntilItIsEmpty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newBackloggedCaller()
		for readCount := range 30 {
			c.readAfter(10*time.Millisecond, 1000, 1000)
			if err := c.tapCall(pb.KV_Put_FullMethodName, 200*time.Millisecond); readCount < 20 {
				require.NoError(t, err)
			} else if readCount > 24 {
				require.Error(t, err)
			}
		}
		c.readAfter(time.Millisecond, 2000, 0)
		c.readAfter(time.Millisecond, 1000, 0)
		require.NoError(t, c.tapCall(pb.KV_Put_FullMethodName, 200*time.Millisecond))
	})
}

func TestReaderOfLateCallsWaitsForNoAdmittedCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newBackloggedCaller()
		c.readAfter(time.Minute, 1000, 2000)
		time.Sleep(50 * time.Millisecond)
		require.Error(t, c.tapCall(pb.KV_Put_FullMethodName, 200*time.Millisecond))
		for range 2 {
			c.readAfter(0, 1000, 1000)
			require.True(t, c.backlog.isRefusing, "these bytes are as late")
		}
		c.readAfter(0, 1000, 0)
		require.False(t, c.backlog.isRefusing, "these arrived after the mark")
	})
}
