package simulation

import (
	"fmt"
	"slices"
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

// installReleases restarts machines one at a time. Automation is frozen, so the cluster version stays.
func (s *scenario) installReleases(version ids.ClusterVersion, machines ...*Machine) {
	for _, m := range machines {
		m.InstallRelease(version)
		s.waitForRecovery(m, uint64(ids.SystemShard))
		s.waitForRecovery(m, s.parentID)
	}
	s.transferLeader(s.parentID, s.leader)
}

func (s *scenario) raiseClusterVersion() {
	s.SetAutomation(true)
	for _, m := range s.Machines {
		s.WaitUntil("every node uses the new version", func() bool { return isUpgraded(m) })
	}
	s.SetAutomation(false)
}

// overwriteDiskEpoch stores epoch as a release of version 1 does after a reboot. It leaves m stopped.
func (s *scenario) overwriteDiskEpoch(m *Machine, epoch uint64) {
	reboot(m)
	s.editIdentity(m, ids.ClusterVersion1, func(identity *statepb.Identity) { identity.DiskEpoch = epoch })
}

// editIdentity changes the identity on the disk of m, which must be stopped and readable at version.
func (s *scenario) editIdentity(m *Machine, version ids.ClusterVersion, edit func(*statepb.Identity)) {
	options := s.newNodeOptions(m).Log
	options.FS, options.Directory, options.Runtime = m.Disk, scenarioLayout.Log(), s.NewProcess("earlier release")
	log, err := raftlog.Open(options)
	s.NoError(err)
	records, err := catalog.Load(log, version)
	s.NoError(err)
	isClosed := false
	records.Update(func() { log.Close(func(error) { isClosed = true }) }, func(batch *catalog.Batch) {
		batch.EditIdentity(edit)
	})
	s.WaitUntil("the log is closed", func() bool { return isClosed })
}

func TestEarlierReleaseOnPreUpgradeCopyElectsNoLeader(t *testing.T) {
	runScenarios(t, map[string]bool{"version 1": false, "version 2": true}, func(s *scenario, isVersionRaised bool) {
		returnToOriginal := s.follower.Migrate()
		s.follower.Start()
		s.installReleases(ids.MaxClusterVersion, s.Machines...)
		if isVersionRaised {
			s.raiseClusterVersion()
		}
		s.Network.Isolate(s.other)
		s.executeThrough(s.leader, NewPut(leftKey, "1"))
		s.leader.Kill()

		// The earlier release ignores the directory's version, and its own detector confirms the copy.
		s.Network.Drop(func(packet *Packet) bool {
			return packet.Message.Directory != nil && packet.To.MaxClusterVersion == ids.ClusterVersion1
		})
		returnToOriginal()
		s.follower.InstallRelease(ids.ClusterVersion1)
		s.follower.Start()
		s.RunFor(100 * time.Millisecond)
		s.follower.Call(func(n *node.Node) { n.ConfirmDisk() })
		s.waitForRecovery(s.follower, s.parentID)
		s.Network.Heal()

		read := s.NewClient().Submit(NewGet(leftKey))
		s.requireUndecided(read, 5*time.Second)
		if !isVersionRaised {
			s.Contains(s.findUnavailableReason(s.other, s.parentID), "has returned to an earlier release")
		}
		s.follower.InstallRelease(ids.MaxClusterVersion)
		s.leader.Start()
		s.Equal("1", string(s.waitForResponse(read).Records[0].Value))
	}, withFirstClusterVersion)
}

// changeCopiesOfEarlierRelease has a copy of s.follower's disk acknowledge a write that s.other misses, and starts the original.
func (s *scenario) changeCopiesOfEarlierRelease() {
	returnToOriginal := s.follower.Migrate()
	s.follower.Start()
	s.waitForRecovery(s.follower, s.parentID)
	s.loseWriteOfFollower(s.other, returnToOriginal)
	s.RunFor(100 * time.Millisecond)
	s.follower.Call(func(n *node.Node) { n.ConfirmDisk() }) // as the detector of 7744f2b does
}

func TestEarlierReleaseThatChangesCopiesElectsNoLeader(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.installReleases(ids.MaxClusterVersion, s.leader, s.other)
		s.changeCopiesOfEarlierRelease()
		s.requireReadWaitsForLeader(s.other)
	}, withFirstClusterVersion)
}

