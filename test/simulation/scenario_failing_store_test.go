package simulation

import (
	"cmp"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

func TestReplicaRebuiltFromSnapshotKeepsItsVote(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.put(leftKey, "1")
		s.OnFailpoint(s.follower, "snapshot.install.before", func(*Machine) { s.other.Kill() })
		s.makeUnreadable(s.parentID, s.follower)
		s.waitForFailpoint(s.follower, "snapshot.install.after")
		s.RunFor(2 * time.Second)
		s.Empty(s.findUnavailableReason(s.follower, s.parentID))
		s.requireValue(leftKey, "1")
		s.put(leftKey, "2")
	})
}

func TestRebuiltReplicaThatMayHaveForgottenVotesRecovers(t *testing.T) {
	runScenarios(t, map[string]func(*scenario){
		"reboot": func(s *scenario) { reboot(s.follower) },
		"mark of an earlier release": func(s *scenario) {
			s.follower.Kill()
			s.markDamagedWithoutCause(s.follower, s.parentID)
		},
	}, func(s *scenario, stopFollower func(*scenario)) {
		stopFollower(s)
		s.injectErrors("^read "+s.listStores(s.follower, s.parentID)[0]+"/", syscall.EIO, s.follower)
		s.OnFailpoint(s.follower, "snapshot.install.before", func(*Machine) { s.other.Kill() })
		s.follower.Start()
		s.waitForFailpoint(s.follower, "snapshot.install.after")
		s.RunFor(2 * time.Second)
		s.Contains(s.findUnavailableReason(s.follower, s.parentID), "may be out of date")
	})
}

func (s *scenario) failFlushes(shardID uint64, machines ...*Machine) (clearErrors func()) {
	return s.injectErrors(fmt.Sprintf("^create .*/%d-0/ingest-", shardID), syscall.EROFS, machines...)
}

func TestStoreThatKeepsFailingEndsInRebuild(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.failFlushes(s.parentID, s.follower)
		s.putRows(12)
		s.waitForFailpoint(s.follower, "snapshot.install.after")
		s.Zero(s.failpointCounts[s.follower]["reinstate.before"])
		s.transferLeader(s.parentID, s.follower)
	})
}

func TestFailingStoresOfDifferentShardsAreAllRebuilt(t *testing.T) {
	runScenario(t, func(s *scenario) {
		split := s.splitWithoutFirstFlushes()
		s.failFlushes(split.LeftId, s.follower)
		s.failFlushes(split.RightId, s.other)
		for _, m := range s.Machines {
			m.stalls = nil
		}
		s.waitForParentDeletion(s.Machines...)
	})
}

func TestFailingReplicaRunsWhileItsShardNeedsIt(t *testing.T) {
	runScenarios(t, map[string]func(*scenario){
		"down":    func(s *scenario) { s.other.Kill() },
		"failing": func(s *scenario) { s.failFlushes(s.parentID, s.other) },
		"damaged": func(s *scenario) {
			s.makeUnreadable(s.parentID, s.other)
			s.injectErrors("^mkdir ", syscall.EROFS, s.other)
		},
	}, func(s *scenario, impairOther func(*scenario)) {
		impairOther(s)
		clearErrors := s.failFlushes(s.parentID, s.follower)
		s.putRows(12)
		s.RunFor(30 * time.Second)
		s.Zero(s.failpointCounts[s.follower]["destroy.record.before"])
		s.requireValue(leftKey, "0")
		clearErrors()
		s.other.Disk.OnAccess = nil
	})
}

// splitWithFailingCut splits the parent, whose replica on follower can never cut the right child.
func (s *scenario) splitWithFailingCut() *pb.Split {
	release := s.follower.Stall("checkpoint.before")
	split := s.Split(splitKey, pb.Cut_CUT_LINK)
	s.injectErrors(fmt.Sprintf("^mkdir .*/%d-0", split.RightId), syscall.EROFS, s.follower)
	release()
	s.waitForFailpoint(s.follower, "cutover.record.after")
	return split
}

func TestCutThatKeepsFailingEndsInRebuild(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.splitWithFailingCut()
		s.waitForParentDeletion(s.Machines...)
		s.Equal(1, s.countSnapshots(s.follower))
		s.other.Kill()
		s.put(leftKey, "1")
		s.put(rightKey, "1")
	})
}

