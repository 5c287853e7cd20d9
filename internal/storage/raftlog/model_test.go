package raftlog

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"

	"github.com/finchline/splitkv/internal/base/ids"
)

// The groups from modelSourceCount on are the targets of moves.
const modelSourceCount, modelShardCount = 4, 10

// modelGroup is the naive counterpart of Group. Copies share no mutable state.
type modelGroup struct {
	isTarget  bool
	metadata  []byte
	hardState HardState
	truncated ids.EntryID
	entries   []plainEntry
}

func (m *modelGroup) getLastEntry() ids.EntryID {
	if len(m.entries) == 0 {
		return m.truncated
	}
	return m.entries[len(m.entries)-1].id
}

func (m *modelGroup) applyWrite(write Write) {
	if write.Clear {
		*m = modelGroup{isTarget: m.isTarget, metadata: m.metadata}
	}
	if write.DeleteMetadata {
		m.metadata = nil
	}
	if write.Metadata != nil {
		m.metadata = write.Metadata
	}
	if write.Reset != nil {
		m.truncated, m.entries = *write.Reset, nil
	}
	if entries := convertEntries(write.Entries); entries != nil {
		m.entries = slices.Concat(m.entries[:entries[0].id.Index-m.truncated.Index-1], entries)
	}
	if write.HardState != nil {
		m.hardState = *write.HardState
	}
	for m.truncated.Index < write.TruncateThrough {
		m.truncated, m.entries = m.entries[0].id, m.entries[1:]
	}
}

// modelChecker drives a Log and a model with the same random operations.
type modelChecker struct {
	*harness
	history      [][modelShardCount]modelGroup // the state at each Position
	acknowledged Position

	isDiskFull bool
	// A power loss strikes before the file operation that takes crashCountdown to 0.
	crashCountdown     int
	crashImage         *vfs.MemFS
	crashImagePosition Position
}

func TestRandomOperationsMatchModel(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := &modelChecker{harness: newHarness(t, seed), history: make([][modelShardCount]modelGroup, 1)}
			c.options.SegmentBytes = blockBytes << c.random.IntN(5)
			c.options.CacheBytes = 1 << c.random.IntN(18)
			c.options.OnSynced = func(position Position) { c.acknowledged = position }
			c.beforeOperation = c.injectFault
			c.crashCountdown = c.random.IntN(60)
			c.reopenLog()
			for step := 0; step < 400 || c.crashImage != nil; step++ {
				c.runRandomStep()
			}
			c.isDiskFull = false
			c.runtime.advanceTime(2 * maxRetryDelay)
			require.Empty(t, c.failures)
			require.Zero(t, c.log.PendingBytes())
			require.EqualValues(t, len(c.history)-1, c.acknowledged)
			c.checkGroups()
		})
	}
}

func (c *modelChecker) injectFault(operation errorfs.Op) error {
	if c.crashCountdown--; c.crashCountdown == 0 {
		c.crashImage, c.crashImagePosition = c.cloneAfterPowerLoss(), c.acknowledged
	}
	if c.isDiskFull && slices.Contains([]errorfs.OpKind{errorfs.OpCreate, errorfs.OpRename, errorfs.OpFileWriteAt},
		operation.Kind) {
		return syscall.ENOSPC
	}
	return nil
}

func (c *modelChecker) runRandomStep() {
	switch choice := c.random.IntN(100); {
	case c.crashImage != nil:
		c.memory, c.acknowledged = c.crashImage, c.crashImagePosition
		c.crashImage, c.crashCountdown = nil, c.random.IntN(200)
		c.reopenLog()
	case choice < 50:
		c.appendRandomRecord()
	case choice < 80:
		c.runtime.runDueTask()
	case choice < 85:
		c.runtime.advanceTime(time.Duration(c.random.Int64N(int64(2 * lazySyncDelay))))
	case choice < 86:
		c.runtime.advanceTime(spareTimeout)
	case choice < 92:
		c.checkGroups()
	case choice < 97:
		c.isDiskFull = c.random.IntN(4) == 0
	case choice < 99:
		c.reopenLog()
	default:
		c.isDiskFull = false
		require.NoError(c.t, c.closeLog())
		require.EqualValues(c.t, len(c.history)-1, c.acknowledged)
		c.reopenLog()
	}
}

// reopenLog checks that the log recovers to a prefix with all that was acknowledged.
func (c *modelChecker) reopenLog() {
	c.isDiskFull = false
	c.openLog()
	position := c.log.SyncedPosition()
	require.GreaterOrEqual(c.t, position, c.acknowledged)
	require.Less(c.t, int(position), len(c.history))
	if c.crashImage == nil {
		c.history, c.acknowledged = c.history[:position+1], position
		c.checkGroups()
	}
}