func TestChildFromSnapshotInheritsGuardAgainstEarlierRelease(t *testing.T) {
	runScenarios(t, map[string]bool{"confirmed process": false, "old copy": true}, func(s *scenario, changesCopies bool) {
		s.installReleases(ids.MaxClusterVersion, s.other)
		s.RunFor(time.Second)
		s.Network.Isolate(s.other)
		s.completeSplit()
		s.waitForParentDeletion(s.leader, s.follower)
		if !changesCopies {
			s.leader.Kill()
			s.Network.Heal()
			s.put(leftKey, "1")
			return
		}
		returnToOriginal := s.follower.Migrate()
		s.follower.Start()
		s.RunFor(time.Second)
		s.follower.Call(func(n *node.Node) { n.ConfirmDisk() }) // The isolated voter cannot answer.
		s.loseWriteOfFollower(s.other, returnToOriginal)
		s.RunFor(100 * time.Millisecond)
		s.follower.Call(func(n *node.Node) { n.ConfirmDisk() }) // as the detector of 7744f2b does
		s.WaitUntil("a snapshot creates the child", func() bool { return s.countSnapshots(s.other) > 0 })
		s.requireReadWaitsForLeader(s.other)
	}, withFirstClusterVersion)
}

// migrateLeader lets a copy of s.leader's disk lead the parent. startOriginal leaves the original running and isolated.
func (s *scenario) migrateLeader() (startOriginal func()) {
	returnToOriginal := s.leader.Migrate()
	s.leader.Start()
	s.waitForRecovery(s.leader, s.parentID)
	s.RunFor(time.Second)
	s.transferLeader(s.parentID, s.leader)
	return func() {
		returnToOriginal()
		s.Network.Isolate(s.leader)
		s.leader.Start()
		s.RunFor(100 * time.Millisecond)
		s.leader.Call(func(n *node.Node) { n.ConfirmDisk() }) // as the detector of 7744f2b does
	}
}

// requireValuesOnEachMachine reads "1" from both children of split, with each machine as their leader.
func (s *scenario) requireValuesOnEachMachine(split *pb.Split) {
	for _, m := range s.Machines {
		for _, child := range split.ListChildIDs() {
			s.transferLeader(uint64(child), m)
		}
		s.requireValue(leftKey, "1")
		s.requireValue(rightKey, "1")
	}
}

func TestOldCopyOfEarlierReleaseIsNotAppointedAgain(t *testing.T) {
	runScenarios(t, map[string]bool{"log comparison": false, "recovery": true}, func(s *scenario, restartsFollower bool) {
		s.installReleases(ids.MaxClusterVersion, s.follower, s.other)
		startOriginal := s.migrateLeader()
		s.Network.Isolate(s.other)
		split := s.completeSplit()
		s.executeThrough(s.leader, NewPut(leftKey, "1"))
		s.executeThrough(s.leader, NewPut(rightKey, "1"))

		startOriginal()
		s.Network.Heal()
		s.Network.Isolate(s.other)
		s.RunFor(5 * time.Second)
		if restartsFollower {
			s.follower.InstallRelease(ids.MaxClusterVersion)
		}
		s.Network.Heal()
		s.RunFor(5 * time.Second)
		s.requireValuesOnEachMachine(split)
	}, withFirstClusterVersion)
}

func TestLeaderWithholdsCutoverThatItDoesNotKnowToBeCommitted(t *testing.T) {
	runScenarios(t, map[string]bool{"log comparison": false, "recovery": true}, func(s *scenario, restartsOther bool) {
		s.installReleases(ids.MaxClusterVersion, s.follower, s.other)
		startOriginal := s.migrateLeader()
		split, release := s.prepareSplit()
		release()
		s.waitForCommitIndex()
		s.Network.Isolate(s.other)
		s.waitForChildren(split)
		s.executeThrough(s.leader, NewPut(leftKey, "1"))
		s.executeThrough(s.leader, NewPut(rightKey, "1"))

		raftMessages := s.Network.Drop(matchShards(s.parentID, split.LeftId, split.RightId).from(s.follower).and(isRaftMessage))
		startOriginal()
		s.Network.Heal()
		if restartsOther {
			s.other.InstallRelease(ids.MaxClusterVersion)
		}
		s.RunFor(5 * time.Second)
		s.follower.InstallRelease(ids.MaxClusterVersion)
		raftMessages.Release()
		s.RunFor(5 * time.Second)
		s.requireValuesOnEachMachine(split)
	}, withFirstClusterVersion)
}