func TestFailingCutDoesNotHoldUpSibling(t *testing.T) {
	runScenario(t, func(s *scenario) {
		split := s.splitWithFailingCut()
		// A snapshot may replace the right child until it is cut. Any other snapshot arrives, and is counted.
		offers := s.Network.Drop(func(p *Packet) bool { return p.Message.Snapshot.GetOffer().GetShard().GetId() == split.RightId })
		s.other.Kill()
		s.put(leftKey, "1")
		s.RunFor(20 * time.Second)
		s.Nil(s.follower.Node().GetVerification(split.Id), "one child has not been compared")
		s.follower.Disk.OnAccess = nil
		s.put(rightKey, "1")
		offers.Release()
		s.requireVerified(s.follower, split)
		s.RunFor(10 * time.Second)
		s.Zero(s.countSnapshots(s.follower))
	})
}

func TestChildThatCannotBeCutIsCollected(t *testing.T) {
	runScenarios(t, map[string]func(*scenario, *pb.Split){
		"moved": func(s *scenario, split *pb.Split) {
			s.executeCommandThrough(s.leader, s.newMove(split.RightId, s.follower, s.spare))
		},
		"split": func(s *scenario, _ *pb.Split) { s.Split("p12#", pb.Cut_CUT_LINK) },
	}, func(s *scenario, supersedeChild func(*scenario, *pb.Split)) {
		supersedeChild(s, s.splitWithFailingCut())
		s.waitForParentDeletion(s.follower)
	}, withNodeCount(4))
}

func TestChildDoesNotStartWhileItIsCollected(t *testing.T) {
	runScenario(t, func(s *scenario) {
		split := s.splitWithFailingCut()
		resume := s.suspendTask(s.follower, "destroy.record.before", func() {
			s.executeCommandThrough(s.leader, s.newMove(split.RightId, s.follower, s.spare))
		})
		s.follower.Disk.OnAccess = nil
		s.RunFor(5 * time.Second) // The cut is retried.
		s.Equal(statepb.Catalog_STATE_PENDING, s.readCatalogState(s.follower, split.RightId))
		resume()
		s.waitForParentDeletion(s.follower)
	}, withNodeCount(4))
}

func (s *scenario) waitForFailingReplicaStop(shardID uint64) {
	s.waitForSuccess("the failing replica stops", func() error {
		if reason := s.findUnavailableReason(s.follower, shardID); !strings.Contains(reason, "kept failing") {
			return fmt.Errorf("its reason is %q", reason)
		}
		return nil
	})
}

// killDuringRebuild ends the fault and kills victim while a snapshot for the failing replica of s.follower is in transit.
// It reports whether a write of key is then applied before a second snapshot could arrive.
func (s *scenario) killDuringRebuild(shardID uint64, key string, victim *Machine) (isApplied bool) {
	s.waitForFailingReplicaStop(shardID)
	s.follower.Disk.OnAccess = nil
	s.RunFor(2 * time.Second)
	victim.Kill()
	s.RunFor(7 * time.Second)
	client := s.NewClient()
	client.Gateway = s.follower
	write := client.Submit(NewPut(key, "1"))
	s.RunFor(2 * time.Second)
	s.Zero(s.countSnapshots(s.follower))
	return write.Response.GetOutcome() == pb.Outcome_OUTCOME_APPLIED
}

var withMinimalSnapshotRate = withNodeOptions(func(o *node.Options) { o.Config.SnapshotBytesPerSecond = 1 << 10 })

func TestLeaderlessSnapshotDoesNotDelayReinstatement(t *testing.T) {
	runScenarios(t, map[string]func(*scenario) *Machine{
		"leader":   func(s *scenario) *Machine { return s.leader },
		"follower": func(s *scenario) *Machine { return s.other },
	}, func(s *scenario, getVictim func(*scenario) *Machine) {
		s.putRows(12)
		s.failFlushes(s.parentID, s.follower)
		s.putRows(12)
		s.True(s.killDuringRebuild(s.parentID, leftKey, getVictim(s)))
	}, withMinimalSnapshotRate)
}

func TestLeaderlessSnapshotReplacesStoreThatStaysUnwritable(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putRows(12)
		s.failFlushes(s.parentID, s.follower)
		s.putRows(12)
		s.waitForFailingReplicaStop(s.parentID)
		s.injectErrors(fmt.Sprintf("^create .*/%d-0/", s.parentID), syscall.EROFS, s.follower)
		s.other.Kill()
		s.waitForFailpoint(s.follower, "snapshot.install.after")
		s.put(leftKey, "1")
	}, withMinimalSnapshotRate)
}

func TestLeaderlessSnapshotDoesNotDelayCutOfChild(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putRows(60)
		s.True(s.killDuringRebuild(s.splitWithFailingCut().RightId, rightKey, s.other))
	}, withMinimalSnapshotRate)
}

