package writepipeline

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

const largeValueBytes = 1_000_000

// quietLeader shares a Scheduler with the busy shards of a saturated modelLog.
type quietLeader struct {
	*testLeader
	model modelLog
}

func newQuietLeader(t *testing.T, busyWriteBytes int) *quietLeader {
	l := &quietLeader{testLeader: newTestLeader(t), model: modelLog{isBandwidthKnown: true}}
	l.model.addShards(63, busyWriteBytes, 20*time.Millisecond)
	l.model.runFor(5 * time.Second)
	l.now = l.model.now
	l.JoinScheduler(&l.model.schedulers[0], []ids.NodeID{1, 2, 3}, func() {}, l.now)
	return l
}

func (l *quietLeader) submitLargePut() {
	f := l.runFetch(newWrite(&pb.Mutation{Kind: pb.Mutation_KIND_PUT, Value: make([]byte, largeValueBytes)}))
	// runFetch registers every write as a small one.
	l.CancelFetch(f)
	f.IsLarge = true
	l.BeginFetch(f, largeValueBytes, l.applied, l.now)
	l.FinishFetch(f)
}

func newSetTTL() *pb.Request { return newWrite(&pb.Mutation{Kind: pb.Mutation_KIND_SET_TTL}) }

func newPutIfAbsent(idempotencyKey string) *pb.Request {
	write := newWrite(&pb.Mutation{Kind: pb.Mutation_KIND_PUT})
	write.Txn.Conditions = []*pb.Condition{{Kind: pb.Condition_KIND_ABSENT, Key: write.FirstKey()}}
	write.Txn.IdempotencyKey = []byte(idempotencyKey)
	return write
}

// submitReclassified requires that a fetch of small writes returns write, and fetches it again as a large one.
func (l *quietLeader) submitReclassified(write *pb.Request) {
	l.FinishFetch(l.runFetch(write))
	require.Equal(l.t, []*pb.Request{write}, l.TakeReclassified())
	f := l.runFetch(write)
	f.IsLarge = true
	l.FinishFetch(f)
}

// applyNextEntry returns the next entry, or nil if none is due within timeout.
func (l *quietLeader) applyNextEntry(timeout time.Duration) *Proposal[*pb.Request] {
	for end := l.now + timeout; l.now < end; {
		l.model.runFor(proposalInterval)
		if l.proposeIfDue() != nil {
			committed := l.PopCommitted(ids.Index(len(l.log)), l.now)
			l.applyNext()
			return committed
		}
	}
	return nil
}

func (l *quietLeader) requirePromptSmallWrite() {
	require.True(l.t, l.ShouldStartFetch(1, 0))
	write := newIncrement()
	write.Txn.Mutations[0].Key = []byte("counter")
	l.FinishFetch(l.runFetch(write))
	entry := l.applyNextEntry(time.Second)
	require.NotNil(l.t, entry)
	require.Len(l.t, entry.Calls, 1)
	require.Same(l.t, write, entry.Calls[0])
}

func TestFirstLargeWriteOfQuietShardIsPromoted(t *testing.T) {
	for _, busyWriteBytes := range []int{4 << 10, 32 << 10} {
		l := newQuietLeader(t, busyWriteBytes)
		l.submitLargePut()
		require.NotNil(t, l.applyNextEntry(2*time.Second), "busyWriteBytes %d", busyWriteBytes)
		l.requirePromptSmallWrite()
	}
}

func TestSmallWritesPassLargeWriteThatExceedsItsShare(t *testing.T) {
	l := newQuietLeader(t, 4<<10)
	l.submitLargePut()
	l.submitLargePut()
	require.NotNil(t, l.applyNextEntry(20*time.Second))
	require.Nil(t, l.applyNextEntry(5*time.Second))
	callCount, _ := l.GetExecuting(l.now)
	require.Zero(t, callCount)
	require.True(t, l.HasLargeBacklog())
	l.requirePromptSmallWrite()
	require.NotNil(t, l.applyNextEntry(20*time.Second))
}

func TestSmallWriteThatLogsLargeRowDoesNotDelayTheNext(t *testing.T) {
	l := newQuietLeader(t, 4<<10)
	l.submitLargePut()
	require.NotNil(t, l.applyNextEntry(20*time.Second))
	require.Nil(t, l.applyNextEntry(20*time.Second))
	l.submitReclassified(newSetTTL())
	require.Greater(t, l.applyNextEntry(time.Second).EntryBytes, largeValueBytes)
	l.requirePromptSmallWrite()
}

