package simulation

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/storage/catalog"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

// makeUnreadable returns once failed reads of the shard's tables have stopped its replica on each of machines.
func (s *scenario) makeUnreadable(shardID uint64, machines ...*Machine) (clearErrors func()) {
	clearErrors = s.injectErrors(fmt.Sprintf("^read .*/stores/%d-0/.*sst", shardID), syscall.EIO, machines...)
	s.executeCommandThrough(s.leader, &peerpb.Command{ShardId: shardID, Action: &peerpb.Command_ChecksumId{ChecksumId: 1<<63 | shardID}})
	for _, m := range machines {
		s.WaitUntil("the replica stops", func() bool { return s.findUnavailableReason(m, shardID) != "" })
		s.Contains(s.findUnavailableReason(m, shardID), syscall.EIO.Error())
	}
	return clearErrors
}

// markDamagedWithoutCause edits the catalog of a stopped machine as a release that records no Damage would.
func (s *scenario) markDamagedWithoutCause(m *Machine, shardIDs ...uint64) {
	options := s.newNodeOptions(m).Log
	options.FS, options.Directory, options.Runtime = m.Disk, scenarioLayout.Log(), s.NewProcess("editor")
	log, err := raftlog.Open(options)
	s.NoError(err)
	records, err := catalog.Load(log, ids.MaxClusterVersion)
	s.NoError(err)
	isClosed := false
	records.Update(func() { log.Close(func(error) { isClosed = true }) }, func(batch *catalog.Batch) {
		for _, shardID := range shardIDs {
			batch.Edit(ids.ShardID(shardID), func(record *statepb.Catalog) { record.State = statepb.Catalog_STATE_DAMAGED })
		}
	})
	s.WaitUntil("the log is closed", func() bool { return isClosed })
}

var eachInterruption = map[string]func(*Machine){"none": func(*Machine) {}, "kill": (*Machine).Kill, "reboot": reboot}

func TestStoresThatWereUnreadableOnAllNodesReturnToService(t *testing.T) {
	runScenarios(t, eachInterruption, func(s *scenario, interrupt func(*Machine)) {
		s.put(leftKey, "1")
		clearErrors := s.makeUnreadable(s.parentID, s.Machines...)
		s.RunFor(20 * time.Second)
		clearErrors()
		for _, m := range s.Machines {
			interrupt(m)
		}
		s.startAll()
		s.waitUntilHealthy()
		s.requireValue(leftKey, "1")
	})
}

func TestPendingChildThatWasUnreadableOnAllNodesIsRebuiltFromItsParent(t *testing.T) {
	runScenarios(t, eachInterruption, func(s *scenario, interrupt func(*Machine)) {
		s.put(rightKey+"inherited", "1")
		split := s.splitWithoutFirstFlushes()
		clearWriteErrors := s.failFirstFlush(split.RightId, s.Machines...)
		for _, m := range s.Machines {
			m.stalls = nil
		}
		clearReadErrors := s.makeUnreadable(split.RightId, s.Machines...)
		s.RunFor(20 * time.Second)
		clearReadErrors()
		clearWriteErrors()
		for _, m := range s.Machines {
			interrupt(m)
		}
		s.startAll()
		s.waitForParentDeletion(s.Machines...)
		s.requireValue(rightKey+"inherited", "1")
		s.requireValue(rightKey, "1")
	})
}

func TestStoresThatAnEarlierReleaseMarkedReturnToService(t *testing.T) {
	runScenarios(t, map[string]func(*scenario) []uint64{
		"before a split": func(s *scenario) []uint64 {
			s.put(rightKey, "1")
			return []uint64{s.parentID}
		},
		"with pending children": func(s *scenario) []uint64 {
			split := s.killAllBeforeFirstFlushes()
			return []uint64{s.parentID, split.LeftId, split.RightId}
		},
		"after a split": func(s *scenario) []uint64 {
			split := s.completeSplit()
			s.waitForParentDeletion(s.Machines...)
			s.put(rightKey, "1")
			return []uint64{split.RightId}
		},
	}, func(s *scenario, prepareShards func(*scenario) []uint64) {
		shardIDs := prepareShards(s)
		for _, m := range s.Machines {
			m.Kill()
		}
		for _, m := range s.Machines {
			s.markDamagedWithoutCause(m, shardIDs...)
		}
		s.startAll()
		s.waitUntilHealthy()
		s.requireValue(rightKey, "1")
	})
}

// The earlier release may have found that the child differs from its parent.
func TestOnlyChildThatAnEarlierReleaseMarkedWaitsForSnapshot(t *testing.T) {
	runScenario(t, func(s *scenario) {
		split := s.completeSplit()
		s.waitForParentDeletion(s.Machines...)
		s.follower.Kill()
		s.markDamagedWithoutCause(s.follower, split.RightId)
		s.Network.Drop(isSnapshot)
		s.follower.Start()
		s.RunFor(20 * time.Second)
		s.NotEmpty(s.findUnavailableReason(s.follower, split.RightId))
	})
}