func TestOldCopyIsNotAppointedBesideChildrenFromSnapshots(t *testing.T) {
	t.Parallel()
	for _, voterCount := range []int{2, 3} {
		t.Run(fmt.Sprint(voterCount, " voters"), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				followers := s.ListFollowers(splitKey)
				s.follower, s.other = followers[0], followers[len(followers)-1]
				s.installReleases(ids.MaxClusterVersion, followers...)
				startOriginal := s.migrateLeader()
				split, release := s.prepareSplit()
				// Only s.other stores the commit entry, and no upgraded node applies it.
				isDelivered := false
				parentMessages := s.Network.Drop(matchShards(s.parentID).from(s.leader).and(func(p *Packet) bool {
					isDropped := isDelivered || isCommitEntry(p) && p.To != s.other
					isDelivered = isDelivered || isCommitEntry(p) && p.To == s.other
					return isDropped
				}))
				release()
				s.waitForFailpoint(s.leader, "cutover.record.after")
				if s.other != s.follower {
					s.other.Kill()
				}
				s.RunFor(4 * time.Second)
				write := s.sendOnce(s.leader, NewPut(leftKey, "1"))
				s.RunFor(50 * time.Millisecond)

				startOriginal()
				if s.countSnapshots(s.follower) == 0 { // No replica has stored an entry of the children.
					delete(s.monitor.shards, ids.ShardID(split.LeftId))
					delete(s.monitor.shards, ids.ShardID(split.RightId))
				}
				parentMessages.Release()
				s.Network.Heal()
				s.other.Start()
				s.RunFor(5 * time.Second)
				if !write.IsApplied() {
					s.put(leftKey, "1")
				}
				s.put(rightKey, "1")
				s.requireValuesOnEachMachine(split)
			}, withFirstClusterVersion, withNodeCount(voterCount))
		})
	}
}

func TestCutoverCommitsAfterPowerLossOfMajorityOfEarlierRelease(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.installReleases(ids.MaxClusterVersion, s.leader)
		split, release := s.prepareSplit()
		release()
		s.waitForCommitIndex()
		reboot(s.follower)
		reboot(s.other)
		s.RunFor(2 * time.Second)
		s.startAll()
		s.waitForChildren(split)
		s.put(leftKey, "1")
	}, withFirstClusterVersion)
}

func TestCutoverThatFollowsLogComparisonCommitsWithEarlierRelease(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.installReleases(ids.MaxClusterVersion, s.leader, s.other)
		split, release := s.prepareSplit()
		s.Network.Drop(matchShards(s.parentID).from(s.other).and(isRaftMessage))
		preVotes := s.dropRaftMessages(s.follower, raftpb.MsgPreVote)
		s.follower.InstallRelease(ids.ClusterVersion1)
		// The election ends just after a query of the guard, so the cutover precedes the guard's next entry.
		votes := s.Network.Hold(matchShards(s.parentID).ofType(raftpb.MsgVoteResp))
		s.WaitUntil("the follower votes", func() bool { return len(votes.Packets) > 0 })
		s.packets = nil
		s.waitForPacket("the guard sends a query", matchShards(s.parentID).from(s.leader).and(func(p *Packet) bool {
			return p.Message.Replica.RecoveryQuery != nil
		}))
		s.other.Kill()
		votes.Release()
		release()
		s.waitForFailpoint(s.leader, "cutover.record.after")
		preVotes.Release()
		s.other.Start()
		s.waitForChildren(split)
	}, withFirstClusterVersion)
}

func TestParkedEntriesOfNewerCopyDoNotReachChild(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.follower = s.ListFollowers(splitKey)[0]
		s.other = s.follower
		s.installReleases(ids.MaxClusterVersion, s.follower)
		startOriginal := s.migrateLeader()
		split, release := s.prepareSplit()
		release()
		commitIndex := s.waitForCommitIndex()
		parentMessages := s.Network.Drop(matchShards(s.parentID).to(s.follower))
		s.Network.Drop(isSnapshot)
		s.RunFor(20 * time.Millisecond)
		s.sendOnce(s.leader, NewPut(leftKey, "1"))
		s.sendOnce(s.leader, NewPut(rightKey, "1"))
		s.RunFor(20 * time.Millisecond)
		s.True(slices.ContainsFunc(s.packets, matchChildren(split).and(func(p *Packet) bool {
			return slices.ContainsFunc(p.Message.Replica.Raft.GetEntries(), func(entry *peerpb.Entry) bool { return entry.Index > commitIndex+1 })
		})))

		startOriginal()
		// No replica has stored an entry of the children, so their first term may be led again.
		delete(s.monitor.shards, ids.ShardID(split.LeftId))
		delete(s.monitor.shards, ids.ShardID(split.RightId))
		parentMessages.Release()
		s.Network.Heal()
		s.waitForChildren(split)
		s.put(leftKey, "1")
		s.put(rightKey, "1")
		s.requireValuesOnEachMachine(split)
	}, withFirstClusterVersion, withNodeCount(2), withUniformDisks)
}

