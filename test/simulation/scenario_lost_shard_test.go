package simulation

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/shardrecovery"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// loseMachines powers machines off. The pauses let each survivor get every acknowledged write, which Check requires.
func (s *scenario) loseMachines(machines ...*Machine) {
	for _, m := range machines {
		reboot(m)
		s.RunFor(2 * time.Second)
	}
}

func newRecoveryOfAll() *pb.RecoverShardsRequest {
	return &pb.RecoverShardsRequest{All: true, AcceptDataLoss: true}
}

// recoverShards requires success within the promised time, and lets placement repair the new shards.
func (s *scenario) recoverShards(coordinator *Machine, request *pb.RecoverShardsRequest) *pb.RecoverShardsResponse {
	start := s.Elapsed()
	report, err := RecoveryNetwork{Coordinator: coordinator}.RecoverShards(request)
	s.NoError(err)
	for _, m := range s.listRunningMachines() {
		for _, lost := range report.Shards {
			if lost.Shard.ShardID() != ids.SystemShard {
				s.executeUnrecordedThrough(m, NewGet(string(lost.Shard.Start)+"#"))
			}
		}
	}
	s.Less(s.Elapsed()-start, 10*time.Second)
	s.SetAutomation(true)
	return report
}

func (s *scenario) requireRefusedRecovery(coordinator *Machine, request *pb.RecoverShardsRequest, code codes.Code, message string) {
	_, err := RecoveryNetwork{Coordinator: coordinator}.RecoverShards(request)
	s.ErrorContains(err, message)
	s.Equal(code, status.Code(err))
}

// executeUnrecordedThrough retries a request that the history omits, because its write may be lost.
func (s *scenario) executeUnrecordedThrough(gateway *Machine, request *pb.Request) (response *pb.Response) {
	client := s.NewClient()
	client.Gateway = gateway
	client.retry(request, requestTimeout, func(answer *pb.Response) { response = answer })
	s.WaitUntil("the request is answered", func() bool { return response != nil })
	s.Equal(pb.Outcome_OUTCOME_APPLIED, response.Outcome, "%v", response)
	return response
}

// sendUnrecorded makes one attempt, and returns nil if that gets no response.
func (s *scenario) sendUnrecorded(gateway *Machine, request *pb.Request) (response *pb.Response) {
	gateway.Send(request, func(answer *pb.Response) { response = answer })
	s.RunUntil(func() bool { return response != nil }, commandTimeout)
	return response
}

func findRecovery(report *pb.RecoverShardsResponse, key string) *pb.ShardRecovery {
	for _, lost := range report.Shards {
		if lost.Shard.ShardID() != ids.SystemShard && lost.Shard.Range().Contains([]byte(key)) {
			return lost
		}
	}
	return nil
}

func listNodeIDs(machines ...*Machine) (nodeIDs []uint64) {
	for _, m := range machines {
		nodeIDs = append(nodeIDs, uint64(m.ID))
	}
	return nodeIDs
}

func TestLostShardIsRecoveredUnderLoad(t *testing.T) {
	runScenarios(t, nameVariants("leader", "follower", "rebooted"), func(s *scenario, variant string) {
		survivor, second := s.follower, s.leader
		if variant == "leader" {
			survivor, second = second, survivor
		}
		s.StartWorkload()
		s.RunFor(time.Second)
		s.loseMachines(s.other, second)
		if variant == "rebooted" {
			reboot(survivor)
			survivor.Start()
		}
		report := s.recoverShards(survivor, &pb.RecoverShardsRequest{ShardIds: []uint64{s.parentID}, AcceptDataLoss: true})
		s.ElementsMatch(listNodeIDs(s.other, second), report.LostNodeIds)
		s.Len(report.Shards, 2, "the system shard is included")
		s.RunFor(time.Second)
	})
}

func TestRecoveryKeepsEntryThatSurvivorDoesNotKnowToBeCommitted(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.loseMachines(s.other)
		committed := s.getLeaderStatus(s.leader, s.parentID).AppliedIndex
		s.Network.Drop(matchShards(s.parentID).and(func(p *Packet) bool { return p.Message.Replica.GetRaft().GetCommit() > committed }))
		s.executeOnce(s.leader, NewPut(leftKey, "acknowledged"))
		s.loseMachines(s.leader)
		s.recoverShards(s.follower, newRecoveryOfAll())
		s.requireValue(leftKey, "acknowledged")
	})
}

