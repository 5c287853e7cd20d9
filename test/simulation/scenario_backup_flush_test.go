package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/node"
)

func TestFlushDoesNotVoidCaptureThatWaitsForOtherShards(t *testing.T) {
	runScenario(t, func(s *scenario) {
		shardKeys := []string{"p00#scripted", leftKey, rightKey}
		for _, key := range shardKeys {
			s.transferLeader(s.FindRoute(key).Shard.Id, s.leader)
		}
		s.RunFor(5 * time.Second)
		// A node saves two shards at a time, so the third waits.
		var backup *Backup
		resumeFirst := s.suspendTask(s.leader, "checkpoint.after", func() { backup, _ = s.leader.StartBackup(time.Millisecond) })
		resumeSecond := s.suspendTask(s.leader, "checkpoint.after", func() {})
		for index := range 10 * len(shardKeys) {
			s.sendOnce(s.leader, NewPut(fmt.Sprint(shardKeys[index%len(shardKeys)], index), strings.Repeat("x", 1<<10)))
		}
		flushCount := s.failpointCounts[s.leader]["flush.ingest.after"]
		s.RunFor(500 * time.Millisecond)
		s.Greater(s.failpointCounts[s.leader]["flush.ingest.after"], flushCount)
		resumeFirst()
		resumeSecond()
		s.waitForBackup(backup)
		s.EqualValues(1, backup.Capture.AttemptCount)
	}, withUniformDisks, func(o *Options) { o.SplitKeys = [][]byte{[]byte("p02#"), []byte(splitKey)} })
}

func TestCaptureLinksFlushedRowsInsteadOfCopyingThem(t *testing.T) {
	runScenario(t, func(s *scenario) {
		value := strings.Repeat("x", 100<<10)
		s.executeThrough(s.leader, NewPut(leftKey, value))
		var captured *pb.CaptureClusterResponse
		s.leader.Call(func(n *node.Node) {
			n.CaptureCluster(func(response *pb.CaptureClusterResponse, _ error) { captured = response })
		})
		s.WaitUntil("the capture is saved", func() bool { return captured != nil })
		shard := captured.Shards[0]
		names, err := s.leader.Disk.List(fmt.Sprint(scenarioLayout.Captures(), "/", captured.CaptureId, "/", shard.Route.Shard.Id))
		s.NoError(err)
		s.NotContains(names, "unflushed-0")
		backup := &Backup{Capture: captured, Records: map[string]*pb.Record{}}
		s.NoError(s.readCapturedShard(s.leader.Node(), backup, shard))
		s.Equal(value, string(backup.Records[leftKey].Value))
	}, withLargeFiles)
}

func TestFlushOfACaptureKeepsRetryResults(t *testing.T) {
	runScenario(t, func(s *scenario) {
		request := NewPut(leftKey, strings.Repeat("x", 100<<10))
		request.Txn.WriteId = s.NewClient().NewWriteID(requestTimeout)
		operation := s.History.Begin(request)
		var lost *pb.Response
		s.leader.Send(request, func(response *pb.Response) { lost = response })
		s.WaitUntil("the write applies", func() bool { return lost != nil })
		backup, _ := s.leader.StartBackup(time.Millisecond)
		s.waitForBackup(backup)

		s.leader.Kill()
		s.leader.Start()
		s.transferLeader(s.FindRoute(leftKey).Shard.Id, s.leader)
		s.Equal(lost.Version, s.retryInDoubt(operation).Version)
	}, withLargeFiles)
}

