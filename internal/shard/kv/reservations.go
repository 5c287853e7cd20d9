package kv

import (
	"strconv"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// Before ids.FeatureExactCounters, only the first partition can be the home. A bounded increment in another then takes a reservation,
// as in v0.5.0. Reservations run side by side, so the value of one counts attempts that may yet abort.

// findReservations returns a lock for each increment that may share its key with those of other attempts.
// It must have a bound, be the only operation on its key, and involve no TTL.
func (e *Evaluator) findReservations(write *Write) (reservations map[int]*statepb.TxnLock) {
	if write.phase.NeedsExactCounters || write.phase.Kind == pb.TxnPhase_KIND_COMMIT && write.phase.MinVersion == 0 {
		return nil // A transaction in one partition returns exact counters.
	}
	operandIndex := len(write.conditions) - 1
	for index := range write.mutations {
		m := &write.mutations[index]
		if m.readsRecord() {
			operandIndex++
		}
		if !m.hasMin && !m.hasMax || m.ttlMs != 0 || write.countOperations(m.hashedKey) > 1 {
			continue
		}
		current := e.getRecord(m.hashedKey, &write.operands[operandIndex])
		if len(current.value) > maxCounterBytes { // A release reads its counters again, and bypasses admission.
			continue
		}
		lock := &statepb.TxnLock{Key: m.key, Mode: statepb.TxnLock_MODE_RESERVED, Delta: m.delta}
		if m.hasMin {
			lock.Min = new(m.min)
		}
		if m.hasMax {
			lock.Max = new(m.max)
		}
		if value, isCounter := current.parseCounter(); isCounter && current.expiry == 0 && e.txns.CanReserve(lock, value) {
			if reservations == nil {
				reservations = map[int]*statepb.TxnLock{}
			}
			reservations[index] = lock
		}
	}
	return reservations
}

func (w *Write) countOperations(key hashedKey) (count int) {
	for index := range w.conditions {
		if w.conditions[index].equals(key) {
			count++
		}
	}
	for index := range w.mutations {
		if w.mutations[index].equals(key) {
			count++
		}
	}
	return count
}

// estimateReservedCounters adds the other reservations to counters.
func (e *Evaluator) estimateReservedCounters(write *Write, reservations map[int]*statepb.TxnLock, counters []int64) {
	for index := range write.mutations {
		if lock := reservations[index]; lock != nil {
			counters[0] += e.txns.SumReservations(lock.Key)
			lock.Value = strconv.AppendInt(nil, counters[0], 10)
		}
		if write.mutations[index].kind == pb.Mutation_KIND_INCREMENT {
			counters = counters[1:]
		}
	}
}
