package writepipeline

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/storage"
)

type mapSource struct {
	kv.FetchSource
	rows map[string][]byte
}

func (m mapSource) Get(key []byte) ([]byte, error) { return m.rows[string(key)], nil }
func (mapSource) Prefetch([][]byte)                {}

// testLeader owns a Pipeline whose calls are their requests.
type testLeader struct {
	Pipeline[*pb.Request]
	t       require.TestingT
	now     time.Duration
	log     [][]byte
	applied ids.Index
	rows    map[string][]byte
}

func newTestLeader(t require.TestingT) *testLeader {
	retries, err := kv.DecodeRetryTable(nil)
	require.NoError(t, err)
	l := &testLeader{t: t, now: time.Minute, rows: map[string][]byte{}}
	l.Start(1, kv.Base{Retries: retries})
	return l
}

// runFetch does the work of a fetch task, but does not report its end.
func (l *testLeader) runFetch(requests ...*pb.Request) *Fetch[*pb.Request] {
	f := &Fetch[*pb.Request]{Calls: requests, Arrival: l.now}
	l.BeginFetch(f, 100*len(requests), l.applied, l.now)
	for _, request := range requests {
		var preparer kv.Preparer
		preparer.ReserveWrite(request)
		f.Writes = append(f.Writes, kv.Write{PreparedWrite: preparer.PrepareWrite(request)})
	}
	count, rowBytes, err := kv.Fetch(mapSource{rows: maps.Clone(l.rows)}, kv.CachedVersions{}, f.Writes)
	require.NoError(l.t, err)
	f.Writes, f.RowBytes = f.Writes[:count], rowBytes
	return f
}

const proposalInterval = 4 * time.Millisecond

func (l *testLeader) proposeIfDue() *Proposal[*pb.Request] {
	l.now += proposalInterval
	if isDue, _ := l.IsEntryDue(l.now); !isDue {
		return nil
	}
	l.BeginEntry(ids.Index(len(l.log)+1), ids.MaxClusterVersion, kv.TimeBounds{})
	next, err := l.EvaluateFetched(l.now)
	require.NoError(l.t, err)
	l.log = append(l.log, slices.Clone(l.FinishEntry(nil)))
	l.AddProposal(next, ids.Index(len(l.log)))
	return next
}

func (l *testLeader) applyNext() *Proposal[*pb.Request] {
	entry, err := kv.DecodeEntry(l.log[l.applied])
	require.NoError(l.t, err)
	require.NoError(l.t, entry.ApplyEffects(func(effects []byte) error {
		return storage.RangeEffects(effects, func(key, row []byte) { l.rows[string(key)] = slices.Clone(row) }, nil)
	}))
	l.applied++
	l.ReleaseApplied(l.applied)
	return l.PopCommitted(l.applied, 0)
}

func newWrite(mutation *pb.Mutation) *pb.Request {
	mutation.Key = []byte("a")
	return &pb.Request{Txn: &pb.TxnRequest{Mutations: []*pb.Mutation{mutation}}}
}

func newIncrement() *pb.Request {
	return newWrite(&pb.Mutation{Kind: pb.Mutation_KIND_INCREMENT, Delta: 1})
}

// A child's leader would otherwise take its parent's backlog for its own slow commits, and refuse forwarded writes.
func TestWaitForCreditIsNoPartOfExecution(t *testing.T) {
	l := newTestLeader(t)
	submitTime, f := l.now, l.runFetch(newIncrement())
	f.Arrival, f.CreditWait = submitTime-5*time.Second, 5*time.Second
	require.Empty(t, l.FinishFetch(f))
	_, start := l.GetExecuting(l.now)
	require.Equal(t, submitTime, start)
	require.NotNil(t, l.proposeIfDue())
	_, start = l.GetExecuting(l.now)
	require.Equal(t, submitTime, start)
}

