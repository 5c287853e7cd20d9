package kv

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/shard/versioncache"
	"github.com/finchline/splitkv/internal/storage"
)

type mapSource map[string][]byte

func (m mapSource) Get(key []byte) ([]byte, error) { return m[string(key)], nil }

func (m mapSource) applyEffects(effects []byte) error {
	return storage.RangeEffects(effects, func(key, value []byte) {
		if m[string(key)] = slices.Clone(value); len(value) == 0 {
			delete(m, string(key))
		}
	}, func(span keys.Span) {
		maps.DeleteFunc(m, func(key string, _ []byte) bool { return span.Contains([]byte(key)) })
	})
}

func (mapSource) Prefetch([][]byte) {}

func (m mapSource) Scan(span keys.Span, visit func(key, row []byte) bool) error {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if span.Contains([]byte(key)) && !visit([]byte(key), m[key]) {
			break
		}
	}
	return nil
}

func (m mapSource) IsSpanEmpty(span keys.Span, _ int) (bool, error) {
	return !slices.ContainsFunc(slices.Collect(maps.Keys(m)), func(key string) bool { return span.Contains([]byte(key)) }), nil
}

type countingSource struct {
	mapSource
	readCount *int
}

func (c countingSource) Get(key []byte) ([]byte, error) {
	*c.readCount++
	return c.mapSource.Get(key)
}

// testShard is a leader's Evaluator with a log and one replica's applied state.
type testShard struct {
	t         require.TestingT
	evaluator *Evaluator
	now       ids.Timestamp
	log       [][]byte
	applied   int
	rows      mapSource
	readCount int
	base      Base
	// versions is nil unless a test sets it.
	versions *versioncache.Namespace
}

func newTestShard(t require.TestingT) *testShard {
	retries, err := DecodeRetryTable(nil)
	require.NoError(t, err)
	s := &testShard{t: t, now: 1e15, rows: mapSource{}, base: Base{Retries: retries}}
	s.changeLeader()
	return s
}

// changeLeader applies the log and starts from the stored form of the state.
func (s *testShard) changeLeader() {
	s.applyAll()
	base := s.base
	var err error
	base.Retries, err = DecodeRetryTable(s.base.Retries.Encode())
	require.NoError(s.t, err)
	s.evaluator = NewEvaluator(1, base)
	s.evaluator.SetClusterVersion(ids.MaxClusterVersion)
}

func (s *testShard) applyAll() {
	for ; s.applied < len(s.log); s.applied++ {
		entry, err := DecodeEntry(s.log[s.applied])
		require.NoError(s.t, err)
		require.NoError(s.t, entry.ApplyEffects(s.rows.applyEffects))
		require.NoError(s.t, entry.ApplyEffects(func(effects []byte) error { return CacheVersions(s.versions, effects) }))
		require.NoError(s.t, entry.ApplyResults(s.base.Retries, entry.LogTime))
		s.base.LogTime, s.base.LastVersion = entry.LogTime, entry.LastVersion
	}
}

func (s *testShard) fetch(txn *pb.TxnRequest) *Write {
	writes := []Write{{PreparedWrite: prepareWrite(&pb.Request{Txn: txn})}}
	_, _, err := Fetch(countingSource{s.rows, &s.readCount}, CachedVersions{s.versions, s.base.LogTime}, writes)
	require.NoError(s.t, err)
	return &writes[0]
}

func (s *testShard) appendEntry(build func()) {
	s.evaluator.BeginEntry(ids.Index(len(s.log)+1), TimeBounds{Earliest: s.now, Latest: s.now})
	build()
	s.log = append(s.log, slices.Clone(s.evaluator.FinishEntry(nil)))
}

func (s *testShard) evaluate(write *Write) *pb.Response {
	response := &pb.Response{}
	s.appendEntry(func() { require.NoError(s.t, s.evaluator.Evaluate(write, response)) })
	return response
}

func (s *testShard) execute(txn *pb.TxnRequest) *pb.Response { return s.evaluate(s.fetch(txn)) }

func (s *testShard) read(request *pb.Request) (*pb.Response, error) {
	s.applyAll()
	return (&Reader{Source: s.rows, LogTime: s.base.LogTime, Now: s.now}).Read(request)
}

func (s *testShard) get(key string) *pb.Record {
	response, err := s.read(&pb.Request{Get: &pb.BatchGetRequest{Keys: [][]byte{[]byte(key)}}})
	require.NoError(s.t, err)
	return response.Records[0]
}

