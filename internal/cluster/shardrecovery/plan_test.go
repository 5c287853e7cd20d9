package shardrecovery

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
	"github.com/finchline/splitkv/internal/cluster/shardrecovery/recoverypb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/rebuild"
)

// newReplicas returns the replicas of node 1, the only voter of the keys below "m", and of node 2, one of three voters of the rest.
func newReplicas() (healthy, survivor *recoverypb.ReplicaState) {
	newReplica := func(shard *pb.Shard, nodeIDs ...uint64) *recoverypb.ReplicaState {
		for _, id := range nodeIDs {
			shard.Replicas = append(shard.Replicas, &pb.Replica{ReplicaId: id, NodeId: id, Role: pb.Replica_ROLE_VOTER})
		}
		return &recoverypb.ReplicaState{Status: recoverypb.ReplicaState_STATUS_RUNNING, NodeId: nodeIDs[0], ReplicaId: nodeIDs[0], Shard: shard}
	}
	return newReplica(&pb.Shard{Id: 2, Generation: 1, End: []byte("m")}, 1), newReplica(&pb.Shard{Id: 3, Generation: 1, Start: []byte("m")}, 2, 3, 4)
}

// newPlanOfSurveys requires that each replica's survey, and the report, keep to their budgets.
func newPlanOfSurveys(t *testing.T, replicas ...*recoverypb.ReplicaState) *plan {
	const maxMessageBytes = 2 * maxTxnBytes
	view := newClusterView(&pb.Node{Id: 1}, nil)
	for _, replica := range replicas {
		survey := &recoverypb.Survey{Directory: &directorypb.LocalView{Node: &pb.Node{Id: replica.NodeId}}, Replicas: []*recoverypb.ReplicaState{replica}}
		LimitTxnChanges(survey.Replicas)
		require.Less(t, survey.SizeVT(), maxMessageBytes)
		view.addSurvey(survey)
	}
	p := newPlan(view, []*pb.Shard{{}})
	require.Less(t, p.SizeVT(), maxMessageBytes)
	return p
}

func newAttempt(index int) *pb.TxnAttempt {
	return &pb.TxnAttempt{IdLow: uint64(index), Home: []byte("z#"), PriorityMicros: int64(index), DeadlineMicros: 1e15 + int64(index)}
}

func newIntent(index int, key, value []byte) *statepb.TxnChange {
	return &statepb.TxnChange{Intent: &statepb.TxnIntent{Attempt: newAttempt(index), Locks: []*statepb.TxnLock{{Mode: statepb.TxnLock_MODE_PUT, Key: key, Value: value}}}}
}

func TestReportOmitsValuesOfNewestTransactionsFirst(t *testing.T) {
	const intentCount = 60
	healthy, survivor := newReplicas()
	value := make([]byte, 1<<20)
	for index := range intentCount {
		healthy.TxnChanges = append(healthy.TxnChanges, newIntent(index, fmt.Appendf(nil, "a%d#", index), value))
	}
	newest := healthy.TxnChanges[intentCount-1].Intent
	p := newPlanOfSurveys(t, healthy, survivor)
	require.Len(t, p.Transactions, intentCount)
	require.Zero(t, p.OmittedTransactionCount)
	for index, transaction := range p.Transactions {
		write := transaction.DiscardedWrites[0]
		require.Equal(t, index >= maxTxnBytes/len(value)-1, write.IsValueOmitted, index)
		require.Equal(t, write.IsValueOmitted, len(write.Value) == 0, index)
	}
	require.Len(t, newest.Locks[0].Value, len(value), "the table shares the intent")
}

func TestReportTakesNoOmittedCommitForAnAbort(t *testing.T) {
	const attemptCount = 10_000
	healthy, survivor := newReplicas()
	participants := []*pb.TxnParticipant{{Key: append([]byte("a#"), make([]byte, 4000)...)}}
	for index := range attemptCount {
		healthy.TxnChanges = append(healthy.TxnChanges, newIntent(index, []byte("a#"), nil))
		commit := &statepb.TxnDecision{Attempt: newAttempt(index), CommitVersion: 1, Participants: participants}
		survivor.TxnChanges = append(survivor.TxnChanges, &statepb.TxnChange{Decision: commit})
	}
	p := newPlanOfSurveys(t, healthy, survivor)
	require.Empty(t, p.Transactions)
	firstOmitted := p.OmittedSinceMicros - int64(newAttempt(0).StartTime())
	require.InDelta(t, maxTxnBytes/4096, firstOmitted, 100)
	require.GreaterOrEqual(t, p.OmittedTransactionCount, uint64(attemptCount-firstOmitted))
}

func TestLimitedRangesCoverEveryKey(t *testing.T) {
	var spans []keys.Range
	for index := range 1000 {
		spans = append(spans, keys.GetPartitionRange(fmt.Append(nil, "seat", index*7%1000)))
	}
	require.Len(t, coverRanges(append(spans, spans...), maxRangeBytes), len(spans))
	var covered keys.RangeSet
	for _, limited := range coverRanges(spans, 1000) {
		covered = append(covered, limited.Range())
	}
	require.Less(t, len(covered), 50)
	for _, span := range spans {
		require.True(t, covered.Covers(span), span)
	}
}

func TestNewShardSkipsVersionsOfRecoveriesThatItsSourceHasMissed(t *testing.T) {
	healthy, survivor := newReplicas()
	healthy.LastVersion, survivor.LastVersion = 5, 7
	for expected, p := range map[uint64]*plan{7: newPlanOfSurveys(t, healthy, survivor), 5: newPlanOfSurveys(t, healthy)} {
		p.epoch = 3
		lost := &pb.ShardRecovery{Shard: survivor.Shard}
		if len(p.Shards) > 0 {
			lost = p.Shards[0]
		}
		require.Equal(t, expected+2*rebuild.MaxVersionOffset, p.newRebuild(lost, 10).LastVersion)
	}
}

// The survivor has missed an import, which has raised the versions of both shards.
func TestNewShardStartsAboveVersionsOfHealthyShards(t *testing.T) {
	healthy, survivor := newReplicas()
	healthy.LastVersion, survivor.LastVersion = 1<<50, 5
	p := newPlanOfSurveys(t, healthy, survivor)
	p.epoch = 1
	require.Equal(t, healthy.LastVersion, p.newRebuild(p.Shards[0], 10).LastVersion)
}
