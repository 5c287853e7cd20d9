package simulation

import (
	"path"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

const shortRetireTimeout = 2 * time.Second

var withShortRetireTimeout = withNodeOptions(func(options *node.Options) { options.Config.RetireTimeout = shortRetireTimeout })

func (s *scenario) countSnapshots(m *Machine) int {
	return s.failpointCounts[m]["snapshot.install.before"]
}

// requireVerified requires that m built the children itself, and found them equal to its parent.
func (s *scenario) requireVerified(m *Machine, split *pb.Split) {
	s.WaitUntil(m.Name+" verifies the children", func() bool { return m.Node().GetVerification(split.Id).GetFinished() })
	result := m.Node().GetVerification(split.Id)
	s.Empty(result.Error)
	s.NotZero(result.RowCount)
}

// requirePartlyVerified requires that m found the one child that it built equal to its parent, and reports no success.
func (s *scenario) requirePartlyVerified(m *Machine, split *pb.Split) {
	s.WaitUntil(m.Name+" verifies a child", func() bool { return m.Node().GetVerification(split.Id).GetFinished() })
	result := m.Node().GetVerification(split.Id)
	s.Contains(result.Error, "1 of 2 children were not compared")
	s.Zero(result.Index, "an error with an index is a mismatch")
	s.NotZero(result.RowCount)
}

// waitForTruncation runs the workload until no replica of the parent but
// the one on lagging has the entries that lagging lacks.
func (s *scenario) waitForTruncation(lagging *Machine) {
	last := s.openLogCopy(lagging).Group(ids.ShardID(s.parentID)).LastEntry().Index
	for _, m := range []*Machine{s.leader, s.follower, s.other} {
		for deadline := s.Elapsed() + waitTimeout; m != lagging; s.RunFor(time.Second) {
			if first, _ := s.openLogCopy(m).Group(ids.ShardID(s.parentID)).FirstIndex(); first > uint64(last)+1 {
				break
			}
			s.Less(s.Elapsed(), deadline, "%s did not truncate its log", m.Name)
		}
	}
}

func TestLaggingReplicaBuildsChildrenFromParentLog(t *testing.T) {
	type absence struct{ missesBegin, missesCutover bool }
	absences := map[string]absence{"misses begin": {true, false}, "misses cutover": {false, true}, "misses both": {true, true}}
	runScenarios(t, absences, func(s *scenario, absence absence) {
		s.StartWorkload()
		if absence.missesBegin {
			reboot(s.other)
		}
		split, release := s.beginHeldSplit()
		s.RunFor(time.Second)
		s.Equal(absence.missesBegin, s.failpointCounts[s.other]["begin.apply.before"] == 0)
		if absence.missesCutover {
			reboot(s.other)
			release()
			s.waitForChildren(split)
			s.RunFor(3 * time.Second)
			s.Zero(s.failpointCounts[s.other]["cutover.record.before"])
			s.NotEmpty(s.listStores(s.leader, s.parentID), "the parent retired while a replica needed its log")
		}
		s.other.Start()
		s.waitForFailpoint(s.other, "begin.apply.after")
		release()

		s.requireVerified(s.other, split)
		returnTime := s.Elapsed()
		s.waitForParentDeletion(s.Machines...)
		s.Less(s.Elapsed()-returnTime, 2*time.Second, "the parent waited for its timeout")
		s.Zero(s.countSnapshots(s.other))
	})
}

func TestLaggingReplicaCrossesSplitAfterParentSnapshot(t *testing.T) {
	catchUp := func(s *scenario) {
		s.Network.Heal()
		s.waitForFailpoint(s.other, "snapshot.install.before")
	}
	// Each variant starts with other isolated, and returns the split once it may cut over.
	variants := map[string]func(*scenario) *pb.Split{
		"taken before begin, installed after cutover": func(s *scenario) *pb.Split {
			s.waitForTruncation(s.other)
			resume := s.suspendTask(s.other, "snapshot.install.before", s.Network.Heal)
			defer resume()
			return s.completeSplit()
		},
		"taken between begin and cutover": func(s *scenario) *pb.Split {
			split, release := s.beginHeldSplit()
			defer release()
			s.waitForTruncation(s.other)
			catchUp(s)
			s.waitForPacket("other is ready", matchReport(pb.SplitPhase_SPLIT_PHASE_READY).from(s.other))
			s.Zero(s.failpointCounts[s.other]["begin.apply.before"])
			return split
		},
		"replaces ready staging stores": func(s *scenario) *pb.Split {
			s.Network.Heal()
			split, release := s.prepareSplit()
			defer release()
			s.Network.Isolate(s.other)
			s.waitForTruncation(s.other)
			cutCount := s.failpointCounts[s.other]["excise.after"]
			catchUp(s)
			s.WaitUntil("other cuts again", func() bool { return s.failpointCounts[s.other]["excise.after"] > cutCount })
			return split
		},
		"taken after cutover": func(s *scenario) *pb.Split {
			s.waitForTruncation(s.other)
			split := s.completeSplit()
			// Otherwise a child's snapshot could come first.
			s.Network.Drop(matchChildren(split).and(isSnapshot))
			catchUp(s)
			return split
		},
	}
	runScenarios(t, variants, func(s *scenario, run func(*scenario) *pb.Split) {
		s.StartWorkload()
		s.Network.Isolate(s.other)
		s.requireVerified(s.other, run(s))
	}, withShortLog)
}

func TestChildSnapshotsReplaceStaleParent(t *testing.T) {
	runScenarios(t, map[string]bool{"left first": true, "right first": false}, func(s *scenario, isLeftFirst bool) {
		s.StartWorkload()
		s.Network.Isolate(s.other)
		split := s.completeSplit()
		s.waitForParentDeletion(s.leader, s.follower)
		s.put(leftKey, "1")
		s.put(rightKey, "1")

		firstID, secondID := split.LeftId, split.RightId
		if !isLeftFirst {
			firstID, secondID = secondID, firstID
		}
		parentMessages := s.Network.Drop(matchShards(s.parentID))
		secondMessages := s.Network.Drop(matchShards(secondID).to(s.other))
		s.Network.Heal()
		s.waitForFailpoint(s.other, "snapshot.install.after")
		s.Equal(statepb.Catalog_STATE_ACTIVE, s.readCatalogState(s.other, firstID))
		s.Equal(statepb.Catalog_STATE_ACTIVE, s.readCatalogState(s.other, s.parentID))
		for _, key := range []string{leftKey, rightKey} {
			s.Equal("1", string(s.executeThrough(s.other, NewGet(key)).Records[0].Value))
		}

		parentMessages.Release()
		secondMessages.Release()
		s.waitForParentDeletion(s.other)
		s.Zero(s.failpointCounts[s.other]["cutover.record.before"])
	}, withShortRetireTimeout)
}

func TestReadsDoNotMultiplyProbesOfLaggingReplica(t *testing.T) {
	runScenario(t, func(s *scenario) {
		appends := matchShards(s.parentID).ofType(raftpb.MsgApp).to(s.other)
		lost := s.Network.Drop(appends)
		s.put(leftKey, "1")
		lost.Release()
		probes := s.Network.Hold(appends.and(func(*Packet) bool {
			return s.findPacket(matchShards(s.parentID).from(s.other).and(func(p *Packet) bool {
				return p.Message.Replica.Raft.GetReject()
			})) != nil
		}))
		s.waitForInterception(probes)

		start := s.Elapsed()
		for range 100 {
			s.executeOnce(s.leader, NewGet(leftKey))
		}
		s.LessOrEqual(len(probes.Packets), 3+int((s.Elapsed()-start)/(200*time.Millisecond)))
		probes.Release()
	})
}

func TestMissingReplicaNeedsOneSnapshot(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		s.Network.Isolate(s.other)
		split := s.completeSplit()
		s.waitForParentDeletion(s.leader, s.follower)
		s.RunFor(10 * time.Second) // the children truncate their logs
		transferIDs := map[uint64]bool{}
		s.Network.Drop(func(p *Packet) bool {
			if offer := p.Message.Snapshot.GetOffer(); len(offer.GetFiles()) > 0 && offer.Shard.Id == split.LeftId {
				transferIDs[p.Message.Snapshot.TransferId] = true
			}
			return false
		})
		s.Network.Heal()
		s.waitForParentDeletion(s.other)
		s.RunFor(5 * time.Second)
		s.Len(transferIDs, 1)
	}, withShortRetireTimeout, withShortLog)
}