func TestReportedTimePrecedesWritesThatDeposedSurvivorLacks(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.executeOnce(s.leader, NewPut(leftKey, "committed"))
		s.Network.Isolate(s.leader)
		isolatedAt := s.leader.Node().ClusterTime() // From here on, another leader can acknowledge writes.
		s.RunFor(100 * time.Millisecond)
		s.NotEqual(pb.Outcome_OUTCOME_APPLIED, s.sendUnrecorded(s.leader, NewPut("z#key", "uncommitted")).GetOutcome())
		s.loseMachines(s.other, s.follower)
		s.Network.Heal()
		reported := ids.Timestamp(findRecovery(s.recoverShards(s.leader, newRecoveryOfAll()), leftKey).Survivors[0].LogTimeMicros)
		s.LessOrEqual(reported, isolatedAt)
		s.Greater(reported, isolatedAt.Add(-time.Second))
	})
}

func TestNothingFromLostWritesMatchesAfterRecovery(t *testing.T) {
	runScenario(t, func(s *scenario) {
		newKeyedPut := func(idempotencyKey string) *pb.Request {
			request := NewPut("z#key", idempotencyKey)
			request.Txn.IdempotencyKey = []byte(idempotencyKey)
			return request
		}
		kept := s.executeUnrecordedThrough(s.leader, newKeyedPut("kept"))
		earlier, later := s.establishWatch(s.follower, &pb.WatchRequest{}), s.establishWatch(s.leader, &pb.WatchRequest{})
		earlier.Disconnect()
		s.Network.Isolate(s.follower)
		for range 10 {
			s.executeUnrecordedThrough(s.leader, NewPut("z#key", "lost"))
		}
		lost := s.executeUnrecordedThrough(s.leader, newKeyedPut("lost"))
		s.WaitUntil("the watch has the write", func() bool { return len(later.Events) > 0 })
		later.Disconnect()
		s.loseMachines(s.other, s.leader)
		s.Network.Heal()
		s.recoverShards(s.follower, newRecoveryOfAll())

		s.Equal(kept.Version, s.executeUnrecordedThrough(s.follower, newKeyedPut("kept")).Version)
		s.Equal(pb.Failure_REASON_RESULTS_MISSING, s.sendUnrecorded(s.follower, newKeyedPut("lost")).Failure.GetReason())
		s.Greater(s.executeUnrecordedThrough(s.follower, NewPut("z#key", "new")).Version, lost.Version)

		// The new log grows past the length of the lost one, under a lease.
		current := s.establishWatch(s.follower, &pb.WatchRequest{})
		const writeCount = 50
		for range writeCount {
			s.executeUnrecordedThrough(s.follower, NewIncrement("z#counter"))
		}
		for _, w := range []*Watcher{earlier, later} {
			eventCount := len(w.Events)
			w.Gateway = s.follower
			w.Connect()
			s.RunFor(time.Second)
			s.Equal(codes.OutOfRange, status.Code(w.Err))
			s.Len(w.Events, eventCount)
		}
		s.Len(current.Events, writeCount)
		current.Disconnect()
	})
}

