package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/dustin/go-humanize"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/tools/bench"
)

// benchPrinter is a bench.Observer that prints a line for each event and each second.
type benchPrinter struct {
	mutex  sync.Mutex
	output io.Writer
}

func (p *benchPrinter) ObserveEvent(message string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	fmt.Fprintln(p.output, message)
}

func (p *benchPrinter) ObserveSecond(second bench.Second, split *pb.GetSplitResponse) {
	latency := fmt.Sprintf("p99 %6.1f ms", second.P99Ms)
	if second.P99Ms == 0 {
		latency = "no answer"
	}
	line := fmt.Sprintf("%4d s %9s applied %7s conflicts %7s reads   %s", second.Second+1,
		humanize.Comma(second.AppliedCount), humanize.Comma(second.ConflictCount), humanize.Comma(second.ReadCount), latency)
	if second.ScanCount > 0 {
		line += fmt.Sprintf("   %s scans", humanize.Comma(second.ScanCount))
	}
	if count := second.FailedCount + second.UnknownCount; count > 0 {
		line += fmt.Sprintf("   %s failed", humanize.Comma(count))
	}
	if split != nil {
		line += "   " + describeSplitProgress(split)
	}
	p.ObserveEvent(line)
}

func formatRate(perSecond float64) string { return humanize.Comma(int64(perSecond)) + "/s" }

func formatRecovery(seconds *float64) string {
	if seconds == nil {
		return "not reached"
	}
	return fmt.Sprintf("%.1f s", *seconds)
}

func printField(output io.Writer, name, format string, arguments ...any) {
	printRow(output, name, fmt.Sprintf(format, arguments...))
}

func printCapacity(output io.Writer, capacity *bench.Capacity) {
	for _, trial := range capacity.Trials {
		printField(output, "Trial", "%s offered: %s", formatRate(trial.OfferedPerSecond), cmp.Or(trial.Failure, "held"))
	}
	printField(output, "Surge capacity", "%s", formatRate(capacity.PerSecond))
	printBenchResult(output, capacity.Result)
}

func printBenchResult(output io.Writer, r *bench.Result) {
	preload := fmt.Sprintf("preloaded in %.1f s", r.PreloadSeconds)
	if r.SharedPreload {
		preload = "in files that all replicas share"
	}
	printField(output, "Run", "%s mix, seed %d, %.0f s, %s %s",
		r.Mix, r.Seed, r.DurationSeconds, humanize.IBytes(uint64(r.ShardBytes)), preload)
	printBenchTraffic(output, r)
	printField(output, "Time to relief", "%s", formatRecovery(r.TimeToReliefSeconds))
	printField(output, "Attempts per write", "%.3f, worst second %.3f; %d route updates, %d dials",
		r.AttemptsPerWrite, r.WorstSecondAttemptsPerWrite, r.RouteUpdateCount, r.DialCount)
	if r.ReconnectSeconds > 0 {
		printField(output, "Reconnection", "%.2f s", r.ReconnectSeconds)
	}
	if scans := r.Scans; scans != nil {
		printField(output, "Seat maps", "%s served, p99 %.1f ms, %d failed",
			formatRate(scans.ServedPerSecond), scans.P99Ms, scans.FailedCount)
	}
	if watch := r.Watch; watch != nil {
		printField(output, "Watchers", "%d events, lag p50 %.1f ms, p99 %.1f ms; %d expiries, lag p99 %.1f ms",
			watch.EventCount, watch.LagP50Ms, watch.LagP99Ms, watch.ExpiryCount, watch.ExpiryLagP99Ms)
	}
	if n := r.Neighbor; n != nil {
		printField(output, "Quiet neighbor", "%s applied, p99 %.1f ms, worst second %.1f ms, %d failed",
			formatRate(n.AppliedPerSecond), n.P99Ms, n.WorstSecondP99Ms, n.FailedCount)
	}
	if b := r.Background; b != nil {
		printField(output, "Background", "%d shards, %s offered, %s applied, p99 %.1f ms, worst second %.1f ms, %d failed, %d unknown",
			b.ShardCount, formatRate(b.OfferedPerSecond), formatRate(b.AppliedPerSecond), b.P99Ms, b.WorstSecondP99Ms, b.FailedCount, b.UnknownCount)
		printField(output, "Before the surge", "%.1f us of CPU and %.1f packets per write", r.BaseServerCPUUsPerWrite, r.BasePacketsPerWrite)
	}
	printField(output, "Servers", "%.1f us of CPU and %.1f packets per write, peak RSS %s, peak buffer %s in memory and %s on disk",
		r.ServerCPUUsPerWrite, r.PacketsPerWrite,
		humanize.IBytes(r.PeakRSSBytes), humanize.IBytes(r.PeakBufferMemoryBytes), humanize.IBytes(r.PeakBufferDiskBytes))
	printField(output, "Driver", "%.1f us of CPU per request, p99 send delay %.1f ms", r.DriverCPUUsPerRequest, r.SendDelayP99Ms)
	printBenchVerdict(output, r)
}

