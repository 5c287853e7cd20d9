package kv

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

const (
	// maxSessionCount bounds the table that each flush stores, and each child of a split.
	maxSessionCount = 256 << 10
	// A session below smallSessionBytes is refused only once the node's reserve is exhausted.
	smallSessionBytes = 4 << 10
	// A client that raises its watermark may have maxOutstandingResultCount results above it.
	maxOutstandingResultCount = 64 << 10
	// maxConflictShare of the table leaves room for other writes with deadlines of up to a minute.
	maxConflictShare = 0.75
)

var retryTableFull = &pb.Failure{
	Reason: pb.Failure_REASON_OVERLOADED, RetryDelayMs: 1000,
	Message: "the shard holds too many results for retries; reuse client IDs, raise the watermark, or use a shorter deadline",
}

// SetRetryLimit bounds the memory that the retry table does not share. Zero means no bound.
func (e *Evaluator) SetRetryLimit(maxBytes int) { e.maxRetryBytes = maxBytes }

// hasRetryRoom reports whether the retry table can take the result of a new write.
//
// A result costs memory until its deadline. So from half full on, the longest
// deadline that the table accepts falls towards zero, and the writes that fill it
// are refused before others.
func (e *Evaluator) hasRetryRoom(write *Write) bool {
	usedShare := e.getUsedRetryShare(write)
	return usedShare == 0 || write.id.deadline.Sub(e.retries.logTime) < time.Duration(2*(1-usedShare)*float64(pb.MaxWriteDeadline+deadlineSlack))
}

// hasConflictRoom reports whether the table takes the conflict of an evaluated write. A conflict that is not
// stored must not be reported. A write in doubt needs its result, and an idempotency row has stored it already.
func (e *Evaluator) hasConflictRoom(write *Write) bool {
	return write.id.isInDoubt || write.idempotency != nil || e.getUsedRetryShare(write) < maxConflictShare
}

// getUsedRetryShare returns how full the table is, or zero if it is at most half full or the write is exempt.
// Clients that acknowledge their results are exempt until the node's reserve is
// exhausted too, and from then on only if they do not enlarge the table.
func (e *Evaluator) getUsedRetryShare(write *Write) (usedShare float64) {
	t, id := e.retries, &write.id
	isLarge := e.maxRetryBytes > 0 && t.ownBytes > e.maxRetryBytes/2
	if !isLarge && t.sessionCount <= maxSessionCount/2 {
		return 0
	}
	if s, holder := t.findSession(id.client); s == nil {
		// A merge's child can inherit more than maxSessionCount.
		if t.ownSessionCount < maxSessionCount && t.hasAcknowledgingClient(id.client.high) && !e.isRetryReserveExhausted() {
			return 0
		}
		usedShare = float64(t.sessionCount) / maxSessionCount
	} else if _, _, freedBytes := s.measureAcknowledged(id.watermark); s.byteCount < smallSessionBytes || freedBytes > 0 {
		if !e.isRetryReserveExhausted() || !holder.isShared() && freedBytes >= write.getMaxResultBytes() {
			return 0
		}
	} else if e.hasOutstandingRoom(id, s) {
		return 0
	}
	if isLarge {
		usedShare = max(usedShare, float64(t.ownBytes)/float64(e.maxRetryBytes))
	}
	return usedShare
}

// hasOutstandingRoom admits a client's concurrent writes, of which only the first raises the watermark.
// They get half of the node's reserve, so that they never cause the refusal of a small session.
func (e *Evaluator) hasOutstandingRoom(id *writeID, s *session) bool {
	return len(s.results) < maxOutstandingResultCount && e.retries.hasAcknowledgingClient(id.client.high) && e.getRetryPoolShare() < 1.25
}

// hasAcknowledgingClient recognizes a client that has an ID for each shard, all
// with one high half, and so a new ID for each child of a split.
func (t *RetryTable) hasAcknowledgingClient(clientHigh uint64) bool {
	return slices.ContainsFunc(t.generations, func(g *generation) bool { return g.acknowledgingClients[clientHigh] })
}

// isRetryReserveExhausted reports whether the node's tables exceed their pool by half.
func (e *Evaluator) isRetryReserveExhausted() bool { return e.getRetryPoolShare() >= 1.5 }

// getRetryPoolShare returns the size of the node's tables, divided by that of their pool.
func (e *Evaluator) getRetryPoolShare() float64 {
	if e.retryPool == nil {
		return 0
	}
	usedBytes, limitBytes := e.retryPool.GetUsage()
	return float64(usedBytes) / float64(limitBytes)
}

// getMaxResultBytes bounds the memory of the write's result in a table that has no room for large values.
func (w *Write) getMaxResultBytes() int {
	// A mark, a receipt, a restore's status and the records of gets are far larger than the request that asks for them.
	if load := w.request.GetLoad(); w.phase != nil || load.GetMark() != nil || load.GetSession() != nil || w.request.GetRestoreStep() != nil {
		return math.MaxInt
	}
	if w.request == nil && len(w.operands) == 0 {
		return storedResultBytes
	}
	// An operand can add a counter or a conflicting index, or be the key of a conflict.
	keyBytes := 0
	for _, key := range w.listOperandKeys() {
		keyBytes = max(keyBytes, len(key.key))
	}
	return storedResultBytes + smallConflictBytes + keyBytes + len(w.operands)*binary.MaxVarintLen64
}
