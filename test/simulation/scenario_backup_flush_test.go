package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"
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
