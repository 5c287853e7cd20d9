package transactions

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

// firstIndex is the index of the first mutation's part in a plan. Its partition stores the result.
const firstIndex = 0

// plan is a transaction, divided by partition. It does not depend on shards, so no split or merge outdates it.
type plan struct {
	txn   *pb.TxnRequest
	parts []part
	// partIndexes has the part of each operation: the conditions, and then the mutations.
	partIndexes []int
	// homeIndex is that of the part that commits without a prepare. Each attempt has its own copy of the plan.
	homeIndex int
}

type part struct {
	partition  []byte
	conditions []*pb.Condition
	mutations  []*pb.Mutation
	hasWrite   bool
}

// newPlan takes a valid transaction.
func newPlan(txn *pb.TxnRequest) plan {
	operationCount := len(txn.Conditions) + len(txn.Mutations)
	p := plan{txn: txn, parts: make([]part, 1, operationCount), partIndexes: make([]int, 0, operationCount)}
	p.parts[firstIndex].partition = keys.Partition(txn.GetFirstKey())
	for _, condition := range txn.Conditions {
		target := p.addOperation(condition.Key)
		target.conditions = append(target.conditions, condition)
	}
	for _, mutation := range txn.Mutations {
		target := p.addOperation(mutation.Key)
		target.mutations, target.hasWrite = append(target.mutations, mutation), target.hasWrite || mutation.Kind != pb.Mutation_KIND_GET
	}
	return p
}

func (p *plan) addOperation(key []byte) *part {
	partition := keys.Partition(key)
	index := slices.IndexFunc(p.parts, func(other part) bool { return bytes.Equal(other.partition, partition) })
	if index < 0 {
		index, p.parts = len(p.parts), append(p.parts, part{partition: partition})
	}
	p.partIndexes = append(p.partIndexes, index)
	return &p.parts[index]
}

func (p *plan) hasWrite() bool {
	return slices.ContainsFunc(p.parts, func(other part) bool { return other.hasWrite })
}

// iterateParticipants yields the index of each part but the home's.
func (p *plan) iterateParticipants(yield func(index int) bool) {
	for index := range p.parts {
		if index != p.homeIndex && !yield(index) {
			return
		}
	}
}

// listWrittenParticipants returns a range for each partition but the first in which the transaction writes.
func (p *plan) listWrittenParticipants() (written []keys.Range) {
	for _, participant := range p.parts[firstIndex+1:] {
		if participant.hasWrite {
			written = append(written, keys.GetPartitionRange(participant.partition))
		}
	}
	return written
}

func (p *plan) newPhase(partIndex int, phase *pb.TxnPhase) *pb.TxnRequest {
	return &pb.TxnRequest{Conditions: p.parts[partIndex].conditions, Mutations: p.parts[partIndex].mutations, Phase: phase}
}

// findFailedOperation returns the index in partIndexes of the operation that made a part fail. A rejection follows them all.
func (p *plan) findFailedOperation(partIndex int, failed *pb.Response) int {
	skippedCount := uint32(0)
	for operationIndex, index := range p.partIndexes {
		if index == partIndex {
			if failed.Outcome == pb.Outcome_OUTCOME_CONFLICT && skippedCount == failed.ConflictIndex {
				return operationIndex
			}
			skippedCount++
		}
	}
	return math.MaxInt
}

// describeFailure returns the phase that logs failed, or the conflict of an earlier operation in the first partition.
func (p *plan) describeFailure(failed *pb.Response, operationIndex int) *pb.TxnPhase {
	phase := &pb.TxnPhase{Prepared: &pb.Response{Outcome: failed.Outcome, Current: failed.Current, Failure: failed.Failure}}
	for _, index := range p.partIndexes[:min(operationIndex, len(p.partIndexes))] {
		if index == firstIndex {
			phase.PrecedingCount++
		}
	}
	return phase
}

// mergeResults returns the phase that commits, given the applied response of each part but the home's. It consumes their results.
func (p *plan) mergeResults(prepared []*pb.Response) *pb.TxnPhase {
	merged := &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED}
	phase := &pb.TxnPhase{Prepared: merged}
	for index := range p.iterateParticipants {
		if times := prepared[index].CommitTime; times != nil {
			merged.CommitTime = &pb.TxnCommitTime{
				TtlBaseMicros:    max(times.TtlBaseMicros, merged.CommitTime.GetTtlBaseMicros()),
				HybridTimeMicros: max(times.HybridTimeMicros, merged.CommitTime.GetHybridTimeMicros()),
			}
		}
		if deadline := prepared[index].CommitDeadlineMicros; deadline != 0 {
			phase.CommitDeadlineMicros = min(cmp.Or(phase.CommitDeadlineMicros, deadline), deadline)
		}
		if phase.MinVersion = max(phase.MinVersion, prepared[index].Version); p.needsCommitRelease(index, prepared[index]) {
			phase.Participants = append(phase.Participants, prepared[index].Participant)
		}
	}
	var counterCount, recordCount uint32
	for mutationIndex, index := range p.partIndexes[len(p.txn.Conditions):] {
		switch source := prepared[index]; p.txn.Mutations[mutationIndex].Kind {
		case pb.Mutation_KIND_INCREMENT:
			if index != p.homeIndex {
				merged.Counters, source.Counters = append(merged.Counters, source.Counters[0]), source.Counters[1:]
				phase.CounterIndexes = append(phase.CounterIndexes, counterCount)
			}
			counterCount++
		case pb.Mutation_KIND_GET:
			if index != p.homeIndex {
				merged.Records, source.Records = append(merged.Records, source.Records[0]), source.Records[1:]
				phase.RecordIndexes = append(phase.RecordIndexes, recordCount)
			}
			recordCount++
		}
	}
	return phase
}

// needsCommitRelease is false of a part whose locks a commit releases as an abort does.
func (p *plan) needsCommitRelease(partIndex int, prepared *pb.Response) bool {
	return p.parts[partIndex].hasWrite || prepared.GetParticipant().GetStoresResult()
}
