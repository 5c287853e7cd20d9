package simulation

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

func (s *scenario) moveReplica(shardID uint64, from, to *Machine) {
	s.executeCommandThrough(s.leader, s.newMove(shardID, from, to))
	s.WaitUntil("the move ends", func() bool {
		return slices.ContainsFunc(s.Machines, func(m *Machine) bool {
			status := s.getLeaderStatus(m, shardID)
			return status != nil && !status.Moving && status.Route.Shard.FindReplicaOnNode(to.ID) != nil
		})
	})
}

func TestMoveIsRefusedUntilCutoverAndThenAppliesToOneChild(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		move := s.newMove(s.parentID, s.other, s.spare)
		requireRefusal := func(text string) {
			_, err := s.leader.ExecuteCommand(move)
			s.ErrorContains(err, text)
		}
		releaseCut := s.leader.Stall("checkpoint.before")
		split, release := s.beginHeldSplit()
		requireRefusal("is in split")
		releaseCut()
		s.RunFor(time.Second)
		requireRefusal("is in split")

		s.keepParent()
		commit := s.holdFrom(isCommitEntry, matchShards(s.parentID).ofType(raftpb.MsgApp))
		release()
		s.waitForInterception(commit)
		requireRefusal("is in split")
		commit.Release()
		s.waitForChildren(split)
		requireRefusal("has split")

		s.moveReplica(split.RightId, s.other, s.spare)
		s.NotEmpty(s.listStores(s.other, s.parentID))
		s.Empty(s.listStores(s.spare, s.parentID))
		s.Empty(s.listStores(s.spare, split.LeftId))
	}, withNodeCount(4))
}

// Each command passes the leader's checks, because the other's entry is not applied yet.
func TestOnlyFirstOfConcurrentSplitAndMoveTakesEffect(t *testing.T) {
	runScenarios(t, map[string]bool{"split first": true, "move first": false}, func(s *scenario, isSplitFirst bool) {
		commands := []*peerpb.Command{s.NewSplitCommand(splitKey, pb.Cut_CUT_LINK), s.newMove(s.parentID, s.other, s.spare)}
		if !isSplitFirst {
			slices.Reverse(commands)
		}
		appends := s.Network.Hold(matchShards(s.parentID).ofType(raftpb.MsgApp))
		results := make([]*peerpb.CommandResult, len(commands))
		for index, command := range commands {
			s.leader.SendCommand(command, func(result *peerpb.CommandResult) { results[index] = result })
			s.RunFor(200 * time.Millisecond)
		}
		s.Equal([]*peerpb.CommandResult{nil, nil}, results)
		appends.Release()
		s.WaitUntil("both commands end", func() bool { return !slices.Contains(results, nil) })
		s.Equal(codes.OK, codes.Code(results[0].Code), results[0].Message)
		s.Contains(results[1].Message, "changed while")

		s.waitUntilHealthy()
		shard := s.FindRoute(splitKey).Shard
		s.Equal(isSplitFirst, shard.Id != s.parentID)
		s.Equal(isSplitFirst, shard.FindReplicaOnNode(s.spare.ID) == nil)
	}, withNodeCount(4))
}

func TestRemovedReplicaThatMissedSplitLeavesNoOrphan(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		s.other.Kill()
		split := s.completeSplit()
		s.moveReplica(split.RightId, s.other, s.spare)
		// other replays the cutover, and so creates a child of which it is no longer a member.
		s.other.Start()
		s.requireVerified(s.other, split)
		s.WaitUntil("the removed child is deleted", func() bool { return len(s.listStores(s.other, split.RightId)) == 0 })
		s.Equal(statepb.Catalog_STATE_REMOVED, s.readCatalogState(s.other, split.RightId))
	}, withNodeCount(4))
}

func TestReplicaWithUnappliedMembershipChangesDoesNotCampaign(t *testing.T) {
	runScenario(t, func(s *scenario) {
		shard := s.FindRoute(splitKey).Shard
		newcomers := slices.DeleteFunc(slices.Clone(s.Machines), func(m *Machine) bool {
			return shard.FindReplicaOnNode(m.ID) != nil
		})
		release := s.follower.Stall("apply.before")
		s.moveReplica(s.parentID, s.other, newcomers[0])
		s.moveReplica(s.parentID, s.leader, newcomers[1])
		s.RunFor(200 * time.Millisecond)

		// follower and the two removed members would be a majority of the old voters.
		for _, old := range []*Machine{s.leader, s.follower, s.other} {
			for _, m := range newcomers {
				s.Network.Block(old, m)
				s.Network.Block(m, old)
			}
		}
		s.forgetPackets()
		timeoutCount := s.follower.Node().Stats().Counters.Campaigns.Load()
		s.injectMessage(s.follower, s.follower, s.parentID, &peerpb.Raft{Type: int32(raftpb.MsgTimeoutNow)})
		s.executeThrough(newcomers[0], NewPut(leftKey, "1"))
		s.RunFor(5 * time.Second)
		s.Greater(s.follower.Node().Stats().Counters.Campaigns.Load(), timeoutCount)
		campaigns := matchShards(s.parentID).ofType(raftpb.MsgPreVote, raftpb.MsgVote).from(s.follower)
		s.Nil(s.findPacket(campaigns))

		release()
		s.waitForPacket("follower campaigns among the new voters", campaigns.to(newcomers...))
		s.Nil(s.findPacket(campaigns.to(s.leader, s.other)))
	}, withNodeCount(5))
}

