package reads

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBusyThresholdGrowsWithCores(t *testing.T) {
	// At 1 us each, these reads take half of a core.
	const readCount = int(meterWindow / 2 / cheapReadWork)
	for coreCount, isBusyExpected := range map[float64]bool{0.5: true, 1: true, 2: true, 4: false, 32: false} {
		meter := BusyMeter{CoreCount: coreCount}
		meter.AddReads(false, readCount, 0, 0)
		require.Equal(t, isBusyExpected, meter.IsBusy(meterWindow), "%v cores", coreCount)
	}
}
