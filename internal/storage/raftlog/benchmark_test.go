package raftlog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
)

// BenchmarkAppend appends to one group on the real disk. A "recycling" run
// truncates every 64 MiB, and a "growing" run never does. Rate 0 is unpaced.
func BenchmarkAppend(b *testing.B) {
	for _, mode := range []string{"recycling", "growing"} {
		for _, megabytesPerSecond := range []int{20, 200, 0} {
			for _, entryBytes := range []int{1 << 10, 64 << 10, 1 << 20} {
				b.Run(fmt.Sprintf("%s/rate=%d/entry=%d", mode, megabytesPerSecond, entryBytes), func(b *testing.B) {
					runAppendBenchmark(b, mode == "recycling", megabytesPerSecond, entryBytes)
				})
			}
		}
	}
}

func runAppendBenchmark(b *testing.B, shouldTruncate bool, megabytesPerSecond, entryBytes int) {
	runtime := env.NewSystem()
	defer runtime.Close()
	log, err := Open(Options{FS: vfs.Default, Directory: b.TempDir(), Runtime: runtime})
	require.NoError(b, err)
	data := make([]byte, entryBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)

	var latencies []time.Duration
	var index ids.Index
	truncationInterval := ids.Index(64 << 20 / entryBytes)
	inFlight := make(chan struct{}, 16<<20/entryBytes)
	appendEntry := func() {
		index++
		write := Write{Shard: 1, Entries: []*raftpb.Entry{newEntry(uint64(index), 1, raftpb.EntryNormal, data)}}
		if shouldTruncate && index%truncationInterval == 0 {
			write.TruncateThrough = index - truncationInterval/4
		}
		inFlight <- struct{}{}
		start := time.Now()
		log.Append(func() { latencies = append(latencies, time.Since(start)); <-inFlight }, write)
	}
	waitForSync := func() {
		synced := make(chan struct{})
		log.Append(func() { close(synced) })
		<-synced
	}
	for range 2 * truncationInterval {
		appendEntry()
	}
	waitForSync()
	latencies = nil

	b.SetBytes(int64(entryBytes))
	start, startCPU, startSyncCount, byteCount := time.Now(), getCPUTime(b), log.Stats().SyncDurations.Count, 0
	for ; b.Loop(); byteCount += entryBytes {
		if megabytesPerSecond > 0 {
			time.Sleep(time.Duration(byteCount/megabytesPerSecond)*time.Microsecond - time.Since(start))
		}
		appendEntry()
	}
	waitForSync()
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-us")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-us")
	b.ReportMetric(float64(getCPUTime(b)-startCPU)/float64(time.Since(start)), "cores")
	b.ReportMetric(float64(log.Stats().SyncDurations.Count-startSyncCount)/time.Since(start).Seconds(), "syncs/s")
	require.NoError(b, closeAndWait(log))
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
