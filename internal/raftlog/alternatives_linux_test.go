package raftlog

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pebblerecord "github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// BenchmarkAlternatives writes and syncs one batch at a time to one file.
// Run it with -benchtime 1x.
func BenchmarkAlternatives(b *testing.B) {
	for _, background := range []bool{false, true} {
		for _, size := range []int{4 << 10, 64 << 10, 1 << 20} {
			for _, mode := range []string{"append", "fallocate", "recycle", "append-direct", "recycle-direct", "recycle-pebble"} {
				b.Run(fmt.Sprintf("background=%v/size=%d/%s", background, size, mode), func(b *testing.B) {
					runAlternative(b, background, size, mode)
				})
			}
		}
	}
}

func runAlternative(b *testing.B, background bool, size int, mode string) {
	directory := b.TempDir()
	count := min(1000, (64<<20)/size)
	data, _ := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	source := slices.Clone(data)
	file, err := vfs.Default.OpenReadWrite(filepath.Join(directory, "log"), "")
	require.NoError(b, err)
	if strings.HasSuffix(mode, "direct") {
		_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
		require.NoError(b, err)
	}
	if mode == "fallocate" {
		require.NoError(b, file.Preallocate(0, int64(count*size)))
	}
	if strings.HasPrefix(mode, "recycle") {
		for i := range count + count/50 + 1 {
			_, _ = file.WriteAt(data, int64(i*size))
		}
	}
	require.NoError(b, file.Sync())
	var stop atomic.Bool
	var group sync.WaitGroup
	if background {
		group.Go(func() {
			for !stop.Load() {
				table, _ := vfs.Default.Create(filepath.Join(directory, "table"), "")
				table = vfs.NewSyncingFile(table, vfs.SyncingFileOptions{BytesPerSync: 512 << 10})
				chunk := make([]byte, 256<<10)
				for range 32 {
					_, _ = table.Write(chunk)
					time.Sleep(time.Millisecond)
				}
				_ = table.Sync()
				_ = table.Close()
				_ = os.Remove(filepath.Join(directory, "table"))
			}
		})
	}
	var writer *pebblerecord.LogWriter
	if mode == "recycle-pebble" {
		writer = pebblerecord.NewLogWriter(file, 1, pebblerecord.LogWriterConfig{WriteWALSyncOffsets: func() bool { return true }})
	}
	getCPU := func() time.Duration {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	var latencies []time.Duration
	cpu := getCPU()
	for i := range count {
		start := time.Now()
		copy(data, source)
		if writer != nil {
			var synced sync.WaitGroup
			synced.Add(1)
			_, _ = writer.SyncRecord(data, &synced, &err)
			synced.Wait()
		} else {
			computeChecksum(data)
			computeChecksum(data)
			if _, err = file.WriteAt(data, int64(i*size)); err == nil {
				err = file.SyncData()
			}
		}
		require.NoError(b, err)
		latencies = append(latencies, time.Since(start))
	}
	cpu = getCPU() - cpu
	stop.Store(true)
	group.Wait()
	if writer != nil {
		_ = writer.Close()
	} else {
		_ = file.Close()
	}
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[count/2].Microseconds()), "p50-us")
	b.ReportMetric(float64(latencies[count*99/100].Microseconds()), "p99-us")
	b.ReportMetric(float64(cpu.Microseconds())/float64(count), "cpu-us")
}
