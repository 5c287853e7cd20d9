package bench

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/tools/bench/checker"
)

const (
	endOfRun = time.Duration(math.MaxInt64)
	// Latency counts as back once it has stayed within the limit this long.
	reliefStableDuration, faultStableDuration = 3 * time.Second, time.Second
)

func toSeconds(duration time.Duration) float64 { return float64(duration.Milliseconds()) / 1000 }

func toMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

// divideRounded returns a quotient with three decimals, or 0 if divisor is 0.
func divideRounded[A, B int64 | uint64 | float64](dividend A, divisor B) float64 {
	if divisor == 0 {
		return 0
	}
	return math.Round(float64(dividend)/float64(divisor)*1000) / 1000
}

func (r *run) describeSecond(second int) Second {
	from := time.Duration(second) * time.Second
	summary := r.onSales.recorder.Summarize(from, from+time.Second)
	background := r.summarizeBackground(from, from+time.Second)
	before, after := &r.samples[second], &r.samples[second+1]
	return Second{
		Second: second, AppliedCount: summary.AppliedCount, ConflictCount: summary.ConflictCount, ReadCount: summary.ReadCount,
		FailedCount: summary.FailedCount, UnknownCount: summary.UnknownCount,
		ScanCount: r.scans.Summarize(from, from+time.Second).ReadCount,
		P50Ms:     toMilliseconds(summary.P50), P99Ms: toMilliseconds(summary.P99), MaxMs: toMilliseconds(summary.Max),
		WritePauseMs:     toMilliseconds(summary.MaxWritePause),
		AttemptsPerWrite: computeAttemptsPerWrite(before, after),
		RelayedShare:     computeRelayedShare(before, after), DialCount: after.clients.DialCount - before.clients.DialCount,
		ServerCores: divideRounded(after.serverCPUSeconds-before.serverCPUSeconds, 1.0),
		DriverCores: divideRounded(after.driverCPUSeconds-before.driverCPUSeconds, 1.0),
		RSSBytes:    after.rssBytes, BacklogBytes: after.backlogBytes, PacketCount: after.packetCount - before.packetCount,
		BackgroundAppliedCount: background.AppliedCount, BackgroundP99Ms: toMilliseconds(background.P99),
	}
}

func computeAttemptsPerWrite(before, after *resourceSample) float64 {
	return divideRounded(after.clients.WriteAttemptCount-before.clients.WriteAttemptCount,
		after.clients.WriteCount-before.clients.WriteCount)
}

func computeRelayedShare(before, after *resourceSample) float64 {
	return divideRounded(after.clients.RelayedAttemptCount-before.clients.RelayedAttemptCount,
		after.clients.AttemptCount-before.clients.AttemptCount)
}

func (r *run) fillResult(result *Result) {
	options := &r.options
	result.Mix, result.Seed, result.OfferedPerSecond = options.Mix, options.Seed, options.Rate*float64(options.SaleCount)
	result.ConnectionCount = options.ConnectionCount
	result.ShardBytes = options.ShardBytes
	result.SharedPreload = options.Local.SharePreload
	result.SurgeAtSeconds, result.DurationSeconds = toSeconds(options.SurgeAt), toSeconds(r.stopTime)
	result.ViolationCounts = map[checker.Kind]int64{}
	for _, t := range r.traffic {
		counts, examples := t.report.Summarize()
		result.Violations = append(result.Violations, examples...)
		for kind, count := range counts {
			result.ViolationCounts[kind] += count
			result.ViolationCount += count
		}
	}
	r.fillTraffic(result)
	r.fillResources(result)
	r.fillEvents(result)
}

func (r *run) fillTraffic(result *Result) {
	surgeAt, recorder := r.options.SurgeAt, r.onSales.recorder
	surgeSeconds := (r.getSurgeEnd() - surgeAt).Seconds()
	surge, whole := recorder.Summarize(surgeAt, r.getSurgeEnd()), recorder.Summarize(0, endOfRun)
	result.AppliedPerSecond = divideRounded(surge.AppliedCount, surgeSeconds)
	result.ConflictsPerSecond = divideRounded(surge.ConflictCount, surgeSeconds)
	result.ReadsPerSecond = divideRounded(surge.ReadCount, surgeSeconds)
	result.AppliedCount, result.FailedCount, result.UnknownCount = whole.AppliedCount, whole.FailedCount, whole.UnknownCount
	result.Failures = recorder.ListFailures()
	result.P50Ms, result.P99Ms = toMilliseconds(surge.P50), toMilliseconds(surge.P99)
	result.P999Ms, result.MaxMs = toMilliseconds(surge.P999), toMilliseconds(surge.Max)
	result.WorstSecondP99Ms, result.MaxWritePauseMs = toMilliseconds(surge.WorstSecondP99), toMilliseconds(whole.MaxWritePause)
	result.RefusalP99Ms = toMilliseconds(recorder.GetRefusalP99())
	result.SendDelayP99Ms = toMilliseconds(recorder.GetSendDelayP99())
	result.TimeToReliefSeconds = toOptionalSeconds(recorder.FindReliefTime(surgeAt, r.stopTime, reliefStableDuration))
	result.Scans, result.Background = r.describeScans(), r.describeBackground()
	if r.neighbor != nil {
		surge, whole := r.neighbor.recorder.Summarize(surgeAt, r.getSurgeEnd()), r.neighbor.recorder.Summarize(0, endOfRun)
		result.Neighbor = &NeighborResult{
			AppliedPerSecond: divideRounded(surge.AppliedCount, surgeSeconds),
			P99Ms:            toMilliseconds(surge.P99), WorstSecondP99Ms: toMilliseconds(surge.WorstSecondP99),
			FailedCount: whole.FailedCount + whole.UnknownCount,
		}
	}
}

