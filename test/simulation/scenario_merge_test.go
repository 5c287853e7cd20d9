package simulation

import (
	"math/rand/v2"
	"path"
	"slices"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// Most scenarios here are the bugs that merges have had in other systems; see journal/merge.md.

func runMergeScenario(t *testing.T, script func(*mergeScenario), options ...scenarioOption) {
	runScenario(t, func(s *scenario) { script(newMergeScenario(s)) }, append([]scenarioOption{withMerges}, options...)...)
}

func matchMergeRecord(state pb.Split_State) matcher {
	return func(p *Packet) bool { return p.Message.Merge.GetState() == state }
}

// beginMerge sends the command through the left parent's leader.
func (s *mergeScenario) beginMerge() *pb.Split {
	result, err := s.leader.ExecuteCommand(s.NewMergeCommand(splitKey))
	s.NoError(err)
	return result.Split.Split
}

func (s *mergeScenario) completeMerge() *pb.Split {
	record := s.beginMerge()
	s.waitForLeader(record.LeftId, s.Machines...)
	return record
}

func (s *mergeScenario) countParentStores(m *Machine) int {
	return len(s.listStores(m, s.leftID)) + len(s.listStores(m, s.rightID))
}

func (s *mergeScenario) waitForRetirement(machines ...*Machine) {
	for _, m := range machines {
		s.WaitUntil(m.Name+" deletes both parents", func() bool { return s.countParentStores(m) == 0 })
	}
}

// keepRightServing lets the left parent commit, and keeps that from the right one's leader until release.
func (s *mergeScenario) keepRightServing() (record *pb.Split, release func()) {
	commits, resume := s.Network.Drop(matchMergeRecord(pb.Split_STATE_COMPLETED)), s.follower.Stall("merge.freeze.before")
	record = s.beginMerge()
	s.waitForFailpoint(s.leader, "merge.freeze.after")
	return record, func() { commits.Release(); resume() }
}

var withShortRetirement = withNodeOptions(func(options *node.Options) { options.Config.RetireTimeout = time.Second })

func (s *mergeScenario) measureStore(m *Machine, shardID uint64) (byteCount int64) {
	directory := s.listStores(m, shardID)[0]
	names, err := m.Disk.List(directory)
	s.NoError(err)
	for _, name := range names {
		info, err := m.Disk.Stat(path.Join(directory, name))
		s.NoError(err)
		byteCount += info.Size()
	}
	return byteCount
}

// Otherwise the pause grows with the number of concurrent merges.
func TestEarlierRowsAreFlushedBeforeMergePausesWrites(t *testing.T) {
	runMergeScenario(t, func(s *mergeScenario) {
		value := make([]byte, 600<<10)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		s.put(leftKey, string(value))
		s.put(rightKey, string(value))
		var flushedBytes int64
		s.OnFailpoint(s.leader, "merge.freeze.before", func(m *Machine) {
			flushedBytes = min(s.measureStore(m, s.leftID), s.measureStore(m, s.rightID))
		})
		s.completeMerge()
		s.Greater(flushedBytes, int64(len(value)))
	}, withUniformDisks, withDefaultMemoryTables)
}

// M1, M6.
func TestOldLeaderOfMergedParentServesNothingStale(t *testing.T) {
	runScenarios(t, nameVariants("left leader", "right leader"), func(base *scenario, role string) {
		s := newMergeScenario(base)
		stale, resume := s.findRole(role), func() {}
		s.OnFailpoint(stale, "merge.begin.after", func(*Machine) {
			s.After(20*time.Millisecond, func() { s.Network.Isolate(stale); resume = stale.Freeze() })
		})
		record := s.beginMerge()
		gateway := s.waitForLeader(record.LeftId, slices.DeleteFunc(slices.Clone(s.Machines), func(m *Machine) bool { return m == stale })...)
		var operations []*Operation
		for _, key := range []string{leftKey, rightKey} {
			s.executeThrough(gateway, NewPut(key, "1"))
		}
		resume()
		for _, key := range []string{leftKey, rightKey} {
			operations = append(operations, s.sendOnce(stale, NewGet(key)), s.sendOnce(stale, NewPut(key, "2")))
		}
		s.RunFor(3 * time.Second)
		for _, operation := range operations {
			s.False(isDecided(operation.Response), "%v", operation)
		}
	}, withMerges, withUniformDisks)
}

// M2.
func TestMergedParentsStayForReplicaThatLagsInOne(t *testing.T) {
	runScenarios(t, nameVariants("left", "right"), func(base *scenario, side string) {
		s := newMergeScenario(base)
		s.StartWorkload()
		lagging := s.Network.Drop(matchShards(map[string]uint64{"left": s.leftID, "right": s.rightID}[side]).to(s.other))
		s.Network.Drop(func(p *Packet) bool { return p.Message.Snapshot != nil })
		s.completeMerge()
		s.RunFor(3 * time.Second)
		for _, m := range s.Machines {
			s.Equal(2, s.countParentStores(m), m.Name)
		}
		lagging.Release()
		s.waitForRetirement(s.Machines...)
		s.Equal(1, s.failpointCounts[s.other]["merge.record.after"])
	}, withMerges)
}

func TestReplicaThatRestartsAfterMergeLinksItsOwnParents(t *testing.T) {
	runMergeScenario(t, func(s *mergeScenario) {
		s.StartWorkload()
		s.other.Kill()
		s.completeMerge()
		s.RunFor(20 * time.Second)
		s.other.Start()
		s.waitForRetirement(s.Machines...)
		s.Zero(s.countSnapshots(s.other))
		s.Equal(1, s.failpointCounts[s.other]["merge.record.after"])
	})
}

// M3, M7.
func TestReplicaThatMissesWholeMergeGetsTheChild(t *testing.T) {
	runScenarios(t, nameVariants("none", "snapshot.install.before", "snapshot.install.after", "destroy.record.before", "destroy.record.after"),
		func(base *scenario, failpoint string) {
			s := newMergeScenario(base)
			s.StartWorkload()
			s.other.Kill()
			record := s.completeMerge()
			s.waitForRetirement(s.leader, s.follower)
			if s.other.Start(); failpoint != "none" {
				s.crashAt(s.other, failpoint, reboot)
				s.other.Start()
			}
			s.waitForRetirement(s.other)
			s.WaitUntil("the child arrives", func() bool { return len(s.listStores(s.other, record.LeftId)) == 1 })
		}, withMerges, withShortRetirement)
}

// M4.
func TestMergeAndSplitOfOneShardDoNotDeadlock(t *testing.T) {
	runScenarios(t, nameVariants("split first", "claim first"), func(base *scenario, variant string) {
		s := newMergeScenario(base)
		s.StartWorkload()
		split := s.NewSplitCommand("p12#", pb.Cut_CUT_LINK)
		if variant == "claim first" {
			_, release := s.keepRightServing()
			_, err := s.follower.ExecuteCommand(split)
			s.ErrorContains(err, "already in merge")
			release()
			s.waitForRetirement(s.Machines...)
			return
		}
		invitations := s.Network.Hold(matchMergeRecord(pb.Split_STATE_RUNNING))
		s.beginMerge()
		s.executeCommandThrough(s.follower, split)
		start := s.Elapsed()
		invitations.Release()
		s.waitForStatus(s.leftID, "the merge aborts", isAborted)
		s.WaitUntil("the split completes", func() bool { return s.FindRoute(rightKey).Shard.Id != s.rightID })
		s.Less(s.Elapsed()-start, 3*time.Second)
	}, withMerges)
}

func TestOverlappingMergesAllEnd(t *testing.T) {
	boundaries := []string{"p02#", "p04#", splitKey, "p10#", "p14#"}
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		s.waitForSuccess("one shard remains", func() error {
			for _, boundary := range boundaries {
				if command := s.NewMergeCommand(boundary); command != nil {
					s.drawRunningMachine().SendCommand(command, func(*peerpb.CommandResult) {})
				}
			}
			if s.RunFor(s.DrawDuration(0, 200*time.Millisecond)); len(s.Routes().List(keys.Range{})) > 1 {
				return errNoAnswer
			}
			return nil
		})
	}, withMerges, func(o *Options) {
		o.SplitKeys = nil
		for _, boundary := range boundaries {
			o.SplitKeys = append(o.SplitKeys, []byte(boundary))
		}
	})
}

