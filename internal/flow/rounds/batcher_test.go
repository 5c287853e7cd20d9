package rounds

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/sim"
)

type submission struct {
	shard string
	calls []int
	// phase is the time since the start of the first round.
	phase time.Duration
}

type batcherFixture struct {
	*sim.Scheduler
	Batcher[string, int]
	submissions []submission
}

// newBatcherFixture returns at the start of a round of maxInterval.
func newBatcherFixture() *batcherFixture {
	f := &batcherFixture{Scheduler: sim.NewScheduler(1)}
	f.RunFor(maxInterval - time.Duration(f.Now())*time.Microsecond%maxInterval)
	process, start := f.NewProcess("node"), f.Elapsed()
	process.MaxTaskDelay = 0
	f.Runtime, f.Pacer = process, &Pacer{interval: maxInterval, windowStart: time.UnixMicro(int64(f.Now()))}
	f.Submit = func(shard string, calls []int) {
		f.submissions = append(f.submissions, submission{shard, calls, (f.Elapsed() - start).Round(time.Millisecond)})
	}
	return f
}

func TestForwardsOfOneRoundShareSubmissions(t *testing.T) {
	f := newBatcherFixture()
	for call, shard := range []string{"b", "a", "b", "a", "b", "b", "b", "a"} {
		f.RunFor(900 * time.Microsecond)
		f.AddCalls(shard, []int{call}, call != 2)
	}
	f.RunFor(maxInterval)
	require.Equal(t, []submission{
		{"b", []int{0, 2, 4, 5}, 6 * time.Millisecond},
		{"a", []int{1, 3}, 6 * time.Millisecond},
		{"b", []int{6}, 14 * time.Millisecond},
		{"a", []int{7}, 14 * time.Millisecond},
	}, f.submissions)
}

func TestFullBatchDoesNotWait(t *testing.T) {
	f := newBatcherFixture()
	half := slices.Repeat([]int{1}, maxBatchCalls/2)
	f.AddCalls("busy", slices.Clone(half), true)
	f.AddCalls("quiet", []int{2}, true)
	f.AddCalls("busy", slices.Clone(half), true)
	f.RunFor(maxInterval)
	require.Equal(t, []submission{{"busy", slices.Concat(half, half), 0}, {"quiet", []int{2}, 6 * time.Millisecond}}, f.submissions)
}

func TestCallsWaitOnlyOnPacedNodeThatServesGateways(t *testing.T) {
	for name, prepare := range map[string]func(*batcherFixture){
		"no pacer":       func(f *batcherFixture) { f.Pacer = nil },
		"not paced":      func(f *batcherFixture) { f.Pacer.interval = 0 },
		"stale interval": func(f *batcherFixture) { f.RunFor(3 * windowDuration) },
		"direct clients": func(f *batcherFixture) { f.AddCalls("a", []int{1, 2}, false) },
	} {
		f := newBatcherFixture()
		prepare(f)
		f.submissions = nil
		f.AddCalls("a", []int{3}, true)
		require.Len(t, f.submissions, 1, name)
	}
}