func TestStoreWhoseLogWasReleasedWaitsForSnapshot(t *testing.T) {
	runScenario(t, func(s *scenario) {
		getFirstIndex := func() uint64 {
			index, _ := s.openLogCopy(s.follower).Group(ids.ShardID(s.parentID)).FirstIndex()
			return index
		}
		for range 16 {
			s.executeOnce(s.leader, NewPut(leftKey, string(make([]byte, 64<<10))))
		}
		firstIndex := getFirstIndex()
		s.Network.Drop(isSnapshot)
		clearErrors := s.makeUnreadable(s.parentID, s.follower)
		s.follower.FillDisk(768 << 20) // less than twice the reserve
		s.RunFor(5 * time.Second)
		s.Greater(getFirstIndex(), firstIndex+10)
		clearErrors()
		s.RunFor(20 * time.Second)
		s.Contains(s.findUnavailableReason(s.follower, s.parentID), "does not fit the log")
	}, withLargeTables, withNodeOptions(func(options *node.Options) { options.Config.LogRetainBytes = 2 << 20 }))
}

func TestUnreadableStoreDoesNotStopStartOfItsNode(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.follower.Kill()
		s.injectErrors("^read "+s.listStores(s.follower, s.parentID)[0]+"/", syscall.EIO, s.follower)
		s.follower.Start()
		s.waitForFailpoint(s.follower, "snapshot.install.after")
	})
}

func TestReinstatedParentDoesNotAppointOldCopyAgain(t *testing.T) {
	runScenarios(t, map[string]bool{"current copy": false, "old copy": true}, func(s *scenario, changesCopies bool) {
		s.follower = s.ListFollowers(splitKey)[0]
		s.other = s.follower
		s.installReleases(ids.MaxClusterVersion, s.follower)
		startOriginal := s.migrateLeader()
		split, endFaults := s.damageParentAtCutover()
		s.put(leftKey, "1")
		s.put(rightKey, "1")
		s.Equal(statepb.Catalog_STATE_DAMAGED, s.readCatalogState(s.follower, s.parentID))

		s.follower.Kill()
		s.Network.Isolate(s.follower)
		if changesCopies {
			startOriginal()
		}
		endFaults()
		s.follower.Start()
		s.RunFor(2 * time.Second)
		s.Equal(statepb.Catalog_STATE_ACTIVE, s.readCatalogState(s.follower, s.parentID))
		s.Network.Heal()
		s.RunFor(5 * time.Second)
		s.requireValuesOnEachMachine(split)
	}, withFirstClusterVersion, withNodeCount(2))
}

// damageParentAtCutover restarts s.follower with the commit entry in its log, and the parent's store unreadable.
func (s *scenario) damageParentAtCutover() (_ *pb.Split, endFaults func()) {
	split, release := s.prepareSplit()
	// s.follower stores the commit entry, but does not learn of its commit.
	isDelivered := false
	parentMessages := s.Network.Drop(matchShards(s.parentID).from(s.leader).and(func(p *Packet) bool {
		isDropped := isDelivered
		isDelivered = isDelivered || isCommitEntry(p)
		return isDropped
	}))
	release()
	s.waitForFailpoint(s.leader, "cutover.record.after")
	s.follower.Kill()
	clearErrors := s.injectErrors(fmt.Sprintf("^read .*/stores/%d-0/", s.parentID), syscall.EIO, s.follower)
	s.follower.Start()
	return split, func() { clearErrors(); parentMessages.Release() }
}

func TestReinstatedParentAcceptsSnapshotOfSecondChild(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.follower = s.ListFollowers(splitKey)[0]
		s.other = s.follower
		s.installReleases(ids.MaxClusterVersion, s.follower)
		s.transferLeader(s.parentID, s.leader)
		split, endFaults := s.damageParentAtCutover()
		offers := s.Network.Drop(func(p *Packet) bool { return p.Message.Snapshot.GetOffer().GetShard().GetId() == split.RightId })
		s.put(leftKey, "1")
		s.follower.Kill()
		s.Network.Isolate(s.follower)
		endFaults()
		s.follower.Start()
		s.RunFor(2 * time.Second)
		campaigns := s.Network.Drop(matchShards(s.parentID).from(s.leader).and(func(p *Packet) bool {
			return raftpb.MessageType(p.Message.Replica.GetRaft().GetType()) == raftpb.MsgPreVote
		}))
		s.Network.Heal()
		s.waitForLeader(s.parentID, s.follower)
		campaigns.Release()
		offers.Release()
		s.put(rightKey, "1")
		s.requireValuesOnEachMachine(split)
	}, withFirstClusterVersion, withNodeCount(2))
}