func TestVoterThatMissedEndOfJointConsensusDoesNotCountOldCopy(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.other, s.follower = s.ListFollowers(splitKey)[0], s.AddMachine()
		s.follower.InstallRelease(ids.MaxClusterVersion)
		s.follower.Start()
		s.installReleases(ids.MaxClusterVersion, s.other)
		startOriginal := s.migrateLeader()
		// s.other stores the third change, which leaves joint consensus, but does not learn of its commit.
		changeIndexes := map[uint64]bool{}
		laterMessages := s.Network.Drop(matchShards(s.parentID).to(s.other).and(func(p *Packet) bool {
			if len(changeIndexes) == 3 {
				return true
			}
			for _, entry := range p.Message.Replica.Raft.GetEntries() {
				if isConfigurationChange(entry) {
					changeIndexes[entry.Index] = true
				}
			}
			return false
		}))
		s.moveReplica(s.parentID, &Machine{}, s.follower)
		s.executeThrough(s.leader, NewPut(leftKey, "1"))
		s.follower.Kill()
		startOriginal()
		laterMessages.Release()
		s.Network.Heal()
		s.requireReadWaitsForLeader(s.other)
	}, withFirstClusterVersion, withNodeCount(2))
}

func TestRecoveringMajorityCatchesUpFromEarlierRelease(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.installReleases(ids.MaxClusterVersion, s.Machines...)
		s.installReleases(ids.ClusterVersion1, s.leader)
		// Their recovery queries make the leader append entries that no other replica has.
		s.follower.InstallRelease(ids.MaxClusterVersion)
		s.other.InstallRelease(ids.MaxClusterVersion)
		s.put(leftKey, "1")
	}, withFirstClusterVersion)
}

func TestFirstUpgradedNodeWithLongestLogIsElectedAfterPowerLoss(t *testing.T) {
	runScenarios(t, map[string]bool{"two nodes": false, "all nodes": true}, func(s *scenario, rebootsLeader bool) {
		s.installReleases(ids.MaxClusterVersion, s.leader)
		s.put(leftKey, "1")
		s.Network.Isolate(s.leader)
		s.sendOnce(s.leader, NewPut(rightKey, "1"))
		s.RunFor(50 * time.Millisecond)
		reboot(s.follower)
		reboot(s.other)
		if rebootsLeader {
			reboot(s.leader)
		}
		s.Network.Heal()
		s.startAll()
		s.put(leftKey, "2")
	}, withFirstClusterVersion)
}

func TestOldCopyOfEarlierReleaseDoesNotCountWhileThirdVoterHasLongestLog(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.installReleases(ids.MaxClusterVersion, s.leader, s.other)
		s.changeCopiesOfEarlierRelease()
		raftMessages := s.Network.Drop(func(packet *Packet) bool { return packet.From == s.leader && packet.Message.Replica.GetRaft() != nil })
		s.leader.Start()
		read := s.NewClient().Submit(NewGet(leftKey))
		s.requireUndecided(read, 5*time.Second)
		raftMessages.Release()
		s.Equal("1", string(s.waitForResponse(read).Records[0].Value))
	}, withFirstClusterVersion)
}

func TestNodeReportsUncountedVoterOfEarlierRelease(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.installReleases(ids.MaxClusterVersion, s.other)
		replies := s.Network.Drop(func(packet *Packet) bool {
			return packet.To == s.other && packet.Message.Replica.GetRecoveryReply() != nil
		})
		s.installReleases(ids.ClusterVersion1, s.follower)
		s.RunFor(time.Second)
		s.Contains(s.findUnavailableReason(s.other, s.parentID), "may run an earlier release")
		replies.Release()
		s.waitForRecovery(s.other, s.parentID)
		s.leader.Kill()
		s.put(leftKey, "1")
	}, withFirstClusterVersion)
}

