package raftlog

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
)

// BenchmarkOpen replays a million small entries of 16 shards, from the page cache.
func BenchmarkOpen(b *testing.B) {
	const shardCount, entryCount, entryBytes = 16, 1 << 20, 250
	runtime := env.NewSystem()
	defer runtime.Close()
	options, data := Options{FS: vfs.Default, Directory: b.TempDir(), Runtime: runtime}, make([]byte, entryBytes)
	log, err := Open(options)
	require.NoError(b, err)
	for number := range uint64(entryCount) {
		index := number/shardCount + 1
		log.Append(func() {}, Write{
			Shard: ids.ShardID(number % shardCount), Entries: []*raftpb.Entry{newEntry(index, 1, raftpb.EntryNormal, data)},
			HardState: &HardState{Commit: ids.Index(index - 1)},
		})
	}
	require.NoError(b, closeAndWait(log))
	measureOpen := func(b *testing.B) {
		b.SetBytes(entryCount * entryBytes)
		for b.Loop() {
			log, err = Open(options)
			require.NoError(b, err)
			require.NoError(b, closeAndWait(log))
		}
	}
	b.Run("segments", measureOpen)
	log, err = Open(options)
	require.NoError(b, err)
	for log.IndexSegments(0); log.segments.indexCount.Load() > 0; log.IndexSegments(0) {
		time.Sleep(time.Millisecond)
	}
	require.NoError(b, closeAndWait(log))
	b.Run("index files", measureOpen)
}