func TestRecoveryIsRefusedUnlessNodesAreLost(t *testing.T) {
	runScenario(t, func(s *scenario) {
		request := &pb.RecoverShardsRequest{ShardIds: []uint64{s.parentID}, AcceptDataLoss: true}
		s.loseMachines(s.other)
		s.requireRefusedRecovery(s.follower, request, codes.FailedPrecondition, "is not lost: a majority")

		s.Network.Block(s.spare, s.leader)
		s.requireRefusedRecovery(s.spare, request, codes.FailedPrecondition, "still hears node")
		s.Network.Heal()

		system := s.Routes().Get(ids.SystemShard).Shard
		bystander := s.Machines[slices.IndexFunc(s.Machines, func(m *Machine) bool {
			return system.FindReplicaOnNode(m.ID) == nil && s.FindRoute(leftKey).Shard.FindReplicaOnNode(m.ID) == nil
		})]
		s.loseMachines(s.leader, bystander)
		for _, request.LostNodeIds = range [][]uint64{{}, listNodeIDs(s.other, s.leader)} {
			s.requireRefusedRecovery(s.follower, request, codes.FailedPrecondition, "are not in --lost-nodes")
		}
		request.LostNodeIds = listNodeIDs(s.other, s.leader, bystander, s.follower)
		s.requireRefusedRecovery(s.follower, request, codes.FailedPrecondition, "is not lost: it answers")

		request.DryRun, request.LostNodeIds = true, request.LostNodeIds[:3]
		report, err := RecoveryNetwork{Coordinator: s.follower}.RecoverShards(request)
		s.NoError(err)
		s.EqualValues(s.follower.ID, findRecovery(report, leftKey).Survivors[0].NodeId)

		s.startAll()
		s.put(leftKey, "1")
		s.Equal(s.parentID, s.FindRoute(leftKey).Shard.Id)
		s.Equal(request.LostNodeIds, listNodeIDs(s.other, s.leader, bystander))
	}, withNodeCount(7))
}

// Without a reboot, the two would vote at once, and form a majority of the old shard.
func TestRetiredNodesThatReturnTogetherServeNothing(t *testing.T) {
	runScenarios(t, nameVariants("restarted", "rebooted and cut off"), func(s *scenario, variant string) {
		lostMachines := []*Machine{s.leader, s.other}
		for _, m := range lostMachines {
			if m.Kill(); variant != "restarted" {
				reboot(m)
				s.Network.Isolate(s.follower)
			}
		}
		s.recoverShards(s.follower, newRecoveryOfAll())
		s.put(leftKey, "new")
		s.follower.Kill() // The fence must be durable.
		s.packets = nil
		s.startAll()
		for range 100 {
			for _, m := range lostMachines {
				if m.IsRunning() {
					m.Send(NewGet(leftKey), func(response *pb.Response) {
						if isDecided(response) && string(response.Records[0].Value) != "new" {
							s.Cluster.Failf("%s served a stale record: %v", m.Name, response)
						}
					})
				}
			}
			s.RunFor(50 * time.Millisecond)
		}
		s.Nil(s.findPacket(matchShards(s.parentID).ofType(raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgAppResp)))
	})
}

func TestRecoveryIsRepeatedAfterPowerLossAtEachStep(t *testing.T) {
	t.Parallel()
	// Each run cuts the power at every stepStride-th failpoint or sync of the attempts, which covers them all.
	const stepStride = 12
	for offset := range stepStride {
		t.Run("", func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.loseMachines(s.other)
				s.put(leftKey, "last")
				s.loseMachines(s.leader)
				crashCount := 0
				for crashStep := offset; ; crashStep += stepStride {
					step, hasBegun := 0, false
					cancel := s.OnEachFailpoint(s.follower, "", func(m *Machine, failpoint string) {
						if hasBegun = hasBegun || failpoint == "recover.fence.before"; hasBegun {
							if step++; step == crashStep+1 {
								m.LosePower(crashCount%2 == 0)
							}
						}
					})
					_, err := RecoveryNetwork{Coordinator: s.follower}.RecoverShards(newRecoveryOfAll())
					if cancel(); s.follower.IsRunning() {
						s.NoError(err)
						break
					}
					crashCount++
					s.follower.Start()
				}
				s.Greater(crashCount, 3)
				s.requireValue(leftKey, "last")
				s.SetAutomation(true)
			})
		})
	}
}

func TestRecoveryIsRepeatedAfterCrashAtEachFailpoint(t *testing.T) {
	failpoints := nameVariants("fence.before", "fence.after", "cut.after", "replay.after", "record.before", "record.after")
	runScenarios(t, failpoints, func(s *scenario, failpoint string) {
		s.StartWorkload()
		s.loseMachines(s.other, s.leader)
		request := &pb.RecoverShardsRequest{ShardIds: []uint64{s.parentID}, AcceptDataLoss: true}
		s.OnFailpoint(s.follower, "recover."+failpoint, reboot)
		s.requireRefusedRecovery(s.spare, request, codes.Aborted, "repeat it")
		s.follower.Start()
		s.recoverShards(s.spare, request)
		s.put(leftKey, "1")
		s.NotEqual(s.parentID, s.FindRoute(leftKey).Shard.Id)
	}, withNodeCount(6))
}

