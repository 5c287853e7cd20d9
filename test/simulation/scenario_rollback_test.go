package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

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

func TestCopyFromBeforeUpgradeElectsNoLeader(t *testing.T) {
	t.Parallel()
	for _, version := range []ids.ClusterVersion{ids.ClusterVersion1, ids.ClusterVersion2} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				returnToOriginal := s.follower.Migrate()
				s.follower.Start()
				s.installReleases(ids.MaxClusterVersion, s.Machines...)
				s.loseWriteOfFollower(s.other, func() {
					returnToOriginal()
					s.follower.InstallRelease(version)
				})
				s.requireReadWaitsForLeader(s.other)
			}, func(o *Options) { o.InitialVersion = version })
		})
	}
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

func TestOldCopyIsNotAppointedAgain(t *testing.T) {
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

func TestOldCopyIsNotAppointedByLeaderThatMissedTheCommit(t *testing.T) {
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

func TestCutoverCommitsAfterPowerLossOfMajorityDuringUpgrade(t *testing.T) {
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

func TestRecoveringMajorityCatchesUpFromDowngradedLeader(t *testing.T) {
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
				epochCount += len(s.readIdentity(m).PeerEpochs)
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

func TestEpochThatEarlierReleaseStoredRefusesOldCopyOfMember(t *testing.T) {
	runScenario(t, func(s *scenario) {
		returnToOriginal := s.follower.Migrate()
		s.follower.Start()
		s.waitForRecovery(s.follower, s.parentID)
		s.loseWriteOfFollower(s.other, func() {
			s.other.Kill()
			s.editIdentity(s.other, ids.MaxClusterVersion, func(identity *statepb.Identity) {
				for _, entry := range identity.PeerEpochs {
					entry.IsMonotonic = false
				}
			})
			s.other.Start()
			returnToOriginal()
		})
		s.requireReadWaitsForLeader(s.other)
	})
}

// The stored epoch is above the one that its peer announces, and the two share a shard.
func TestUpgradeWithAllNodesStoppedCorrectsEpochFromBeforeRollback(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.shareSystemShard()
		for _, m := range s.Machines {
			m.Kill()
			m.InstallRelease(ids.MaxClusterVersion)
		}
		s.storeEpochFromBeforeRollback()
		s.startAll()
		s.raiseClusterVersion()
		s.waitForRecovery(s.leader, s.parentID)
		s.Greater(s.readIdentity(s.leader).DiskEpoch, uint64(1<<63))
		s.True(s.writeDuringRepair(), s.findUnavailableReason(s.leader, s.parentID))
	}, withNodeCount(4), func(o *Options) { o.InitialVersion = ids.ClusterVersion2 })
}

// If the third voter fails before the two have exchanged a message, the wrong epoch looks like that of a newer copy.
func TestUncorrectedEpochStopsShardOnlyUntilVoterReturnsOrDiskIsConfirmed(t *testing.T) {
	runScenarios(t, nameVariants("voter returns", "disk is confirmed"), func(s *scenario, variant string) {
		s.shareSystemShard()
		s.storeEpochFromBeforeRollback()
		if !s.writeDuringRepair() {
			s.Contains(s.findUnavailableReason(s.leader, s.parentID), "have not answered")
		}
		if variant == "voter returns" {
			s.other.Start()
		} else {
			s.leader.Call(func(n *node.Node) { n.ConfirmDisk() })
		}
		s.put(leftKey, "2")
	}, withNodeCount(4))
}

func (s *scenario) readIdentity(m *Machine) *statepb.Identity {
	records, err := catalog.Load(s.openLogCopy(m), ids.MaxClusterVersion)
	s.NoError(err)
	return records.Identity()
}
