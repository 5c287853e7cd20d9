package txntable

import (
	"bytes"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

// BlocksRead reports whether a lock keeps key from being read at logTime. Otherwise every reader sees its expired record as absent.
func (t *Table) BlocksRead(key []byte, logTime ids.Timestamp) (isBlocked bool) {
	t.VisitLocks(key, func(lock HeldLock) bool {
		hasKey := bytes.Equal(lock.Key, key)
		isBlocked = hasKey && lock.blocksRead(logTime)
		return hasKey && !isBlocked
	})
	return isBlocked
}

// FindPendingWrites returns up to maxCount intents that would write in keyRange, and have at most throughVersion.
func (t *Table) FindPendingWrites(keyRange keys.Range, throughVersion ids.Version, maxCount int) (blockers Blockers) {
	for intent := range t.IteratePendingWrites(keyRange) {
		if ids.Version(intent.Version) <= throughVersion && (!blockers.addIntent(intent) || len(blockers) == maxCount) {
			break
		}
	}
	return blockers
}
