package txntable

import (
	"bytes"

	"github.com/finchline/splitkv/internal/base/ids"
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
