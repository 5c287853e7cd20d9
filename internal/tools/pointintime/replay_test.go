package pointintime

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/archive"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/platform/objectstore/objectstoretest"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/piece"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

// testArchive is written without a cluster. Its bases are empty.
type testArchive struct {
	objectstoretest.MemoryStore
	t                *testing.T
	segmentReadCount atomic.Int64
}

func (a *testArchive) Open(ctx context.Context, name string, offset int64) (io.ReadCloser, error) {
	if strings.HasSuffix(name, ".segment") {
		a.segmentReadCount.Add(1)
	}
	return a.MemoryStore.Open(ctx, name, offset)
}

func (a *testArchive) getArchive() *archive.Archive { return &archive.Archive{Store: a} }

func newShard(id uint64, start, end string) *pb.Shard {
	return &pb.Shard{Id: id, Start: []byte(start), End: []byte(end)}
}

func (a *testArchive) addBase(shard *pb.Shard, index ids.Index, at ids.Timestamp) {
	name := archive.BaseName{Time: at, Shard: shard.ShardID(), Index: index}
	require.NoError(a.t, objectstore.WriteObject(a.t.Context(), a, name.NamePiece(0), nil))
	require.NoError(a.t, a.getArchive().WriteBase(a.t.Context(), &archive.Base{
		BaseName: name, Pieces: []piece.Descriptor{{File: name.NamePiece(0), Start: shard.Start, End: shard.End, SHA256: fmt.Sprintf("%x", sha256.Sum256(nil))}},
	}))
}

// encodeEntry returns an entry of term 1 in the plain format. tail is a control command, or with flags of 0x80 a statepb.TxnChanges.
func encodeEntry(at ids.Timestamp, flags byte, tail []byte) []byte {
	const plainWithHybridTime, emptyFieldCount = 0x41, 5
	data := append(binary.LittleEndian.AppendUint64([]byte{plainWithHybridTime | flags}, 1), make([]byte, 8*emptyFieldCount)...)
	return append(binary.LittleEndian.AppendUint64(data, uint64(at)), tail...)
}

func newIdleEntry(at ids.Timestamp) []byte { return encodeEntry(at, 0, nil) }

func newTxnEntry(at ids.Timestamp, change *statepb.TxnChange) []byte {
	encoded, _ := (&statepb.TxnChanges{Changes: []*statepb.TxnChange{change}}).MarshalVT()
	return encodeEntry(at, 0x80, encoded)
}

func newPositionEntry(at ids.Timestamp, position *pb.ArchivePosition) []byte {
	encoded, _ := (&statepb.Control{Command: &statepb.Control_ArchivePosition{ArchivePosition: position}}).MarshalVT()
	return encodeEntry(at, 0, encoded)
}

func newIntent(key, home string) *statepb.TxnChange {
	return &statepb.TxnChange{Intent: &statepb.TxnIntent{
		Attempt: &pb.TxnAttempt{IdLow: uint64(key[0]), Home: []byte(home)}, Locks: []*statepb.TxnLock{{Key: []byte(key), Mode: statepb.TxnLock_MODE_PUT}},
	}}
}

func (a *testArchive) addSegmentWithChecksum(shard ids.ShardID, after uint64, afterChecksum uint32, cutover archive.Cutover, encoded ...[]byte) {
	var entries []*raftpb.Entry
	for offset, data := range encoded {
		entries = append(entries, &raftpb.Entry{Term: new(uint64(1)), Index: new(after + uint64(offset) + 1), Data: data})
	}
	_, _, err := a.getArchive().WriteSegment(a.t.Context(), shard, afterChecksum, entries, cutover)
	require.NoError(a.t, err)
}

func (a *testArchive) addSegment(shard ids.ShardID, after uint64, encoded ...[]byte) {
	a.addSegmentWithChecksum(shard, after, 0, archive.Cutover{}, encoded...)
}

func (a *testArchive) replay(options Options) (*State, error) {
	if options.SpoolDirectory = a.t.TempDir(); options.Ranges == nil {
		options.Ranges = keys.RangeSet{{}}
	}
	state, err := Replay(a.t.Context(), a.getArchive(), options)
	if err == nil {
		require.NoError(a.t, state.Close())
	}
	return state, err
}

func (a *testArchive) requireLatestTime(expected ids.Timestamp, ranges ...keys.Range) {
	state, err := a.replay(Options{Ranges: ranges})
	require.NoError(a.t, err)
	require.Equal(a.t, expected, state.Time)
}

