package writebuffer

import (
	"bytes"
	"slices"
)

const recentKeyCount = 16

// Deletions describes the deletions in the active table.
type Deletions struct {
	Count int64
	// RecentKeys holds one deleted key from each of the last commits that had any.
	RecentKeys [][]byte
	// HiddenMemoryBytes is the part of the table that they hide, if each deletes one of its rows.
	HiddenMemoryBytes int64
}

// rowCounts counts the calls of Put.
type rowCounts struct {
	putCount, deletionCount int64
	deletedKey              []byte
}

func (c *rowCounts) countRow(key, value []byte) {
	if len(value) > 0 {
		c.putCount++
	} else {
		c.deletionCount, c.deletedKey = c.deletionCount+1, key
	}
}

// deletionLog holds the committed rowCounts of the active table.
type deletionLog struct {
	putCount, deletionCount int64
	recentKeys              [][]byte
}

func (l *deletionLog) add(counts rowCounts) {
	l.putCount += counts.putCount
	if l.deletionCount += counts.deletionCount; counts.deletedKey != nil {
		l.recentKeys = append(l.recentKeys[max(len(l.recentKeys)+1-recentKeyCount, 0):], bytes.Clone(counts.deletedKey))
	}
}

// GetDeletions describes the committed deletions that are not sealed.
func (b *Buffer[_]) GetDeletions() Deletions {
	l := &b.deletions
	return Deletions{
		Count: l.deletionCount, RecentKeys: slices.Clone(l.recentKeys),
		HiddenMemoryBytes: b.activeBytes * min(l.deletionCount, l.putCount) / max(l.putCount, 1),
	}
}
