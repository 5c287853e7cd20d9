package kv

import (
	"bytes"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// A deletion leaves no row. So during a restore into an empty cluster, guards note the keys of all writes, except
// the loads with a mark. They may cover keys that nobody wrote, but never omit one.
const (
	// maxWriteGuardCount bounds what each flush stores, and what all writes together log.
	maxWriteGuardCount = 1536
	maxExactGuardCount = 1024
	maxGuardKeyBytes   = 128
	guardsPerKeyByte   = 16
)

var tooManyWriteGuards = &pb.Failure{Reason: pb.Failure_REASON_INVALID, Message: "the shard has too many write guards outside this range"}

func (e *Evaluator) changeWriteGuards(step *pb.RestoreStep, part keys.Range) *pb.Failure {
	var owned keys.RangeSet
	for _, guard := range e.txns.ListWriteGuards(part) {
		if guard.RestoreId == step.Fence.RestoreId {
			owned = owned.Add(guard.Range().Intersect(part))
		}
	}
	changed, next := owned, &statepb.WriteGuard{}
	if step.Action == pb.RestoreStep_ACTION_GUARD {
		changed, next.RestoreId = owned.ListGaps(part), step.Fence.RestoreId
		if len(changed) > 0 && e.txns.CountWriteGuards()-len(e.txns.ListWriteGuards(part)) >= maxWriteGuardCount {
			return tooManyWriteGuards
		}
	}
	for _, keyRange := range changed {
		e.logTxnChange(&statepb.TxnChange{WriteGuard: next.WithRange(keyRange)})
	}
	return nil
}

func (e *Evaluator) noteGuardedKey(key []byte) {
	if !bytes.HasPrefix(key, []byte(pb.ExpiryProbePrefix)) {
		e.noteGuardedWrite(keys.Range{Start: key, End: keys.Successor(key)})
	}
}

func (e *Evaluator) noteGuardedWrite(written keys.Range) {
	for _, guard := range e.txns.ListWriteGuards(written) {
		if !guard.IsWritten {
			next := guard.WithRange(guard.Range().Intersect(widenRange(written, getGuardKeyBytes(e.txns.CountWriteGuards()))))
			next.IsWritten = true
			e.logTxnChange(&statepb.TxnChange{WriteGuard: next})
		}
	}
}

// getGuardKeyBytes returns the length of the prefix by which a write is noted. It falls gradually, so that the writes
// of one prefix soon share a guard, and other prefixes stay unwritten. At zero, no guard is divided.
func getGuardKeyBytes(guardCount int) int {
	if guardCount < maxExactGuardCount {
		return maxGuardKeyBytes
	}
	return max(maxWriteGuardCount-guardCount, 0) / guardsPerKeyByte
}

// widenRange returns the smallest range that covers keyRange, and whose bounds have at most maxBytes.
func widenRange(keyRange keys.Range, maxBytes int) keys.Range {
	if keyRange.Start = keyRange.Start[:min(len(keyRange.Start), maxBytes)]; len(keyRange.End) > maxBytes {
		keyRange.End = keys.PrefixEnd(keyRange.End[:maxBytes])
	}
	return keyRange
}
