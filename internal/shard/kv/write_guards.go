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
	maxWriteGuardCount = 1024
	maxGuardKeyBytes   = 128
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
	switch {
	case bytes.HasPrefix(key, []byte(pb.ExpiryProbePrefix)):
	case len(key) > maxGuardKeyBytes:
		e.noteGuardedWrite(keys.Range{Start: key[:maxGuardKeyBytes], End: keys.PrefixEnd(key[:maxGuardKeyBytes])})
	default:
		e.noteGuardedWrite(keys.Range{Start: key, End: keys.Successor(key)})
	}
}

// noteGuardedWrite divides no guard once the shard has too many. It then takes all keys of that guard as written.
func (e *Evaluator) noteGuardedWrite(written keys.Range) {
	for _, guard := range e.txns.ListWriteGuards(written) {
		if guard.IsWritten {
			continue
		}
		next := guard.WithRange(guard.Range().Intersect(written))
		if e.txns.CountWriteGuards() >= maxWriteGuardCount {
			next = guard.CloneVT()
		}
		next.IsWritten = true
		e.logTxnChange(&statepb.TxnChange{WriteGuard: next})
	}
}
