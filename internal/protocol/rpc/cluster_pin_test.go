package rpc

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
)

func TestDiscover(t *testing.T) {
	// An endpoint names its cluster and node; "new" is in no cluster.
	identify := func(ctx context.Context, endpoint string) (Identity, error) {
		switch endpoint {
		case "down":
			return Identity{}, errors.New("connection refused")
		case "silent":
			<-ctx.Done()
			return Identity{}, ctx.Err()
		case "new":
			return Identity{}, nil
		}
		return Identity{ClusterID: endpoint[:1], NodeID: ids.NodeID(endpoint[1] - '0')}, nil
	}
	for _, test := range []struct {
		endpoints, configured, expectedID, expectedError string
		expectedCallCount                                int32
	}{
		{endpoints: "a1 a2 a3", expectedID: "a", expectedCallCount: 2},
		{endpoints: "b1 a2 a3", expectedID: "a", expectedCallCount: 3},
		{endpoints: "b1 b1 a2 a3", expectedID: "a", expectedCallCount: 4},
		{endpoints: "b1 silent down a2 a3", expectedID: "a", expectedCallCount: 5},
		{endpoints: "down silent a3", expectedID: "a", expectedCallCount: 3},
		{endpoints: "new a2 down", expectedID: "a", expectedCallCount: 3},
		{endpoints: "new new a3", expectedCallCount: 2},
		{endpoints: "b1 b2 a3", configured: "a", expectedID: "a", expectedCallCount: 3},
		{endpoints: "b1 a2 down", expectedError: "different clusters", expectedCallCount: 3},
		{endpoints: "down down", expectedError: "connection refused", expectedCallCount: 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			var callCount atomic.Int32
			pin, endpoints := NewClusterPin(test.configured), strings.Fields(test.endpoints)
			err := pin.Discover(t.Context(), endpoints, func(ctx context.Context, index int) (Identity, error) {
				callCount.Add(1)
				return identify(ctx, endpoints[index])
			})
			if test.expectedError == "" {
				require.NoError(t, err, test.endpoints)
			} else {
				require.ErrorContains(t, err, test.expectedError, test.endpoints)
			}
			require.Equal(t, test.expectedID, pin.GetClusterID(), test.endpoints)
			require.Equal(t, test.expectedCallCount, callCount.Load(), test.endpoints)
		})
	}
}

func TestPinAdmitsOnlyFirstCluster(t *testing.T) {
	pin := NewClusterPin("")
	require.NoError(t, pin.Admit(Identity{ClusterID: "a"}))
	require.ErrorContains(t, pin.Admit(Identity{ClusterID: "b"}), `reached cluster "b"`)
	require.NoError(t, pin.Admit(Identity{ClusterID: "a"}))
}
