package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

func TestLeaderKilledAtEachHandoverStepLeavesOneOwner(t *testing.T) {
	// Each step returns once the handover has reached it.
	steps := map[string]func(*scenario, *pb.Split){
		"commit entry on the leader only": func(s *scenario, _ *pb.Split) {
			s.waitForInterception(s.Network.Drop(isCommitEntry.from(s.leader)))
		},
		"commit entry on one follower": func(s *scenario, _ *pb.Split) {
			s.Network.Drop(isCommitEntry.from(s.leader).to(s.other))
			s.waitForPacket("the commit entry is sent", isCommitEntry.to(s.follower))
		},
		"cutover on the leader only": func(s *scenario, _ *pb.Split) {
			index := s.waitForCommitIndex()
			s.Network.Drop(matchShards(s.parentID).from(s.leader).and(func(p *Packet) bool {
				return p.Message.Replica.GetRaft().GetCommit() >= index
			}))
			s.waitForFailpoint(s.leader, "cutover.record.after")
			s.Zero(s.failpointCounts[s.follower]["cutover.record.before"])
		},
		"child campaigns": func(s *scenario, split *pb.Split) {
			defer s.silenceAppointedLeaders(split).Release()
			s.waitForPacket("a child campaigns", matchChildren(split).ofType(raftpb.MsgVote))
		},
		"child replicates": func(s *scenario, split *pb.Split) {
			s.waitForPacket("a child appends", matchChildren(split).and(hasEntries))
		},
		"parent retires": func(s *scenario, _ *pb.Split) { s.waitForFailpoint(s.leader, "destroy.record.after") },
	}
	runScenarios(t, steps, func(s *scenario, reachStep func(*scenario, *pb.Split)) {
		s.StartWorkload()
		split, release := s.prepareSplit()
		release()
		reachStep(s, split)
		s.leader.Kill()
		s.waitForChildren(split)
		s.RunFor(promisedWritePause)
		s.requireWritePause(maxWritePause)
	})
}

// waitForCommitIndex returns the index C, as soon as the leader has sent the commit entry.
func (s *scenario) waitForCommitIndex() uint64 {
	entries := s.waitForPacket("the commit entry is sent", isCommitEntry).Message.Replica.Raft.Entries
	return entries[len(entries)-1].Index
}

func TestChildrenElectLeadersIfParentLeaderChangesBeforeApply(t *testing.T) {
	runScenarios(t, map[string]bool{"killed": true, "isolated": false}, func(s *scenario, isKilled bool) {
		s.StartWorkload()
		split, release := s.prepareSplit()
		release()
		index := s.waitForCommitIndex()
		var releases []func()
		for _, m := range s.Machines {
			releases = append(releases, m.Stall("apply.before"))
		}
		s.waitForPacket("the cutover commits", matchShards(s.parentID).and(func(p *Packet) bool {
			return p.Message.Replica.GetRaft().GetCommit() >= index
		}))
		if isKilled {
			s.leader.Kill()
		} else {
			s.Network.Isolate(s.leader)
		}
		s.waitForLeader(s.parentID, s.follower, s.other)
		s.Nil(s.findPacket(matchChildren(split)))

		start := s.Elapsed()
		for _, release := range releases {
			release()
		}
		s.waitForChildren(split, s.follower, s.other)
		s.Less(s.Elapsed()-start, 500*time.Millisecond, "the children waited for an election timeout")
	})
}

func TestChildElectionSurvivesLostFirstVotes(t *testing.T) {
	types := map[string]raftpb.MessageType{"requests": raftpb.MsgVote, "responses": raftpb.MsgVoteResp}
	runScenarios(t, types, func(s *scenario, messageType raftpb.MessageType) {
		s.StartWorkload()
		split, release := s.prepareSplit()
		s.silenceAppointedLeaders(split)
		lost := s.Network.Drop(matchChildren(split).ofType(messageType).ofTerm(s.FindRoute(splitKey).Term + 1))
		release()
		s.waitForChildren(split)
		for _, childID := range []uint64{split.LeftId, split.RightId} {
			s.True(slices.ContainsFunc(lost.Packets, matchShards(childID)))
		}
		s.RunFor(promisedWritePause)
		s.requireWritePause(maxWritePause)
	})
}

