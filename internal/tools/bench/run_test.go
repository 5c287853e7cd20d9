package bench

import (
	"context"
	"encoding/json"
	"encoding/xml"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/tools/bench/checker"
	"github.com/finchline/splitkv/internal/tools/bench/workload"
)

type silentObserver struct{}

func (silentObserver) ObserveEvent(string)                        {}
func (silentObserver) ObserveSecond(Second, *pb.GetSplitResponse) {}

// newTestOptions describes a run that outlasts a hold's TTL.
func newTestOptions(mix string) Options {
	options := NewOptions()
	options.Mix, options.Seed, options.Observer = mix, 7, silentObserver{}
	options.ShardBytes, options.Rate, options.BaseRate = 1<<20, 2500, 500
	options.Duration, options.RequestTimeout = 9*time.Second, 500*time.Millisecond
	return options
}

// runInFakeTime makes a run's timing independent of the machine.
func runInFakeTime(t *testing.T, options Options, target Target) (result *Result) {
	synctest.Test(t, func(t *testing.T) {
		var err error
		result, err = RunOnTarget(t.Context(), options, target)
		require.NoError(t, err)
		time.Sleep(options.RequestTimeout) // lets delayed requests end
	})
	return result
}

func TestCorrectStorePassesEveryMix(t *testing.T) {
	for _, mix := range workload.ListMixNames() {
		t.Run(mix, func(t *testing.T) {
			t.Parallel()
			store := newMemoryStore(defects{})
			store.isUnreliable = true
			result := runInFakeTime(t, newTestOptions(mix), store.getTarget())
			require.Empty(t, result.Violations)
			require.Positive(t, result.FailedCount)
			require.Positive(t, result.AppliedPerSecond+result.ReadsPerSecond)
		})
	}
}

func TestCheckerFindsEachDefect(t *testing.T) {
	for name, test := range map[string]struct {
		defects  defects
		expected checker.Kind
	}{
		"dropped write":         {defects{dropsWrites: true}, checker.LostWrite},
		"dropped order":         {defects{dropsOrders: true}, checker.LostWrite},
		"dropped preloaded row": {defects{dropsPreloadedRows: true}, checker.LostWrite},
		"repeated write":        {defects{repeatsWrites: true}, checker.RepeatedWrite},
		"repeated increment":    {defects{repeatsIncrements: true}, checker.RepeatedWrite},
		"partial checkout":      {defects{dropsLastMutations: true}, checker.PartialCheckout},
		"stale read":            {defects{readsStale: true}, checker.StaleRead},
		"double-held seat":      {defects{ignoresHolds: true}, checker.DoubleHold},
		"refused write applied": {defects{appliesRefused: true}, checker.PhantomWrite},
		"repeated version":      {defects{repeatsVersions: true}, checker.RepeatedVersion},
		"corrupt value":         {defects{corruptsValues: true}, checker.CorruptAnswer},
		"early expiry":          {defects{expiryError: -500 * time.Millisecond}, checker.EarlyExpiry},
		"late expiry":           {defects{expiryError: 1500 * time.Millisecond}, checker.LateExpiry},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newTestOptions("default")
			options.Rate = 5000
			if test.defects.ignoresHolds {
				options.Mix = "failed-holds"
			} else if test.defects.dropsLastMutations {
				options.Mix = "checkout"
			}
			result := runInFakeTime(t, options, newMemoryStore(test.defects).getTarget())
			require.Contains(t, result.ViolationCounts, test.expected)
			require.Positive(t, result.ViolationCount)
		})
	}
}

func TestResultDescribesTheSurge(t *testing.T) {
	options := newTestOptions("default")
	options.SaleCount, options.NeighborRate, options.ReconnectAt = 2, 500, 4*time.Second
	// Expiry may be late by up to a second.
	result := runInFakeTime(t, options, newMemoryStore(defects{expiryError: 900 * time.Millisecond}).getTarget())
	require.Empty(t, result.Violations)
	require.Zero(t, result.FailedCount+result.UnknownCount)
	require.InEpsilon(t, 5000, result.AppliedPerSecond+result.ConflictsPerSecond, 0.03)
	require.Greater(t, result.AppliedPerSecond, 0.9*5000)
	require.Positive(t, result.ConflictsPerSecond)
	require.InEpsilon(t, 500, result.Neighbor.AppliedPerSecond, 0.1)
	require.InDelta(t, 19, result.P99Ms, 1.5)
	require.Equal(t, new(0.0), result.TimeToReliefSeconds)
	require.Len(t, result.Timeline, 9)
	require.InEpsilon(t, 1000, result.Timeline[0].AppliedCount, 0.15)

	encoded, err := json.Marshal(result)
	require.NoError(t, err)
	var fields map[string]any
	require.NoError(t, json.Unmarshal(encoded, &fields))
	for _, name := range []string{
		"applied_per_second", "conflicts_per_second", "failed_count", "unknown_count", "violation_count", "p99_ms",
		"worst_second_p99_ms", "max_write_pause_ms", "split_state", "split_seconds", "attempts_per_write",
		"peak_buffer_bytes", "peak_rss_bytes", "server_cpu_us_per_write",
	} {
		require.Contains(t, fields, name)
	}

	result.Mix = "<mix>"
	var plot struct {
		Lines []struct{} `xml:"polyline"`
		Texts []string   `xml:"text"`
	}
	require.NoError(t, xml.Unmarshal(result.PlotSVG(), &plot))
	require.Len(t, plot.Lines, 6)
	require.Contains(t, plot.Texts[0], "<mix>")
}