func TestReplayRefusesSegmentsOfTwoHistories(t *testing.T) {
	for name, addSecondHistory := range map[string]func(*testArchive){
		"adjacent": func(a *testArchive) {
			a.addSegmentWithChecksum(2, 2, raftlog.ComputeEntryChecksum(newIdleEntry(25)), archive.Cutover{}, newIdleEntry(30), newIdleEntry(40))
		},
		"overlapping": func(a *testArchive) { a.addSegment(2, 1, newIdleEntry(25), newIdleEntry(30), newIdleEntry(40)) },
	} {
		a := &testArchive{t: t}
		a.addBase(newShard(2, "", ""), 0, 5)
		a.addSegment(2, 0, newIdleEntry(10), newIdleEntry(20))
		addSecondHistory(a)
		_, err := a.replay(Options{})
		require.ErrorIs(t, err, piece.ErrCorrupt, name)
		require.ErrorContains(t, err, "two histories", name)
	}
}

func TestMergedLogIsReadOnceAndKeepsIntentsOfAllParents(t *testing.T) {
	a := &testArchive{t: t}
	pair, whole := newShard(5, "", "n"), newShard(6, "", "")
	for _, parent := range []struct {
		shard, child *pb.Shard
		key          string
	}{{newShard(2, "", "g"), pair, "a"}, {newShard(3, "g", "n"), pair, "h"}, {newShard(4, "n", ""), whole, "x"}} {
		a.addBase(parent.shard, 1, 5)
		a.addSegmentWithChecksum(parent.shard.ShardID(), 1, 0, archive.Cutover{Children: []*pb.Shard{parent.child}, ChildIndex: ids.Index(100 * parent.child.Id)},
			newTxnEntry(10, newIntent(parent.key, parent.key)), newIdleEntry(20))
	}
	a.addSegmentWithChecksum(5, 500, 0, archive.Cutover{Children: []*pb.Shard{whole}, ChildIndex: 600}, newIdleEntry(30))
	a.addSegment(6, 600, newIdleEntry(40), newIdleEntry(50))
	state, err := a.replay(Options{Time: 45})
	require.NoError(t, err)
	require.Equal(t, 3, state.intents.table.GetStats().LockCount)
	require.EqualValues(t, 2*5, a.segmentReadCount.Load(), "one read of each segment for the rows, and one for the decisions")
}

func TestLatestTimeOfPrefixIsWithinLogOfHome(t *testing.T) {
	a, seats := &testArchive{t: t}, newShard(3, "seat", "")
	a.addBase(newShard(2, "", "seat"), 1, 5)
	a.addBase(seats, 1, 5)
	a.addSegment(2, 1, newIdleEntry(30))
	a.addSegment(3, 1, newTxnEntry(20, newIntent("seat/1", "order/1")), newIdleEntry(50))
	a.requireLatestTime(29, seats.Range())
}

// The first partition has only read its key, and its release follows the time of the restore.
func TestStateHasResultOfCommittedIntent(t *testing.T) {
	a, change := &testArchive{t: t}, newIntent("order/1", "tickets")
	change.Intent.Locks[0].Mode, change.Intent.Version = statepb.TxnLock_MODE_SHARED, 1
	change.Intent.ResultLock = &pb.TxnResultLock{IdempotencyKey: []byte("cart"), Fingerprint: make([]byte, pb.FingerprintBytes)}
	a.addBase(newShard(2, "", ""), 1, 5)
	a.addSegment(2, 1, newTxnEntry(10, change), newTxnEntry(20, &statepb.TxnChange{Decision: &statepb.TxnDecision{
		Attempt: change.Intent.Attempt, CommitVersion: 2, CommitTime: &pb.TxnCommitTime{TtlBaseMicros: 20}, Result: &pb.TxnResult{Counters: []int64{7}},
	}}), newIdleEntry(50))
	for at, expectedKeys := range map[ids.Timestamp][]string{15: nil, 30: {"order/1 cart"}} {
		state, err := Replay(t.Context(), a.getArchive(), Options{Time: at, Ranges: keys.RangeSet{{}}, SpoolDirectory: t.TempDir()})
		require.NoError(t, err)
		var restoredKeys []string
		require.NoError(t, state.ReadPart(t.Context(), &state.Parts[0], func(content *pb.LoadRequest, _ int) error {
			for _, result := range content.IdempotencyResults {
				restoredKeys = append(restoredKeys, fmt.Sprintf("%s %s", result.Partition, result.IdempotencyKey))
			}
			return nil
		}))
		require.Equal(t, expectedKeys, restoredKeys)
		require.NoError(t, state.Close())
	}
}

