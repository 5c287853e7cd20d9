package gateway

import (
	"maps"
	"sync"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

// In each pollInterval, or in the longer pace of a slow member, only maxSearchCalls of a shard go to members that are not
// known to lead it. Their responses name the leader. All the others would only be
// sent back, by the nodes that are busy with the election.
const maxSearchCalls = 16

// searchLimiter counts the calls that search for each shard's leader.
type searchLimiter struct {
	mu       sync.Mutex
	searches map[ids.ShardID]search
}

type search struct {
	startTime time.Duration
	callCount int
}

// isRunning takes the present pace, so that a prompt reply ends the effect of an old, slow one.
func (s search) isRunning(pace, now time.Duration) bool {
	return s.callCount > 0 && now-s.startTime < max(pollInterval, pace)
}

// getRoom returns how many more calls may search.
func (l *searchLimiter) getRoom(shard ids.ShardID, pace, now time.Duration) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	if current := l.searches[shard]; current.isRunning(pace, now) {
		return max(maxSearchCalls-current.callCount, 0)
	}
	return maxSearchCalls
}

func (l *searchLimiter) countCalls(shard ids.ShardID, count int, pace, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	current := l.searches[shard]
	if !current.isRunning(pace, now) {
		current = search{startTime: now}
	}
	current.callCount += count
	l.searches[shard] = current
}

func (l *searchLimiter) removeEnded(now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.searches, func(_ ids.ShardID, s search) bool { return !s.isRunning(maxPace, now) })
}
