package transactions

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

// homeIndex is the index of the home's part in a plan.
const homeIndex = 0

// plan is a transaction, divided by partition. It does not depend on shards, so no split or merge outdates it.
type plan struct {
	txn   *pb.TxnRequest
	parts []part
	// partIndexes has the part of each operation: the conditions, and then the mutations.
	partIndexes []int
}

type part struct {
	partition  []byte
	conditions []*pb.Condition
	mutations  []*pb.Mutation
	hasWrite   bool
	// exactMutationCount is that of the part's phases.
	exactMutationCount uint32
}

// newPlan takes a valid transaction.
func newPlan(txn *pb.TxnRequest) plan {
	operationCount := len(txn.Conditions) + len(txn.Mutations)
	p := plan{txn: txn, parts: make([]part, 1, operationCount), partIndexes: make([]int, 0, operationCount)}
	p.parts[homeIndex].partition = keys.Partition(txn.GetFirstKey())
	for _, condition := range txn.Conditions {
		target := p.addOperation(condition.Key)
		target.conditions = append(target.conditions, condition)
	}
	lastExactIndex := findLastExactIncrement(txn)
	for index, mutation := range txn.Mutations {
		target := p.addOperation(mutation.Key)
		if index < lastExactIndex {
			target.exactMutationCount++
		}
		target.mutations, target.hasWrite = append(target.mutations, mutation), target.hasWrite || mutation.Kind != pb.Mutation_KIND_GET
	}
	return p
}

// findLastExactIncrement returns the index of the last increment whose value is never withheld, or -1.
// A result's counters end before the first reserved increment, so no earlier one may be reserved.
func findLastExactIncrement(txn *pb.TxnRequest) int {
	for index, m := range slices.Backward(txn.Mutations) {
		if m.Kind != pb.Mutation_KIND_INCREMENT {
			continue
		}
		operationCount := 0
		visitKeys(txn, func(key []byte) {
			if bytes.Equal(key, m.Key) {
				operationCount++
			}
		})
		if m.Min == nil && m.Max == nil || m.TtlMs != 0 || operationCount > 1 {
			return index
		}
	}
	return -1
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

// hashIdentity is the same for the retries of a transaction, in any coordinator. It is zero if nothing identifies those.
func (p *plan) hashIdentity() uint64 {
	identity := make([]byte, 0, 128)
	if key, id := p.txn.IdempotencyKey, p.txn.WriteId; len(key) > 0 {
		identity = keys.AppendIdempotencyKey(identity, p.parts[homeIndex].partition, key)
	} else if id.GetSequence() != 0 {
		for _, field := range [...]uint64{id.ClientHigh, id.ClientLow, id.Sequence} {
			identity = binary.LittleEndian.AppendUint64(identity, field)
		}
	} else {
		return 0
	}
	return xxhash.Sum64(identity)
}

// listWrittenParticipants returns a range for each partition but the home in which the transaction writes.
func (p *plan) listWrittenParticipants() (written []keys.Range) {
	for _, participant := range p.parts[homeIndex+1:] {
		if participant.hasWrite {
			written = append(written, keys.GetPartitionRange(participant.partition))
		}
	}
	return written
}

func (p *plan) newPhase(partIndex int, phase *pb.TxnPhase) *pb.TxnRequest {
	phase.ExactMutationCount = p.parts[partIndex].exactMutationCount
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

// describeFailure returns the phase that logs failed, or the conflict of an earlier operation in the home.
func (p *plan) describeFailure(failed *pb.Response, operationIndex int) *pb.TxnPhase {
	phase := &pb.TxnPhase{Prepared: &pb.Response{Outcome: failed.Outcome, Current: failed.Current, Failure: failed.Failure}}
	for _, index := range p.partIndexes[:min(operationIndex, len(p.partIndexes))] {
		if index == homeIndex {
			phase.PrecedingCount++
		}
	}
	return phase
}

// mergeResults returns the phase that commits, given the applied response of each part but the home's. It consumes their results.
func (p *plan) mergeResults(prepared []*pb.Response) *pb.TxnPhase {
	merged := &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED}
	phase := &pb.TxnPhase{Prepared: merged}
	for index := homeIndex + 1; index < len(p.parts); index++ {
		if prepareTime := prepared[index].CommitTime; prepareTime.GetHybridTimeMicros() > merged.CommitTime.GetHybridTimeMicros() {
			merged.CommitTime = prepareTime
		}
		if deadline := prepared[index].CommitDeadlineMicros; deadline != 0 {
			phase.CommitDeadlineMicros = min(cmp.Or(phase.CommitDeadlineMicros, deadline), deadline)
		}
		if phase.MinVersion = max(phase.MinVersion, prepared[index].Version); p.parts[index].hasWrite {
			phase.Participants = append(phase.Participants, prepared[index].Participant)
		}
	}
	var counterCount, recordCount uint32
	for mutationIndex, index := range p.partIndexes[len(p.txn.Conditions):] {
		switch source := prepared[index]; p.txn.Mutations[mutationIndex].Kind {
		case pb.Mutation_KIND_INCREMENT:
			if phase.WithheldCounterCount > 0 || isWithheld(source.GetParticipant(), p.txn.Mutations[mutationIndex].Key) {
				phase.WithheldCounterCount++
			}
			if index != homeIndex {
				merged.Counters, source.Counters = append(merged.Counters, source.Counters[0]), source.Counters[1:]
				phase.CounterIndexes = append(phase.CounterIndexes, counterCount)
			}
			counterCount++
		case pb.Mutation_KIND_GET:
			if index != homeIndex {
				merged.Records, source.Records = append(merged.Records, source.Records[0]), source.Records[1:]
				phase.RecordIndexes = append(phase.RecordIndexes, recordCount)
			}
			recordCount++
		}
	}
	for _, participant := range phase.Participants {
		participant.ExactCounterKeys = nil // The decision does not need them.
	}
	return phase
}

// isWithheld reports whether participant, which may be nil, has reserved the increment of key beside others.
func isWithheld(participant *pb.TxnParticipant, key []byte) bool {
	isKey := func(other []byte) bool { return bytes.Equal(other, key) }
	return slices.ContainsFunc(participant.GetCounterKeys(), isKey) && !slices.ContainsFunc(participant.GetExactCounterKeys(), isKey)
}