func TestEarlyVoteRequestIsParkedAndVoteSurvivesRestart(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.keepParent()
		split, release := s.prepareSplit()
		term := s.FindRoute(splitKey).Term
		// With other cut off, the leader's child needs the vote of follower, which cuts over late.
		s.follower.Stall("child.first-flush.before")
		resume := s.suspendBeforeCutover(s.follower, release)
		s.Network.Drop(matchChildren(split).to(s.other))
		s.Network.Drop(matchChildren(split).from(s.other))
		s.waitForFailpoint(s.leader, "cutover.record.after")
		s.Network.Drop(matchChildren(split).ofTerm(term))
		// An appointed leader requests no vote, so this makes the replica campaign in a later term.
		s.injectMessage(s.other, s.leader, split.LeftId, &peerpb.Raft{Type: int32(raftpb.MsgTimeoutNow), Term: term + 1})
		request := s.waitForPacket("the vote request is sent",
			matchChildren(split).ofType(raftpb.MsgVote).from(s.leader).to(s.follower)).Message.Replica
		s.RunFor(10 * time.Millisecond)
		answers := matchShards(request.ShardId).ofType(raftpb.MsgVoteResp).from(s.follower)
		s.Nil(s.findPacket(answers))
		resume()
		vote := s.waitForPacket("the vote is granted", answers.and(isGranted)).Message.Replica.Raft
		s.Equal(request.Raft.Term, vote.Term)

		// The restart replays the cutover, which must not reset the vote.
		s.waitForFailpoint(s.follower, "cutover.record.after")
		s.follower.Kill()
		s.Equal(statepb.Catalog_STATE_PENDING, s.readCatalogState(s.follower, request.ShardId))
		s.Network.Isolate(s.follower)
		s.follower.Start()
		s.WaitUntil("the cutover is replayed", func() bool { return s.failpointCounts[s.follower]["cutover.record.after"] == 2 })
		s.injectMessage(s.other, s.follower, request.ShardId, request.Raft)
		s.True(isRejection(s.waitForPacket("the second request is answered", answers.to(s.other))))
	})
}

func TestPowerLossOfAllMachinesAtEachCutoverStep(t *testing.T) {
	failpoints := nameVariants(
		"cutover.record.before", "cutover.record.after", "child.first-flush.before", "child.first-flush.after",
		"child.mark_active.before", "child.mark_active.after", "destroy.record.before",
		"destroy.record.after", "destroy.delete.after",
	)
	runScenarios(t, failpoints, func(s *scenario, failpoint string) {
		s.StartWorkload()
		split, release := s.prepareSplit()
		release()
		s.crashAt(nil, failpoint, func(*Machine) { s.rebootAll() })
		for _, m := range s.Machines {
			// One record freezes the parent and creates both children, with their logs.
			hasCutOver, log := s.readCatalogState(m, s.parentID) != statepb.Catalog_STATE_ACTIVE, s.openLogCopy(m)
			for _, childID := range []uint64{split.LeftId, split.RightId} {
				s.Equal(hasCutOver, s.readCatalogState(m, childID) != statepb.Catalog_STATE_UNSPECIFIED)
				s.Equal(hasCutOver, uint64(log.Group(ids.ShardID(childID)).LastEntry().Index) > split.BeginIndex)
			}
		}
		s.startAll()
		s.waitForChildren(split)
	})
}

