package simulation

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/test/knownbugs"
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
		s.other.Kill()
		s.put(leftKey, "1")
		s.RunFor(20 * time.Second)
		s.Nil(s.follower.Node().GetVerification(split.Id), "one child has not been compared")
		s.follower.Disk.OnAccess = nil
		s.put(rightKey, "1")
		s.requireVerified(s.follower, split)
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

func TestKnownBugUncutChildWaitsForLeaderlessSnapshot(t *testing.T) {
	s := newScenario(t, 1, []scenarioOption{withMinimalSnapshotRate})
	s.putRows(60)
	isApplied := s.killDuringRebuild(s.splitWithFailingCut().RightId, rightKey, s.other)
	knownbugs.ExpectFailure(t, "HANG-28", !isApplied, "a child took no write for 9 s, although its cut could succeed again")
}
