package driver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachOfTwoClosePausesIsReportedWhereItEnds(t *testing.T) {
	const ms = time.Millisecond
	recorder := NewRecorder(25 * ms)
	// Each pause is ended by a new write, before the write that waited through it.
	for _, write := range [][2]time.Duration{
		{990 * ms, 1000 * ms},
		{3990 * ms, 4000 * ms}, {1000 * ms, 4010 * ms},
		{4990 * ms, 5000 * ms},
		{5590 * ms, 5600 * ms}, {5000 * ms, 5610 * ms},
		{1500 * ms, 5620 * ms}, // waited through both
	} {
		recorder.addSamples([]sample{{class: classApplied, scheduled: write[0], start: write[0], end: write[1]}})
		if write[1] == 5610*ms {
			require.Equal(t, 600*ms, recorder.Summarize(5500*ms, 6000*ms).MaxWritePause)
		}
	}
	require.Equal(t, 3000*ms, recorder.Summarize(1000*ms, 4500*ms).MaxWritePause)
	require.Equal(t, 600*ms, recorder.Summarize(5500*ms, 6000*ms).MaxWritePause)
}