func (s *testShard) newWriteID(sequence uint64, inDoubt bool) *pb.WriteID {
	return &pb.WriteID{
		ClientLow: 7, Sequence: sequence, DeadlineMicros: int64(ids.Timestamp(1e15).Add(time.Minute)), InDoubt: inDoubt,
	}
}

func newIncrement(key string, delta int64) *pb.TxnRequest {
	return &pb.TxnRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_KIND_INCREMENT, Key: []byte(key), Delta: delta}}}
}

func newHold(key string, ttl time.Duration) *pb.TxnRequest {
	return &pb.TxnRequest{
		Conditions: []*pb.Condition{{Kind: pb.Condition_KIND_ABSENT, Key: []byte(key)}},
		Mutations: []*pb.Mutation{
			{Kind: pb.Mutation_KIND_PUT, Key: []byte(key), Value: []byte("held"), TtlMs: uint64(ttl.Milliseconds())},
		},
	}
}

func newDelete(key string) *pb.TxnRequest {
	return &pb.TxnRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_KIND_DELETE, Key: []byte(key)}}}
}

// Fetches, evaluations, applies and releases interleave freely, within the
// contract of Release. The outcome must equal a serial execution.
func TestPipelinedCountersMatchSerialExecution(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newTestShard(t)
		expected := map[string]int64{}
		type fetched struct {
			write      *Write
			startIndex int
		}
		var fetches []fetched
		var lastVersion uint64
		t.Repeat(map[string]func(*rapid.T){
			"fetch": func(t *rapid.T) {
				txn := newIncrement("p#"+rapid.SampledFrom([]string{"a", "b"}).Draw(t, "key"),
					rapid.Int64Range(-3, 3).Draw(t, "delta"))
				txn.Mutations[0].Min = new(int64(0))
				fetches = append(fetches, fetched{s.fetch(txn), s.applied})
			},
			"evaluate": func(t *rapid.T) {
				if len(fetches) == 0 {
					t.Skip()
				}
				position := rapid.IntRange(0, len(fetches)-1).Draw(t, "position")
				write := fetches[position].write
				fetches = slices.Delete(fetches, position, position+1)
				mutation, response := write.mutations[0], s.evaluate(write)
				if sum := expected[string(mutation.key)] + mutation.delta; sum < 0 {
					require.Equal(t, pb.Outcome_OUTCOME_CONFLICT, response.Outcome)
				} else {
					expected[string(mutation.key)] = sum
					require.Equal(t, []int64{sum}, response.Counters)
					require.Greater(t, response.Version, lastVersion)
					lastVersion = response.Version
				}
			},
			"apply": func(*rapid.T) {
				s.applyAll()
				released := s.applied
				if len(fetches) > 0 {
					released = fetches[0].startIndex
				}
				s.evaluator.Release(ids.Index(released))
			},
		})
		for key, sum := range expected {
			require.Equal(t, strconv.FormatInt(sum, 10), string(s.get(key).Value))
		}
		s.evaluator.Release(ids.Index(len(s.log)))
		require.True(t, s.evaluator.records.isEmpty())
	})
}

func TestRetryReturnsFirstResultUnderAnyLeader(t *testing.T) {
	s := newTestShard(t)
	txn := newIncrement("n", 5)
	txn.WriteId = s.newWriteID(1, false)
	first := s.execute(txn)
	require.True(t, first.EqualVT(s.execute(txn)), "while the first attempt is unapplied")
	s.changeLeader()
	require.True(t, first.EqualVT(s.execute(txn)), "after a leader change")
	require.Equal(t, "5", string(s.get("n").Value))
}

func TestDelayedAttemptIsRefusedAfterItsResultIsGone(t *testing.T) {
	for name, discard := range map[string]func(*testShard){
		"acknowledged": func(s *testShard) {
			next := newIncrement("other", 1)
			next.WriteId = s.newWriteID(2, false)
			next.WriteId.Watermark = 2
			s.execute(next)
		},
		"deadline passed": func(s *testShard) { s.now = s.now.Add(time.Hour); s.appendEntry(func() {}) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t)
			txn := newIncrement("n", 1)
			txn.WriteId = s.newWriteID(1, true)
			s.execute(txn)
			discard(s)
			s.changeLeader()
			require.Equal(t, pb.Outcome_OUTCOME_UNKNOWN, s.execute(txn).Outcome)
			require.Equal(t, "1", string(s.get("n").Value))
		})
	}
}