func TestLeaderlessSnapshotReplacesChildWhoseCutKeepsFailing(t *testing.T) {
	runScenarios(t, map[string]bool{"pending": false, "stopped": true}, func(s *scenario, isStopped bool) {
		s.putRows(12)
		if split := s.splitWithFailingCut(); isStopped {
			s.waitForFailingReplicaStop(split.RightId)
		}
		s.other.Kill()
		s.waitForFailpoint(s.follower, "snapshot.install.after")
		s.put(rightKey, "1")
	}, withMinimalSnapshotRate)
}

func TestUnwritableStoreDoesNotStopStartOfItsNode(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.follower.Kill()
		s.injectErrors(fmt.Sprintf("^create .*/%d-0/", s.parentID), syscall.EDQUOT, s.follower)
		s.follower.Start()
		s.other.Kill()
		s.waitForFailpoint(s.follower, "snapshot.install.after")
		s.put(leftKey, "1")
	})
}

func TestUncutChildAnswersRecoveryQueries(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.splitWithFailingCut()
		s.put(rightKey, "1")
		reboot(s.leader)
		reboot(s.other)
		s.startAll()
		s.requireValue(rightKey, "1")
		s.put(rightKey, "2")
		s.Zero(s.countSnapshots(s.follower))
	})
}

func TestReplicaThatCannotApplyAnswersRecoveryQueries(t *testing.T) {
	runScenario(t, func(s *scenario) {
		release := s.follower.Stall("apply.before")
		s.put(leftKey, "1")
		s.RunFor(time.Second)
		reboot(s.leader)
		reboot(s.other)
		s.startAll()
		s.requireValue(leftKey, "1")
		s.put(leftKey, "2")
		release()
	})
}

func TestRecoveryReplyNamesVotersThatAreNotApplied(t *testing.T) {
	runScenarios(t, map[string]bool{"running": false, "damaged": true}, func(s *scenario, isDamaged bool) {
		release := s.follower.Stall("apply.before")
		s.executeCommandThrough(s.leader, s.newMove(s.parentID, s.other, s.spare))
		s.WaitUntil("the move ends", func() bool { return s.FindRoute(leftKey).Shard.FindReplicaOnNode(s.other.ID) == nil })
		s.put(leftKey, "1")
		s.RunFor(time.Second)
		if isDamaged {
			s.follower.Kill()
			s.injectErrors(fmt.Sprintf("^read .*/stores/%d-0/", s.parentID), syscall.EIO, s.follower)
		}
		reboot(s.leader)
		var reply *peerpb.RecoveryReply
		s.Network.Drop(func(p *Packet) bool {
			if message := p.Message.Replica; reply == nil && p.From == s.follower && p.To == s.leader && message.GetShardId() == s.parentID {
				reply = message.RecoveryReply
			}
			return false
		})
		s.startAll()
		s.WaitUntil("the follower replies", func() bool { return reply != nil })
		s.Equal(isDamaged, reply.Damaged)
		s.True(reply.Shard.FindReplicaOnNode(s.spare.ID).IsVoter())
		s.Nil(reply.Shard.FindReplicaOnNode(s.other.ID))
		release()
	}, withNodeCount(4))
}

func (s *scenario) startWithUnreadableParent() {
	s.injectErrors(fmt.Sprintf("^read .*/stores/%d-", s.parentID), syscall.EIO, s.follower)
	s.follower.Start()
}

// installChildrenAfterVoterFails splits after stopParent, and kills the other voter before the follower has the children's snapshots.
// Without keepsParent, a full disk first makes the follower delete its parent.
func (s *scenario) installChildrenAfterVoterFails(stopParent func(*scenario), keepsParent bool) (rightID uint64) {
	s.Network.Drop(func(p *Packet) bool { return isSnapshot(p) && s.other.IsRunning() && !s.follower.isDiskFull })
	stopParent(s)
	split := s.completeSplit()
	s.put(rightKey, "1")
	s.waitForParentDeletion(s.leader, s.other)
	if keepsParent {
		s.RunFor(10 * time.Second)
		s.NotEmpty(s.listStores(s.follower, s.parentID))
	} else {
		s.deleteParentForLackOfSpace(s.follower)
	}
	s.other.Kill()
	s.WaitUntil("both children are installed", func() bool { return s.failpointCounts[s.follower]["snapshot.install.after"] >= 2 })
	s.RunFor(5 * time.Second)
	return split.RightId
}

