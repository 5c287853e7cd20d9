package raftlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
)

// rewriteInterceptor runs action between a rewrite's read and its append.
type rewriteInterceptor struct {
	env.Runtime
	action func()
}

func (r rewriteInterceptor) HitFailpoint(name string) {
	if name == "raftlog.before-rewrite" {
		r.action()
	}
}

func TestRewriteAndShrinkChangeNoGroupThroughConcurrentWritesAndCrashes(t *testing.T) {
	rewriteCount, shrunkSegments := 0, map[*segment]bool{}
	for seed := range uint64(30) {
		c := &modelChecker{harness: newHarness(t, seed), history: make([][modelShardCount]modelGroup, 1)}
		c.options.SegmentBytes, c.options.CacheBytes = blockBytes<<c.random.IntN(5), 1<<c.random.IntN(18)
		c.options.OnSynced = func(position Position) { c.acknowledged = position }
		c.beforeOperation, c.crashCountdown = c.injectFault, c.random.IntN(60)
		c.reopenLog()
		for range 60 {
			for range 5 {
				c.runRandomStep()
			}
			if c.crashImage != nil {
				continue
			}
			c.log.options.Runtime = rewriteInterceptor{c.runtime, func() {
				for range c.random.IntN(3) {
					c.appendRandomRecord()
					c.runtime.runDueTask()
				}
			}}
			if c.log.RewriteEntries(ids.ShardID(c.random.IntN(modelShardCount))); int(c.log.position) == len(c.history) {
				c.history = append(c.history, c.history[len(c.history)-1])
				rewriteCount++
			}
			if c.log.ShrinkSegments(c.random.Int64N(8*blockBytes), seed%2 == 0); int(c.log.position) == len(c.history) {
				c.history = append(c.history, c.history[len(c.history)-1])
			}
			if seed%3 > 0 {
				c.log.IndexSegments(c.random.Int64N(8 * blockBytes))
			}
			for _, s := range c.log.segments.live {
				if s.isShrunk && s.usedBytes < c.options.SegmentBytes {
					shrunkSegments[s] = true
				}
			}
			c.checkGroups()
		}
	}
	require.Greater(t, rewriteCount, 300)
	require.Greater(t, len(shrunkSegments), 100)
}