func TestOvertakenRecoveryCreatesNoSecondOwner(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.loseMachines(s.other, s.leader)
		var later *pb.RecoverShardsResponse
		_, err := RecoveryNetwork{Coordinator: s.spare, BeforeCalls: func(calls []*shardrecovery.Call) {
			if calls[0].Request.GetRebuild() != nil && later == nil {
				later = s.recoverShards(s.follower, newRecoveryOfAll())
				s.put(leftKey, "1")
			}
		}}.RecoverShards(newRecoveryOfAll())
		s.ErrorContains(err, "another recovery")
		s.Equal(findRecovery(later, leftKey).NewShardId, s.FindRoute(leftKey).Shard.Id)
	}, withNodeCount(6))
}

func TestRecoveryOfFiveVotersTakesMostAdvancedSurvivor(t *testing.T) {
	runScenarios(t, nameVariants("first lags", "second lags"), func(s *scenario, variant string) {
		lagging, current := s.follower, s.addTwoVoters()
		if variant == "second lags" {
			lagging, current = current, lagging
		}
		s.Network.Drop(matchShards(s.parentID).to(lagging))
		s.StartWorkload()
		s.loseMachines(s.other, s.spare, s.leader)
		survivors := findRecovery(s.recoverShards(lagging, newRecoveryOfAll()), leftKey).Survivors
		s.Equal(listNodeIDs(current, lagging), []uint64{survivors[0].NodeId, survivors[1].NodeId})
	}, withNodeCount(5))
}

func TestSecondSurvivorStaysUntilRecoveredShardHasTwoVoters(t *testing.T) {
	runScenario(t, func(s *scenario) {
		survivors := []*Machine{s.follower, s.addTwoVoters()}
		s.loseMachines(s.other, s.spare, s.leader)
		report, err := RecoveryNetwork{Coordinator: s.follower}.RecoverShards(newRecoveryOfAll())
		s.NoError(err)
		s.True(report.AutomationFrozen)
		s.RunFor(time.Minute)
		if findRecovery(report, leftKey).Survivors[0].NodeId != uint64(survivors[0].ID) {
			slices.Reverse(survivors)
		}
		s.loseMachines(survivors[0])
		s.recoverShards(survivors[1], newRecoveryOfAll())
	}, withNodeCount(5))
}

func TestRecoveryDuringSplit(t *testing.T) {
	matchCommit := matchControl[*statepb.Control_SplitCommit]()
	runScenarios(t, map[string]func(*scenario) (userShardCount int){
		"before the commit": func(s *scenario) int {
			s.prepareSplit()
			s.StartWorkload()
			s.loseMachines(s.other, s.leader)
			return 1
		},
		"with the commit in the survivor's log": func(s *scenario) int {
			_, release := s.prepareSplit()
			s.loseMachines(s.other)
			release()
			s.waitForPacket("the leader sends the commit", matchCommit.to(s.follower))
			s.Network.Block(s.follower, s.leader)
			s.RunFor(100 * time.Millisecond)
			s.loseMachines(s.leader)
			return 1
		},
		"with children that have not flushed": func(s *scenario) int {
			release := s.follower.Stall("child.first-flush.before")
			s.StartWorkload()
			s.completeSplit()
			s.loseMachines(s.other, s.leader)
			s.OnFailpoint(s.follower, "recover.fence.after", func(*Machine) { s.After(time.Second, release) })
			return 2
		},
		"with a survivor that missed the cutover long ago": func(s *scenario) int {
			s.Network.Drop(matcher(func(p *Packet) bool {
				return p.Message.Snapshot != nil || p.Message.Replica.GetShardId() >= s.parentID
			}).to(s.follower).from(s.leader, s.other))
			s.completeSplit()
			s.RunFor(2 * time.Second)
			s.loseMachines(s.other, s.leader)
			s.RunFor(time.Minute)
			return 2
		},
	}, func(s *scenario, prepare func(*scenario) int) {
		userShardCount := prepare(s)
		s.Len(s.recoverShards(s.follower, newRecoveryOfAll()).Shards, 1+userShardCount)
		var splits []*pb.Split
		s.follower.Call(func(n *node.Node) { n.Directory().ListSplits(func(listed []*pb.Split, _ error) { splits = listed }) })
		s.WaitUntil("the splits are listed", func() bool { return splits != nil })
		s.Equal([]pb.Split_State{pb.Split_STATE_ABORTED, pb.Split_STATE_COMPLETED}[userShardCount-1], splits[0].State)
		s.waitForChildren(s.Split("p05#", pb.Cut_CUT_LINK))
	})
}

