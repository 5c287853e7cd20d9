package directory

import (
	"time"

	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
)

// answerRetention is how long the leader recognizes a repeated call that changes something.
const answerRetention = time.Minute

// answerCache holds two generations of answers, so expiry is one assignment.
// A nil answer means that the call waits for the store.
type answerCache struct {
	current, previous map[uint64]*directorypb.Answer
	rotationTime      time.Duration
}

func (c *answerCache) get(id uint64) (answer *directorypb.Answer, found bool) {
	if answer, found = c.current[id]; !found {
		answer, found = c.previous[id]
	}
	return answer, found
}

func (c *answerCache) put(id uint64, answer *directorypb.Answer) {
	if c.current == nil {
		c.current = map[uint64]*directorypb.Answer{}
	}
	c.current[id] = answer
}

func (c *answerCache) expire(now time.Duration) {
	if now >= c.rotationTime {
		*c = answerCache{previous: c.current, rotationTime: now + answerRetention}
	}
}
