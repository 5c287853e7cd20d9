package kv

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

const (
	// maxSessionCount bounds the table that each flush stores, and each child of a split.
	maxSessionCount = 256 << 10
	// A session below smallSessionBytes is never refused.
	smallSessionBytes = 4 << 10
)

var retryTableFull = &pb.Failure{
	Reason: pb.Failure_REASON_OVERLOADED, RetryDelayMs: 1000,
	Message: "the shard holds too many results for retries; reuse client IDs, raise the watermark, or use a shorter deadline",
}

// SetRetryLimit bounds the memory of the retry table. Zero means no bound.
func (e *Evaluator) SetRetryLimit(maxBytes int) { e.maxRetryBytes = maxBytes }

// hasRoom reports whether the table can take the result of a new write.
//
// A result costs memory until its deadline. So from half full on, the longest
// deadline that the table accepts falls towards zero, and the writes that fill it
// are refused before others. Clients that acknowledge their results always pass.
func (t *RetryTable) hasRoom(id *writeID, maxBytes int) bool {
	isLarge := maxBytes > 0 && t.byteCount > maxBytes/2
	if !isLarge && t.sessionCount <= maxSessionCount/2 {
		return true
	}
	var usedShare float64
	if s, _ := t.findSession(id.client); s == nil {
		usedShare = float64(t.sessionCount) / maxSessionCount
	} else if s.byteCount < smallSessionBytes || id.watermark > s.results[0].sequence {
		return true
	}
	if isLarge {
		usedShare = max(usedShare, float64(t.byteCount)/float64(maxBytes))
	}
	return id.deadline.Sub(t.logTime) < time.Duration(2*(1-usedShare)*float64(pb.MaxWriteDeadline+deadlineSlack))
}
