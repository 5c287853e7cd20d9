package simulation

import (
	"testing"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node"
)

func TestLaggingVoterYieldsItsSpaceToSnapshotThatBarelyFits(t *testing.T) {
	const reserveBytes = 256 << 10
	runScenario(t, func(s *scenario) {
		s.putDocuments()
		s.RunFor(15 * time.Second) // An idle replica flushes.
		s.Network.Isolate(s.follower)
		shard := ids.ShardID(s.parentID)
		nextIndex := uint64(s.openLogCopy(s.follower).Group(shard).LastEntry().Index) + 1
		for firstIndex := uint64(0); firstIndex <= nextIndex; firstIndex, _ = s.openLogCopy(s.leader).Group(shard).FirstIndex() {
			s.putRows(8)
			s.RunFor(2 * time.Second)
		}
		// The free space is less than an eighth of the store.
		defer s.follower.FillDisk(reserveBytes * 7 / 8)()
		s.RunFor(time.Second)
		s.Network.Heal()
		s.WaitUntil("the store is deleted", func() bool { return len(s.listStores(s.follower, s.parentID)) == 0 })
	}, withShortLog, withNodeOptions(func(options *node.Options) { options.Config.DiskReserveBytes = reserveBytes }))
}

func TestNodeReportsRefusedSnapshotUntilItHasSpace(t *testing.T) {
	runScenario(t, func(s *scenario) {
		freeSpace := s.follower.FillDisk(exhaustedDiskBytes)
		s.RunFor(time.Second)
		s.put(leftKey, "1")
		s.RunFor(15 * time.Second)
		s.Contains(s.findUnavailableReason(s.follower, s.parentID), "the snapshot needs")
		freeSpace()
		s.RunFor(2 * time.Second)
		s.Empty(s.findUnavailableReason(s.follower, s.parentID))
	})
}
