package watch

import "github.com/finchline/splitkv/internal/base/ids"

// progress has the times that belong to a position.
type progress struct {
	// logTime advances while the shard is available. completeBefore also waits for the shard's unresolved transactions.
	logTime, completeBefore ids.Timestamp
}

func minProgress(a, b progress) progress {
	return progress{min(a.logTime, b.logTime), min(a.completeBefore, b.completeBefore)}
}

func maxProgress(a, b progress) progress {
	return progress{max(a.logTime, b.logTime), max(a.completeBefore, b.completeBefore)}
}

func (b *changeBatch) getProgress() progress {
	return progress{ids.Timestamp(b.LogTimeMicros), ids.Timestamp(b.CompleteBeforeMicros)}
}