// M5.
func TestLateClaimIsReleasedAfterTheLeftParentIsGone(t *testing.T) {
	runMergeScenario(t, func(s *mergeScenario) {
		s.StartWorkload()
		invitations := s.Network.Hold(matchMergeRecord(pb.Split_STATE_RUNNING))
		resume := s.follower.Stall("merge.begin.after")
		record := s.beginMerge()
		s.waitForInterception(invitations)
		s.executeCommandThrough(s.leader, &peerpb.Command{ShardId: s.leftID, Action: &peerpb.Command_AbortSplitId{AbortSplitId: record.Id}})
		resume()
		s.Split("p04#", pb.Cut_CUT_LINK)
		s.waitForParentDeletionOf(s.leftID)
		invitations.Release()
		status := s.waitForStatus(s.rightID, "the claim is released", isAborted)
		s.Equal(record.Id, status.Split.Id)
	})
}

func (s *mergeScenario) waitForParentDeletionOf(shardID uint64) {
	s.WaitUntil("all nodes delete the shard", func() bool {
		return !slices.ContainsFunc(s.Machines, func(m *Machine) bool { return len(s.listStores(m, shardID)) > 0 })
	})
}

func TestClaimOutlastsTimeAbortsAndRestarts(t *testing.T) {
	runMergeScenario(t, func(s *mergeScenario) {
		record, release := s.keepRightServing()
		_, err := s.follower.ExecuteCommand(&peerpb.Command{ShardId: s.rightID, Action: &peerpb.Command_AbortSplitId{AbortSplitId: record.Id}})
		s.Error(err)
		s.RunFor(time.Minute)
		s.executeThrough(s.follower, NewPut(rightKey, "1"))
		s.Equal(pb.Split_STATE_RUNNING, s.getLeaderStatus(s.follower, s.rightID).Split.State)
		s.rebootAll()
		release()
		s.startAll()
		s.waitForRetirement(s.Machines...)
		s.requireValue(rightKey, "1")
	})
}

