package backup

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/test/knownbugs"
)

// killedStore models a SIGKILL after the first deletion of a mark at which at most maxMarkCount remain: no later request reaches the cluster.
type killedStore struct {
	*fakeCluster
	cancel       context.CancelFunc
	isKilled     atomic.Bool
	maxMarkCount int
}

func (s *killedStore) Submit(request *pb.Request, timeout time.Duration, done func(*pb.Response)) {
	if s.isKilled.Load() {
		done(&pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: &pb.Failure{Reason: client.ReasonUnavailable}})
		return
	}
	s.fakeCluster.Submit(request, timeout, func(response *pb.Response) {
		if request.Load.GetMark().GetAction() == pb.LoadMarkRequest_ACTION_DELETE && len(s.marks) <= s.maxMarkCount {
			s.isKilled.Store(true)
			s.cancel()
		}
		done(response)
	})
}

func TestKnownBugRepeatOfImportKilledAtItsEndUndoesDelete(t *testing.T) {
	cluster, input := newFakeCluster("m"), formatLine("hold", "cart")+formatLine("seat", "free")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	store := &killedStore{fakeCluster: cluster, cancel: cancel}
	_, _ = importText(ctx, store, input, ImportOptions{}) // A killed process reports no result.
	require.True(t, store.isKilled.Load())
	require.Equal(t, map[string]string{"hold": "cart", "seat": "free"}, cluster.getValues())

	cluster.deleteKey("hold")
	omissions, err := importText(t.Context(), cluster, input, ImportOptions{})
	require.NoError(t, err)
	value, isRewritten := cluster.getValues()["hold"]
	knownbugs.ExpectFailure(t, "LOSS-71", isRewritten,
		fmt.Sprintf("after the repeat, the deleted key has the value %q, and %d keys are reported as missing", value, omissions.MissingCount))
}

// cleanupOutageStore rejects the deletion of the marks at unservedStart and later keys.
type cleanupOutageStore struct {
	*fakeCluster
	unservedStart string
}

func (s cleanupOutageStore) Submit(request *pb.Request, timeout time.Duration, done func(*pb.Response)) {
	if mark := request.Load.GetMark(); mark.GetAction() == pb.LoadMarkRequest_ACTION_DELETE && string(mark.Start) >= s.unservedStart {
		done(&pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: &pb.Failure{Reason: client.ReasonUnavailable}})
		return
	}
	s.fakeCluster.Submit(request, timeout, done)
}

func TestKnownBugEpochMarkOfUnservedShardRefusesLaterImport(t *testing.T) {
	store, input := newRecoverableStore("m"), formatLine("hold", "cart")+formatLine("seat", "free")
	_, err := importText(t.Context(), cleanupOutageStore{store.fakeCluster, "m"}, input, ImportOptions{})
	require.NoError(t, err)

	store.epochs[""]++
	_, err = importText(t.Context(), store, input, ImportOptions{})
	if err != nil {
		require.ErrorIs(t, err, ErrShardRecovered)
	}
	knownbugs.ExpectFailure(t, "TOOL-43", err != nil, fmt.Sprint("a new import after the recovery ended with: ", err))
}
