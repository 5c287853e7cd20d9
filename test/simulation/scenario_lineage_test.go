package simulation

import (
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

var withLongRetireTimeout = withNodeOptions(func(options *node.Options) { options.Config.RetireTimeout = time.Hour })

// stallFlushes keeps the flushes of every machine from writing their files, as an overloaded disk does.
func (s *scenario) stallFlushes() (release func()) { return s.stallEachMachine("flush.write.before") }

func (s *scenario) stallEachMachine(failpoint string) (release func()) {
	var releases []func()
	for _, m := range s.Machines {
		releases = append(releases, m.Stall(failpoint))
	}
	return func() {
		for _, release := range releases {
			release()
		}
	}
}

// splitRightChildren splits the parent, its right child and that one's right
// child. Each generation takes a write that only its own log holds.
func (s *scenario) splitRightChildren() (splits []*pb.Split) {
	for _, key := range []string{"p04#", splitKey, "p10#"} {
		s.put(rightKey+key, key)
		splits = append(splits, s.Split(key, pb.Cut_CUT_LINK))
		s.waitForChildren(splits[len(splits)-1])
	}
	return splits
}

func (s *scenario) requireWritesOfEachGeneration(splits []*pb.Split) {
	for _, split := range splits {
		s.requireValue(rightKey+string(split.Key), string(split.Key))
	}
}

func TestLinkSplitsWaitForNoFlush(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.stallFlushes()
		s.putRows(10)
		s.waitForFailpoint(s.leader, "flush.write.before")
		start := s.Elapsed()
		splits := s.splitRightChildren()
		s.Less(s.Elapsed()-start, 2*time.Second)
		for _, m := range s.Machines {
			s.requireVerified(m, splits[2])
			s.Zero(s.failpointCounts[m]["flush.write.after"])
		}
		s.requireWritesOfEachGeneration(splits)
	})
}

func TestRestartRebuildsUnflushedLineage(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.stallFlushes()
		splits := s.splitRightChildren()
		for range 2 {
			s.RunFor(3 * shortRetireTimeout)
			for _, m := range s.Machines {
				s.Equal(statepb.Catalog_STATE_FROZEN, s.readCatalogState(m, s.parentID))
				s.Equal(statepb.Catalog_STATE_PENDING_FROZEN, s.readCatalogState(m, splits[2].ParentId))
			}
			s.rebootAll()
			s.startAll()
			s.requireWritesOfEachGeneration(splits)
		}
		for _, m := range s.Machines {
			s.Zero(s.countSnapshots(m))
		}
	}, withShortRetireTimeout, withShortLog)
}

func TestAncestorStaysForUnflushedGrandchildren(t *testing.T) {
	runScenario(t, func(s *scenario) {
		releaseChildren := s.stallFlushes()
		first := s.completeSplit()
		s.RunFor(5 * time.Second) // both children's flushes have begun
		s.other.Stall("child.first-flush.before")
		s.waitForChildren(s.Split("p12#", pb.Cut_CUT_LINK))
		s.RunFor(time.Second)
		releaseChildren()
		s.waitForParentDeletion(s.leader, s.follower)
		s.RunFor(3 * shortRetireTimeout)
		s.Equal(statepb.Catalog_STATE_ACTIVE, s.readCatalogState(s.other, first.LeftId))
		s.Equal(statepb.Catalog_STATE_PENDING_FROZEN, s.readCatalogState(s.other, first.RightId))

		reboot(s.other)
		s.other.Start()
		s.waitUntilHealthy()
		s.Zero(s.countSnapshots(s.other))
	}, withShortRetireTimeout)
}

func TestSnapshotsReplaceLineageWhoseAncestorIsLost(t *testing.T) {
	runScenario(t, func(s *scenario) {
		release := s.stallFlushes()
		splits := s.splitRightChildren()
		s.RunFor(time.Second)
		s.removeStore(s.other, s.parentID)
		s.Network.Isolate(s.other)
		s.other.Start()
		s.RunFor(time.Second)
		s.Contains(s.findUnavailableReason(s.other, splits[2].RightId), "corrupt")
		release()
	})
}

func TestChildFlushesBeforeItsCutoverBelowVersion2(t *testing.T) {
	runScenario(t, func(s *scenario) {
		release := s.stallFlushes()
		s.completeSplit()
		second := s.Split("p12#", pb.Cut_CUT_LINK)
		s.RunFor(5 * time.Second)
		s.Equal(statepb.Catalog_STATE_PENDING, s.readCatalogState(s.leader, second.ParentId))
		s.put(rightKey, "1")
		release()
		s.waitForChildren(second)
	}, func(o *Options) { o.InitialVersion = ids.ClusterVersion1 })
}

