package writepipeline

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestUncommittedConflictsAreChargedAndBounded(t *testing.T) {
	const maxCount = maxConflictBytes / pb.MaxValueBytes
	l := newTestLeader(t)
	hold := newWrite(&pb.Mutation{Kind: pb.Mutation_KIND_PUT})
	hold.Txn.Conditions = []*pb.Condition{{Kind: pb.Condition_KIND_ABSENT, Key: hold.FirstKey()}}
	l.FinishFetch(l.runFetch(newWrite(&pb.Mutation{Kind: pb.Mutation_KIND_PUT, Value: make([]byte, pb.MaxValueBytes)})))
	l.proposeIfDue()
	l.FinishFetch(l.runFetch(slices.Repeat([]*pb.Request{hold}, 2*maxCount)...))
	l.applyNext()

	require.Len(t, l.proposeIfDue().Calls, maxCount)
	require.Greater(t, l.GetMemoryBytes(), maxConflictBytes)
	require.Nil(t, l.proposeIfDue())
	l.applyNext()
	require.Less(t, l.GetMemoryBytes(), pb.MaxValueBytes)

	abandoned := l.proposeIfDue()
	require.Len(t, l.AbandonProposed(math.MaxInt64), maxCount)
	require.Less(t, l.GetMemoryBytes(), pb.MaxValueBytes)
	require.Empty(t, abandoned.Outcomes)
}