func TestVoterThatMissedMoveToEarlierReleaseCountsIt(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.emptySpareNode()
		s.installReleases(ids.MaxClusterVersion, s.leader, s.follower, s.other)
		s.RunFor(2 * time.Second)
		s.Network.Isolate(s.follower)
		s.moveReplica(s.parentID, s.other, s.spare)
		s.waitForParentDeletion(s.other)
		s.leader.Kill()
		s.Network.Heal()
		s.put(leftKey, "1")
	}, withFirstClusterVersion, withNodeCount(4))
}

func TestRolledBackNodeCountsAlthoughItsRecoveryWasNotObserved(t *testing.T) {
	runScenarios(t, nameVariants("leader restarts", "follower restarts", "both restart"), func(s *scenario, variant string) {
		s.installReleases(ids.MaxClusterVersion, s.Machines...)
		s.installReleases(ids.ClusterVersion1, s.follower)
		survivor, failed := s.leader, s.other
		if variant == "follower restarts" {
			survivor, failed = failed, survivor
		}
		if variant == "both restart" {
			failed.InstallRelease(ids.MaxClusterVersion)
		}
		s.installReleases(ids.MaxClusterVersion, survivor)
		s.RunFor(time.Second)
		failed.Kill()
		s.put(leftKey, "1")
	}, withFirstClusterVersion)
}

func TestConfirmDiskCountsRolledBackNode(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.installReleases(ids.MaxClusterVersion, s.Machines...)
		s.installReleases(ids.ClusterVersion1, s.follower)
		s.other.Kill()
		s.leader.InstallRelease(ids.MaxClusterVersion)
		s.RunFor(2 * time.Second)
		s.leader.Call(func(n *node.Node) { n.ConfirmDisk() })
		s.put(leftKey, "1")
	}, withFirstClusterVersion)
}

func TestMarkedDiskRecoversUntilClusterVersionRises(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.installReleases(ids.MaxClusterVersion, s.Machines...)
		s.transferLeader(uint64(ids.SystemShard), s.leader)
		s.RunFor(2 * time.Second)
		restartIsolated := func() (unavailableReason string) {
			s.Network.Isolate(s.follower)
			defer s.Network.Heal()
			s.follower.InstallRelease(ids.MaxClusterVersion)
			s.RunFor(100 * time.Millisecond)
			return s.findUnavailableReason(s.follower, s.parentID)
		}

		releaseLog := s.other.Stall("raftlog.before-sync")
		s.SetAutomation(true)
		s.WaitUntil("the disk is marked", func() bool { return s.follower.Node().GetDiskVersion() == ids.MaxClusterVersion })
		s.RunFor(time.Second)
		s.Contains(restartIsolated(), "may be out of date")
		releaseLog()

		s.raiseClusterVersion()
		s.waitForRecovery(s.follower, s.parentID)
		s.RunFor(time.Second)
		s.Empty(restartIsolated())
	}, withFirstClusterVersion)
}

func TestRollbackDoesNotLowerDiskEpoch(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.installReleases(ids.MaxClusterVersion, s.Machines...)
		refusals := s.Network.Drop(func(packet *Packet) bool { return packet.Message.NewerDiskEpoch != 0 })
		for _, epoch := range []uint64{1 << 63, 1} {
			s.overwriteDiskEpoch(s.follower, epoch)
			s.follower.Start()
			s.RunFor(2 * time.Second)
			s.Empty(refusals.Packets)
		}
	}, withFirstClusterVersion)
}

func TestUpgradeDropsEpochsOfNodesThatShareNoShard(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.installReleases(ids.MaxClusterVersion, s.Machines...)
		s.executeCommandThrough(s.leader, s.newMove(s.parentID, s.other, s.spare))
		s.WaitUntil("the replica has moved", func() bool { return len(s.listStores(s.other, s.parentID)) == 0 })
		s.executeCommandThrough(s.leader, s.newMove(s.parentID, s.spare, s.other))
		s.WaitUntil("the replica has returned", func() bool { return len(s.listStores(s.spare, s.parentID)) == 0 })
		countEpochs := func() (epochCount int) {
			for _, m := range s.Machines {
				records, err := catalog.Load(s.openLogCopy(m), ids.MaxClusterVersion)
				s.NoError(err)
				epochCount += len(records.Identity().PeerEpochs)
			}
			return epochCount
		}
		initialCount := countEpochs()
		s.raiseClusterVersion()
		s.Less(countEpochs(), initialCount)
	}, withFirstClusterVersion, withNodeCount(4))
}

