package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWriteCarriesHybridTimeOfOtherNodesResponse(t *testing.T) {
	const hybridTime = 1234
	cluster := startLargeMock(t, 3, 2)
	cluster.nodes[0].hybridTime.Store(hybridTime)
	c := cluster.connect(Config{})
	_, err := c.Put(t.Context(), formatShardKey(0), nil)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_, err := c.Put(t.Context(), formatShardKey(1), nil)
		return err == nil && cluster.nodes[1].hybridTime.Load() == hybridTime
	}, testTimeout, time.Millisecond)
}