// M8.
func TestSnapshotOfParentDuringMerge(t *testing.T) {
	runScenarios(t, nameVariants("before the child", "after the child"), func(base *scenario, variant string) {
		s := newMergeScenario(base)
		s.StartWorkload()
		s.other.Kill()
		s.RunFor(10 * time.Second)
		resume := s.suspendTask(s.other, "snapshot.install.before", s.other.Start)
		record := s.completeMerge()
		if variant == "after the child" {
			s.WaitUntil("the child arrives", func() bool { return len(s.listStores(s.other, record.LeftId)) == 1 })
			s.RunFor(time.Second)
		}
		resume()
		s.waitForRetirement(s.Machines...)
	}, withMerges, withShortLog, withShortRetirement, withNodeOptions(func(options *node.Options) { options.Config.LogHoldBytes = 2 << 10 }))
}

// M9.
func TestErrorInBuildNeverChangesOutcomeOfMerge(t *testing.T) {
	runScenarios(t, map[string]int{"one node": 1, "two nodes": 2, "all nodes": 3}, func(base *scenario, count int) {
		s := newMergeScenario(base)
		s.StartWorkload()
		clearErrors := s.injectErrors("^create .*/stores/4-0/", syscall.EIO, s.Machines[:count]...)
		record := s.beginMerge()
		if s.RunFor(3 * time.Second); count == len(s.Machines) {
			s.Zero(s.failpointCounts[s.leader]["merge.record.after"])
			clearErrors()
		}
		s.waitForRetirement(s.Machines...)
		s.Equal(record.LeftId, s.FindRoute(rightKey).Shard.Id)
		clearErrors()
	}, withMerges)
}

func TestMergeAbortsWhileMajorityHasFullDisks(t *testing.T) {
	runMergeScenario(t, func(s *mergeScenario) {
		s.follower.FillDisk(400 << 20)
		s.other.FillDisk(400 << 20)
		s.RunFor(time.Second)
		s.beginMerge()
		for _, id := range []uint64{s.leftID, s.rightID} {
			s.waitForStatus(id, "the merge aborts", isAborted)
		}
	})
}

// M10.
func TestMoveAndMergeExcludeEachOther(t *testing.T) {
	runScenarios(t, nameVariants("move first", "claim first", "move of the child"), func(base *scenario, variant string) {
		s := newMergeScenario(base)
		s.StartWorkload()
		spare := s.AddMachine()
		spare.MaxClusterVersion = s.leader.MaxClusterVersion
		spare.Start()
		s.WaitUntil("the node joins", spare.IsRunning)
		switch s.RunFor(time.Second); variant {
		case "move first":
			invitations := s.Network.Hold(matchMergeRecord(pb.Split_STATE_RUNNING))
			s.beginMerge()
			s.moveReplica(s.rightID, s.other, spare)
			invitations.Release()
			s.waitForStatus(s.leftID, "the merge aborts", isAborted)
			s.RunFor(time.Second)
			_, err := s.leader.ExecuteCommand(s.NewMergeCommand(splitKey))
			s.ErrorContains(err, "is on nodes")
		case "claim first":
			_, release := s.keepRightServing()
			_, err := s.follower.ExecuteCommand(s.newMove(s.rightID, s.other, spare))
			s.ErrorContains(err, "is in split")
			release()
			s.waitForRetirement(s.Machines...)
		default:
			resume := s.other.Stall("merge.record.before")
			s.moveReplica(s.completeMerge().LeftId, s.other, spare)
			resume()
			s.WaitUntil("the late child is deleted", func() bool { return s.countParentStores(s.other)+len(s.listStores(s.other, 4)) == 0 })
		}
	}, withMerges)
}

