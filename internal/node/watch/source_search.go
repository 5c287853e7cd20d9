package watch

import (
	"cmp"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

const (
	// A position that one node has truncated is given up at once if no other may have it, and otherwise after truncationTimeout.
	truncationTimeout = 30 * time.Second
	// The pause between two passes over the nodes is a quarter of the search's duration, within these bounds.
	minSearchDelay = 2 * time.Millisecond
	maxSearchDelay = 250 * time.Millisecond
)

// sourceSearch finds a node that serves one position, by asking the candidates in turn.
type sourceSearch struct {
	// start is the time of the first failure, and truncatedSince that of the first truncation.
	start, truncatedSince time.Duration
	// These describe the current pass.
	failedNodes                []ids.NodeID
	isTruncated, mayServeLater bool
}

// selectNode returns the first of candidates that has not failed in this pass, or zero.
func (s *sourceSearch) selectNode(candidates []ids.NodeID) ids.NodeID {
	for _, node := range candidates {
		if node != 0 && !slices.Contains(s.failedNodes, node) {
			return node
		}
	}
	return 0
}

func (s *sourceSearch) recordFailure(node ids.NodeID, result peerpb.WatchReply_Status, now time.Duration) {
	s.start, s.failedNodes = cmp.Or(s.start, now), append(s.failedNodes, node)
	s.isTruncated = s.isTruncated || result == peerpb.WatchReply_STATUS_TRUNCATED
	s.mayServeLater = s.mayServeLater || result == peerpb.WatchReply_STATUS_UNAVAILABLE
}

// endPass returns the delay before the next pass, or that no node has the position any more.
func (s *sourceSearch) endPass(now time.Duration) (delay time.Duration, isLost bool) {
	next := sourceSearch{start: cmp.Or(s.start, now)}
	if s.isTruncated {
		next.truncatedSince = cmp.Or(s.truncatedSince, now)
		isLost = !s.mayServeLater || now-next.truncatedSince >= truncationTimeout
	}
	*s = next
	return min(max((now-s.start)/4, minSearchDelay), maxSearchDelay), isLost
}