func TestCrashWhileHalfBuiltChildrenAreDeleted(t *testing.T) {
	runScenarios(t, map[string]int{"first deletion": 1, "second deletion": 2}, func(s *scenario, deletionCount int) {
		s.StartWorkload()
		split, release := s.prepareSplit()
		releaseFlush := s.follower.Stall("child.first-flush.before")
		release()
		s.crashAt(s.follower, "cutover.record.after", reboot)
		releaseFlush()
		s.Equal(statepb.Catalog_STATE_PENDING, s.readCatalogState(s.follower, split.LeftId))
		s.NotEmpty(s.listStores(s.follower, split.LeftId))

		// Replaying the cutover deletes the children's stores, slowly, before it builds them again.
		releaseRemoval := s.follower.Stall("staging.remove.before")
		s.follower.Start()
		s.RunFor(2 * time.Second)
		releaseRemoval()
		for range deletionCount - 1 {
			s.crashAt(s.follower, "staging.remove.after", func(*Machine) {})
		}
		s.crashAt(s.follower, "staging.remove.after", reboot)
		s.Equal(statepb.Catalog_STATE_PENDING, s.readCatalogState(s.follower, split.RightId))
		s.follower.Start()
		s.waitUntilHealthy()
		s.Zero(s.failpointCounts[s.follower]["snapshot.install.before"])
	})
}

func TestNewLeaderContinuesSplitAtSameKey(t *testing.T) {
	runScenario(t, func(s *scenario) {
		addLoad := func(m *Machine, firstPartition int) {
			for index := range 200 {
				s.executeThrough(m, NewGet(formatPartition(firstPartition+index%4)+"a"))
			}
		}
		s.transferLeader(uint64(ids.SystemShard), s.leader)
		addLoad(s.leader, 0)
		readyReports := s.Network.Drop(matchReport(pb.SplitPhase_SPLIT_PHASE_READY))
		command := s.NewSplitCommand(splitKey, pb.Cut_CUT_LINK)
		command.GetSplit().Key = nil
		result, err := s.ExecuteCommand(command)
		s.NoError(err)
		split := result.Split.Split
		s.Less(string(split.Key), formatPartition(4))

		s.leader.Kill()
		addLoad(s.follower, 12)
		_, err = s.ExecuteCommand(command)
		s.ErrorContains(err, fmt.Sprint("already in split ", split.Id))
		readyReports.Release()
		s.waitForChildren(split)
		s.leader.Start()
		s.waitUntilHealthy()
		for _, m := range s.Machines {
			s.Equal(split.Key, m.Node().Routes().Get(ids.ShardID(split.LeftId)).Shard.End)
			s.Equal(split.Key, m.Node().Routes().Get(ids.ShardID(split.RightId)).Shard.Start)
		}
	})
}

func TestCutoverWaitsForFollowersThatApplyFarBehind(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		split, release := s.prepareSplit()
		releases := []func(){s.follower.Stall("apply.before"), s.other.Stall("apply.before")}
		s.RunFor(time.Second)
		release()
		s.RunFor(5 * time.Second)
		s.Nil(s.findPacket(isCommitEntry), "the leader cut over to children that have no majority")
		for _, release := range releases {
			release()
		}
		s.waitForChildren(split)
		s.RunFor(time.Second)
		s.requireWritePause(500 * time.Millisecond)
	})
}

func (s *scenario) newAbort(split *pb.Split) *peerpb.Command {
	return &peerpb.Command{ShardId: split.ParentId, Action: &peerpb.Command_AbortSplitId{AbortSplitId: split.Id}}
}

func TestAbortAfterCommitEntryHasNoEffect(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		split, release := s.prepareSplit()
		commit := s.holdFrom(isCommitEntry, matchShards(s.parentID).ofType(raftpb.MsgApp))
		release()
		s.waitForInterception(commit)
		s.After(100*time.Millisecond, commit.Release)
		_, err := s.leader.ExecuteCommand(s.newAbort(split))
		s.ErrorContains(err, "already cut over")
		s.waitForChildren(split)
	})
}

func TestAbortByNewLeaderReplacesUncommittedCommitEntry(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		split, release := s.prepareSplit()
		commit := s.holdFrom(isCommitEntry, matchShards(s.parentID).from(s.leader))
		release()
		s.waitForInterception(commit)
		s.Network.Isolate(s.leader)
		s.Network.Drop(matchReport(pb.SplitPhase_SPLIT_PHASE_READY))
		s.executeCommandThrough(s.waitForLeader(s.parentID, s.follower, s.other), s.newAbort(split))

		commit.Release()
		s.Network.Heal()
		s.waitForFailpoint(s.leader, "abort.apply.after")
		s.transferLeader(s.parentID, s.leader)
		s.executeOnce(s.leader, NewIncrement(rightKey))
		s.Nil(s.findPacket(matchChildren(split)))
	})
}

