package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
)

const (
	// capacityPrecision ends the search once the bounds are within this ratio.
	capacityPrecision = 1.05
	minTrialRate      = 100
)

// Trial is one run of a search for capacity.
type Trial struct {
	OfferedPerSecond float64 `json:"offered_per_second"`
	AppliedPerSecond float64 `json:"applied_per_second"`
	P99Ms            float64 `json:"p99_ms"`
	WorstSecondP99Ms float64 `json:"worst_second_p99_ms"`
	// Failure says why the rate was not held; it is empty if it was.
	Failure string `json:"failure,omitempty"`
}

// Capacity is the outcome of FindCapacity. Its Result is that of the highest
// rate that was held; if none was, or a run had a violation, of the last run.
type Capacity struct {
	// PerSecond is of applied writes, or of reads in a mix without writes. It
	// is zero if no rate was held or a run had a violation.
	PerSecond float64 `json:"surge_capacity"`
	Trials    []Trial `json:"trials"`
	*Result
}

// FindCapacity searches for the highest rate that is held: no second's p99
// above LatencyLimit, no failed request, no violation, and a completed split
// unless there is none. It doubles or halves options.Rate until one rate is
// held and one is not, then bisects. Each call of runTrial gets new data.
func FindCapacity(
	ctx context.Context, options Options, runTrial func(context.Context, Options) (*Result, error),
) (*Capacity, error) {
	capacity := &Capacity{}
	heldRate, failedRate := 0.0, math.Inf(1)
	for keyPrefix := options.KeyPrefix; ; {
		if keyPrefix != "" {
			options.KeyPrefix = fmt.Sprintf("%s-%d", keyPrefix, len(capacity.Trials))
		}
		result, err := runTrial(ctx, options)
		if err != nil {
			return nil, fmt.Errorf("trial at %.0f/s: %w", options.Rate, err)
		}
		options.Seed = result.Seed + 1
		failure := result.describeFailure(&options)
		capacity.Trials = append(capacity.Trials, Trial{
			result.OfferedPerSecond, result.AppliedPerSecond, result.P99Ms, result.WorstSecondP99Ms, failure,
		})
		options.reportEvent("Trial at %.0f/s: %s", options.Rate, cmp.Or(failure, "held"))
		switch {
		case result.ViolationCount > 0:
			return &Capacity{Trials: capacity.Trials, Result: result}, nil
		case failure == "":
			heldRate = options.Rate
			capacity.Result = result
			capacity.PerSecond = cmp.Or(result.AppliedPerSecond, result.ReadsPerSecond)
		case heldRate == 0:
			failedRate, capacity.Result = options.Rate, result
		default:
			failedRate = options.Rate
		}
		options.Rate = math.Round(min(2*heldRate, math.Sqrt(heldRate*failedRate)))
		if heldRate == 0 {
			options.Rate = math.Round(failedRate / 2)
		}
		if failedRate <= heldRate*capacityPrecision || options.Rate < minTrialRate {
			return capacity, nil
		}
	}
}

func (r *Result) describeFailure(options *Options) string {
	limitMs := toMilliseconds(options.LatencyLimit)
	switch {
	case r.ViolationCount > 0:
		return fmt.Sprintf("%d violations", r.ViolationCount)
	case r.FailedCount+r.UnknownCount > 0:
		return fmt.Sprintf("%d requests failed", r.FailedCount+r.UnknownCount)
	case r.P99Ms > limitMs, r.WorstSecondP99Ms > limitMs && !options.AllowSlowSeconds:
		return fmt.Sprintf("p99 is %.1f ms, and %.1f ms in the worst second", r.P99Ms, r.WorstSecondP99Ms)
	case r.SplitState != SplitCompleted && r.SplitState != SplitNone:
		return "split " + r.SplitState
	}
	return ""
}
