package transactions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyLastingLatenessTurnsCommitDeadlinesOff(t *testing.T) {
	var late lateCommits
	late.recordCommit(1*time.Second, 3*time.Second)
	late.recordCommit(2*time.Second, 4*time.Second)
	require.True(t, late.acceptsDeadline(4*time.Second), "both attempts have met the same failover")
	late.recordCommit(4*time.Second, 6*time.Second)
	require.False(t, late.acceptsDeadline(6*time.Second))
	require.True(t, late.acceptsDeadline(6*time.Second+lateCommitPeriod))
}
