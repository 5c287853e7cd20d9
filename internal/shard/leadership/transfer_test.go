package leadership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
)

func TestTransferHoldsWritesOnlyOnceTargetIsEligible(t *testing.T) {
	var transfer Transfer
	require.False(t, transfer.HasFailed(2*transferTimeout, false))
	transfer.Start(2, 0)
	transfer.Start(3, 0)
	require.EqualValues(t, 2, transfer.GetTarget())

	require.False(t, transfer.Advance(false, false))
	require.False(t, transfer.IsHoldingWrites())
	require.False(t, transfer.Advance(true, true))
	require.True(t, transfer.IsHoldingWrites())
	require.True(t, transfer.HasFailed(2*transferTimeout, false))

	require.True(t, transfer.Advance(false, false))
	require.False(t, transfer.Advance(true, false))
	require.False(t, transfer.HasFailed(2*transferTimeout, true))
	require.True(t, transfer.HasFailed(0, false))
}

func TestSuccessorIsHealthyAndHasLeastStoragePressureThenMostCPU(t *testing.T) {
	selectIDs := func(requestsPerSecond float64) (selected []ids.ReplicaID) {
		candidates := []Candidate{
			{ID: 1, Usage: Usage{StoragePressure: 0.1}}, {ID: 2, Usage: Usage{CPUUtilization: 0.6}},
			{ID: 3, Usage: Usage{CPUUtilization: 0.2}, AvailableCoreCount: 4}, {ID: 4, IsSlow: true},
			{ID: 5, Usage: Usage{CPUUtilization: 0.1}, AvailableCoreCount: 1},
		}
		for index := range candidates {
			candidates[index].Tick()
		}
		for _, candidate := range SelectSuccessors(candidates, requestsPerSecond) {
			selected = append(selected, candidate.ID)
		}
		return selected
	}
	require.Equal(t, []ids.ReplicaID{2, 3}, selectIDs(100))
	require.Equal(t, []ids.ReplicaID{3}, selectIDs(60_000))
}
