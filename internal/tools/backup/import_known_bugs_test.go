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