func TestWritesOfBothParentsAreNotRepeatedInTheChild(t *testing.T) {
	runMergeScenario(t, func(s *mergeScenario) {
		var operations []*Operation
		var versions []uint64
		for _, key := range []string{leftKey, rightKey, rightKey, rightKey} {
			operation := s.begin(NewIncrement(key))
			versions = append(versions, s.sendUnrecorded(s.other, operation.Request).Version)
			operations = append(operations, operation)
		}
		s.completeMerge()
		s.waitForRetirement(s.Machines...)
		s.rebootAll()
		s.startAll()
		for index, operation := range operations {
			s.Equal(versions[index], s.retryInDoubt(operation).Version)
		}
		s.requireValue(leftKey, "1")
		s.requireValue(rightKey, "3")
		s.Greater(s.put(leftKey, "2").Version, slices.Max(versions))
	})
}

func TestOldDiskDoesNotVoteInChildThatItBuildsAgain(t *testing.T) {
	runMergeScenario(t, func(s *mergeScenario) {
		reports := s.Network.Drop(matchReport(pb.SplitPhase_SPLIT_PHASE_CUT_OVER))
		resume := s.follower.Stall("merge.build.before")
		record := s.beginMerge()
		s.waitForFailpoint(s.follower, "merge.build.before")
		s.RunFor(200 * time.Millisecond)
		oldDisk := s.follower.Disk.Clone()
		resume()
		s.waitForFailpoint(s.follower, "merge.record.after")
		s.transferLeader(record.LeftId, s.leader)
		appends := s.Network.Drop(matchShards(record.LeftId).ofType(raftpb.MsgApp).to(s.other))
		s.executeThrough(s.leader, NewPut(leftKey, "1"))
		s.leader.Kill()
		s.follower.Kill()
		s.follower.RestoreDisk(oldDisk)
		appends.Release()
		s.follower.Start()
		read := s.NewClient().Submit(NewGet(leftKey))
		s.requireUndecided(read, 5*time.Second)
		reports.Release()
		s.leader.Start()
		s.Equal("1", string(s.waitForResponse(read).Records[0].Value))
	})
}

func TestLostShardIsRecoveredAtEachStepOfMerge(t *testing.T) {
	runScenarios(t, nameVariants("merge.begin.after", "merge.freeze.before", "merge.record.after", "no local child"), func(base *scenario, step string) {
		s := newMergeScenario(base)
		s.put(leftKey, "1")
		s.put(rightKey, "2")
		s.RunFor(time.Second)
		if step == "no local child" {
			clearErrors := s.injectErrors("^create .*/stores/4-", syscall.EIO, s.other)
			defer clearErrors()
			s.completeMerge()
			s.RunFor(time.Second)
		} else {
			s.leader.SendCommand(s.NewMergeCommand(splitKey), func(*peerpb.CommandResult) {})
			s.waitForFailpoint(s.other, step)
		}
		reboot(s.leader)
		reboot(s.follower)
		s.RunFor(4 * time.Second)
		s.recoverShards(s.other, newRecoveryOfAll())
		s.requireValue(leftKey, "1")
		s.requireValue(rightKey, "2")
	}, withMerges)
}

func TestWatchCursorResumesThroughMergesAndSplits(t *testing.T) {
	runMergeScenario(t, func(s *mergeScenario) {
		s.StartWorkload()
		connected, away := s.establishWatch(s.other, &pb.WatchRequest{}), s.establishWatch(s.leader, &pb.WatchRequest{Start: []byte("p06#")})
		away.Disconnect()
		s.completeMerge()
		s.put(leftKey, "merged")
		s.put(rightKey, "merged")
		for _, key := range []string{leftKey, rightKey} {
			s.requireEventWithin(50*time.Millisecond, connected, pb.WatchEvent_KIND_PUT, key, "merged")
		}
		s.sendUntilCutover(s.NewSplitCommand(splitKey, pb.Cut_CUT_LINK))
		s.mergeUntilDone(splitKey)
		s.waitForRetirement(s.Machines...)
		away.Connect()
		checkWatchers(s.Cluster, connected, away)
	})
}