func TestCutoverDoesNotRecreateChildThatCameBySnapshot(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		s.Network.Isolate(s.other)
		split := s.completeSplit()
		parentMessages := s.Network.Drop(matchShards(s.parentID).to(s.other))
		rightMessages := s.Network.Drop(matchShards(split.RightId).to(s.other))
		s.Network.Heal()
		s.waitForFailpoint(s.other, "snapshot.install.after")
		stores := s.listStores(s.other, split.LeftId)

		parentMessages.Release()
		s.requirePartlyVerified(s.other, split)
		rightMessages.Release()
		s.waitForParentDeletion(s.other)
		s.Equal(stores, s.listStores(s.other, split.LeftId))
		s.Equal(1, s.countSnapshots(s.other))
	})
}

func TestUnreadyReplicaCutsFrozenParent(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		s.RunFor(time.Second)
		release := s.other.Stall("checkpoint.before")
		split := s.Split(splitKey, pb.Cut_CUT_COPY)
		s.waitForFailpoint(s.other, "cutover.record.after")
		s.Nil(s.findPacket(matchReport(pb.SplitPhase_SPLIT_PHASE_READY).from(s.other)))
		s.Zero(s.failpointCounts[s.other]["excise.before"])

		release()
		s.requireVerified(s.other, split)
		s.NotZero(s.failpointCounts[s.other]["excise.before"], "only a link cut excises")
		s.requireWritePause(maxWritePause)
	})
}

