package archiver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/archive"
)

func TestFollowerLetsLeaderUploadFirst(t *testing.T) {
	for name, test := range map[string]struct {
		step
		isUploaded bool
	}{
		"silent leader":      {step{now: time.Minute}, true},
		"after an outage":    {step{now: time.Hour, openTime: time.Hour - time.Second}, false},
		"slow store":         {step{now: time.Minute, isStoreSlow: true}, false},
		"long on slow store": {step{now: time.Hour, isStoreSlow: true}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			store := &hookedStore{}
			follower := newFakeNode(t, store)
			follower.appendEntries(3)
			test.Log = Log{Shard: &pb.Shard{Id: testShard}, Position: &pb.ArchivePosition{}, Through: 3, Entries: follower.log}
			test.archive, test.maxSegmentBytes = &archive.Archive{Store: store}, maxSegmentBytes
			require.NoError(t, test.run(t.Context()))
			require.Equal(t, test.isUploaded, len(store.ListObjects("log/")) > 0, name)
		})
	}
}

// On an idle shard, a follower that has taken over uploads each position entry before the leader's next regular step.
func TestLeaderOfIdleShardTakesUploadsBackFromFollower(t *testing.T) {
	for phase := TickInterval; phase <= uploadInterval; phase += TickInterval {
		synctest.Test(t, func(t *testing.T) {
			original, store := startArchivedNode(t)
			leader, follower := original.cloneNode(t, store), uploader{filledIndex: ids.Index(original.position.Index)}
			leader.baseIntervalSeconds = 10
			files := &archive.Archive{Store: store, ClusterID: testClusterID}
			runFollowerStep := func() (hasUploaded bool) {
				next := &step{uploader: follower, archive: files, now: leader.Runtime.Elapsed() + time.Minute, maxSegmentBytes: maxSegmentBytes}
				next.Log = Log{Shard: &pb.Shard{Id: testShard}, Position: leader.position, Through: ids.Index(leader.getLastIndex()), Entries: leader.log}
				require.NoError(t, next.run(t.Context()))
				follower = next.uploader
				return next.uploadedBytes > 0
			}
			require.True(t, runFollowerStep())
			leader.runFor(phase)
			start := leader.Runtime.Now()
			for index := range 15 {
				require.False(t, runFollowerStep() && index > 5, "the follower still uploads, with phase %v", phase)
				leader.runFor(uploadInterval)
			}
			require.Greater(t, leader.position.BaseTimeMicros, int64(start))
			require.True(t, leader.session.shards[testShard].isLineageComplete())
		})
	}
}
