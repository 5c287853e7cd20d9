package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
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