func printBenchTraffic(output io.Writer, r *bench.Result) {
	printField(output, "Surge", "%s offered, %s applied, %s conflicts, %s reads",
		formatRate(r.OfferedPerSecond), formatRate(r.AppliedPerSecond), formatRate(r.ConflictsPerSecond),
		formatRate(r.ReadsPerSecond))
	printField(output, "Latency", "p50 %.1f ms, p99 %.1f ms, worst second's p99 %.1f ms, longest write pause %.0f ms",
		r.P50Ms, r.P99Ms, r.WorstSecondP99Ms, r.MaxWritePauseMs)
	printField(output, "Failed requests", "%d failed, %d unknown", r.FailedCount, r.UnknownCount)
	for _, reason := range slices.Sorted(maps.Keys(r.Failures)) {
		printField(output, "", "%d %s, such as %q", r.Failures[reason].Count, reason, r.Failures[reason].Example)
	}
	if r.RefusalP99Ms > 0 {
		printField(output, "", "p99 of refusals %.1f ms", r.RefusalP99Ms)
	}
	for _, split := range r.Splits {
		printField(output, "Split", "%s in %.2f s, longest write pause %.0f ms, parent %s on disk",
			split.State, split.Seconds, split.WritePauseMs, humanize.IBytes(split.ParentDiskBytes))
		if split.Reason != "" && split.State == bench.SplitCompleted {
			printField(output, "", "first refused: %s", split.Reason)
		} else if split.Reason != "" {
			printField(output, "", "%s", split.Reason)
		}
		if split.VerifiedReplicaCount > 0 {
			printField(output, "", "children equal the parent on %d replicas", split.VerifiedReplicaCount)
		}
	}
	if r.AutomaticSplitCount > 0 {
		printField(output, "Automatic splits", "%d", r.AutomaticSplitCount)
	}
	for _, fault := range r.Faults {
		timing := "inside the split"
		if !fault.WasInsideSplit {
			timing = "outside a split"
		}
		printField(output, "Fault", "%s, %s: writes resumed in %.0f ms, p99 back in %s",
			fault.Name, timing, fault.WritesResumedMs, formatRecovery(fault.P99BackSeconds))
	}
}

func printBenchVerdict(output io.Writer, r *bench.Result) {
	if r.ViolationCount == 0 {
		printField(output, "Verdict", "PASS: no write was lost or repeated, and no read was stale (%s writes, %s final rows)",
			humanize.Comma(r.AppliedCount), humanize.Comma(r.CheckedRowCount))
		return
	}
	printField(output, "Verdict", "FAIL: %d violations: %v", r.ViolationCount, r.ViolationCounts)
	for _, violation := range r.Violations {
		printField(output, "", "%s on key %q: %s", violation.Kind, violation.Key, violation.Detail)
	}
}