func TestSmallWritesPassSmallRequestThatExceedsShareOfLargeWrites(t *testing.T) {
	for name, write := range map[string]*pb.Request{"SetTTL": newSetTTL(), "idempotent conflict": newPutIfAbsent("1")} {
		t.Run(name, func(t *testing.T) {
			l := newQuietLeader(t, 4<<10)
			l.submitLargePut()
			require.NotNil(t, l.applyNextEntry(2*time.Second))
			l.submitReclassified(write)
			require.Nil(t, l.applyNextEntry(5*time.Second), "the large writes have used their share")
			l.requirePromptSmallWrite()
			require.Greater(t, l.applyNextEntry(20*time.Second).EntryBytes, largeValueBytes)
			l.requirePromptSmallWrite()
		})
	}
}

func TestOnlyWritesThatLogLargeValueAreReclassified(t *testing.T) {
	l := &quietLeader{testLeader: newTestLeader(t)}
	l.submitLargePut()
	l.applyNextEntry(time.Second)
	// The first conflict keeps the value in its own row, and the second writes the value row.
	for _, idempotencyKey := range []string{"1", "2"} {
		l.submitReclassified(newPutIfAbsent(idempotencyKey))
		require.Greater(t, l.applyNextEntry(time.Second).EntryBytes, largeValueBytes)
		l.FinishFetch(l.runFetch(newPutIfAbsent(idempotencyKey)))
		require.Empty(t, l.TakeReclassified(), "a replay")
		l.applyNextEntry(time.Second)
	}
	conflictingSetTTL := newPutIfAbsent("")
	conflictingSetTTL.Txn.Mutations[0].Kind = pb.Mutation_KIND_SET_TTL
	for _, write := range []*pb.Request{newPutIfAbsent("3"), newPutIfAbsent(""), conflictingSetTTL} {
		l.FinishFetch(l.runFetch(write))
		require.Empty(t, l.TakeReclassified())
		require.Less(t, l.applyNextEntry(time.Second).EntryBytes, 1<<10)
	}
}

func TestWriteIsReclassifiedIfValueGrowsAfterItsFetch(t *testing.T) {
	l := &quietLeader{testLeader: newTestLeader(t)}
	l.submitLargePut()
	// Under this limit, no small write precedes the put in its entry.
	l.SetFollowerLimit(1000)
	l.FinishFetch(l.runFetch(newSetTTL(), newPutIfAbsent("")))
	require.Empty(t, l.TakeReclassified())
	require.Len(t, l.applyNextEntry(time.Second).Calls, 1)
	l.now += time.Hour
	entry := l.applyNextEntry(time.Second)
	require.Equal(t, []*pb.Request{newPutIfAbsent("")}, entry.Calls)
	require.NotNil(t, cmp.Or(entry.Outcomes[0].Conflict, entry.Outcomes[0].Response.GetCurrent()))
	require.Equal(t, []*pb.Request{newSetTTL()}, l.TakeReclassified())
	require.Equal(t, []int{0, 0}, []int{l.unevaluatedCalls, l.unevaluatedBytes})
}

func TestSmallWritePassesLargeBacklogUnderFollowerLimit(t *testing.T) {
	l := &quietLeader{testLeader: newTestLeader(t)}
	l.SetFollowerLimit(1 << 20)
	l.submitLargePut()
	l.submitLargePut()
	require.True(t, l.ShouldStartFetch(1, 0))
	require.True(t, l.HasLargeBacklog())
	write := newIncrement()
	l.FinishFetch(l.runFetch(write))
	entry := l.applyNextEntry(time.Second)
	require.Len(t, entry.Calls, 2)
	require.Same(t, write, entry.Calls[0])
}

func TestLargeExcessOfSmallEntryDoesNotDelayTheNext(t *testing.T) {
	l := newQuietLeader(t, 4<<10)
	l.submitLargePut()
	require.NotNil(t, l.applyNextEntry(2*time.Second))
	f := l.runFetch(newIncrement())
	l.FinishFetch(f)
	for isDue := false; !isDue; isDue, _ = l.IsEntryDue(l.now) {
		l.model.runFor(proposalInterval)
		l.now += proposalInterval
	}
	l.member.recordCommit(l.addSharedEntry(largeValueBytes, l.now), 0, l.now)
	l.removeFetch(f)
	l.requirePromptSmallWrite()
}

func TestLargeWritesBehindFullWindowDoNotCountAsExecuting(t *testing.T) {
	l := &quietLeader{testLeader: newTestLeader(t)}
	l.SetMaxUncommittedBytes(largeValueBytes)
	l.submitLargePut()
	l.submitLargePut()
	require.False(t, l.HasLargeBacklog())
	require.NotNil(t, l.proposeIfDue())
	require.True(t, l.HasLargeBacklog())
	callCount, _ := l.GetExecuting(l.now)
	require.Equal(t, 1, callCount)
}
