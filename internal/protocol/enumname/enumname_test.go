package enumname

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestFormatRemovesOnlyTheTypePrefix(t *testing.T) {
	require.Equal(t, "running", Format(pb.Split_STATE_RUNNING))
	require.Equal(t, "ready", Format(pb.SplitPhase_SPLIT_PHASE_READY))
	require.Equal(t, "ordered step", Format(pb.Resource_RESOURCE_ORDERED_STEP))
	require.Equal(t, "99", Format(pb.Resource(99)), "a value of a newer release")
}
