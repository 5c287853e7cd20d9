package raftgroup

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/quorum"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

var firstEntry = ids.EntryID{Term: 3, Index: 10}

type memoryLog struct{ *raft.MemoryStorage }

func (memoryLog) HardState() raftlog.HardState { return raftlog.HardState{Term: firstEntry.Term} }

func (l memoryLog) LastEntry() ids.EntryID {
	index, _ := l.LastIndex()
	term, _ := l.Term(index)
	return ids.EntryID{Term: ids.Term(term), Index: ids.Index(index)}
}

type testMember struct {
	*Group
	log           memoryLog
	unsyncedCount int
	isSyncStalled bool
}

// testShard has a member for each role; the first has ID 1.
type testShard struct {
	t          *testing.T
	members    []*testMember
	sentCounts map[raftpb.MessageType]int
}

func describeShard(roles []pb.Replica_Role) *pb.Shard {
	shard := &pb.Shard{}
	for index, role := range roles {
		shard.Replicas = append(shard.Replicas, &pb.Replica{ReplicaId: uint64(index + 1), Role: role})
	}
	return shard
}

func newTestShard(t *testing.T, appointed ids.ReplicaID, roles ...pb.Replica_Role) *testShard {
	s, applied := &testShard{t: t, sentCounts: map[raftpb.MessageType]int{}}, Applied{firstEntry, describeShard(roles)}
	for _, member := range applied.Shard.Replicas {
		log, id := memoryLog{raft.NewMemoryStorage()}, member.ReplicaID()
		require.NoError(t, log.ApplySnapshot(applied.describeSnapshot()))
		group := New(Options{ID: id, Log: log, Applied: applied, Logger: slog.New(slog.DiscardHandler), IsAppointed: id == appointed})
		s.members = append(s.members, &testMember{Group: group, log: log})
	}
	return s
}

func (s *testShard) runUntilIdle() {
	for index := 0; index < len(s.members); index++ {
		m := s.members[index]
		for ; m.unsyncedCount > 0 && !m.isSyncStalled; m.unsyncedCount-- {
			m.NotifySynced()
		}
		if !m.HasOutput() {
			continue
		}
		output := m.TakeOutput()
		require.NoError(s.t, m.log.Append(output.Append.Entries))
		if output.Append.NeedsSync {
			m.unsyncedCount++
		}
		for _, message := range output.Messages {
			s.sentCounts[message.GetType()]++
			s.members[message.GetTo()-1].Step(DecodeMessage(m.id, ids.ReplicaID(message.GetTo()), EncodeMessage(message)))
		}
		index = -1
	}
}

const voter = pb.Replica_ROLE_VOTER

func TestAppointedLeaderCommitsWithoutAnElection(t *testing.T) {
	s := newTestShard(t, 1, voter, voter, voter)
	s.runUntilIdle()
	for _, m := range s.members {
		require.Equal(t, Status{Term: firstEntry.Term, Commit: firstEntry.Index + 1, LeaderID: 1}, m.GetStatus())
	}
	require.Zero(t, s.sentCounts[raftpb.MsgVote])
}

func TestEntryCommitsOnlyOnceAMajorityHasSyncedIt(t *testing.T) {
	s := newTestShard(t, 1, voter, voter, voter)
	s.runUntilIdle()
	leader := s.members[0]
	commit := leader.GetStatus().Commit
	leader.isSyncStalled, s.members[1].isSyncStalled = true, true
	require.NoError(t, leader.Propose([]byte("entry"), nil))
	s.runUntilIdle()
	require.Equal(t, commit, leader.GetStatus().Commit)
	s.members[1].isSyncStalled = false
	s.runUntilIdle()
	require.Equal(t, commit+1, leader.GetStatus().Commit)
}

func TestIncomingVoterCollectsItsVotesTwice(t *testing.T) {
	for candidate, expectedCount := range map[ids.ReplicaID]int{1: 3, 4: 5} {
		s := newTestShard(t, 0, voter, voter, pb.Replica_ROLE_OUTGOING, pb.Replica_ROLE_INCOMING)
		s.members[candidate-1].Campaign()
		s.runUntilIdle()
		require.Equal(t, candidate, s.members[1].GetStatus().LeaderID)
		require.Equal(t, expectedCount, s.sentCounts[raftpb.MsgVote])
	}
}