// probeReceipts follows the shards' starts as the Go client does.
func (s *scenario) probeReceipts(sessionID string) (firstKeys []string) {
	for start, isFirst := []byte(nil), true; isFirst || len(start) > 0; isFirst = false {
		status := s.executeUnrecordedThrough(s.leader, &pb.Request{Load: &pb.LoadRequest{
			ConditionalRecords: []*pb.Record{{Key: []byte(max(string(start), "\x00"))}}, ExpectedVersions: []uint64{pb.ProbeVersion, 0},
			Session: &pb.LoadSession{Id: []byte(sessionID), ShardStart: start},
		}}).Session
		s.Equal(string(start), string(status.ShardStart))
		if start = status.ShardEnd; status.Receipt != nil {
			firstKeys = append(firstKeys, string(status.Receipt.FirstKey))
		}
	}
	return firstKeys
}

func TestProbesFindReceiptsOfBothParents(t *testing.T) {
	runMergeScenario(t, func(s *mergeScenario) {
		loadedKeys := []string{"a#loaded", "z#loaded"}
		for index, start := range []string{"", splitKey} {
			s.EqualValues(1, s.executeUnrecordedThrough(s.leader, &pb.Request{Load: &pb.LoadRequest{
				ConditionalRecords: []*pb.Record{{Key: []byte(loadedKeys[index])}}, ExpectedVersions: []uint64{0, 1 << 60},
				Session: &pb.LoadSession{Id: []byte("import"), ShardStart: []byte(start), Unconditional: true},
			}}).LoadedCount)
		}
		s.completeMerge()
		s.Equal(loadedKeys, s.probeReceipts("import"))
		s.sendUntilCutover(s.NewSplitCommand("p04#", pb.Cut_CUT_LINK))
		s.mergeUntilDone("p04#")
		s.rebootAll()
		s.startAll()
		s.Equal(loadedKeys, s.probeReceipts("import"))
		for _, key := range loadedKeys {
			s.executeUnrecordedThrough(s.leader, &pb.Request{Txn: &pb.TxnRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_KIND_DELETE, Key: []byte(key)}}}})
		}
	})
}

func (c *Cluster) listBoundaries() (boundaries []string) {
	for _, route := range c.Routes().List(keys.Range{})[1:] {
		boundaries = append(boundaries, string(route.Shard.Start))
	}
	return boundaries
}

func TestPlacementUndoesOnlyItsOwnSplits(t *testing.T) {
	const mergeDelay = 20 * time.Second
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		s.Split("p02#", pb.Cut_CUT_LINK)
		s.SetAutomation(true)
		s.RunFor(2 * time.Second)
		rightID := s.FindRoute(rightKey).Shard.Id
		s.executeCommandThrough(s.leader, &peerpb.Command{ShardId: rightID, Action: &peerpb.Command_AutomaticSplitPartCount{AutomaticSplitPartCount: 6}})
		s.WaitUntil("the shard splits", func() bool { return s.FindRoute(rightKey).Shard.Id != rightID })
		s.SetAutomation(false)
		s.RunFor(2 * time.Second)
		last := s.FindRoute("z").Shard
		spare := s.Machines[slices.IndexFunc(s.Machines, func(m *Machine) bool { return last.FindReplicaOnNode(m.ID) == nil })]
		s.moveReplica(last.Id, s.FindMachine(last.Replicas[0].NodeID()), spare)
		s.SetAutomation(true)
		s.RunFor(mergeDelay / 2)
		boundaries := s.listBoundaries()
		s.Greater(len(boundaries), 4)
		kept := boundaries[3]
		s.executeCommandThrough(s.leader, &peerpb.Command{ShardId: s.FindRoute(kept).Shard.Id, Action: &peerpb.Command_KeepStart{KeepStart: true}})

		expected := []string{"p02#", splitKey, kept}
		s.WaitUntil("placement merges the children", func() bool { return slices.Equal(expected, s.listBoundaries()) })
		s.RunFor(2 * mergeDelay)
		s.Equal(expected, s.listBoundaries())
		s.requireWritePause(maxWritePause)
		_, err := s.ExecuteCommand(&peerpb.Command{ShardId: s.FindRoute(splitKey).Shard.Id, Action: &peerpb.Command_Merge{Merge: &peerpb.Merge{
			RightShardId: s.FindRoute(kept).Shard.Id, Automatic: true,
		}}})
		s.RunFor(3 * time.Second)
		s.Equal(expected, s.listBoundaries(), "a command from a stale report: %v", err)
	}, withMerges, withNodeCount(6), withNodeOptions(func(options *node.Options) { options.DirectoryConfig.Merge.Delay = mergeDelay }))
}