func TestChildrenOfDamagedParentVoteUnlessDiskMayBeOld(t *testing.T) {
	type variant struct {
		stopParent           func(*scenario)
		canVote, keepsParent bool
	}
	variants := map[string]variant{}
	for suffix, keepsParent := range map[string]bool{"": false, " beside the parent": true} {
		variants["running"+suffix] = variant{func(s *scenario) { s.makeUnreadable(s.parentID, s.follower) }, true, keepsParent}
		variants["restart"+suffix] = variant{func(s *scenario) { s.follower.Kill(); s.startWithUnreadableParent() }, true, keepsParent}
		variants["reboot"+suffix] = variant{func(s *scenario) { reboot(s.follower); s.startWithUnreadableParent() }, false, keepsParent}
	}
	runScenarios(t, variants, func(s *scenario, v variant) {
		s.RunFor(2 * time.Second)
		if rightID := s.installChildrenAfterVoterFails(v.stopParent, v.keepsParent); v.canVote {
			s.requireValue(rightKey, "1")
			s.put(rightKey, "2")
		} else {
			s.Contains(s.findUnavailableReason(s.follower, rightID), "may be out of date")
		}
	})
}

func (s *scenario) rebootAndRecoverFollower() {
	isRecovering := func() bool {
		return strings.Contains(s.findUnavailableReason(s.follower, s.parentID), "may be out of date")
	}
	replies := s.Network.Drop(func(p *Packet) bool { return p.Message.Replica.GetRecoveryReply() != nil })
	reboot(s.follower)
	s.follower.Start()
	s.WaitUntil("the parent is recovering", isRecovering)
	replies.Release()
	s.WaitUntil("the parent has recovered", func() bool { return !isRecovering() })
}

func TestChildrenVoteAfterDamageRightAfterRecoveryOrSnapshot(t *testing.T) {
	runScenarios(t, map[string]func(*scenario){
		"recovery": (*scenario).rebootAndRecoverFollower,
		"snapshot": func(s *scenario) {
			s.RunFor(2 * time.Second)
			s.makeUnreadable(s.parentID, s.follower)
			s.waitForFailpoint(s.follower, "snapshot.install.after")
		},
	}, func(s *scenario, restoreParent func(*scenario)) {
		restoreParent(s)
		rightID := s.installChildrenAfterVoterFails(func(s *scenario) {
			s.put(leftKey, "1")
			s.RunFor(100 * time.Millisecond) // the end of the recovery becomes durable
			s.follower.Kill()
			s.startWithUnreadableParent()
		}, false)
		s.Empty(s.findUnavailableReason(s.follower, rightID))
		s.put(rightKey, "2")
	})
}

func TestRecoverySearchesUnappliedEntriesForCutover(t *testing.T) {
	runScenarios(t, map[string]bool{"writes": false, "writes and cutover": true}, func(s *scenario, hasCutover bool) {
		reboot(s.follower)
		for range 3 { // more than one step of the search reads
			s.put(leftKey, strings.Repeat("x", 600<<10))
		}
		if hasCutover {
			s.completeSplit()
		}
		release := s.follower.Stall("apply.before")
		s.follower.Start()
		s.waitForRecovery(s.follower, s.parentID)
		s.RunFor(2 * time.Second)
		records, err := catalog.Load(s.openLogCopy(s.follower), ids.MaxClusterVersion)
		s.NoError(err)
		record := records.Get(ids.ShardID(s.parentID))
		s.False(record.Recovering || record.IsFrozen())
		s.Equal(hasCutover, record.MissedCutoverEpoch == 0)
		release()
	})
}

func TestConfirmDiskKeepsWriteOfChildWhoseCutKeepsFailing(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.follower.Stall("child.mark_active.before")
		split := s.completeSplit()
		s.RunFor(time.Second)
		reboot(s.other)
		s.put(rightKey, "1")
		s.leader.Kill()
		s.follower.Kill()
		s.Equal(statepb.Catalog_STATE_PENDING, s.readCatalogState(s.follower, split.RightId))
		s.follower.stalls = nil
		s.injectErrors(fmt.Sprintf("^mkdir .*/%d-0", split.RightId), syscall.EROFS, s.follower)
		s.follower.Start()
		s.other.Start()
		s.RunFor(time.Second)
		s.other.Call(func(n *node.Node) { n.ConfirmDisk() })
		s.RunFor(time.Second)
		s.Contains(s.findUnavailableReason(s.other, split.RightId), "is catching up")
		s.waitForFailpoint(s.follower, "snapshot.install.after")
		s.requireValue(rightKey, "1")
	})
}

