package simulation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// The numbers of a move's configuration changes. The first adds the learner.
const enterJointChange, leaveJointChange = 2, 3

// startObservedMove moves other's replica to spare. It returns the index of the change with
// the given number as soon as the leader sends that. No message tells uninformed of its commit.
func (s *scenario) startObservedMove(changeNumber int, uninformed ...*Machine) (index uint64, commits *Filter) {
	var indexes []uint64
	commits = s.Network.Drop(matchShards(s.parentID).from(s.leader).and(func(p *Packet) bool {
		raft := p.Message.Replica.GetRaft()
		for _, entry := range raft.GetEntries() {
			if isConfigurationChange(entry) && !slices.Contains(indexes, entry.Index) {
				indexes = append(indexes, entry.Index)
			}
		}
		return len(indexes) >= changeNumber && raft.GetCommit() >= indexes[changeNumber-1] && slices.Contains(uninformed, p.To)
	}))
	s.executeCommandThrough(s.leader, s.newMove(s.parentID, s.other, s.spare))
	s.WaitUntil("the leader sends the change", func() bool { return len(indexes) >= changeNumber })
	return indexes[changeNumber-1], commits
}

func TestVotersThatMissedEndOfMoveElectLeader(t *testing.T) {
	variants := map[string]func(*scenario){
		"restart": func(s *scenario) {
			for _, m := range []*Machine{s.leader, s.follower, s.spare} {
				m.Kill()
			}
			s.RunFor(20 * time.Second)
			s.follower.Start()
			s.spare.Start()
		},
		"power loss": func(s *scenario) {
			s.rebootAll()
			s.other.Start()
			s.RunFor(20 * time.Second)
			s.startAll()
		},
		"removed voter has the longest log": func(s *scenario) {
			s.sendOnce(s.leader, NewPut(rightKey, "1"))
			s.RunFor(50 * time.Millisecond)
			s.leader.Kill()
		},
	}
	runScenarios(t, variants, func(s *scenario, injectFault func(*scenario)) {
		_, commits := s.startObservedMove(leaveJointChange, s.follower, s.spare)
		release := s.leader.Stall("raftlog.") // The leader's disk does not learn of the commit either.
		s.RunFor(150 * time.Millisecond)
		injectFault(s)
		release()
		commits.Release()
		s.waitForLeader(s.parentID, s.leader, s.follower, s.spare)
		s.put(leftKey, "1")
		s.waitForParentDeletion(s.other)
	}, withNodeCount(4), withUniformDisks)
}

func TestLearnerWithLongestLogLearnsOfItsPromotionWithoutLeader(t *testing.T) {
	runScenario(t, func(s *scenario) {
		shard := matchShards(s.parentID)
		index, _ := s.startObservedMove(enterJointChange, s.spare)
		acknowledgements := s.Network.Hold(shard.ofType(raftpb.MsgAppResp))
		s.Network.Drop(shard.from(s.leader).to(s.follower, s.other).and(hasEntries).and(func(p *Packet) bool {
			return p.Message.Replica.Raft.Index >= index
		}))
		s.sendOnce(s.leader, NewPut(rightKey, "1"))
		s.RunFor(50 * time.Millisecond)
		acknowledgements.Release()
		s.RunFor(300 * time.Millisecond)
		s.leader.Kill()
		s.waitForLeader(s.parentID, s.spare)
		s.put(leftKey, "1")
	}, withNodeCount(4), withUniformDisks)
}

func TestMoveLeavesJointConsensusWithoutQuorumOfClocks(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.executeOnce(s.leader, newPutIfAbsent(seatKey, "held", 300*time.Millisecond))
		s.startObservedMove(enterJointChange)
		s.other.Pause()
		s.spare.Pause()
		// The hold expires while the change waits, and the reads come due just after it applies.
		releaseApply, releaseRead := s.leader.Stall("apply.before"), s.leader.Stall("read.before")
		s.RunFor(600 * time.Millisecond)
		read := s.sendOnce(s.leader, NewGet(seatKey))
		s.RunFor(10 * time.Millisecond)
		generation := s.FindRoute(splitKey).Shard.Generation
		releaseApply()
		s.WaitUntil("the leader is in joint consensus", func() bool {
			return s.leader.Node().Routes().Lookup([]byte(splitKey)).Shard.Generation == generation
		})
		releaseRead()
		s.RunFor(time.Second)
		s.Equal(pb.Outcome_OUTCOME_APPLIED, read.Response.GetOutcome())
		s.Zero(read.Response.Records[0].Version)
	}, withNodeCount(4), withUniformDisks)
}