// throttleDisk makes m's log and table files share bytesPerSecond. As in diskio.Scheduler,
// the log goes first, and table files take turns, a piece at a time, for the rest.
func (s *scenario) throttleDisk(m *Machine, bytesPerSecond int64) (cancel func()) {
	const meanPaddingBytes = 2 << 10 // of a log batch; excluded, because it does not shrink with a scenario's sizes
	process, busyUntil := m.running.process, s.Elapsed()
	transferBytes := func(byteCount int64) {
		busyUntil = max(busyUntil, s.Elapsed()) + time.Duration(byteCount)*time.Second/time.Duration(bytesPerSecond)
		process.Sleep(busyUntil - s.Elapsed())
	}
	logBytes := m.Node().Stats().Log.WrittenBytes
	return s.OnEachFailpoint(m, "", func(_ *Machine, failpoint string) {
		path, isSync := strings.CutPrefix(failpoint, syncPointPrefix)
		if failpoint == "raftlog.after-sync" {
			batchBytes := m.Node().Stats().Log.WrittenBytes - logBytes
			logBytes += batchBytes
			transferBytes(int64(batchBytes) - meanPaddingBytes)
		} else if isSync && (strings.Contains(path, "/ingest-") || strings.Contains(path, "/unflushed-")) {
			info, err := m.Disk.Stat(path)
			s.NoError(err)
			for remaining, pieceBytes := info.Size(), bytesPerSecond/250; remaining > 0; remaining -= pieceBytes {
				transferBytes(min(remaining, pieceBytes))
			}
		}
	})
}

// measureLongestWrite writes value to each shard every 100 ms, one write at a time, and waits for the last.
func (s *scenario) measureLongestWrite(shardCount int, value string, duration time.Duration) (latency time.Duration) {
	end, writerCount := s.Elapsed()+duration, shardCount
	var sendWrite func(index int)
	sendWrite = func(index int) {
		start := s.Elapsed()
		if start >= end {
			writerCount--
			return
		}
		s.leader.Send(NewPut(fmt.Sprintf("q%03d#%d", index, s.Rand().Uint64()), value), func(response *pb.Response) {
			if latency = max(latency, s.Elapsed()-start); response.Failure != nil {
				s.Cluster.Failf("a write failed after %v: %v", s.Elapsed()-start, response.Failure)
			}
			s.After(max(0, start+100*time.Millisecond-s.Elapsed()), func() { sendWrite(index) })
		})
	}
	for index := range shardCount {
		sendWrite(index)
	}
	s.WaitUntil("the writes end", func() bool { return writerCount == 0 })
	return latency
}

// The sizes are a sixteenth of those of a node of 512 MiB that takes 16 MB/s
// of writes. Its disk of 29 MiB/s just sustains them, with their flushes.
func TestCaptureDoesNotSlowWritesOnSimulatedSaturatedDisk(t *testing.T) {
	t.Parallel()
	const scale, shardCount, duration = 16, 16, 10 * time.Second
	// Check must not follow: the monitor sees no entry of a single node.
	s := newScenario(t, *firstSeed, []scenarioOption{withNodeCount(1), withUniformDisks, withNodeOptions(func(o *node.Options) {
		memoryBytes := budget.New(budget.Limits{MemoryBytes: 512 << 20 / scale}).MemoryTableBytes
		o.Storage.MemoryBytes, o.Storage.TableBytes, o.Config.LogFlushBytes = memoryBytes, 0, memoryBytes/3
		o.Log.SegmentBytes, o.Log.CacheBytes = 16<<20/scale, 16<<20/scale
	}), func(o *Options) {
		for index := 1; index < shardCount; index++ {
			o.SplitKeys = append(o.SplitKeys, fmt.Appendf(nil, "q%03d#", index))
		}
	}})
	defer s.throttleDisk(s.leader, 29<<20/scale)()
	value := strings.Repeat("x", 100_000/scale)
	baseline := s.measureLongestWrite(shardCount, value, duration)
	var captured *pb.CaptureClusterResponse
	s.leader.Call(func(n *node.Node) {
		n.CaptureCluster(func(response *pb.CaptureClusterResponse, _ error) { captured = response })
	})
	latency := s.measureLongestWrite(shardCount, value, duration)
	t.Logf("the longest write took %v before the capture, and %v after its start", baseline, latency)
	s.LessOrEqual(latency, max(2*baseline, 500*time.Millisecond))
	s.Len(captured.GetShards(), shardCount, "the capture must end under the load")
}