func TestNoCommitFollowsAbortEntry(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		split, release := s.prepareSplit()
		abort := s.holdFrom(isAbortEntry, matchShards(s.parentID).ofType(raftpb.MsgApp))
		s.leader.SendCommand(s.newAbort(split), func(*peerpb.CommandResult) {})
		s.waitForInterception(abort)
		release()
		s.RunFor(300 * time.Millisecond)
		abort.Release()
		s.waitForStatus(s.parentID, "the split aborts", isAborted)
		s.Nil(s.findPacket(isCommitEntry))
		s.completeSplit()
	})
}

func isAborted(status *pb.ShardStatus) bool { return status.Split.GetState() == pb.Split_STATE_ABORTED }

func TestRepeatedCutoversHoldNoRequestUntilTimeout(t *testing.T) {
	runScenario(t, func(s *scenario) {
		// A refusal arrives after its gateway has learned the new route, so no change wakes the request.
		lateCount := 0
		s.Network.Drop(func(p *Packet) bool {
			responses := p.Message.ForwardReply.GetResponses()
			if len(responses) == 0 || responses[0].Outcome != pb.Outcome_OUTCOME_REJECTED {
				return false
			}
			lateCount++
			s.After(100*time.Millisecond, func() { s.Network.Deliver(p) })
			return true
		})
		var writes []*Operation
		isStopped := false
		s.repeat(4*time.Millisecond, &isStopped, func() {
			key := formatPartition(s.Rand().IntN(partitionCount)) + "count"
			writes = append(writes, s.sendOnce(drawElement(s.Cluster, s.Machines), NewIncrement(key)))
		})
		for _, partition := range []int{8, 4, 12, 2, 6, 10, 14} {
			s.waitForChildren(s.Split(formatPartition(partition), pb.Cut_CUT_LINK))
		}
		isStopped = true
		s.NotZero(lateCount)
		for _, write := range writes {
			s.Equal(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(write).Outcome, "%v", write)
		}
		s.requireWritePause(time.Second)
	}, withNodeCount(4))
}

func TestStaleRouteDoesNotReplaceNewerOne(t *testing.T) {
	runScenario(t, func(s *scenario) {
		// spare forwards to a leader that has handed over, which answers with the parent's route.
		s.executeOnce(s.spare, NewGet(rightKey))
		oldGeneration := s.FindRoute(splitKey).Shard.Generation
		forwards := s.Network.Hold(func(p *Packet) bool {
			return p.From == s.spare && p.Message.Forward != nil && !p.Message.Forward.System
		})
		early := s.sendOnce(s.spare, NewIncrement(rightKey))
		s.waitForInterception(forwards)
		s.transferLeader(s.parentID, s.follower)
		stale := s.Network.Hold(func(p *Packet) bool {
			responses := p.Message.ForwardReply.GetResponses()
			return p.To == s.spare && len(responses) > 0 && len(responses[0].Routes) > 0 &&
				responses[0].Routes[0].Shard.Id == s.parentID
		})
		forwards.Release()
		s.waitForInterception(stale)
		split := s.completeSplit()
		s.executeOnce(s.spare, NewGet(rightKey))
		stale.Release()
		s.Equal(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(early).Outcome)
		s.Equal(split.RightId, s.spare.Node().Routes().Lookup([]byte(rightKey)).Shard.Id)

		// Each client with the old route needs one attempt, which brings it the new one.
		var requests []*Operation
		for index := range 2000 {
			request := NewGet(formatPartition(index%partitionCount) + "a")
			request.Generation = oldGeneration
			requests = append(requests, s.sendOnce(s.Machines[index%len(s.Machines)], request))
		}
		for _, request := range requests {
			s.Equal(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(request).Outcome)
			s.Greater(request.Response.Routes[0].Shard.Generation, oldGeneration)
		}
	}, withNodeCount(4))
}