func TestRecoveryDuringMove(t *testing.T) {
	runScenarios(t, map[string]int{"learner": 1, "entering joint consensus": 2, "leaving joint consensus": 3}, func(s *scenario, changeNumber int) {
		s.startObservedMove(changeNumber, s.follower, s.spare)
		if changeNumber == 3 { // The directory then lists a live majority, of which neither member knows.
			s.RunFor(300 * time.Millisecond)
		}
		reboot(s.leader)
		s.loseMachines(s.other)
		s.NotNil(findRecovery(s.recoverShards(s.spare, newRecoveryOfAll()), leftKey))
	}, withNodeCount(4))
}

// replaceAllButOther splits the shard, and moves the children's other voters to new machines, which it returns.
func (s *scenario) replaceAllButOther() (split *pb.Split, targets []*Machine) {
	targets = slices.DeleteFunc(slices.Clone(s.Machines), func(m *Machine) bool { return s.FindRoute(leftKey).Shard.FindReplicaOnNode(m.ID) != nil })
	split = s.completeSplit()
	for _, child := range split.ListChildIDs() {
		s.moveReplica(uint64(child), s.leader, targets[0])
		s.moveReplica(uint64(child), s.follower, targets[1])
	}
	return split, targets
}

func TestOldDiskDeletesRetiredParentOnceItHasTheChildren(t *testing.T) {
	runScenario(t, func(s *scenario) {
		oldDisk := s.other.Disk.Clone()
		s.replaceAllButOther()
		s.loseMachines(s.leader, s.follower)
		s.other.RestoreDisk(oldDisk)
		s.other.Start()
		s.NotEmpty(s.findUnavailableReason(s.other, s.parentID))
		s.RunFor(10 * time.Second)
		s.Empty(s.other.Node().ListUnavailable())
		s.Empty(s.listStores(s.other, s.parentID))
	}, withNodeCount(6))
}

func TestLongRetiredParentIsNoSurvivor(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const key = "z#key"
		s.executeUnrecordedThrough(s.leader, NewPut(key, "obsolete"))
		s.RunFor(time.Second)
		oldDisk := s.other.Disk.Clone()
		split := s.Split("z", pb.Cut_CUT_LINK)
		s.waitForChildren(split)
		targets := slices.DeleteFunc(slices.Clone(s.Machines), func(m *Machine) bool { return slices.Contains(split.NodeIds, uint64(m.ID)) })
		for index, m := range []*Machine{s.other, s.follower, s.leader} {
			s.moveReplica(split.RightId, m, targets[index])
		}
		lastVersion := s.executeUnrecordedThrough(s.leader, NewPut(key, "lost")).Version
		s.loseMachines(targets...)
		s.Network.Drop(matchShards(s.parentID, split.LeftId).to(s.other))
		s.other.RestoreDisk(oldDisk)
		s.other.Start()

		s.requireRefusedRecovery(s.other, &pb.RecoverShardsRequest{ShardIds: []uint64{s.parentID}, AcceptDataLoss: true}, codes.NotFound, "owns no keys")
		request := newRecoveryOfAll()
		s.requireRefusedRecovery(s.other, request, codes.FailedPrecondition, "no surviving replica")
		s.NotEmpty(s.listStores(s.other, s.parentID))
		request.AllowEmpty = true
		s.Nil(findRecovery(s.recoverShards(s.other, request), leftKey))
		s.Zero(s.executeUnrecordedThrough(s.leader, NewGet(key)).Records[0].Version)
		s.Greater(s.executeUnrecordedThrough(s.leader, NewPut(key, "new")).Version, lastVersion)
	}, withNodeCount(6))
}