func (c *modelChecker) appendRandomRecord() {
	state := c.history[len(c.history)-1]
	writes := make([]Write, c.random.IntN(4))
	for i := range writes {
		usedCount := modelSourceCount
		for usedCount < modelShardCount && state[usedCount].isTarget {
			usedCount++
		}
		shard, target := c.random.IntN(usedCount), 0
		if source := &state[shard]; shard < modelSourceCount && usedCount < modelShardCount && c.random.IntN(20) == 0 {
			target = usedCount
			state[target] = modelGroup{isTarget: true, truncated: source.truncated, entries: source.entries}
			source.truncated, source.entries = ids.EntryID{}, nil
		}
		writes[i] = c.newRandomWrite(state[shard])
		writes[i].Shard, writes[i].MoveTo = ids.ShardID(shard), ids.ShardID(target)
		writes[i].DeleteMetadata = c.random.IntN(20) == 0
		state[shard].applyWrite(writes[i])
	}
	position := Position(len(c.history))
	c.history = append(c.history, state)
	var done func()
	if c.random.IntN(4) > 0 {
		done = func() { require.GreaterOrEqual(c.t, c.acknowledged, position, "done ran before OnSynced") }
	}
	c.log.Append(done, writes...)
}

func (c *modelChecker) newRandomWrite(group modelGroup) (write Write) {
	random, term := c.random, ids.Term(len(c.history))
	write.Clear = random.IntN(30) == 0
	if random.IntN(10) == 0 {
		write.Metadata = c.newRandomEntry(1, 1, 1+random.IntN(50)).Data[1:]
	}
	if random.IntN(30) == 0 {
		write.Reset = &ids.EntryID{Term: term, Index: ids.Index(random.IntN(50))}
	}
	group.applyWrite(write)
	next := group.getLastEntry().Index + 1
	if random.IntN(5) == 0 {
		next -= ids.Index(random.IntN(len(group.entries) + 1))
	}
	for i := range ids.Index(random.IntN(4)) {
		write.Entries = append(write.Entries, c.newRandomEntry(next+i, term, random.IntN(1<<random.IntN(15))))
	}
	if random.IntN(4) == 0 {
		write.HardState = &HardState{term, ids.ReplicaID(random.IntN(3)), ids.Index(random.Uint64())}
	}
	if random.IntN(4) == 0 {
		group.applyWrite(Write{Entries: write.Entries})
		last := group.getLastEntry().Index
		write.TruncateThrough = last - min(last, ids.Index(random.IntN(6)))
	}
	return write
}

func (c *modelChecker) checkGroups() {
	var expectedShards []ids.ShardID
	for i, expected := range c.history[len(c.history)-1] {
		shard := ids.ShardID(i)
		group := c.log.Group(shard)
		if expected.metadata != nil {
			expectedShards = append(expectedShards, shard)
		}
		require.Equal(c.t, expected.metadata, group.Metadata())
		require.Equal(c.t, expected.hardState, group.HardState())
		require.Equal(c.t, expected.getLastEntry(), group.LastEntry())
		require.True(c.t, slices.Equal(expected.entries, c.readAllEntries(shard)), "entries of shard %d differ", shard)
		term, err := group.Term(uint64(expected.truncated.Index))
		require.NoError(c.t, err)
		require.EqualValues(c.t, expected.truncated.Term, term)
		_, err = group.Entries(uint64(expected.truncated.Index), uint64(expected.truncated.Index)+1, 0)
		require.Same(c.t, raft.ErrCompacted, err)
		_, err = group.Term(uint64(expected.getLastEntry().Index) + 1)
		require.Same(c.t, raft.ErrUnavailable, err)
		if len(expected.entries) > 0 {
			c.checkSuffix(group, expected.entries[c.random.IntN(len(expected.entries)):])
		}
	}
	require.Equal(c.t, expectedShards, c.log.Shards())
}

// checkSuffix checks BytesAfter and the size limit of Entries.
func (c *modelChecker) checkSuffix(group *Group, suffix []plainEntry) {
	maxBytes := c.random.IntN(3 * blockBytes)
	byteCount, fittingCount := 0, 1
	for i, entry := range suffix {
		if byteCount += len(entry.data) + entryOverheadBytes; byteCount <= maxBytes {
			fittingCount = i + 1
		}
	}
	low := suffix[0].id.Index
	require.EqualValues(c.t, byteCount, group.BytesAfter(low-1))
	entries, err := group.Entries(uint64(low), uint64(low)+uint64(len(suffix)), uint64(maxBytes))
	require.NoError(c.t, err)
	require.True(c.t, slices.Equal(suffix[:fittingCount], convertEntries(entries)), "entries from index %d differ", low)
}