// stallingStore holds back the requests that match during one interval.
type stallingStore struct {
	*memoryStore
	start, end time.Time
	matches    func(key []byte) bool

	mutex    sync.Mutex
	delaysMs []float64
}

func (s *stallingStore) Submit(request *pb.Request, timeout time.Duration, done func(*pb.Response)) {
	if now := time.Now(); now.After(s.start) && now.Before(s.end) && s.matches(request.FirstKey()) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.delaysMs = append(s.delaysMs, 1000*s.end.Sub(now).Seconds())
		time.AfterFunc(s.end.Sub(now), func() { s.memoryStore.Submit(request, timeout, done) })
		return
	}
	s.memoryStore.Submit(request, timeout, done)
}

func TestStallIsChargedToEveryDelayedRequest(t *testing.T) {
	// Fake time starts at this instant.
	start := time.Date(2000, 1, 1, 0, 0, 10, 0, time.UTC)
	for name, test := range map[string]struct {
		matches     func([]byte) bool
		maxInFlight int
	}{
		"one child stalls":         {func(key []byte) bool { return string(key) > "e7/000/0300" }, 100_000},
		"the driver reaches limit": {func([]byte) bool { return true }, 400},
	} {
		t.Run(name, func(t *testing.T) {
			store := &stallingStore{
				memoryStore: newMemoryStore(defects{}), start: start.Add(3 * time.Second), end: start.Add(4 * time.Second), matches: test.matches,
			}
			target := store.getTarget()
			target.ConnectLoad = func(context.Context, int) (Connection, error) { return store, nil }
			options := newTestOptions("default")
			options.StartTime, options.RequestTimeout, options.MaxInFlight = start, 5*time.Second, test.maxInFlight
			result := runInFakeTime(t, options, target)
			require.Empty(t, result.Violations)
			require.InDelta(t, 1000, result.MaxWritePauseMs, 30)
			require.InDelta(t, 1000, result.WorstSecondP99Ms, 80)
			// The slowest 1% of a surge of 8 s arrive in the first 80 ms of a stall of all requests.
			expectedP99Ms := 920.0
			if len(store.delaysMs) < test.maxInFlight/2 { // No request has waited in the driver.
				surgeCount := 8 * (result.AppliedPerSecond + result.ConflictsPerSecond + result.ReadsPerSecond)
				expectedP99Ms = store.delaysMs[int(surgeCount/100)]
			}
			require.InDelta(t, expectedP99Ms, result.P99Ms, 25)
			require.InDelta(t, 3.1, *result.TimeToReliefSeconds, 0.2)
		})
	}
}

func TestUsedKeyPrefixIsRefused(t *testing.T) {
	target, options := newMemoryStore(defects{}).getTarget(), newTestOptions("single-key")
	options.Duration = time.Second
	runInFakeTime(t, options, target)
	synctest.Test(t, func(t *testing.T) {
		_, err := RunOnTarget(t.Context(), options, target)
		require.ErrorContains(t, err, "already holds key")
	})
}

func TestFindCapacity(t *testing.T) {
	for _, limit := range []float64{0, 700, 2500, 123_456} {
		capacity, err := FindCapacity(t.Context(), newTestOptions("default"), func(_ context.Context, options Options) (*Result, error) {
			result := &Result{AppliedPerSecond: options.Rate, SplitState: SplitCompleted}
			if options.Rate > limit {
				result.WorstSecondP99Ms = 26
			}
			return result, nil
		})
		require.NoError(t, err)
		require.LessOrEqual(t, capacity.PerSecond, limit)
		require.GreaterOrEqual(t, capacity.PerSecond, limit/capacityPrecision)
	}
}
