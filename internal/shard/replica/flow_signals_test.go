package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowCommitsRaiseCreditsOnlyWhileCoresAreIdle(t *testing.T) {
	var r Replica
	r.flowSignals.commitDuration.addSample(300 * time.Millisecond)
	require.Equal(t, 300*time.Millisecond, r.GetRoundDuration(true))
	r.flowSignals.isCoreSaturated.Store(true)
	require.Equal(t, maxSaturatedRoundDuration, r.GetRoundDuration(true))
}
