package simulation

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// With the default reserve, no snapshot fits in noSnapshotDiskBytes.
const noSnapshotDiskBytes = 8 << 20

// requireParentDeletionAfterConfirmation checks that s.follower deletes the parent, but not before the leader of childID has confirmed.
func (s *scenario) requireParentDeletionAfterConfirmation(childID uint64) {
	replies := s.Network.Drop(matchShards(childID).and(func(p *Packet) bool { return p.Message.Replica.GetRecoveryReply().GetConfirmedLeader() }))
	s.waitForInterception(replies)
	s.RunFor(8 * time.Second)
	s.NotEmpty(s.listStores(s.follower, s.parentID))
	replies.Release()
	s.waitForParentDeletion(s.follower)
}

func TestDamagedParentYieldsItsSpaceToSnapshotsOfDescendants(t *testing.T) {
	runScenarios(t, map[string]func(*scenario) uint64{
		"children":      func(s *scenario) uint64 { return s.completeSplit().RightId },
		"grandchildren": func(s *scenario) uint64 { return s.splitRightChildren()[2].RightId },
	}, func(s *scenario, splitParent func(*scenario) uint64) {
		s.follower.Stall("flush.write.before")
		childID := splitParent(s)
		s.RunFor(time.Second)
		s.follower.Kill()
		s.follower.stalls = nil
		defer s.follower.FillDisk(noSnapshotDiskBytes)()
		s.startWithUnreadableParent()
		s.requireParentDeletionAfterConfirmation(childID)
	})
}

func TestDamagedChildQueriesLeaderThatItsRecordDoesNotList(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.follower.Stall("flush.write.before")
		split := s.completeSplit()
		s.RunFor(time.Second)
		s.follower.Kill()
		s.follower.stalls = nil
		offers := s.Network.Drop(func(p *Packet) bool { return isSnapshot(p) && p.To == s.follower })
		defer s.follower.FillDisk(noSnapshotDiskBytes)()
		s.startWithUnreadableParent()
		s.moveReplica(split.RightId, s.other, s.spare)
		s.transferLeader(split.RightId, s.spare)
		offers.Release()
		s.requireParentDeletionAfterConfirmation(split.RightId)
	}, withNodeCount(4))
}

func TestFullDisksKeepParentOfChildThatIsUnreadableOnAllNodes(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.put(rightKey+"inherited", "1")
		split := s.splitWithoutFirstFlushes()
		s.failFlushes(split.RightId, s.Machines...)
		for _, m := range s.Machines {
			m.stalls = nil
			defer m.FillDisk(noSnapshotDiskBytes + smallReserveBytes)()
		}
		s.makeUnreadable(split.RightId, s.Machines...)
		for _, m := range s.Machines {
			m.FillDisk(noSnapshotDiskBytes)
		}
		s.RunFor(30 * time.Second)
		for _, m := range s.Machines {
			s.NotEmpty(s.listStores(m, s.parentID))
			m.Disk.OnAccess = nil
		}
	})
}

func (s *scenario) putDocuments() {
	for index := range largeRowCount / 2 {
		s.put(fmt.Sprint("document", index, "#"), strings.Repeat("x", largeRowBytes))
	}
}

// splitWithoutSpaceForFlush makes a copy cut, whose children link no file of the parent. On machines, the right child cannot flush.
func (s *scenario) splitWithoutSpaceForFlush(machines ...*Machine) (rightID uint64, freeSpace func()) {
	s.putDocuments()
	releaseFlushes := s.stallEachMachine("child.first-flush.before")
	split := s.Split(splitKey, pb.Cut_CUT_COPY)
	s.waitForChildren(split)
	s.RunFor(time.Second)
	freeSpace = s.denySpaceForFlush(split.RightId, machines...)
	releaseFlushes()
	return split.RightId, freeSpace
}

func TestChildThatCannotFlushYieldsSpaceOfItsParent(t *testing.T) {
	runScenario(t, func(s *scenario) {
		rightID, freeSpace := s.splitWithoutSpaceForFlush(s.follower)
		defer freeSpace()
		s.requireParentDeletionAfterConfirmation(rightID)
	})
}

func TestChildThatCannotFlushOnAnyNodeKeepsRunning(t *testing.T) {
	runScenario(t, func(s *scenario) {
		rightID, freeSpace := s.splitWithoutSpaceForFlush(s.Machines...)
		defer freeSpace()
		s.RunFor(30 * time.Second)
		for _, m := range s.Machines {
			s.Equal(statepb.Catalog_STATE_PENDING, s.readCatalogState(m, rightID))
			s.Zero(s.failpointCounts[m]["destroy.record.before"])
		}
	})
}

func TestChildThatCannotFlushStopsOnlyOnceItsSiblingIsDeleted(t *testing.T) {
	runScenario(t, func(s *scenario) {
		releaseFlushes := s.stallEachMachine("child.first-flush.before")
		s.putRows(12)
		split := s.completeSplit()
		s.RunFor(time.Second)
		defer s.denySpaceForFlush(split.RightId, s.follower)()
		s.denySpaceForFlush(split.LeftId, s.follower)
		releaseFlushes()
		s.RunFor(30 * time.Second)
		s.Zero(s.failpointCounts[s.follower]["destroy.record.before"])

		s.follower.FillDisk(exhaustedDiskBytes) // It must take the entry that starts the read.
		offers := s.Network.Drop(isSnapshot)
		s.makeUnreadable(split.LeftId, s.follower)
		s.follower.FillDisk(noSnapshotDiskBytes)
		s.RunFor(time.Second)
		offers.Release()
		s.requireParentDeletionAfterConfirmation(split.RightId)
	})
}

// denySpaceForFlush fills the disks of machines, and fails the shard's flushes there with ENOSPC.
func (s *scenario) denySpaceForFlush(shardID uint64, machines ...*Machine) (freeSpace func()) {
	s.injectErrors(fmt.Sprintf("^create .*/%d-0/ingest-", shardID), syscall.ENOSPC, machines...)
	var releases []func()
	for _, m := range machines {
		releases = append(releases, m.FillDisk(noSnapshotDiskBytes))
	}
	return func() {
		for index, m := range machines {
			m.Disk.OnAccess = nil
			releases[index]()
		}
	}
}

func TestPendingChildYieldsItsSpaceToSmallerSnapshot(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putDocuments()
		s.RunFor(15 * time.Second) // An idle replica flushes.
		defer s.follower.Stall("child.first-flush.before")()
		split := s.completeSplit()
		s.RunFor(time.Second)
		defer s.follower.FillDisk(smallReserveBytes/32 + largeRowBytes)()
		s.RunFor(time.Second)
		s.put(leftKey, "1")
		for index := range largeRowCount * 3 / 8 {
			s.executeThrough(s.leader, newDelete(fmt.Sprint("document", index, "#")))
		}
		s.Equal(statepb.Catalog_STATE_PENDING, s.readCatalogState(s.follower, split.LeftId))
		s.WaitUntil("the store is deleted", func() bool { return len(s.listStores(s.follower, split.LeftId)) == 0 })
	}, withNodeOptions(withSmallReserve))
}