func TestWipedNodeDoesNotVoteAndRejoinsUnderNewID(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.Network.Isolate(s.other)
		s.executeOnce(s.leader, NewPut(leftKey, "1"))
		oldID := s.follower.ID
		s.follower.WipeDisk()
		s.leader.Kill()
		s.Network.Heal()
		s.follower.Start()

		// Only leader has the write now, so other must not be elected.
		campaignCount := s.other.Node().Stats().Counters.Campaigns.Load()
		read := s.NewClient().Submit(NewGet(leftKey))
		s.requireUndecided(read, 5*time.Second)
		s.Greater(s.other.Node().Stats().Counters.Campaigns.Load(), campaignCount)
		s.leader.Start()
		s.Equal("1", string(s.waitForResponse(read).Records[0].Value))

		s.recoverCluster()
		s.NotContains([]ids.NodeID{0, oldID}, s.follower.ID)
		shard := s.FindRoute(splitKey).Shard
		s.Nil(shard.FindReplicaOnNode(oldID))
		s.Greater(shard.FindReplicaOnNode(s.follower.ID).ReplicaId, uint64(3))
	})
}

func TestReadsWritesAndBegunSplitContinueWithoutSystemShard(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		split, release := s.prepareSplit()
		s.Network.Drop(matchShards(uint64(ids.SystemShard)))
		s.Network.Drop(func(p *Packet) bool { return p.Message.Directory != nil })
		// An idle leader sends no heartbeat. It steps down once this entry gets no acknowledgement.
		_, _ = s.ExecuteCommand(&peerpb.Command{
			ShardId: uint64(ids.SystemShard), Action: &peerpb.Command_ChecksumId{ChecksumId: 1},
		})
		s.WaitUntil("the system shard has no leader", func() bool {
			return !slices.ContainsFunc(s.Machines, func(m *Machine) bool {
				return s.getLeaderStatus(m, uint64(ids.SystemShard)) != nil
			})
		})

		release()
		s.waitForChildren(split)
		s.waitForParentDeletion(s.leader, s.follower, s.other)
		s.requireWritePause(maxWritePause)
		s.follower.Kill()
		s.follower.Start()
		for _, m := range s.Machines {
			s.executeThrough(m, NewIncrement(leftKey))
			s.executeThrough(m, NewGet(rightKey))
		}
		// Only a new split needs IDs from the system shard.
		_, err := s.ExecuteCommand(s.NewSplitCommand("p12#", pb.Cut_CUT_LINK))
		s.Error(err)
	}, withNodeCount(4))
}

func TestIdleShardSendsNoMessagesAndWakesUp(t *testing.T) {
	events := map[string]func(*scenario){
		"write": func(s *scenario) { s.executeOnce(s.follower, NewPut(leftKey, "1")) },
		"read":  func(s *scenario) { s.executeOnce(s.follower, NewGet(leftKey)) },
		"leader is killed": func(s *scenario) {
			s.leader.Kill()
			s.waitForLeader(s.parentID, s.follower, s.other)
		},
		"leader loses power": func(s *scenario) {
			reboot(s.leader)
			s.waitForLeader(s.parentID, s.follower, s.other)
		},
		"leader restarts at once": func(s *scenario) {
			reboot(s.leader)
			s.leader.Start()
			s.waitForLeader(s.parentID, s.Machines...)
		},
		"follower reboots": func(s *scenario) {
			reboot(s.follower)
			s.follower.Start()
			s.waitForPacket("follower asks its peers", matchShards(s.parentID).from(s.follower))
			s.WaitUntil("follower recovers", func() bool { return s.findUnavailableReason(s.follower, s.parentID) == "" })
		},
	}
	runScenarios(t, events, func(s *scenario, wake func(*scenario)) {
		requireSilence := func() {
			s.RunFor(6 * time.Second)
			s.forgetPackets()
			s.RunFor(30 * time.Second)
			s.Nil(s.findPacket(matchShards(s.parentID)))
		}
		requireSilence()
		start := s.Elapsed()
		wake(s)
		s.Less(s.Elapsed()-start, 4*time.Second)
		requireSilence()
	})
}

func TestRequestForwardedToPausedLeaderEndsOnceAnotherLeads(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		s.RunFor(200 * time.Millisecond)
		s.leader.Pause()
		start := s.Elapsed()
		read, write := s.sendOnce(s.follower, NewGet(leftKey)), s.sendOnce(s.follower, NewIncrement(leftKey))
		var withoutID *pb.Response
		s.follower.Send(NewIncrement("unchecked"), func(response *pb.Response) { withoutID = response })
		s.Equal(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(read).Outcome)
		s.Equal(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(write).Outcome)
		s.WaitUntil("the write without an ID ends", func() bool { return withoutID != nil })
		s.Equal(pb.Outcome_OUTCOME_UNKNOWN, withoutID.Outcome)
		s.Less(s.Elapsed()-start, maxWritePause)
	})
}