// newDecisionWithRecord has a record with value, or with that of the decision of sourceID.
func newDecisionWithRecord(id uint64, value string, sourceID uint64) *statepb.TxnChange {
	decision := &statepb.TxnDecision{
		Attempt: &pb.TxnAttempt{IdLow: id, Home: []byte("tickets")}, CommitVersion: 2, Result: &pb.TxnResult{Records: []*pb.Record{{Value: []byte(value)}}},
	}
	if value == "" {
		decision.ValueSources = []*statepb.TxnValueSource{{IdLow: sourceID}}
	}
	return &statepb.TxnChange{Decision: decision}
}

// The value is logged long before the intent, and passes through two decisions that are forgotten.
func TestResultOfCommittedIntentHasValueOfEarlierDecision(t *testing.T) {
	a, change := &testArchive{t: t}, newIntent("order/1", "tickets")
	change.Intent.ResultLock = &pb.TxnResultLock{IdempotencyKey: []byte("cart"), Fingerprint: make([]byte, pb.FingerprintBytes)}
	later := ids.Timestamp(0).Add(2 * recentIntentAge)
	a.addBase(newShard(2, "", ""), 1, 5)
	a.addSegment(2, 1, newTxnEntry(10, newDecisionWithRecord(1, "seat map", 0)), newTxnEntry(20, newDecisionWithRecord(2, "", 1)),
		newTxnEntry(30, &statepb.TxnChange{Forget: &statepb.TxnReference{IdLow: 1}}))
	a.addSegment(2, 4, newTxnEntry(later, change), newTxnEntry(later+10, newDecisionWithRecord(change.Intent.Attempt.IdLow, "", 2)),
		newTxnEntry(later+20, &statepb.TxnChange{Forget: &statepb.TxnReference{IdLow: 2}}), newIdleEntry(later+50))
	state, err := a.replay(Options{Time: later + 30})
	require.NoError(t, err)
	require.Equal(t, "seat map", string(state.intents.commits[change.Intent.Attempt.ID()].Result.GetRecords()[0].Value))
}

func TestReplayOfOneParentIgnoresValueSourcesInTheOther(t *testing.T) {
	a, left := &testArchive{t: t}, newShard(2, "", "seat")
	a.addBase(left, 1, 5)
	a.addSegmentWithChecksum(2, 1, 0, archive.Cutover{Children: []*pb.Shard{newShard(4, "", "")}, ChildIndex: 100}, newIdleEntry(10))
	a.addSegment(4, 100, newTxnEntry(20, newDecisionWithRecord(2, "", 1)), newIdleEntry(50))
	_, err := a.replay(Options{Time: 30, Ranges: keys.RangeSet{left.Range()}})
	require.NoError(t, err)
}

func TestLatestTimePrecedesUnfinishedPrefixRestore(t *testing.T) {
	a := &testArchive{t: t}
	a.addBase(newShard(2, "", ""), 1, 5)
	fence := &pb.RestoreFence{Start: []byte("p"), End: []byte("q"), RestoreId: 1, RunId: 1, IsCleared: true}
	a.addSegment(2, 1, newIdleEntry(10), newTxnEntry(20, &statepb.TxnChange{Fence: fence}), newIdleEntry(50))
	a.requireLatestTime(19)
	a.requireLatestTime(49, keys.Range{Start: []byte("q")})
	_, err := a.replay(Options{Time: 30})
	require.ErrorIs(t, err, ErrNotArchived)
	require.ErrorContains(t, err, FormatTime(20))
}

func TestEntriesThatAwaitTheirUploadAreNoGap(t *testing.T) {
	for name, successor := range map[string]ids.ShardID{"new leader": 2, "child": 3} {
		for stalled, isAwaited := range map[time.Duration]bool{time.Second: true, archive.MaxUploadDelay: false} {
			a := &testArchive{t: t}
			a.addBase(newShard(2, "", ""), 1, 5)
			a.addSegment(2, 1, newIdleEntry(10))
			a.addSegment(successor, 4, newIdleEntry(30), newPositionEntry(50, &pb.ArchivePosition{
				ArchiveId: 1, Index: 5, MissingSpans: []*pb.ArchivePosition_Span{{ShardId: 2, AfterIndex: 2, ThroughIndex: 4, StalledMicros: stalled.Microseconds()}},
			}))
			if successor != 2 {
				a.addBase(newShard(3, "", "m"), 5, 30)
			}
			if _, err := a.replay(Options{Time: 20}); isAwaited {
				require.ErrorIs(t, err, ErrNotArchived, name)
				a.requireLatestTime(9)
			} else {
				require.ErrorIs(t, err, ErrGap, name)
			}
		}
	}
}

