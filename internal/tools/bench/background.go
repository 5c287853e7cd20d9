package bench

import (
	"time"

	"github.com/finchline/splitkv/internal/tools/bench/driver"
)

const (
	maxBackgroundShardCount = 512
	// backgroundKeyMark precedes the key prefix, so that several drivers' sales are adjacent and can share a shard.
	backgroundKeyMark         = "~"
	backgroundMix             = "default"
	backgroundConnectionCount = 16
	// backgroundSeatRowCount keeps the checker's state of a shard's seats at 4 MB.
	backgroundSeatRowCount = 512
)

// BackgroundOptions describe the steady load on shards other than those of the sales.
type BackgroundOptions struct {
	ShardCount int
	// Rate is the writes per second of each shard, and ShardBytes its preload.
	Rate       float64
	ShardBytes int64
}

// BackgroundResult describes the background shards. Rates and latencies cover the surge, and counts the whole run.
type BackgroundResult struct {
	ShardCount       int                       `json:"shard_count"`
	OfferedPerSecond float64                   `json:"offered_per_second"`
	AppliedPerSecond float64                   `json:"applied_per_second"`
	P50Ms            float64                   `json:"p50_ms"`
	P99Ms            float64                   `json:"p99_ms"`
	WorstSecondP99Ms float64                   `json:"worst_second_p99_ms"`
	SendDelayP99Ms   float64                   `json:"send_delay_p99_ms"`
	FailedCount      int64                     `json:"failed_count"`
	UnknownCount     int64                     `json:"unknown_count"`
	Failures         map[string]driver.Failure `json:"failures,omitempty"`
	ViolationCount   int64                     `json:"violation_count"`
}

func (o *BackgroundOptions) getTotalRate() float64 { return o.Rate * float64(o.ShardCount) }

// summarizeBackground returns zeros for a run without background shards.
func (r *run) summarizeBackground(from, to time.Duration) (summary driver.Summary) {
	if r.background != nil {
		summary = r.background.recorder.Summarize(from, to)
	}
	return summary
}

func (r *run) describeBackground() *BackgroundResult {
	if r.background == nil {
		return nil
	}
	options, recorder := &r.options.Background, r.background.recorder
	surge, whole := recorder.Summarize(r.options.SurgeAt, r.getSurgeEnd()), recorder.Summarize(0, endOfRun)
	result := &BackgroundResult{
		ShardCount: options.ShardCount, OfferedPerSecond: options.getTotalRate(),
		AppliedPerSecond: divideRounded(surge.AppliedCount, (r.getSurgeEnd() - r.options.SurgeAt).Seconds()),
		P50Ms:            toMilliseconds(surge.P50), P99Ms: toMilliseconds(surge.P99), WorstSecondP99Ms: toMilliseconds(surge.WorstSecondP99),
		SendDelayP99Ms: toMilliseconds(recorder.GetSendDelayP99()),
		FailedCount:    whole.FailedCount, UnknownCount: whole.UnknownCount, Failures: recorder.ListFailures(),
	}
	counts, _ := r.background.report.Summarize()
	for _, count := range counts {
		result.ViolationCount += count
	}
	return result
}