func TestLeaderStaysWhileBothFollowersReceiveSlowSnapshots(t *testing.T) {
	const bytesPerSecond, snapshotSeconds = 64 << 10, 12
	runScenario(t, func(s *scenario) {
		value := make([]byte, bytesPerSecond*snapshotSeconds)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value) // never fails
		s.put(leftKey, string(value))
		s.killUntilSnapshotIsNeeded(s.other)
		s.removeStore(s.follower, s.parentID)
		s.startAll()
		s.NewClient().Submit(NewPut(rightKey, "1"))
		s.RunFor(2 * snapshotSeconds * time.Second)
		s.executeOnce(s.leader, NewPut(leftKey, "1"))
	}, withShortLog, withNodeOptions(func(options *node.Options) { options.Config.SnapshotBytesPerSecond = bytesPerSecond }))
}

func TestNodeThatIsBuildingChildrenVotesInGrandchild(t *testing.T) {
	runScenarios(t, nameVariants("cutover.record.before", "checkpoint.before"), func(s *scenario, failpoint string) {
		s.other.Kill()
		s.completeSplit()
		second := s.Split("p12#", pb.Cut_CUT_LINK)
		s.waitForChildren(second)
		s.put(rightKey, "1")
		s.leader.Kill()
		release := s.other.Stall(failpoint)
		s.other.Start()
		s.WaitUntil("other has both grandchildren", func() bool {
			return len(s.listStores(s.other, second.LeftId)) > 0 && len(s.listStores(s.other, second.RightId)) > 0
		})
		s.RunFor(time.Second)
		s.NotZero(s.failpointCounts[s.other]["cutover.record.before"])
		release()
		s.waitForChildren(second)
		s.requireValue(rightKey, "1")
	})
}

func TestSnapshotRestartsAfterLeaderDiscardsItsStateWithinTerm(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.killUntilSnapshotIsNeeded(s.other)
		chunks := s.Network.Drop(func(p *Packet) bool { return p.Message.Snapshot.GetChunk() != nil })
		s.other.Start()
		s.RunFor(2 * time.Second)
		s.NotEmpty(chunks.Packets)
		// Raft drops proposals during a transfer that the replica did not start.
		transfer := s.Network.Drop(matchShards(s.parentID).ofType(raftpb.MsgTimeoutNow))
		s.injectMessage(s.follower, s.leader, s.parentID, &peerpb.Raft{Type: int32(raftpb.MsgTransferLeader)})
		s.waitForInterception(transfer)
		s.Equal(pb.Outcome_OUTCOME_REJECTED, s.waitForResponse(s.sendOnce(s.leader, NewPut(leftKey, "1"))).Outcome)
		chunks.Release()
		s.waitUntilHealthy()
	}, withShortLog)
}

func TestVotersSnapshotBecomesUrgentWhenTheMajorityNeedsIt(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, []scenarioOption{withUniformDisks, withShortLog})
	s.killUntilSnapshotIsNeeded(s.follower)
	var isUrgent bool
	s.Network.Drop(func(p *Packet) bool {
		if p.To == s.follower && p.Message.Snapshot.GetOffer().GetShard().GetId() == s.parentID {
			isUrgent = p.Message.Snapshot.BlocksCommits
		}
		return false
	})
	pulls := s.Network.Hold(func(p *Packet) bool { return p.Message.Snapshot.GetPull() != nil })
	s.follower.Start()
	s.WaitUntil("the follower pulls a chunk", func() bool { return len(pulls.Packets) > 0 })
	s.RunFor(time.Second)
	s.False(isUrgent)
	s.other.Kill()
	s.True(s.RunUntil(func() bool { return isUrgent }, 2*time.Second))
	pulls.Release()
	s.Check()
}