func TestParentRetiresOnlyOnceMajorityHasChildren(t *testing.T) {
	runScenario(t, func(s *scenario) {
		split, release := s.prepareSplit()
		s.other.Stall("cutover.record.before")
		resume := s.suspendBeforeCutover(s.follower, release)
		s.Network.Isolate(s.other)
		s.other.Stall("apply.before")
		s.waitForFailpoint(s.leader, "cutover.record.after")
		s.RunFor(5 * shortRetireTimeout)
		s.Equal(statepb.Catalog_STATE_FROZEN, s.readCatalogState(s.leader, s.parentID))

		resume()
		s.waitForChildren(split)
		s.waitForParentDeletion(s.leader, s.follower)
	}, withShortRetireTimeout)
}

func TestParentStaysUntilLocalChildrenAreDurable(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		release := s.other.Stall("child.first-flush.before")
		split := s.completeSplit()
		s.waitForParentDeletion(s.leader, s.follower)
		s.RunFor(2 * shortRetireTimeout)
		s.Equal(statepb.Catalog_STATE_FROZEN, s.readCatalogState(s.other, s.parentID))

		// The parent's files and log rebuild the children, although no other node has the parent.
		reboot(s.other)
		release()
		s.other.Start()
		s.requireVerified(s.other, split)
		s.waitUntilHealthy()
		s.Zero(s.countSnapshots(s.other))
	}, withShortRetireTimeout)
}

func TestFrozenParentDoesNotBlockNextSplit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		s.other.Kill()
		s.completeSplit()
		second := s.Split("p12#", pb.Cut_CUT_LINK)
		s.waitForChildren(second)
		s.NotEmpty(s.listStores(s.leader, s.parentID))
		s.other.Start()
		s.waitForParentDeletion(s.Machines...)
	})
}

func TestStartUpDeletesOnlyUnclaimedDirectories(t *testing.T) {
	runScenario(t, func(s *scenario) {
		split, release := s.prepareSplit()
		s.putRows(32) // a flush puts the begin entry in the parent's files
		s.RunFor(time.Second)
		s.other.Kill()
		orphans := []string{
			scenarioLayout.Store(catalog.NameStore(99, 0)), scenarioLayout.Store(catalog.NameStore(ids.ShardID(s.parentID), 7)),
			scenarioLayout.Split(99), path.Join(scenarioLayout.Snapshots(), "63"),
		}
		for _, directory := range orphans {
			s.NoError(s.other.Disk.MkdirAll(directory, 0o700))
			_, err := s.other.Disk.Create(path.Join(directory, "000001.sst"), vfs.WriteCategoryUnspecified)
			s.NoError(err)
		}
		cutCount := s.failpointCounts[s.other]["checkpoint.before"]
		s.forgetPackets()
		s.other.Start()
		for _, directory := range orphans {
			_, err := s.other.Disk.Stat(directory)
			s.Error(err, directory)
		}
		s.waitForPacket("other is ready again", matchReport(pb.SplitPhase_SPLIT_PHASE_READY).from(s.other))
		s.Equal(cutCount, s.failpointCounts[s.other]["checkpoint.before"], "the staging stores were cut again")
		release()
		s.requireVerified(s.other, split)
	})
}

func TestCrashDuringAbortLeavesNoStagingFiles(t *testing.T) {
	runScenarios(t, nameVariants("abort.apply.before", "staging.remove.before", "staging.remove.after"), func(s *scenario, failpoint string) {
		s.StartWorkload()
		split, _ := s.prepareSplit()
		s.leader.SendCommand(s.newAbort(split), func(*peerpb.CommandResult) {})
		s.crashAt(s.other, failpoint, reboot)
		s.NotEmpty(s.listStores(s.other, split.RightId))
		s.other.Start()
		s.waitForStatus(s.parentID, "the split aborts", isAborted)
		s.waitForSuccess("the staging files are deleted", s.checkFiles)
	})
}

// The cuts take 60 s, and that of a healthy node with half the cores takes 5 s more. The third voter dies at the cutover.
func TestCutoverWaitsForFollowerWithFewerCores(t *testing.T) {
	runScenario(t, func(s *scenario) {
		small, large, leader := s.Machines[2], s.Machines[1], s.Machines[0]
		s.transferLeader(s.parentID, leader)
		s.After(60*time.Second, leader.Stall("checkpoint.before"))
		s.After(60*time.Second, large.Stall("checkpoint.before"))
		s.After(65*time.Second, small.Stall("checkpoint.before"))
		s.After(60*time.Second, func() { s.StartWorkloadThrough([]*Machine{leader}) })
		s.OnFailpoint(large, "cutover.record.before", (*Machine).Kill)
		_, err := s.ExecuteCommand(s.NewSplitCommand(splitKey, pb.Cut_CUT_COPY))
		s.NoError(err)
		s.RunFor(70 * time.Second)
		s.NotEqual(s.parentID, s.FindRoute(splitKey).Shard.Id)
		s.requireWritePause(promisedWritePause)
	}, withNodeOptions(func(options *node.Options) {
		if strings.HasSuffix(options.Machine, "3") {
			options.Budget = budget.New(budget.Limits{MemoryBytes: 8 << 30, CoreCount: 2})
		}
	}))
}
