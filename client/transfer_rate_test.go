package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTransferThatCannotFinishInTimeIsLeft(t *testing.T) {
	canFinish := func(bytesPerSecond, remainingBytes, requestBytes int) bool {
		var meter transferMeter
		meter.recordProgress(bytesPerSecond, remainingBytes, 0, time.Second)
		return meter.canFinish(&call{deadline: 10 * time.Second, byteCount: requestBytes}, time.Second, time.Second)
	}
	require.True(t, canFinish(500_000, 1_500_000, 100))
	require.False(t, canFinish(37_500, 1_500_000, 100), "a response")
	require.False(t, canFinish(37_500, 50_000, 500_000), "a request of which the kernel holds a part")
}
