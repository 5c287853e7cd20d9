package bench

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVerificationNeedsEveryReplica(t *testing.T) {
	checkVerified := func(split SplitResult) error { return (&Result{Splits: []*SplitResult{&split}}).CheckVerified() }
	require.NoError(t, checkVerified(SplitResult{State: SplitCompleted, VerifiedReplicaCount: 3}))
	require.ErrorContains(t, checkVerified(SplitResult{State: SplitCompleted}), "only 0")
	require.ErrorContains(t, checkVerified(SplitResult{State: SplitCompleted, VerifiedReplicaCount: 2, unverifiedReplicaCount: 1}), "only 2")
	require.ErrorContains(t, checkVerified(SplitResult{State: SplitRefused}), "nothing was verified")
}
