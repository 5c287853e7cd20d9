package kv

import (
	"slices"

	"github.com/finchline/splitkv/internal/base/ids"
)

// MergeRetryTables returns the table of a merge's child at logTime. It runs inside the
// pause, so it copies no result: the child shares the generations of parents, which must be clones.
func MergeRetryTables(logTime ids.Timestamp, parents ...*RetryTable) *RetryTable {
	merged := &RetryTable{logTime: logTime}
	for _, parent := range parents {
		for _, g := range parent.generations {
			// Siblings share the generations from before their split.
			if g.deadline >= logTime && !slices.Contains(merged.generations, g) {
				merged.generations = append(merged.generations, g)
				merged.byteCount, merged.sessionCount = merged.byteCount+g.byteCount, merged.sessionCount+len(g.sessions)
			}
		}
	}
	merged.raiseNewestSessions()
	return merged
}

// raiseNewestSessions restores the invariant that a client's newest session has its highest watermark and deadline.
// A watermark covers a client's writes to all shards. With a lower one, a write whose result is gone would run again.
func (t *RetryTable) raiseNewestSessions() {
	type sessionBounds struct {
		watermark uint64
		deadline  ids.Timestamp
	}
	newest, raised := make(map[clientID]sessionBounds, t.sessionCount), map[clientID]sessionBounds{}
	for _, g := range slices.Backward(t.generations) {
		for client, s := range g.sessions {
			if bounds, isKnown := newest[client]; !isKnown {
				newest[client] = sessionBounds{s.watermark, s.deadline}
			} else if highest := (sessionBounds{max(bounds.watermark, s.watermark), max(bounds.deadline, s.deadline)}); highest != bounds {
				newest[client], raised[client] = highest, highest
			}
		}
	}
	for client, bounds := range raised {
		t.add(client, bounds.watermark, storedResult{deadline: bounds.deadline})
	}
}
