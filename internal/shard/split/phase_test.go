package split

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

func newParentShard() *pb.Shard {
	return &pb.Shard{
		Id: 2, Start: []byte("b"), End: []byte("y"), Generation: 3,
		Replicas: []*pb.Replica{{Role: pb.Replica_ROLE_VOTER}},
	}
}

func newBegin(id, generation uint64, key string) *statepb.Control {
	return &statepb.Control{Command: &statepb.Control_SplitBegin{
		SplitBegin: &pb.Split{Id: id, ParentId: 2, ParentGeneration: generation, Key: []byte(key)},
	}}
}

func TestFirstDecisionInLogIsFinal(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shard := newParentShard()
		var record *pb.Split
		decided := map[uint64]pb.Split_State{}
		var lastID uint64
		for index := range rapid.IntRange(1, 30).Draw(t, "entry count") {
			id := rapid.Uint64Range(0, lastID).Draw(t, "split")
			control := rapid.SampledFrom([]*statepb.Control{
				newBegin(lastID+1, 3, "m"),
				{Command: &statepb.Control_SplitCommit{SplitCommit: &statepb.SplitCommit{SplitId: id}}},
				{Command: &statepb.Control_SplitAbort{SplitAbort: &statepb.SplitAbort{SplitId: id}}},
			}).Draw(t, "control")
			lastID = max(lastID, control.GetSplitBegin().GetId())
			next := Transition(shard, record, control, ids.Index(index+1), 0)
			switch {
			case next == record:
			case IsFrozen(shard, record):
				t.Fatalf("%v reopened a frozen parent", control)
			case IsRunning(next):
				require.False(t, IsRunning(record), "two splits ran at once")
			default:
				require.Equal(t, record.Id, next.Id)
				require.NotContains(t, decided, next.Id)
				decided[next.Id] = next.State
			}
			record = next
		}
	})
}

func TestInvalidBeginHasNoEffect(t *testing.T) {
	moving := newParentShard()
	moving.Replicas[0].Role = pb.Replica_ROLE_LEARNER
	require.Nil(t, Transition(moving, nil, newBegin(9, 3, "m"), 1, 0))
	require.Nil(t, Transition(newParentShard(), nil, newBegin(9, 2, "m"), 1, 0), "stale generation")
	for _, key := range []string{"", "a", "b", "y", "m#1"} {
		require.Nil(t, Transition(newParentShard(), nil, newBegin(9, 3, key), 1, 0), "key %q", key)
	}
	require.True(t, IsRunning(Transition(newParentShard(), nil, newBegin(9, 3, "m#"), 1, 0)))
}

func TestDecide(t *testing.T) {
	newMember := func(phase pb.SplitPhase, pressure float64) Member {
		return Member{Progress: &pb.SplitProgress{Phase: phase, Pressure: pressure, Error: "cap"}, Current: true}
	}
	ready, dropped := newMember(pb.SplitPhase_SPLIT_PHASE_READY, 0), newMember(pb.SplitPhase_SPLIT_PHASE_DROPPED, 0)
	slow, lagging := newMember(pb.SplitPhase_SPLIT_PHASE_REPLAY, 0.5), Member{Progress: ready.Progress}
	commit := Decision{Commit: true, HasMajority: true}
	for name, test := range map[string]struct {
		members     []Member
		majorityAge time.Duration
		expected    Decision
	}{
		"all ready":               {[]Member{ready, ready, ready}, 0, commit},
		"one silent":              {[]Member{ready, ready, {}}, 0, commit},
		"one dropped":             {[]Member{ready, dropped, ready}, 0, commit},
		"straggler is awaited":    {[]Member{ready, ready, slow}, 0, Decision{HasMajority: true}},
		"straggler is left":       {[]Member{ready, ready, slow}, minStragglerWait, commit},
		"majority applies late":   {[]Member{ready, lagging, lagging}, time.Hour, Decision{}},
		"majority replays slow":   {[]Member{ready, slow, slow}, 0, Decision{Pressure: 0.5}},
		"majority has dropped":    {[]Member{dropped, ready, dropped}, 0, Decision{AbortReason: "cap"}},
		"majority is unreachable": {[]Member{ready, {}, {}}, time.Hour, Decision{}},
	} {
		require.Equal(t, test.expected, Decide(test.members, time.Second, test.majorityAge), name)
	}
}

func TestMeterRaisesPressure(t *testing.T) {
	var nearCap, growing, shrinking, empty Meter
	require.Zero(t, nearCap.Report(Progress{Stage: StageCutting, DiskBytes: 50}, 0, 100).Pressure)
	require.InDelta(t, maxPressure/2, nearCap.Report(Progress{Stage: StageCutting, DiskBytes: 75},
		time.Second, 100).Pressure, 1e-9)

	var grown, shrunk *pb.SplitProgress
	for second := range int64(40) {
		elapsed := time.Duration(second) * time.Second
		grown = growing.Report(Progress{Stage: StageReplaying, RecordedBytes: 1000 + 10*second, ReplayedBytes: 5 * second},
			elapsed, 100)
		shrunk = shrinking.Report(Progress{Stage: StageReplaying, RecordedBytes: 1000 + 10*second, ReplayedBytes: 20 * second},
			elapsed, 100)
		require.Zero(t, empty.Report(Progress{Stage: StageReplaying, RecordedBytes: second, ReplayedBytes: second},
			elapsed, 100).Pressure)
	}
	require.InDelta(t, maxPressure, grown.Pressure, 1e-9)
	require.Nil(t, grown.SecondsLeft)
	require.Zero(t, shrunk.Pressure)
	require.InDelta(t, 61, shrunk.GetSecondsLeft(), 1e-9)
}

func TestSamplerChoosesOrDeclines(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	sample := func(getPartition func(step int) int) *Sampler {
		sampler := NewSampler(random)
		sampler.Adjust(10_000, 0)
		for step := range 20_000 {
			sampler.Observe(fmt.Appendf(nil, "p%05d#%d", getPartition(step), step), 0)
		}
		return sampler
	}
	_, err := NewSampler(random).ChooseKey()
	require.ErrorIs(t, err, ErrIdle)

	uniform := sample(func(int) int { return random.IntN(1000) })
	key, err := uniform.ChooseKey()
	require.NoError(t, err)
	require.True(t, "p00440#" < string(key) && string(key) < "p00560#", "key %s", key)
	require.NoError(t, uniform.CheckStable(key))

	_, err = sample(func(int) int { return 7 * min(random.IntN(50), 1) }).ChooseKey()
	require.ErrorContains(t, err, `partition "p00007#" takes 9`)

	sequential := sample(func(step int) int { return step })
	key, err = sequential.ChooseKey()
	require.NoError(t, err)
	require.ErrorContains(t, sequential.CheckStable(key), "moves through the keys")
}

func TestMeterShowsArrivalAcrossFlush(t *testing.T) {
	var meter Meter
	// The table that was sealed when the split began leaves memory after the first reading.
	for second, memoryBytes := range []int64{5000, 0, 300} {
		meter.Report(Progress{Stage: StageCutting, MemoryBytes: memoryBytes, RecordedBytes: 300 * int64(second/2)},
			time.Duration(second)*time.Second, 1<<30)
	}
	report := meter.Report(Progress{Stage: StageCutting, MemoryBytes: 600, RecordedBytes: 600}, 3*time.Second, 1<<30)
	require.EqualValues(t, 200, report.ArrivalBytesPerSecond)
	require.EqualValues(t, 600, report.BacklogBytes)
}