func TestEachWriteSeesAllEarlierOnesInAnyInterleaving(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := newTestLeader(t)
		var running []*Fetch[*pb.Request]
		var submittedCount, answeredCount int64
		runStep := func(step, choice int) {
			switch {
			case step == 0 && len(running) > 0:
				index := choice % len(running)
				require.Empty(t, l.FinishFetch(running[index]))
				running = slices.Delete(running, index, index+1)
			case step == 1:
				l.proposeIfDue()
			case step == 2 && int(l.applied) < len(l.log):
				committed := l.applyNext()
				for _, outcome := range committed.Outcomes[:len(committed.Calls)] {
					answeredCount++
					require.Equal(t, answeredCount, outcome.Counter)
				}
			case step == 3:
				running, submittedCount = append(running, l.runFetch(newIncrement(), newIncrement())), submittedCount+2
			}
		}
		for _, draw := range rapid.SliceOfN(rapid.IntRange(0, 15), 30, 100).Draw(t, "steps") {
			runStep(draw%4, draw/4)
		}
		for step := 0; l.HasFetches() || l.HasProposals(); step++ {
			runStep(step%3, 0)
		}
		require.Equal(t, submittedCount, answeredCount)
		require.Equal(t, []int{0, 0, 0}, []int{l.runningCount, l.unevaluatedCalls, l.unevaluatedBytes})
	})
}

func TestSmallWritesGatherWhileEntriesAwaitCommit(t *testing.T) {
	l := newTestLeader(t)
	for depth := range 5 {
		l.FinishFetch(l.runFetch(newIncrement()))
		require.Equal(t, depth < 2, l.proposeIfDue() != nil)
	}
	l.applyNext()
	require.Len(t, l.proposeIfDue().Calls, 3)
}

func TestEntriesInFlightGrowAsSquareRootOfWrites(t *testing.T) {
	l := newTestLeader(t)
	submitWrites := func(count int) (entryCount int) {
		for range count {
			l.FinishFetch(l.runFetch(newIncrement()))
			l.proposeIfDue()
		}
		return len(l.log)
	}
	entryCount := submitWrites(1000)
	require.InDelta(t, 2*entryCount, submitWrites(3000), 2)
	require.Greater(t, entryCount, 5)
}

func TestLargeStoredValuesEndFetchesAndEntriesEarly(t *testing.T) {
	l := newTestLeader(t)
	l.FinishFetch(l.runFetch(newWrite(&pb.Mutation{Kind: pb.Mutation_KIND_PUT, Value: make([]byte, maxEntryBytes/2)})))
	l.proposeIfDue()
	l.applyNext()
	f := l.runFetch(slices.Repeat([]*pb.Request{newWrite(&pb.Mutation{Kind: pb.Mutation_KIND_SET_TTL})}, 10)...)
	f.IsLarge = true
	require.Len(t, l.FinishFetch(f), 6)
	require.Len(t, l.proposeIfDue().Calls, 2)

	require.Empty(t, l.AbandonProposed(l.now))
	require.Len(t, l.AbandonProposed(math.MaxInt64), 2)
	require.Len(t, l.RemoveFetched(math.MaxInt64), 2)
	require.Empty(t, l.applyNext().Calls, "an abandoned call is not answered again")
	require.Zero(t, l.unevaluatedBytes)
}

func TestCompressedEntriesCountAtTheirFullSizeUntilApplied(t *testing.T) {
	l := newTestLeader(t)
	l.SetDiskContended(true)
	for range maxUnappliedBytes/pb.MaxValueBytes + 1 {
		l.FinishFetch(l.runFetch(newWrite(&pb.Mutation{Kind: pb.Mutation_KIND_PUT, Value: make([]byte, pb.MaxValueBytes)})))
		l.now += proposalInterval
		l.proposeIfDue()
		l.PopCommitted(math.MaxInt64, 0)
	}
	require.Len(t, l.log, maxUnappliedBytes/pb.MaxValueBytes)
	require.Less(t, len(l.log[0]), pb.MaxValueBytes/100)
	l.applyNext()
	require.NotNil(t, l.proposeIfDue())
}

func TestCompressionOutlastsContention(t *testing.T) {
	l := newTestLeader(t)
	for _, elapsed := range []time.Duration{0, compressionDuration - time.Second, compressionDuration} {
		l.SetDiskContended(elapsed == 0)
		l.FinishFetch(l.runFetch(newWrite(&pb.Mutation{Kind: pb.Mutation_KIND_PUT, Value: make([]byte, 10_000)})))
		l.BeginEntry(1, ids.MaxClusterVersion, kv.TimeBounds{Earliest: ids.Timestamp(0).Add(elapsed)})
		_, err := l.EvaluateFetched(l.now)
		require.NoError(t, err)
		require.Equal(t, elapsed < compressionDuration, len(l.FinishEntry(nil)) < 10_000)
	}
}
