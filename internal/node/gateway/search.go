package gateway

import (
	"maps"
	"sync"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

// In each pollInterval, or in a longer round trip, only maxSearchCalls of a shard go to members that are not
// known to lead it. Their responses name the leader. All the others would only be
// sent back, by the nodes that are busy with the election.
const maxSearchCalls = 16

// searchLimiter counts the calls that search for each shard's leader.
type searchLimiter struct {
	mu       sync.Mutex
	searches map[ids.ShardID]search
}

type search struct {
	endTime   time.Duration
	callCount int
}

// getRoom returns how many more calls may search.
func (l *searchLimiter) getRoom(shard ids.ShardID, now time.Duration) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	if current := l.searches[shard]; now < current.endTime {
		return max(maxSearchCalls-current.callCount, 0)
	}
	return maxSearchCalls
}

func (l *searchLimiter) countCalls(shard ids.ShardID, count int, roundTrip, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	current := l.searches[shard]
	if now >= current.endTime {
		current = search{endTime: now + max(pollInterval, roundTrip)}
	}
	current.callCount += count
	l.searches[shard] = current
}

func (l *searchLimiter) removeEnded(now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.searches, func(_ ids.ShardID, s search) bool { return now >= s.endTime })
}