func TestReplayRepeatsItsBasesDespiteNewOne(t *testing.T) {
	a := &testArchive{t: t}
	a.addBase(newShard(2, "", ""), 1, 5)
	a.addSegment(2, 1, newIdleEntry(10), newIdleEntry(50))
	first, err := a.replay(Options{Time: 20})
	require.NoError(t, err)
	a.addBase(newShard(2, "", ""), 2, 10)
	resumed, err := a.replay(Options{Time: 20, Bases: first.Bases})
	require.NoError(t, err)
	require.Equal(t, first.Parts, resumed.Parts)
}

func TestRangeDeletesRemoveExactlyTheEarlierRows(t *testing.T) {
	store, err := openChangeStore(t.TempDir())
	require.NoError(t, err)
	defer store.close()
	random, writer, expected := rand.New(rand.NewPCG(1, 0)), store.newWriter(), map[string]string{}
	formatKey := func(number int) []byte { return fmt.Appendf(nil, "%03d", number) }
	for round := range 100 {
		var effects []byte
		for range 40 {
			if number, width := random.IntN(100), 1+random.IntN(20); random.IntN(4) > 0 {
				expected[string(formatKey(number))] = fmt.Sprint(round, width)
				effects = storage.AppendEffect(effects, keys.AppendRecordKey(nil, formatKey(number)), nil, fmt.Append(nil, round, width))
			} else {
				for offset := range width {
					delete(expected, string(formatKey(number+offset)))
				}
				effects = storage.AppendSpanDeletion(effects, keys.Range{Start: formatKey(number), End: formatKey(number + width)}.RecordSpan())
			}
		}
		_, err := writer.applyEffects(effects, keys.RangeSet{{}})
		require.NoError(t, err)
		require.NoError(t, writer.flush())
		actual := map[string]string{}
		require.NoError(t, store.Scan(recordSpan, func(storeKey, row []byte) bool {
			actual[string(keys.UserKey(storeKey))] = string(row)
			return true
		}))
		require.Equal(t, expected, actual)
	}
}

func TestRangeDeletesTakeLinearWork(t *testing.T) {
	const count = 4000
	for name, getStart := range map[string]func(int) int{"disjoint": func(number int) int { return number }, "nested": func(int) int { return 0 }} {
		var effects []byte
		for number := range count {
			deleted := keys.Range{Start: fmt.Appendf(nil, "%06d/", getStart(number)), End: fmt.Appendf(nil, "%06d0", number)}
			effects = storage.AppendSpanDeletion(effects, deleted.RecordSpan())
		}
		store, err := openChangeStore(t.TempDir())
		require.NoError(t, err)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		writer := store.newWriter()
		_, err = writer.applyEffects(effects, keys.RangeSet{{}})
		require.NoError(t, errors.Join(err, writer.flush(), store.Scan(recordSpan, func(_, _ []byte) bool { return true })))
		runtime.ReadMemStats(&after)
		require.NoError(t, store.close())
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(count*16<<10), name)
	}
}

func TestDamagedBaseRefusesOnlyKeysThatHaveNoOtherSource(t *testing.T) {
	a, carts, seats := &testArchive{t: t}, newShard(2, "", "seat"), newShard(3, "seat", "")
	addDamagedBase := func(index ids.Index, at ids.Timestamp) {
		require.NoError(t, objectstore.WriteObject(t.Context(), a, archive.BaseName{Time: at, Shard: 3, Index: index}.String(), []byte("damaged")))
	}
	requireRefusal := func(at ids.Timestamp) {
		_, err := a.replay(Options{Time: at, Ranges: keys.RangeSet{seats.Range()}})
		require.ErrorIs(t, err, piece.ErrCorrupt)
	}
	a.addBase(carts, 1, 5)
	a.addSegment(2, 1, newIdleEntry(10), newIdleEntry(50))
	addDamagedBase(3, 30)
	a.requireLatestTime(49, carts.Range())
	requireRefusal(0)

	a.addBase(seats, 1, 5)
	a.addSegment(3, 1, newIdleEntry(10))
	requireRefusal(0) // The earlier base would give a time that is not the latest.
	requireRefusal(40)
	a.addSegment(3, 2, newIdleEntry(30), newIdleEntry(60))
	a.requireLatestTime(59, seats.Range())
}

