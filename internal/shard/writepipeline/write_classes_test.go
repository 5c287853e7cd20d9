package writepipeline

import (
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
	l.BeginFetch(f, largeValueBytes, l.applied, l.now)
	l.FinishFetch(f)
}

// applyNextEntry returns the next entry, or nil if none is due within timeout.
func (l *quietLeader) applyNextEntry(timeout time.Duration) *Proposal[*pb.Request] {
	for end := l.now + timeout; l.now < end; {
		l.model.runFor(maxSpacing)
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
	l.requirePromptSmallWrite()
	require.NotNil(t, l.applyNextEntry(20*time.Second))
}

func TestSmallWriteThatLogsLargeRowDoesNotDelayTheNext(t *testing.T) {
	l := newQuietLeader(t, 4<<10)
	l.submitLargePut()
	require.NotNil(t, l.applyNextEntry(20*time.Second))
	require.Nil(t, l.applyNextEntry(20*time.Second))
	l.FinishFetch(l.runFetch(newWrite(&pb.Mutation{Kind: pb.Mutation_KIND_SET_TTL})))
	require.Greater(t, l.applyNextEntry(time.Second).EntryBytes, largeValueBytes)
	l.requirePromptSmallWrite()
}
