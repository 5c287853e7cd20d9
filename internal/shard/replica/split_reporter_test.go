package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// A restarted replica can apply a split's begin and commit entries in one batch.
func TestReporterWaitsForTheAppliedCutover(t *testing.T) {
	r := &Replica{id: 1}
	r.applied.Shard = &pb.Shard{Id: 2, Replicas: []*pb.Replica{{ReplicaId: 1}, {ReplicaId: 2}, {ReplicaId: 3}}}
	reporter := splitReporter{replica: r, hasChildren: true}
	require.NotPanics(t, reporter.tick)
	require.Zero(t, reporter.frozenTicks)
}
