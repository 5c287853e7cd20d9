package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestCutIsDeferredOnlyIfTwoLeadersCanServeTheDemand(t *testing.T) {
	newLoad := func(arrivalsPerSecond float64, resource pb.Resource) *pb.ShardLoad {
		return &pb.ShardLoad{WritesPerSecond: 50_000, ArrivalsPerSecond: arrivalsPerSecond, SaturatedResource: resource}
	}
	require.True(t, benefitsFromDeferredCut(newLoad(60_000, pb.Resource_RESOURCE_CPU), false))
	require.False(t, benefitsFromDeferredCut(newLoad(150_000, pb.Resource_RESOURCE_CPU), true))
	require.False(t, benefitsFromDeferredCut(newLoad(60_000, pb.Resource_RESOURCE_DISK), false))
}