func TestConflictOfRetryBlocksEarlierAttempt(t *testing.T) {
	s := newTestShard(t)
	s.execute(newHold("seat", 0))
	first, retry := newHold("seat", 0), newHold("seat", 0)
	first.WriteId, retry.WriteId = s.newWriteID(1, false), s.newWriteID(1, true)
	require.Equal(t, pb.Outcome_OUTCOME_CONFLICT, s.execute(retry).Outcome)
	s.execute(newDelete("seat"))
	s.changeLeader()
	require.Equal(t, pb.Outcome_OUTCOME_CONFLICT, s.execute(first).Outcome)
	require.Zero(t, s.get("seat").Version)
}

func TestIdempotencyKeyKeepsResultForItsWindow(t *testing.T) {
	s := newTestShard(t)
	txn, other := newIncrement("n", 1), newIncrement("n", 2)
	txn.IdempotencyKey, other.IdempotencyKey = []byte("order"), []byte("order")
	first := s.execute(txn)
	s.now = s.now.Add(pb.IdempotencyWindow)
	s.changeLeader()
	first.Replayed = true
	require.True(t, first.EqualVT(s.execute(txn)))
	require.Equal(t, pb.Failure_REASON_INVALID, s.execute(other).Failure.GetReason())
	s.now = s.now.Add(time.Second)
	require.Equal(t, []int64{2}, s.execute(txn).Counters)
}

func TestFailedMutationLeavesNoEffect(t *testing.T) {
	s := newTestShard(t)
	txn := newIncrement("p#n", math.MaxInt64)
	txn.Mutations = append(txn.Mutations, newHold("p#seat", 0).Mutations[0], newIncrement("p#n", 1).Mutations[0])
	response := s.execute(txn)
	require.Equal(t, pb.Outcome_OUTCOME_CONFLICT, response.Outcome)
	require.Empty(t, response.Counters)
	s.applyAll()
	require.Empty(t, s.rows)
}

func TestExpiryFollowsLogTime(t *testing.T) {
	s := newTestShard(t)
	held := s.execute(newHold("seat", time.Second))
	s.now = s.now.Add(time.Second)
	require.Equal(t, pb.Outcome_OUTCOME_CONFLICT, s.execute(newHold("seat", 0)).Outcome)

	s.now = s.now.Add(expiryGrace)
	_, err := s.read(&pb.Request{Scan: &pb.ScanRequest{}})
	require.ErrorIs(t, err, ErrExpiryPending)
	s.appendEntry(func() {})
	require.Zero(t, s.get("seat").Version)

	s.now = s.now.Add(-time.Hour)
	s.changeLeader()
	require.Greater(t, s.execute(newHold("seat", 0)).Version, held.Version, "an expired hold does not return with a slow clock")
}

func TestPurgeSparesRowWrittenSinceItsScan(t *testing.T) {
	s := newTestShard(t)
	s.execute(newHold("a", time.Second))
	s.execute(newHold("b", time.Second))
	s.now = s.now.Add(time.Minute)
	s.appendEntry(func() {})
	s.changeLeader()
	expired, rest, err := FindExpired(s.rows, keys.Range{}.RecordSpan(), s.base.LogTime, 1<<20)
	require.NoError(t, err)
	require.Nil(t, rest)
	s.execute(newHold("b", 0))
	s.appendEntry(func() { s.evaluator.Purge(expired) })
	require.NotZero(t, s.get("b").Version)
	require.Len(t, s.rows, 1)
}

func TestScanPagesCoverEachKeyOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newTestShard(t)
		expected := rapid.SliceOfDistinct(rapid.StringMatching("[a-d]{1,3}"), rapid.ID).Draw(t, "keys")
		for _, key := range expected {
			s.execute(newHold(key, 0))
		}
		s.applyAll()
		left, right := keys.Range{}.Split([]byte("c"))
		var scanned []string
		for request := (&pb.ScanRequest{Limit: rapid.Uint32Range(1, 4).Draw(t, "limit")}); ; {
			reader := Reader{Source: s.rows, Range: left}
			if right.Contains(request.Start) {
				reader.Range = right
			}
			response, err := reader.Read(&pb.Request{Scan: request})
			require.NoError(t, err)
			for _, found := range response.Records {
				scanned = append(scanned, string(found.Key))
			}
			if request.Start = response.NextStart; len(request.Start) == 0 {
				break
			}
		}
		require.Equal(t, slices.Sorted(slices.Values(expected)), scanned)
	})
}

