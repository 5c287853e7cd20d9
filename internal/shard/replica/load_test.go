package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/flow/admission"
)

func TestSenderWaitCountsOnlyWaitsForCredit(t *testing.T) {
	var m loadMonitor
	times := callTimes{submitTime: time.Minute}
	m.recordSenderWait([]Call{&submittedCall{callTimes: times}})
	require.Zero(t, m.window.totalSenderWait)
	forwarded := &submittedCall{callTimes: times, deadline: admission.Deadline{SenderDelay: time.Second}}
	m.recordSenderWait([]Call{forwarded, forwarded})
	m.recordSenderWait([]Call{&submittedCall{callTimes: times, deadline: admission.Deadline{CreditWait: time.Second}}})
	require.Equal(t, 3*time.Second, m.window.totalSenderWait)
	require.Equal(t, 4, m.window.committedCount)
}