func toOptionalSeconds(duration time.Duration, isKnown bool) *float64 {
	if isKnown {
		return new(toSeconds(duration))
	}
	return nil
}

func (r *run) fillResources(result *Result) {
	lastSecond := len(r.samples) - 1
	surgeSecond := min(int(math.Ceil(r.options.SurgeAt.Seconds())), lastSecond)
	for second := range lastSecond {
		result.Timeline = append(result.Timeline, r.describeSecond(second))
		result.WorstSecondAttemptsPerWrite = max(result.WorstSecondAttemptsPerWrite, result.Timeline[second].AttemptsPerWrite)
	}
	first, last := &r.samples[surgeSecond], &r.samples[lastSecond]
	counts := r.onSales.recorder.Summarize(time.Duration(surgeSecond)*time.Second, time.Duration(lastSecond)*time.Second)
	result.AttemptsPerWrite = computeAttemptsPerWrite(first, last)
	result.RouteUpdateCount = last.clients.RouteUpdateCount - first.clients.RouteUpdateCount
	result.RelayedShare = computeRelayedShare(first, last)
	result.DialCount = last.clients.DialCount - first.clients.DialCount
	result.PeakBufferMemoryBytes, result.PeakBufferDiskBytes = last.peakBufferMemoryBytes, last.peakBufferDiskBytes
	result.PeakBufferBytes, result.PeakRSSBytes = last.peakBufferMemoryBytes+last.peakBufferDiskBytes, last.peakRSSBytes
	result.ServerCPUUsPerWrite, result.PacketsPerWrite = r.computeWriteCost(surgeSecond, lastSecond)
	// The first third of the time before the surge is the warm-up.
	baseEndSecond := min(int(r.options.SurgeAt.Seconds()), lastSecond)
	result.BaseServerCPUUsPerWrite, result.BasePacketsPerWrite = r.computeWriteCost(baseEndSecond/3, baseEndSecond)
	requestCount := counts.AppliedCount + counts.ConflictCount + counts.ReadCount + counts.FailedCount + counts.UnknownCount
	result.DriverCPUUsPerRequest = divideRounded((last.driverCPUSeconds-first.driverCPUSeconds)*1e6, requestCount)
}

// computeWriteCost divides what the servers used between two samples by the applied writes of the sales and the background shards.
func (r *run) computeWriteCost(firstSecond, lastSecond int) (cpuMicros, packetCount float64) {
	first, last := &r.samples[firstSecond], &r.samples[lastSecond]
	from, to := time.Duration(firstSecond)*time.Second, time.Duration(lastSecond)*time.Second
	writeCount := r.onSales.recorder.Summarize(from, to).AppliedCount + r.summarizeBackground(from, to).AppliedCount
	return divideRounded((last.serverCPUSeconds-first.serverCPUSeconds)*1e6, writeCount),
		divideRounded(last.packetCount-first.packetCount, writeCount)
}

func (r *run) fillEvents(result *Result) {
	// A pause is recorded when it ends, which may be after its cause has.
	getPauseMs := func(start, end time.Duration) float64 {
		return toMilliseconds(r.onSales.recorder.Summarize(start, end+settleDuration).MaxWritePause)
	}
	slices.SortFunc(r.splits, func(a, b *SplitResult) int { return cmp.Compare(a.start, b.start) })
	result.Splits, result.SplitState = r.splits, SplitNone
	for _, split := range r.splits {
		split.end = max(split.end, split.start)
		split.AtSeconds, split.Seconds = toSeconds(split.start), toSeconds(split.end-split.start)
		split.WritePauseMs = getPauseMs(split.start, split.end)
		result.SplitSeconds = max(result.SplitSeconds, split.Seconds)
		if result.SplitState == SplitNone || result.SplitState == SplitCompleted {
			result.SplitState = split.State
		}
	}
	for _, fault := range r.injections {
		result.Faults = append(result.Faults, FaultResult{
			Name: fault.name, NodeIndex: fault.nodeIndex, WasInsideSplit: fault.wasInsideSplit,
			AtSeconds: toSeconds(fault.start), HealedAtSeconds: toSeconds(fault.end),
			WritesResumedMs: getPauseMs(fault.start, fault.end),
			P99BackSeconds:  toOptionalSeconds(r.onSales.recorder.FindRecoveryTime(fault.start, r.stopTime, faultStableDuration)),
		})
	}
}