func TestAbortWaitsForNoDiskWrite(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putRows(32)
		for _, m := range s.Machines {
			m.Stall("copy.file.before")
		}
		split := s.beginSlowCopy(8 << 10)
		_, err := s.leader.ExecuteCommand(s.newAbort(split))
		s.NoError(err)
		s.executeOnce(s.leader, NewPut(leftKey, "1"))
		s.Equal("1", string(s.executeOnce(s.leader, NewGet(leftKey)).Records[0].Value))
	})
}

func TestNodeThatMissedSplitFormsMajorityOfChildren(t *testing.T) {
	runScenarios(t, map[string]bool{"from snapshots": true, "from the parent's log": false}, func(s *scenario, isRetired bool) {
		s.other.Kill()
		s.completeSplit()
		s.put(leftKey, "1")
		if isRetired {
			s.waitForParentDeletion(s.leader, s.follower)
		}
		s.leader.Kill()
		s.other.Start()
		s.RunFor(5 * time.Second)
		s.executeOnce(s.follower, NewPut(rightKey, "1"))
		s.requireValue(leftKey, "1")
		s.Equal(isRetired, s.countSnapshots(s.other) > 0)
	})
}

func TestOldDiskRecoversChildrenThatComeBySnapshot(t *testing.T) {
	// Each variant returns a copy of other's disk that has no record of the children.
	variants := map[string]func(*scenario) (*sim.Disk, *pb.Split){
		"copied before the split": func(s *scenario) (*sim.Disk, *pb.Split) { return s.other.Disk.Clone(), s.completeSplit() },
		"copied after the parent retired": func(s *scenario) (*sim.Disk, *pb.Split) {
			s.other.Kill()
			split := s.completeSplit()
			s.waitForParentDeletion(s.leader, s.follower)
			defer s.Network.Drop(func(p *Packet) bool { return isSnapshot(p) && !s.other.isDiskFull }).Release()
			s.other.Start()
			s.deleteParentForLackOfSpace(s.other)
			return s.other.Disk.Clone(), split
		},
	}
	runScenarios(t, variants, func(s *scenario, copyDisk func(*scenario) (*sim.Disk, *pb.Split)) {
		oldDisk, split := copyDisk(s)
		s.waitForParentDeletion(s.Machines...)
		s.waitUntilHealthy()
		s.follower.Kill()
		s.put(leftKey, "1")
		s.leader.Kill()
		s.other.RestoreDisk(oldDisk)
		s.other.Start()
		s.follower.Start()
		s.RunFor(10 * time.Second)
		s.Contains(s.findUnavailableReason(s.other, split.LeftId), "may be out of date")
	}, withShortRetireTimeout)
}

func TestFrozenParentDoesNotWaitWhileItPinsALargeLog(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		s.other.Kill()
		s.completeSplit()
		s.waitForParentDeletion(s.leader, s.follower)
	}, withShortLog, withLongRetireTimeout)
}

func TestFrozenParentDoesNotWaitForAReplacedMember(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.other.WipeDisk()
		s.completeSplit()
		s.SetAutomation(true)
		s.waitForParentDeletion(s.leader, s.follower)
	}, withNodeCount(4), withLongRetireTimeout)
}

func TestFrozenChildDoesNotWaitForAMemberWithoutItsAncestor(t *testing.T) {
	runScenario(t, func(s *scenario) {
		oldDisk := s.other.Disk.Clone()
		s.completeSplit()
		s.waitForParentDeletion(s.Machines...)
		s.other.RestoreDisk(oldDisk)
		second := s.Split("p12#", pb.Cut_CUT_LINK)
		s.waitForChildren(second)
		defer s.Network.Drop(isSnapshot).Release() // a child that froze before its first flush sends none
		s.other.Start()
		s.WaitUntil("the frozen child retires", func() bool {
			s.RunFor(time.Second)
			return s.readCatalogState(s.leader, second.ParentId) == statepb.Catalog_STATE_RETIRED
		})
	}, withLongRetireTimeout)
}

func TestCopyRateRisesWhileTheCopyRuns(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putRows(32)
		split := s.beginSlowCopy(1)
		s.RunFor(2 * time.Second)
		request := &pb.SetCopyRateRequest{SplitId: split.Id, CopyBytesPerSecond: 1 << 20}
		s.executeCommandThrough(s.follower, &peerpb.Command{ShardId: s.parentID, Action: &peerpb.Command_SetCopyRate{SetCopyRate: request}})
		start := s.Elapsed()
		s.waitForChildren(split)
		s.Less(s.Elapsed()-start, time.Second)
		s.Equal(1, s.failpointCounts[s.leader]["checkpoint.before"], "the copy started over")
	})
}

func TestConfirmationCoversChildrenOfMissedSplit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.other.Kill()
		s.completeSplit()
		s.put(leftKey, "1")
		s.rebootAll()
		survivors := []*Machine{s.follower, s.other}
		for _, m := range survivors {
			m.Start()
		}
		s.RunFor(5 * time.Second)
		for _, m := range survivors {
			m.confirmMembership()
		}
		s.Equal("1", string(s.executeThrough(s.follower, NewGet(leftKey)).Records[0].Value))
	})
}
