package archiver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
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