func TestCandidateRequestsVotesOnlyOnceItsTermIsDurable(t *testing.T) {
	s := newTestShard(t, 0, voter, voter, voter)
	candidate := s.members[0]
	candidate.isSyncStalled = true
	candidate.Campaign()
	s.runUntilIdle()
	require.Zero(t, s.sentCounts[raftpb.MsgVote])
	candidate.isSyncStalled = false
	s.runUntilIdle()
	require.Equal(t, candidate.id, s.members[1].GetStatus().LeaderID)
}

func TestCandidateCountsVoteThatArrivesAfterItsTimeout(t *testing.T) {
	for _, role := range []pb.Replica_Role{voter, pb.Replica_ROLE_INCOMING} {
		s := newTestShard(t, 0, role, voter)
		s.members[1].isSyncStalled = true
		for range 3 {
			s.members[0].Campaign()
			s.runUntilIdle()
		}
		s.members[1].isSyncStalled = false
		s.runUntilIdle()
		require.Equal(t, Status{Term: firstEntry.Term + 1, Commit: firstEntry.Index + 1, LeaderID: 1}, s.members[0].GetStatus())
	}
}

func TestCandidateStartsNextTermAfterSplitVote(t *testing.T) {
	s := newTestShard(t, 0, voter, voter)
	s.members[0].CampaignAtOnce()
	s.members[1].CampaignAtOnce()
	s.runUntilIdle()
	s.members[0].Campaign()
	s.runUntilIdle()
	require.Equal(t, Status{Term: firstEntry.Term + 2, Commit: firstEntry.Index + 1, LeaderID: 1}, s.members[0].GetStatus())
}

func TestMemberWithTwoChangesBeyondStoredCommitIndexDoesNotCampaign(t *testing.T) {
	s := newTestShard(t, 0, voter, voter, voter)
	m := s.members[0]
	for index := firstEntry.Index + 1; index <= firstEntry.Index+2; index++ {
		require.NoError(t, m.log.Append([]*raftpb.Entry{
			{Term: new(uint64(firstEntry.Term)), Index: new(uint64(index)), Type: new(raftpb.EntryConfChangeV2)},
		}))
	}
	m.Group = New(Options{ID: m.id, Log: m.log, Applied: m.storage.applied, Logger: slog.New(slog.DiscardHandler)})
	m.Campaign()
	s.runUntilIdle()
	require.Zero(t, s.sentCounts[raftpb.MsgPreVote])
	require.Equal(t, firstEntry.Index+1, m.GetStatus().Commit)
}

func TestLeaderStepsDownInItsOwnTerm(t *testing.T) {
	s := newTestShard(t, 1, voter, voter, voter)
	s.runUntilIdle()
	s.members[0].StepDown()
	s.runUntilIdle()
	require.Equal(t, Status{Term: firstEntry.Term, Commit: firstEntry.Index + 1}, s.members[0].GetStatus())
}

func TestHasQuorumAgreesWithRaft(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		allRoles := []pb.Replica_Role{voter, pb.Replica_ROLE_LEARNER, pb.Replica_ROLE_INCOMING, pb.Replica_ROLE_OUTGOING}
		shard := describeShard(append(rapid.SliceOfN(rapid.SampledFrom(allRoles), 0, 6).Draw(t, "roles"), voter))
		votes := rapid.MapOf(rapid.Uint64Range(1, 7), rapid.Just(true)).Draw(t, "votes")
		configuration, voters := DescribeConfiguration(shard), quorum.JointConfig{{}, {}}
		for half, memberIDs := range [][]uint64{configuration.Voters, configuration.VotersOutgoing} {
			for _, id := range memberIDs {
				voters[half][id] = struct{}{}
			}
		}
		hasQuorum := HasQuorum(shard, func(member *pb.Replica) bool { return votes[member.ReplicaId] })
		require.Equal(t, voters.VoteResult(votes) == quorum.VoteWon, hasQuorum)
	})
}
