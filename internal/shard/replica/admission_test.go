package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestSizeCountsEveryKindOfLoad(t *testing.T) {
	records := []*pb.Record{{Value: make([]byte, 1<<20)}}
	for _, load := range []*pb.LoadRequest{{Records: records}, {ConditionalRecords: records}} {
		require.Greater(t, EstimateSize(&pb.Request{Load: load}), 1<<20)
	}
}