func TestRecoveryReplyOfDamagedReplicaRelaysEpochs(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.RunFor(time.Second)
		backup := s.other.Disk.Clone()
		returnToOriginal := s.follower.Migrate()
		s.follower.Start()
		s.waitForRecovery(s.follower, s.parentID)
		s.Network.Drop(isSnapshot)
		s.makeUnreadable(s.parentID, s.leader)

		// Only that reply can tell s.other the newer copy's epoch again.
		s.Network.Drop(matchShards(uint64(ids.SystemShard)))
		s.Network.Block(s.leader, s.follower)
		returnToOriginal()
		s.other.RestoreDisk(backup)
		s.RunFor(maxLinkDelay)
		s.other.Start()
		s.RunFor(time.Second)
		s.follower.Start()
		s.RunFor(2 * time.Second)
		s.Contains(s.findUnavailableReason(s.follower, s.parentID), "a newer copy of this data directory has run")
	})
}

func TestReplayThatBuildsOneChildDoesNotVerifySplit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		split := s.splitWithFailingCut()
		s.RunFor(5 * time.Second)
		s.Equal(statepb.Catalog_STATE_ACTIVE, s.readCatalogState(s.follower, split.LeftId))
		s.follower.Kill()
		s.follower.Start()
		s.waitForParentDeletion(s.follower)
		s.Zero(s.countSnapshots(s.follower))
		s.requirePartlyVerified(s.follower, split)
	})
}

func TestRetiringParentKeepsFilesOfReinstatedChild(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.follower.Stall("child.mark_active.before")
		split := s.completeSplit()
		s.WaitUntil("both children have flushed", func() bool { return s.failpointCounts[s.follower]["child.mark_active.before"] == 2 })
		s.follower.Kill()
		s.follower.stalls = nil
		s.Network.Drop(isSnapshot)
		clearErrors := s.injectErrors(fmt.Sprintf("^(create|remove) .*/%d-0", split.RightId), syscall.EROFS, s.follower)
		s.follower.Start()
		s.waitForFailingReplicaStop(split.RightId)
		s.RunFor(time.Second)
		clearErrors()
		s.waitForParentDeletion(s.follower)
		s.Empty(s.findUnavailableReason(s.follower, split.RightId))
		s.NotEmpty(s.listStores(s.follower, split.RightId))
	})
}

func TestTransientReadErrorDoesNotStopStartOfNode(t *testing.T) {
	runScenario(t, func(s *scenario) {
		for errorCount := 1; errorCount <= 3; errorCount++ {
			s.follower.Kill()
			remainingCount, directory := errorCount, s.listStores(s.follower, s.parentID)[0]
			s.follower.Disk.OnAccess = func(operation, name string) error {
				if operation != "read" || !strings.HasPrefix(name, directory+"/MANIFEST") || remainingCount == 0 {
					return nil
				}
				remainingCount--
				return syscall.EIO
			}
			s.follower.Start()
			s.RunFor(100 * time.Millisecond)
			s.True(s.follower.IsRunning())
			s.Less(remainingCount, errorCount)
			s.RunFor(3 * time.Second)
			s.waitUntilHealthy()
		}
	})
}

// With more nodes, another replica would take over at the error, and sweep anew.
func TestSweepRetriesSpanAfterReadError(t *testing.T) {
	const holdCount, sweepInterval = 40, time.Minute
	t.Parallel()
	s := newScenario(t, 1, []scenarioOption{
		withNodeCount(1), withNodeOptions(func(options *node.Options) { options.Config.SweepInterval = sweepInterval }),
	})
	s.follower = s.leader
	for index := range holdCount {
		s.executeOnce(s.leader, newPutIfAbsent(formatPartition(index)+"expired", "held", time.Second))
	}
	s.putRows(32)
	s.RunFor(2 * time.Second)
	rowCount := s.countRows()
	s.leader.Kill() // empties the caches
	s.leader.Start()
	s.RunFor(5 * time.Second)
	directory, errorTime := s.listStores(s.leader, s.parentID)[0], time.Duration(0)
	s.leader.Disk.OnAccess = func(operation, name string) error {
		if operation == "read" && strings.HasPrefix(name, directory) {
			if errorTime = cmp.Or(errorTime, s.Elapsed()); s.Elapsed() < errorTime+10*time.Millisecond {
				return syscall.ENOMEM
			}
		}
		return nil
	}
	s.RunFor(3 * sweepInterval / 2) // one sweep
	s.Greater(errorTime, sweepInterval, "the first read must be the sweep's")
	s.Equal(rowCount-holdCount, s.countRows())
}
