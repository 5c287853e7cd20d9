package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/shard/kv"
)

type largeRowSource struct{ kv.FetchSource }

func (largeRowSource) Get([]byte) ([]byte, error) { return make([]byte, maxUnpacedBytes/2), nil }

func TestLongFetchIsPacedBetweenRows(t *testing.T) {
	var pacedSizes []int
	source := &pacedSource{FetchSource: largeRowSource{}, paceAllocation: func(byteCount int) { pacedSizes = append(pacedSizes, byteCount) }}
	for range 4 {
		_, err := source.Get(nil)
		require.NoError(t, err)
	}
	require.Equal(t, []int{maxUnpacedBytes / 2, maxUnpacedBytes / 2}, pacedSizes)
	require.Equal(t, 2*maxUnpacedBytes, source.copiedBytes)
}
