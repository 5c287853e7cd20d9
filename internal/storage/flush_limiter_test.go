package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConcurrentSmallFlushesHoldLittleOfTheMemory(t *testing.T) {
	for coreCount := 1; coreCount <= 256; coreCount *= 2 {
		for memoryBytes := int64(112 << 20); memoryBytes <= 4<<30; memoryBytes *= 2 {
			flushingBytes := int64(getSmallFlushLimit(coreCount, memoryBytes)) * maxSmallFlushBytes
			require.Less(t, flushingBytes, memoryBytes/3, "%d cores", coreCount)
		}
	}
	require.Equal(t, 16, getSmallFlushLimit(32, 1<<30), "with enough memory, the cores set the limit")
}