func TestNewerEntryFormatIsRefused(t *testing.T) {
	_, err := DecodeEntry([]byte{byte(maxEntryFormat + 1)})
	require.ErrorContains(t, err, "format version 3")
}

func FuzzDecoders(f *testing.F) {
	s := newTestShard(f)
	txn := newIncrement("n", 1)
	txn.WriteId = s.newWriteID(1, false)
	s.execute(txn)
	s.applyAll()
	f.Add(s.log[0])
	f.Add(s.base.Retries.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if stored, err := decodeRecord(data); err == nil {
			require.LessOrEqual(t, len(stored.value), len(data))
		}
		if table, err := DecodeRetryTable(data); err == nil {
			again, err := DecodeRetryTable(table.Encode())
			require.NoError(t, err)
			require.Equal(t, table.Encode(), again.Clone().Encode())
		}
	})
}

func newBusyRetryTable(t require.TestingT, clientCount uint64) *RetryTable {
	table, err := DecodeRetryTable(nil)
	require.NoError(t, err)
	for client := range clientCount {
		table.add(clientID{low: client}, 1, storedResult{sequence: 1, result: result{version: ids.Version(client + 1)}})
	}
	return table
}

func TestClonedRetryTableIsIndependent(t *testing.T) {
	original := newBusyRetryTable(t, 3)
	clone := original.Clone()
	for client := range uint64(3) {
		clone.add(clientID{low: client}, 1, storedResult{sequence: 2})
	}
	for client := range uint64(3) {
		first, _ := clone.find(&writeID{client: clientID{low: client}, sequence: 1})
		require.Equal(t, &result{version: ids.Version(client + 1)}, first)
		second, _ := original.find(&writeID{client: clientID{low: client}, sequence: 2})
		require.Nil(t, second)
	}
}

// TestRetryTableClonesMatchDeepCopies changes a family of clones, each beside a copy that shares
// nothing and never expires a result.
func TestRetryTableClonesMatchDeepCopies(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		type pair struct {
			table, expected *RetryTable
			applied         map[*pb.WriteID]bool
		}
		copyTable := func(table *RetryTable) *RetryTable {
			copied, err := DecodeRetryTable(table.Encode())
			require.NoError(t, err)
			return copied
		}
		pairs := []pair{{&RetryTable{}, &RetryTable{}, map[*pb.WriteID]bool{}}}
		var logTime ids.Timestamp
		var writes []*pb.WriteID
		for sequence := range uint64(60) {
			chosen := rapid.SampledFrom(pairs).Draw(t, "pair")
			if rapid.IntRange(0, 4).Draw(t, "action") == 0 {
				pairs = append(pairs, pair{chosen.table.Clone(), copyTable(chosen.expected), maps.Clone(chosen.applied)})
				continue
			}
			logTime = logTime.Add(time.Duration(rapid.IntRange(0, 1000).Draw(t, "milliseconds")) * time.Millisecond)
			id := &pb.WriteID{
				ClientLow: rapid.Uint64Range(0, 3).Draw(t, "client"), Sequence: sequence + 1,
				DeadlineMicros: int64(logTime.Add(time.Duration(rapid.IntRange(0, 25).Draw(t, "timeout")) * time.Second)),
			}
			writes, chosen.applied[id] = append(writes, id), true
			results := appendResult(nil, clientID{low: id.ClientLow}, rapid.Uint64Range(0, sequence).Draw(t, "watermark"),
				storedResult{id.Sequence, ids.Timestamp(id.DeadlineMicros), result{version: ids.Version(sequence + 1)}})
			require.NoError(t, chosen.table.Apply(results, logTime))
			require.NoError(t, chosen.expected.Apply(results, 0))
			for _, p := range pairs {
				restarted := copyTable(p.table)
				for _, write := range writes {
					if !p.applied[write] || ids.Timestamp(write.DeadlineMicros) < logTime {
						continue
					}
					expected, isAcknowledged := p.expected.find(new(newWriteID(write)))
					require.NotEqual(t, expected != nil, isAcknowledged)
					for _, table := range []*RetryTable{p.table, restarted} {
						stored, acknowledged := table.find(new(newWriteID(write)))
						require.True(t, acknowledged == isAcknowledged && (acknowledged || stored.version == expected.version))
					}
				}
			}
		}
	})
}
