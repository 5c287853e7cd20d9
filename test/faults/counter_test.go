package faults

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/test/harness"
)

// counterSuffix ends the key of a counter that lies among the slots.
const counterSuffix = "counter"

// counter is the only writer of its key, and makes each write conditional on
// the previous one. A lost or repeated write therefore shows as a conflict.
type counter struct {
	key        string
	value      atomic.Int64
	isStopping atomic.Bool
	writer     sync.WaitGroup
	// longestPause is the longest time between two applied writes. Read it after stop.
	longestPause time.Duration
}

func startCounter(t *testing.T, kv *client.Client, key string) *counter {
	c := &counter{key: key}
	c.writer.Go(func() {
		var version uint64
		for lastApplied := time.Now(); !c.isStopping.Load(); time.Sleep(requestInterval) {
			ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
			next, err := kv.Put(ctx, key, strconv.AppendInt(nil, c.value.Load()+1, 10), client.IfVersion(version))
			cancel()
			if _, isRejected := errors.AsType[*client.RejectedError](err); isRejected {
				continue
			}
			if t.Context().Err() != nil ||
				!assert.NoError(t, err, "counter %q at value %d and version %d", key, c.value.Load(), version) {
				return
			}
			assert.Greater(t, next, version, "version of counter %q", key)
			version, c.longestPause, lastApplied = next, max(c.longestPause, time.Since(lastApplied)), time.Now()
			c.value.Add(1)
		}
	})
	t.Cleanup(c.stop)
	return c
}

// waitForProgress waits for a write that began after the call to apply.
func (c *counter) waitForProgress(t *testing.T) {
	target := c.value.Load() + 2
	waitUntil(t, "counter "+c.key+" advances", func() error {
		return expect(c.value.Load() >= target, "its value is below %d", target)
	})
}

func (c *counter) stop() {
	c.isStopping.Store(true)
	c.writer.Wait()
}
