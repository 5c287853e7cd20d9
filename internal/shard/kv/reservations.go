package kv

import (
	"strconv"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

// An increment that excludes all others has an exact value, but a key then takes one transaction for every two commits.
// Reservations run side by side, but the value of one depends on undecided attempts, even on those that begin later.
// So increments overlap only while their counter is contended, and the results then withhold their values.
//
// Otherwise a reservation is exact, and excludes the others. If its home does not answer, it does so only until its intent
// has settled: any later increment then follows it in the serial order, if it has committed. So an unavailable home does not stop the counter.

const (
	// A counter is contended for contentionPeriod after two transactions have met the same lock, or their reservations have overlapped.
	// That bridges the gaps between bursts, at each of which all would wait for one exclusive lock.
	contentionPeriod = time.Second
	// maxContentionCount bounds a contentionTable. A counter that it forgets is found again within two transactions.
	maxContentionCount = 1024
)

// contentionTable is a leader's own estimate, on which no result's correctness depends.
type contentionTable map[keyHash]counterContention

type counterContention struct {
	// waiter is the last attempt that met the lock of holder.
	holder, waiter pb.TxnAttemptID
	endTime        ids.Timestamp
	// isPassed means that holder has an exact reservation which another has joined.
	isPassed bool
}

// observeContention reports whether the increment of key in phase should run beside others, if it can.
func (e *Evaluator) observeContention(key hashedKey, write *Write) bool {
	contention, now, phase := e.contentions[key.hash], e.entry.LogTime, write.phase
	held, isLocked := e.txns.FindLock(key.key)
	if !isLocked { // A commit takes no lock.
		return phase.Kind == pb.TxnPhase_KIND_PREPARE && now < contention.endTime
	}
	holder, waiter := held.Intent.Attempt.ID(), phase.Attempt.ID()
	if holder.IsSameTransaction(waiter) { // At most one of them commits, and they have the same home.
		return held.Mode == statepb.TxnLock_MODE_RESERVED && !held.IsExact
	}
	isHomeSilent := write.order.GetPassesSettled() || contention.isPassed && contention.holder == holder
	isPassed := held.IsExact && isHomeSilent && txntable.IsSettled(held.Intent, now)
	isShared := held.Mode == statepb.TxnLock_MODE_RESERVED && (!held.IsExact || isPassed)
	if isShared || contention.holder == holder && !contention.waiter.IsSameTransaction(waiter) {
		contention.endTime = now.Add(contentionPeriod)
	}
	if e.contentions == nil || len(e.contentions) >= maxContentionCount {
		e.contentions = contentionTable{}
	}
	e.contentions[key.hash] = counterContention{holder, waiter, contention.endTime, isPassed}
	return isShared
}

// findReservations returns a lock for each increment that may share its key with those of other attempts.
// It must have a bound, be the only operation on its key, and involve no TTL.
func (e *Evaluator) findReservations(write *Write) (reservations map[int]*statepb.TxnLock) {
	if write.phase.Kind == pb.TxnPhase_KIND_COMMIT && write.phase.MinVersion == 0 {
		return nil // A transaction in one partition returns exact counters.
	}
	operandIndex := len(write.conditions) - 1
	for index := range write.mutations {
		m := &write.mutations[index]
		if m.readsRecord() {
			operandIndex++
		}
		if !m.hasMin && !m.hasMax || m.ttlMs != 0 || index < int(write.phase.ExactMutationCount) || write.countOperations(m.hashedKey) > 1 {
			continue
		}
		isExact := !e.observeContention(m.hashedKey, write)
		if isExact && (write.phase.Kind != pb.TxnPhase_KIND_PREPARE || e.isLocked(m.key) || !e.clusterVersion.Allows(ids.FeatureWithheldCounters)) {
			continue
		}
		current := e.getRecord(m.hashedKey, &write.operands[operandIndex])
		if len(current.value) > maxCounterBytes { // A release reads its counters again, and bypasses admission.
			continue
		}
		lock := &statepb.TxnLock{Key: m.key, Mode: statepb.TxnLock_MODE_RESERVED, Delta: m.delta, IsExact: isExact}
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

// estimateReservedCounters adds the other reservations to counters. Callers get those only before FeatureWithheldCounters.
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

// countExactCounters returns how many of a transaction's counterCount counters precede the first reserved one, in any partition.
func countExactCounters(commit *Write, reservations map[int]*statepb.TxnLock, counterCount int) int {
	position := 0
	for index := 0; index < len(commit.mutations) && reservations[index] == nil; index++ {
		if commit.mutations[index].kind == pb.Mutation_KIND_INCREMENT {
			position++
		}
	}
	for _, inserted := range commit.phase.CounterIndexes {
		if int(inserted) <= position {
			position++
		}
	}
	return min(position, counterCount-int(commit.phase.WithheldCounterCount))
}
