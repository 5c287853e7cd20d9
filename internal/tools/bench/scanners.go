package bench

import (
	"context"

	"github.com/finchline/splitkv/internal/tools/bench/driver"
)

// scannerConnectionCount clients carry the scans, apart from those of the sale.
const scannerConnectionCount = 16

// ScanResult describes the scans of seat maps during the surge.
type ScanResult struct {
	ServedPerSecond float64 `json:"served_per_second"`
	P99Ms           float64 `json:"p99_ms"`
	FailedCount     int64   `json:"failed_count"`
}

func (r *run) runScanners(ctx context.Context, stop <-chan struct{}) error {
	if r.options.ScannerCount == 0 && r.options.ScanRate == 0 {
		return nil
	}
	connections, err := openPool(ctx, r.target.ConnectLoad, scannerConnectionCount)
	if err != nil {
		return err
	}
	defer connections.closeAll()
	driver.RunScanners(ctx, r.onSales.sales[0], driver.Options{
		Clients: connections.listClients(), Recorder: r.scans,
		SurgeRate: r.options.ScanRate, CallerCount: r.options.ScannerCount, SurgeTime: r.options.SurgeAt, SurgeEnd: r.options.SurgeEnd,
		Timeout: r.options.ScanTimeout, Seed: r.options.Seed, GetTime: r.getTime,
	}, stop)
	return nil
}

// describeScans returns nil if the run had none.
func (r *run) describeScans() *ScanResult {
	whole := r.scans.Summarize(0, endOfRun)
	if whole.ReadCount+whole.FailedCount == 0 {
		return nil
	}
	return &ScanResult{
		ServedPerSecond: divideRounded(whole.ReadCount, (r.getSurgeEnd() - r.options.SurgeAt).Seconds()),
		P99Ms:           toMilliseconds(whole.P99), FailedCount: whole.FailedCount,
	}
}
