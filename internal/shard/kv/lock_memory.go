package kv

import (
	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/flow/budget"
)

// A lock holds the value that its release will write, which a small request can copy from a stored record. Only a
// prepare can be refused, and only by its leader. So a leader counts the tables of all its node's replicas, and its own
// twice, which leaves headroom for the followers. Resolutions are never refused here, since they free locks,
// and a commit only if its decision would hold a large result.

// A table below minLimitedTableBytes takes small intents whatever the other shards hold.
const minLimitedTableBytes = 256 << 10

// lockMemory is zero if the Evaluator has no limit beyond maxTxnTableBytes.
type lockMemory struct {
	pool    *budget.Pool
	account *budget.Account
}

func (e *Evaluator) chargeLocks() {
	if account := e.lockMemory.account; account != nil {
		account.Set(e.txns.GetStats().ByteCount)
	}
}

// hasRoomForStaged reports whether the prepare may lock.
func (e *Evaluator) hasRoomForStaged(prepare *Write) bool {
	byteCount := 0
	for index, staged := range e.staged {
		if m := &prepare.mutations[index]; m.kind != pb.Mutation_KIND_GET {
			byteCount += len(m.key) + len(staged.value)
		}
	}
	return e.hasLockRoom(byteCount)
}

// hasLockRoom lets small intents overdraw the pool by half, so that large ones cannot lock them out.
func (e *Evaluator) hasLockRoom(byteCount int) bool {
	if e.lockMemory.pool == nil {
		return true
	}
	usedBytes, limitBytes := e.lockMemory.pool.GetUsage()
	return usedBytes < limitBytes ||
		byteCount < admission.MinLargeWriteBytes && (usedBytes < limitBytes/2*3 || e.txns.GetStats().ByteCount < minLimitedTableBytes)
}
