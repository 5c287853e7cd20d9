package split

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestMeterRaisesPressure(t *testing.T) {
	var nearCap, growing, shrinking, empty Meter
	require.Zero(t, nearCap.Report(Progress{Stage: StageCutting, DiskBytes: 50}, 0, 100).Pressure)
	require.InDelta(t, maxPressure/2, nearCap.Report(Progress{Stage: StageCutting, DiskBytes: 75},
		time.Second, 100).Pressure, 1e-9)

	var grown, shrunk *pb.SplitProgress
	for second := range int64(40) {
		elapsed := time.Duration(second) * time.Second
		grown = growing.Report(Progress{Stage: StageReplaying, RecordedBytes: 1000 + 10*second, ArrivedBytes: 10 * second,
			ReplayedBytes: 5 * second},
			elapsed, 100)
		shrunk = shrinking.Report(Progress{Stage: StageReplaying, RecordedBytes: 1000 + 10*second, ArrivedBytes: 10 * second,
			ReplayedBytes: 20 * second},
			elapsed, 100)
		require.Zero(t, empty.Report(Progress{Stage: StageReplaying, RecordedBytes: second, ReplayedBytes: second},
			elapsed, 100).Pressure)
	}
	require.InDelta(t, maxPressure, grown.Pressure, 1e-9)
	require.Nil(t, grown.SecondsLeft)
	require.Zero(t, shrunk.Pressure)
	require.InDelta(t, 61, shrunk.GetSecondsLeft(), 1e-9)
}

func TestMeterShowsArrivalAcrossFlush(t *testing.T) {
	var meter Meter
	// The table that was sealed when the split began leaves memory after the first reading.
	for second, memoryBytes := range []int64{5000, 0, 300} {
		meter.Report(Progress{Stage: StageCutting, MemoryBytes: memoryBytes, RecordedBytes: 300 * int64(second/2)},
			time.Duration(second)*time.Second, 1<<30)
	}
	report := meter.Report(Progress{Stage: StageCutting, MemoryBytes: 600, RecordedBytes: 600, ArrivedBytes: 600}, 3*time.Second, 1<<30)
	require.EqualValues(t, 200, report.ArrivalBytesPerSecond)
	require.EqualValues(t, 600, report.BacklogBytes)
}