func TestRecoveredSystemShardReusesNoID(t *testing.T) {
	runScenarios(t, nameVariants("stale survivor", "no survivor"), func(s *scenario, variant string) {
		members := slices.DeleteFunc(slices.Clone(s.Machines), func(m *Machine) bool {
			return s.Routes().Get(ids.SystemShard).Shard.FindReplicaOnNode(m.ID) == nil
		})
		s.Network.Isolate(members[0])
		s.StartWorkloadThrough([]*Machine{s.leader, s.follower})
		joined := s.AddMachine()
		joined.Start()
		s.WaitUntil("the node has joined", joined.IsRunning)
		s.completeSplit()

		// Only the lost nodes know these IDs.
		for _, m := range s.Machines {
			if !slices.Contains(members, m) {
				s.Network.Block(members[1], m)
				s.Network.Block(members[2], m)
			}
		}
		var unseenNode ids.NodeID
		var unseenShard ids.ShardID
		var unseenSplit ids.SplitID
		members[1].Call(func(n *node.Node) {
			n.Directory().Join(&pb.Node{Address: "unseen", MaxClusterVersion: uint32(ids.MaxClusterVersion)}, 1, nil,
				func(id ids.NodeID, _ []byte, _ error) { unseenNode = id })
			n.Directory().AllocateSplit(0, 0, 2, false, func(split ids.SplitID, first ids.ShardID, _ error) { unseenSplit, unseenShard = split, first+1 })
		})
		s.WaitUntil("the IDs are allocated", func() bool { return unseenNode != 0 && unseenSplit != 0 })
		if variant == "stale survivor" {
			members = members[1:]
		}
		s.loseMachines(members...)
		s.Network.Heal()
		s.Len(s.recoverShards(joined, &pb.RecoverShardsRequest{ShardIds: []uint64{1}, AcceptDataLoss: true}).Shards, 1)

		split, added := s.Split("p05#", pb.Cut_CUT_LINK), s.AddMachine()
		s.Greater(ids.ShardID(split.LeftId), unseenShard)
		s.Greater(ids.SplitID(split.Id), unseenSplit)
		added.Start()
		s.WaitUntil("the node has joined", added.IsRunning)
		s.Greater(added.ID, unseenNode)
		s.WaitUntil("the node has the cluster version", func() bool { return added.Node().GetClusterVersion() == ids.MaxClusterVersion })
	}, withNodeCount(6))
}

func TestRecoveredShardRestartsAlthoughJoinAddressesAreRetired(t *testing.T) {
	runScenarios(t, nameVariants("restarted", "rebooted"), func(s *scenario, variant string) {
		s.loseMachines(s.other, s.leader)
		shardID := findRecovery(s.recoverShards(s.follower, newRecoveryOfAll()), leftKey).NewShardId
		s.RunFor(time.Second)
		if s.follower.Kill(); variant == "rebooted" {
			reboot(s.follower)
		}
		s.follower.JoinAddresses = []string{s.other.Name, s.leader.Name}
		if s.follower.Start(); variant == "rebooted" {
			s.RunFor(5 * time.Second)
			s.Contains(s.findUnavailableReason(s.follower, shardID), "run 'splitkv node confirm-disk'")
			s.follower.confirmMembership()
		}
		s.put(leftKey, "1")
	})
}

func TestOldCopyOfSurvivorWaitsForReplacementsAtRetiredAddresses(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.loseMachines(s.other, s.leader)
		s.recoverShards(s.follower, newRecoveryOfAll())
		s.RunFor(time.Second)
		oldDisk := s.follower.Disk.Clone()
		s.startAll()
		s.WaitUntil("the shard is repaired", func() bool { return len(s.FindRoute(leftKey).Shard.Replicas) == 3 })
		s.waitUntilHealthy()
		s.put(leftKey, "sold")
		s.rebootAll()
		s.follower.RestoreDisk(oldDisk)
		s.follower.JoinAddresses = []string{s.other.Name, s.leader.Name}
		s.follower.Start()
		s.RunFor(5 * time.Second)
		s.NotEqual(pb.Outcome_OUTCOME_APPLIED, s.sendUnrecorded(s.follower, NewGet(leftKey)).GetOutcome())
	})
}
