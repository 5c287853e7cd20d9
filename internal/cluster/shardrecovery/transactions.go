package shardrecovery

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/shardrecovery/recoverypb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// After a recovery, two-phase commit continues from the intents and decisions that have survived. That is
// certain to be atomic only for an attempt whose commit has survived together with its intents in the lost ranges.
//
// An intent without a commit is aborted. But the commit may be lost; or the intent's release may be lost, and
// the commit forgotten since. Even a surviving abort proves nothing, because it can follow a forgotten commit.
// A commit whose participant has no intent was released there, unless its prepare is lost, or the
// commit lies beyond the survivor's commit index: a later leader may then have aborted the attempt.
//
// A finished transaction leaves only the links of package txntable. Each of its parts has a version above all that any
// of its shards had assigned before. So if a survivor lacks a part, the other parts' links are above its committed version.

// survivingAttempt is what remains of one attempt.
type survivingAttempt struct {
	*pb.TxnAttempt
	commit  *statepb.TxnDecision
	intents []*statepb.TxnIntent
	// mayBeAborted means that commit is not known to be committed in its log.
	mayBeAborted bool
}

// reportTransactions takes each range's intents, commits and links from its most advanced replica.
func (p *plan) reportTransactions() {
	var changes []*statepb.TxnChange
	var replicaLimits []*recoverypb.TxnLimits
	var linkedRanges []keys.Range
	mayBeAborted := map[pb.TxnAttemptID]bool{}
	for _, owner := range p.view.listOwners() {
		replica := p.view.findMostAdvanced(owner)
		for _, change := range replica.GetTxnChanges() {
			if change.Intent != nil && owner.Range().Contains(change.Intent.Locks[0].Key) ||
				change.Decision != nil && owner.Range().Contains(change.Decision.Attempt.Home) {
				changes = append(changes, change)
			}
		}
		for _, attempt := range replica.GetUncommittedDecisions() {
			mayBeAborted[attempt.ID()] = mayBeAborted[attempt.ID()] || owner.Range().Contains(attempt.Home)
		}
		if replica.GetTxnLimits() != nil {
			replicaLimits = append(replicaLimits, replica.TxnLimits)
			p.OmittedTransactionCount += replica.OmittedChangeCount
		}
		linkedRanges = append(linkedRanges, p.listLinkedRanges(owner, replica.GetLinks())...)
	}
	// Beyond any replica's limit, a missing intent or commit proves nothing.
	limits := findTxnLimits(changes)
	for _, other := range replicaLimits {
		limits.ValuesBeforeMicros = min(limits.ValuesBeforeMicros, other.ValuesBeforeMicros)
		limits.ChangesBeforeMicros = min(limits.ChangesBeforeMicros, other.ChangesBeforeMicros)
	}
	p.reportAttempts(changes, mayBeAborted, limits)
	if len(linkedRanges) > 0 {
		p.Transactions = append(p.Transactions, &pb.UncertainTransaction{Committed: true, SurvivingRanges: coverRanges(linkedRanges, maxRangeBytes)})
	}
}

func (p *plan) reportAttempts(changes []*statepb.TxnChange, mayBeAborted map[pb.TxnAttemptID]bool, limits *recoverypb.TxnLimits) {
	attempts := map[pb.TxnAttemptID]*survivingAttempt{}
	for _, change := range changes {
		if getStartTime(change) >= limits.ChangesBeforeMicros {
			p.OmittedTransactionCount++
			continue
		}
		header := cmp.Or(change.Intent.GetAttempt(), change.Decision.GetAttempt())
		attempt := cmp.Or(attempts[header.ID()], &survivingAttempt{TxnAttempt: header, mayBeAborted: mayBeAborted[header.ID()]})
		if attempts[header.ID()] = attempt; change.Intent != nil {
			attempt.intents = append(attempt.intents, change.Intent)
		} else {
			attempt.commit = change.Decision
		}
	}
	if p.OmittedTransactionCount > 0 {
		p.OmittedSinceMicros = limits.ChangesBeforeMicros
	}
	lostShards := p.listLostShards()
	for _, attempt := range slices.SortedFunc(maps.Values(attempts), func(a, b *survivingAttempt) int { return a.ComparePriority(b.TxnAttempt) }) {
		if report := attempt.describeLoss(lostShards, limits); len(report.UnconfirmedKeys)+len(report.DiscardedWrites) > 0 {
			p.Transactions = append(p.Transactions, report)
		}
	}
}

// listLinkedRanges returns both ends of those of owner's links that may stand for a transaction of which another shard has lost a part.
func (p *plan) listLinkedRanges(owner *pb.Shard, links []*pb.TxnLink) (spans []keys.Range) {
	for _, link := range links {
		minVersion := uint64(math.MaxUint64)
		for index, lost := range p.Shards {
			committedVersion := p.sources[index].GetCommittedVersion()
			if lost.Shard.ShardID() != ids.SystemShard && !SharesKeys(lost.Shard, owner) && slices.ContainsFunc(link.Others, func(other *pb.TxnLink) bool {
				return other.Version > committedVersion && other.Range().Overlaps(lost.Shard.Range())
			}) {
				minVersion = min(minVersion, committedVersion)
			}
		}
		if minVersion == math.MaxUint64 || !link.Range().Overlaps(owner.Range()) {
			continue
		}
		spans = append(spans, getLinkedKeys(link).Intersect(owner.Range()))
		for _, other := range link.Others {
			if other.Version > minVersion {
				spans = append(spans, getLinkedKeys(other))
			}
		}
	}
	return spans
}

// getLinkedKeys extends link, which ends after the name of its last partition, to that partition's keys.
func getLinkedKeys(link *pb.TxnLink) keys.Range {
	if lastPartition, isFound := bytes.CutSuffix(link.End, []byte{0}); isFound {
		return link.Range().Extend(keys.GetPartitionRange(lastPartition))
	}
	return link.Range()
}

// findMostAdvanced returns nil if no replica of owner's range runs.
func (v *clusterView) findMostAdvanced(owner *pb.Shard) *recoverypb.ReplicaState {
	for _, candidates := range [][]*recoverypb.ReplicaState{v.byShard[owner.ShardID()], v.replicas} { // The first list spares most owners the second.
		for _, holder := range v.selectHolders(owner, candidates) {
			if holder.Status == recoverypb.ReplicaState_STATUS_RUNNING {
				return holder
			}
		}
	}
	return nil
}

func (a *survivingAttempt) describeLoss(lostShards []*pb.Shard, limits *recoverypb.TxnLimits) *pb.UncertainTransaction {
	report := &pb.UncertainTransaction{
		Id: fmt.Sprintf("%016x%016x", a.IdHigh, a.IdLow), Home: a.Home, StartTimeMicros: int64(a.StartTime()), Committed: a.commit != nil,
	}
	isPrepared := map[string]bool{}
	for _, intent := range a.intents {
		isPrepared[string(keys.Partition(intent.Locks[0].Key))] = true
		for _, lock := range intent.Locks {
			if write := describeWrite(lock); write != nil && a.commit == nil {
				if write.Kind == pb.Mutation_KIND_PUT && report.StartTimeMicros >= limits.ValuesBeforeMicros {
					write.Value, write.IsValueOmitted = nil, true
				}
				report.DiscardedWrites = append(report.DiscardedWrites, write)
			}
		}
	}
	for _, participant := range a.commit.GetParticipants() {
		if (a.mayBeAborted || containsKey(lostShards, participant.Key)) && !isPrepared[string(keys.Partition(participant.Key))] {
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