func TestLaterTxnsIncludeOtherParticipantsOfOutsideHome(t *testing.T) {
	a, seats, intent := &testArchive{t: t}, newShard(3, "seat", ""), newIntent("seat/1", "cart/1")
	a.addBase(newShard(2, "", "seat"), 1, 5)
	a.addBase(seats, 1, 5)
	a.addSegment(2, 1, newIdleEntry(15))
	a.addSegment(3, 1, newIdleEntry(15), newTxnEntry(20, intent),
		newTxnEntry(40, &statepb.TxnChange{Release: &statepb.TxnReference{IdLow: intent.Intent.Attempt.IdLow, Key: []byte("seat/1")}, LinkVersion: 7}))
	state, err := a.replay(Options{Time: 10, Ranges: keys.RangeSet{seats.Range()}})
	require.NoError(t, err)
	later := state.NewLaterTxns(keys.RangeSet{seats.Range()})
	require.NoError(t, later.ReadLog(t.Context()))
	require.Equal(t, map[string]bool{"cart/1": true}, later.OutsidePartitions)
	require.True(t, later.LacksDecisions())

	newDecision := func(attempt *pb.TxnAttempt, key string) *statepb.TxnChange {
		return &statepb.TxnChange{Decision: &statepb.TxnDecision{
			Attempt: attempt, CommitVersion: 7, Participants: []*pb.TxnParticipant{{Key: []byte(key)}, {Key: []byte("seat/1")}},
		}}
	}
	a.addSegment(2, 2, newTxnEntry(30, newDecision(intent.Intent.Attempt, "order/1")),
		newTxnEntry(35, newDecision(&pb.TxnAttempt{IdLow: 1, Home: []byte("cart/1")}, "order/2")))
	require.NoError(t, later.ReadLog(t.Context()))
	require.Equal(t, map[string]bool{"cart/1": true, "order/1": true}, later.OutsidePartitions)
	require.False(t, later.LacksDecisions())
}

// A prefix restore repeats ReadLog while its keys are fenced.
func TestLaterTxnsSkipLogOfHomeBeforeIntent(t *testing.T) {
	const idleSegmentCount = 50
	a, seats, intent := &testArchive{t: t}, newShard(3, "seat", ""), newIntent("seat/1", "cart/1")
	attempt := intent.Intent.Attempt
	a.addBase(newShard(2, "", "seat"), 1, 5)
	a.addBase(seats, 1, 5)
	for index := range uint64(idleSegmentCount) {
		a.addSegment(2, 1+index, newIdleEntry(ids.Timestamp(15+index)))
	}
	// The decision has the lowest time that it can have, and is not in the last segment, which is always read.
	a.addSegment(2, 1+idleSegmentCount, newTxnEntry(100, &statepb.TxnChange{Decision: &statepb.TxnDecision{
		Attempt: attempt, CommitVersion: 7, Participants: []*pb.TxnParticipant{{Key: []byte("order/1")}},
	}}))
	a.addSegment(2, 2+idleSegmentCount, newIdleEntry(120))
	a.addSegment(3, 1, newIdleEntry(15), newTxnEntry(100, intent), newIdleEntry(105))
	state, err := a.replay(Options{Time: 10, Ranges: keys.RangeSet{seats.Range()}})
	require.NoError(t, err)
	later := state.NewLaterTxns(keys.RangeSet{seats.Range()})
	require.NoError(t, later.ReadLog(t.Context()))

	a.addSegment(3, 4, newTxnEntry(110, &statepb.TxnChange{Release: &statepb.TxnReference{IdLow: attempt.IdLow, Key: []byte("seat/1")}, LinkVersion: 7}))
	a.segmentReadCount.Store(0)
	require.NoError(t, later.ReadLog(t.Context()))
	require.Equal(t, map[string]bool{"cart/1": true, "order/1": true}, later.OutsidePartitions)
	require.LessOrEqual(t, a.segmentReadCount.Load(), int64(4))
}
