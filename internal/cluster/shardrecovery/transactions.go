package shardrecovery

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/shardrecovery/recoverypb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

// After a recovery, two-phase commit continues from the intents and decisions that have survived. That is
// certain to be atomic only for an attempt whose commit has survived together with its intents in the lost ranges.
//
// An intent without a commit is aborted. But the commit may be lost; or the intent's release may be lost, and
// the commit forgotten since. Even a surviving abort proves nothing, because it can follow a forgotten commit.
// A commit whose participant has no intent was released there, unless its prepare is lost.

func containsKey(shards []*pb.Shard, key []byte) bool {
	return slices.ContainsFunc(shards, func(shard *pb.Shard) bool { return shard.ShardID() != ids.SystemShard && shard.Range().Contains(key) })
}

// SelectTxnChanges returns the intents and commits of table that request asks for.
func SelectTxnChanges(table *txntable.Table, request *recoverypb.SurveyRequest) (changes []*statepb.TxnChange) {
	isSelected := func(attempt *pb.TxnAttempt, key []byte) bool {
		return int64(attempt.StartTime()) <= request.MaxStartTimeMicros &&
			(containsKey(request.LostShards, attempt.Home) || containsKey(request.LostShards, key))
	}
	for intent := range table.Intents {
		if isSelected(intent.Attempt, intent.Locks[0].Key) {
			changes = append(changes, &statepb.TxnChange{Intent: intent})
		}
	}
	for decision := range table.Decisions {
		if decision.CommitVersion != 0 && slices.ContainsFunc(decision.Participants, func(participant *pb.TxnParticipant) bool {
			return isSelected(decision.Attempt, participant.Key)
		}) {
			changes = append(changes, &statepb.TxnChange{Decision: decision})
		}
	}
	return changes
}

// survivingAttempt is what remains of one attempt.
type survivingAttempt struct {
	*pb.TxnAttempt
	commit  *statepb.TxnDecision
	intents []*statepb.TxnIntent
}

// listUncertainTransactions takes each range's intents and commits from its most advanced replica, and returns the oldest first.
func (p *plan) listUncertainTransactions() (transactions []*pb.UncertainTransaction) {
	attempts := map[pb.TxnAttemptID]*survivingAttempt{}
	getAttempt := func(attempt *pb.TxnAttempt) *survivingAttempt {
		attempts[attempt.ID()] = cmp.Or(attempts[attempt.ID()], &survivingAttempt{TxnAttempt: attempt})
		return attempts[attempt.ID()]
	}
	affected := slices.DeleteFunc(slices.Clone(p.view.replicas), func(replica *recoverypb.ReplicaState) bool { return len(replica.TxnChanges) == 0 })
	for _, owner := range p.view.listOwners() {
		if !slices.ContainsFunc(affected, func(replica *recoverypb.ReplicaState) bool { return SharesKeys(replica.Shard, owner) }) {
			continue
		}
		for _, change := range p.view.findMostAdvanced(owner).GetTxnChanges() {
			if intent := change.Intent; intent != nil && owner.Range().Contains(intent.Locks[0].Key) {
				attempt := getAttempt(intent.Attempt)
				attempt.intents = append(attempt.intents, intent)
			} else if commit := change.Decision; commit != nil && owner.Range().Contains(commit.Attempt.Home) {
				getAttempt(commit.Attempt).commit = commit
			}
		}
	}
	lostShards := p.listLostShards()
	for _, attempt := range slices.SortedFunc(maps.Values(attempts), func(a, b *survivingAttempt) int { return a.ComparePriority(b.TxnAttempt) }) {
		if report := attempt.describeLoss(lostShards); len(report.UnconfirmedKeys)+len(report.DiscardedWrites) > 0 {
			transactions = append(transactions, report)
		}
	}
	return transactions
}

// findMostAdvanced returns nil if no replica of owner's range runs.
func (v *clusterView) findMostAdvanced(owner *pb.Shard) *recoverypb.ReplicaState {
	for _, holder := range v.listHolders(owner) {
		if holder.Status == recoverypb.ReplicaState_STATUS_RUNNING {
			return holder
		}
	}
	return nil
}

func (a *survivingAttempt) describeLoss(lostShards []*pb.Shard) *pb.UncertainTransaction {
	report := &pb.UncertainTransaction{
		Id: fmt.Sprintf("%016x%016x", a.IdHigh, a.IdLow), Home: a.Home, StartTimeMicros: int64(a.StartTime()), Committed: a.commit != nil,
	}
	isPrepared := map[string]bool{}
	for _, intent := range a.intents {
		isPrepared[string(keys.Partition(intent.Locks[0].Key))] = true
		for _, lock := range intent.Locks {
			if write := describeWrite(lock); write != nil && a.commit == nil {
				report.DiscardedWrites = append(report.DiscardedWrites, write)
			}
		}
	}
	for _, participant := range a.commit.GetParticipants() {
		if containsKey(lostShards, participant.Key) && !isPrepared[string(keys.Partition(participant.Key))] {
			report.UnconfirmedKeys = append(report.UnconfirmedKeys, participant.Key)
		}
	}
	return report
}

// describeWrite returns nil for a shared lock.
func describeWrite(lock *statepb.TxnLock) *pb.DiscardedWrite {
	switch lock.Mode {
	case statepb.TxnLock_MODE_PUT:
		return &pb.DiscardedWrite{Kind: pb.Mutation_KIND_PUT, Key: lock.Key, Value: lock.Value}
	case statepb.TxnLock_MODE_DELETE:
		return &pb.DiscardedWrite{Kind: pb.Mutation_KIND_DELETE, Key: lock.Key}
	case statepb.TxnLock_MODE_RESERVED:
		return &pb.DiscardedWrite{Kind: pb.Mutation_KIND_INCREMENT, Key: lock.Key, Delta: lock.Delta}
	}
	return nil
}