func TestFailedNodeKeepsRollbackPossible(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.installReleases(ids.MaxClusterVersion, s.Machines...)
		s.transferLeader(uint64(ids.SystemShard), s.leader)
		s.RunFor(2 * time.Second)
		s.other.Kill()
		s.RunFor(100 * time.Millisecond)
		s.SetAutomation(true)
		s.requireNoUpgrade()
	}, withFirstClusterVersion)
}

func TestSoleVoterConsultsNodesOfEarlierRelease(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.Network.Drop(func(packet *Packet) bool { return packet.Message.DescriptorQuery != nil })
		joiner := s.AddMachine()
		joiner.InstallRelease(ids.ClusterVersion1)
		joiner.Start()
		s.RunFor(3 * time.Second)
		backup := s.leader.Disk.Clone()
		s.leader.InstallRelease(ids.MaxClusterVersion)
		s.requireValue(leftKey, "")

		s.growFromOneNode()
		s.leader.RestoreDisk(backup)
		replicaMessages := s.Network.Drop(func(packet *Packet) bool { return packet.To == s.leader && packet.Message.Replica != nil })
		s.leader.Start()
		s.False(s.RunUntil(func() bool { return s.getLeaderStatus(s.leader, s.parentID) != nil }, 3*time.Second))
		replicaMessages.Release()
		s.requireValue(leftKey, "1")
	}, withFirstClusterVersion, withNodeCount(1))
}

func (s *scenario) emptySpareNode() {
	systemID := uint64(ids.SystemShard)
	for _, m := range s.Machines {
		if m != s.spare && len(s.listStores(m, systemID)) == 0 {
			s.executeCommandThrough(s.leader, s.newMove(systemID, s.spare, m))
		}
	}
	s.WaitUntil("the spare node holds no replica", func() bool { return len(s.listStores(s.spare, systemID)) == 0 })
}

// shareSystemShard puts replicas of the system shard on s.leader and s.spare. Of four nodes, only one lacks it.
func (s *scenario) shareSystemShard() {
	systemID := uint64(ids.SystemShard)
	for _, m := range []*Machine{s.leader, s.spare} {
		if len(s.listStores(m, systemID)) == 0 {
			s.moveReplica(systemID, s.other, m)
		}
	}
}

// storeEpochFromBeforeRollback gives s.spare an epoch of s.leader that 729ebc2 kept when it
// raised the version, although a rollback had lowered the leader's. It leaves s.spare stopped.
func (s *scenario) storeEpochFromBeforeRollback() {
	reboot(s.spare)
	s.editIdentity(s.spare, ids.MaxClusterVersion, func(identity *statepb.Identity) {
		identity.PeerEpochs = []*statepb.PeerEpoch{{NodeId: uint64(s.leader.ID), DiskEpoch: 1 << 63}}
	})
}

// writeDuringRepair kills s.other, begins to replace it with s.spare, and reports whether a write then applies.
func (s *scenario) writeDuringRepair() (isApplied bool) {
	s.other.Kill()
	s.spare.Start()
	s.leader.SendCommand(s.newMove(s.parentID, s.other, s.spare), func(*peerpb.CommandResult) {})
	s.RunFor(5 * time.Second)
	write := s.NewClient().Submit(NewPut(leftKey, "1"))
	return s.RunUntil(write.IsApplied, 8*time.Second)
}

func TestEpochFromBeforeRollbackDoesNotStopRepair(t *testing.T) {
	runScenarios(t, map[string]func(*scenario){
		"no shared shard": func(s *scenario) {
			s.emptySpareNode()
			s.storeEpochFromBeforeRollback()
		},
		"shared shard and a ping before the failure": func(s *scenario) {
			s.shareSystemShard()
			s.storeEpochFromBeforeRollback()
			s.spare.Start()
			s.RunFor(2 * time.Second)
		},
	}, func(s *scenario, prepare func(*scenario)) {
		prepare(s)
		s.True(s.writeDuringRepair(), s.findUnavailableReason(s.leader, s.parentID))
	}, withNodeCount(4))
}
