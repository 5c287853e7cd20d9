package writebuffer

// Deletions describes the deletions in the active table.
type Deletions struct {
	Count int64
	// HiddenMemoryBytes is the part of the table that they hide, if each deletes one of its rows.
	HiddenMemoryBytes int64
}

// rowCounts counts the calls of Put.
type rowCounts struct{ putCount, deletionCount int64 }

func (c *rowCounts) countRow(value []byte) {
	if len(value) > 0 {
		c.putCount++
	} else {
		c.deletionCount++
	}
}

func (c *rowCounts) add(counts rowCounts) {
	c.putCount += counts.putCount
	c.deletionCount += counts.deletionCount
}

// GetDeletions describes the committed deletions that are not sealed.
func (b *Buffer[_]) GetDeletions() Deletions {
	l := &b.deletions
	return Deletions{
		Count:             l.deletionCount,
		HiddenMemoryBytes: b.activeBytes * min(l.deletionCount, l.putCount) / max(l.putCount, 1),
	}
}
