package simulation

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

const seatKey = "p12#seat"

// listOwners returns the shards whose logs have given the write an effect.
func (s *scenario) listOwners(write *Operation) []ids.ShardID {
	s.RunFor(250 * time.Millisecond) // the monitor learns of a commit from a later message
	return s.monitor.summarizeLogs().owners[string(write.markerKey)]
}

func (s *scenario) incrementOnce(key string) *Operation {
	increment := s.sendOnce(s.follower, NewIncrement(key))
	s.Equal([]int64{1, 1}, s.waitForResponse(increment).Counters, "%v", increment)
	return increment
}

func TestWriteWaitsForFsyncOnMajority(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.follower.Stall("raftlog.before-sync")
		s.other.Stall("raftlog.before-sync")
		s.forgetPackets()
		write := s.sendOnce(s.leader, NewPut(leftKey, "1"))
		s.waitForPacket("the write is replicated", matchShards(s.parentID).and(hasEntries))
		s.requireUndecided(write, 500*time.Millisecond)
		write.Finish(&pb.Response{Outcome: pb.Outcome_OUTCOME_UNKNOWN})
		s.rebootAll()
	})
}

func TestRetryAtChildReturnsParentResult(t *testing.T) {
	runScenarios(t, nameVariants(leftKey, rightKey), func(s *scenario, key string) {
		split, release := s.prepareSplit()
		increment := s.incrementOnce(key)
		release()
		s.waitForChildren(split)
		s.Equal([]ids.ShardID{ids.ShardID(s.parentID)}, s.listOwners(increment))

		s.Equal(increment.Response.Version, s.retryInDoubt(increment).Version)
		s.requireValue(key, "1")
	})
}

func TestRestartedChildKeepsItsOwnRetryResults(t *testing.T) {
	states := map[string]statepb.Catalog_State{
		"durable child": statepb.Catalog_STATE_ACTIVE, "rebuilt child": statepb.Catalog_STATE_PENDING,
	}
	runScenarios(t, states, func(s *scenario, state statepb.Catalog_State) {
		s.keepParent()
		for _, m := range s.Machines {
			if state == statepb.Catalog_STATE_PENDING {
				m.Stall("child.mark_active.before")
				m.Stall("child.first-flush.before")
			}
		}
		inherited := s.incrementOnce(leftKey)
		split := s.completeSplit()
		own := s.incrementOnce(rightKey)
		s.Equal([]ids.ShardID{ids.ShardID(split.RightId)}, s.listOwners(own))

		s.RunFor(500 * time.Millisecond)
		s.rebootAll()
		for _, m := range s.Machines {
			s.Equal(statepb.Catalog_STATE_FROZEN, s.readCatalogState(m, s.parentID))
			s.Equal(state, s.readCatalogState(m, split.RightId))
		}
		s.Heal()
		s.Equal(own.Response.Version, s.retryInDoubt(own).Version)
		s.Equal(inherited.Response.Version, s.retryInDoubt(inherited).Version)
	})
}

// Simulated time does not count CPU, so the test also bounds the work: a child
// answers from the inherited table without applying any entry of the parent.
func TestFullRetryTableDoesNotDelayCutover(t *testing.T) {
	runScenario(t, func(s *scenario) {
		var writes []*Operation
		for index := range 1000 {
			if writes = append(writes, s.sendOnce(s.leader,
				NewIncrement(formatPartition(index%partitionCount)+"count"))); index%4 == 3 {
				s.Equal(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(writes[index]).Outcome)
			}
		}
		s.StartWorkload()
		split := s.completeSplit()
		first := s.waitForPacket("a child appends", matchChildren(split).and(hasEntries))
		s.Greater(first.Message.Replica.Raft.Entries[0].Index, split.BeginIndex)
		for index := 0; index < len(writes); index += 37 {
			s.Equal(writes[index].Response.Version, s.retryInDoubt(writes[index]).Version)
		}
		s.requireWritePause(500 * time.Millisecond)
	})
}

func TestWriteAdmittedBeforeFenceRunsInChild(t *testing.T) {
	runScenario(t, func(s *scenario) {
		split, release := s.prepareSplit()
		var write *Operation
		resume := s.suspendTask(s.leader, "fetch.after", func() { write = s.sendOnce(s.leader, NewIncrement(rightKey)) })
		commit := s.holdFrom(isCommitEntry, matchShards(s.parentID).ofType(raftpb.MsgApp))
		release()
		s.waitForInterception(commit)

		// The write reaches evaluation after the commit entry, and before the parent freezes.
		resume()
		s.requireUndecided(write, 100*time.Millisecond)
		commit.Release()
		s.Equal(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(write).Outcome)
		s.requireValue(rightKey, "1")
		s.Equal([]ids.ShardID{ids.ShardID(split.RightId)}, s.listOwners(write))
	})
}

func TestSlowFetchSeesWriteThatAppliedMeanwhile(t *testing.T) {
	runScenario(t, func(s *scenario) {
		var slow *Operation
		resume := s.suspendTask(s.leader, "fetch.after", func() {
			slow = s.sendOnce(s.leader, newPutIfAbsent(seatKey, "slow", 0))
		})
		s.executeOnce(s.leader, newPutIfAbsent(seatKey, "fast", 0))
		// A read sees only applied state, and a further write lets the leader trim its overlay.
		s.requireValue(seatKey, "fast")
		s.put(leftKey, "1")
		s.Nil(slow.Response)

		resume()
		s.Equal(pb.Outcome_OUTCOME_CONFLICT, s.waitForResponse(slow).Outcome)
		s.Equal("fast", string(slow.Response.Current.Value))
	})
}

// loseProposal has the leader evaluate a hold that never commits, lose its term,
// and lead again. It returns the hold's entry.
func (s *scenario) loseProposal() *peerpb.Entry {
	s.Network.Isolate(s.leader)
	s.forgetPackets()
	lost := s.sendOnce(s.leader, newPutIfAbsent(seatKey, "lost", 0))
	proposal := s.waitForPacket("the hold is proposed", matchShards(s.parentID).and(hasEntries))
	s.executeThrough(s.follower, NewPut(leftKey, "1"))
	s.Equal(pb.Outcome_OUTCOME_UNKNOWN, s.waitForResponse(lost).Outcome)
	s.Network.Heal()
	s.transferLeader(s.parentID, s.leader)
	return proposal.Message.Replica.Raft.Entries[0]
}

func TestOverlayDiesWithTerm(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.loseProposal()
		s.executeOnce(s.leader, newPutIfAbsent(seatKey, "second", 0))
	})
}

// Raft drops proposals during a transfer. The leader proposes nothing during
// its own transfers, so the test injects one.
func TestOverlayDiesWithDroppedProposal(t *testing.T) {
	runScenario(t, func(s *scenario) {
		term := s.FindRoute(splitKey).Term
		transfer := s.Network.Drop(matchShards(s.parentID).ofType(raftpb.MsgTimeoutNow))
		s.injectMessage(s.follower, s.leader, s.parentID, &peerpb.Raft{Type: int32(raftpb.MsgTransferLeader)})
		s.waitForInterception(transfer)
		s.Equal(pb.Outcome_OUTCOME_REJECTED,
			s.waitForResponse(s.sendOnce(s.leader, newPutIfAbsent(seatKey, "dropped", 0))).Outcome)

		s.executeThrough(s.leader, newPutIfAbsent(seatKey, "second", 0))
		s.Equal(term, s.FindRoute(splitKey).Term)
	})
}

// No replica forwards a proposal, so the test injects one.
func TestEntryEvaluatedInAnotherTermHasNoEffect(t *testing.T) {
	runScenario(t, func(s *scenario) {
		stale := s.loseProposal()
		s.executeOnce(s.leader, newPutIfAbsent(seatKey, "second", 0))
		s.forgetPackets()
		s.injectMessage(s.follower, s.leader, s.parentID, &peerpb.Raft{
			Type: int32(raftpb.MsgProp), Entries: []*peerpb.Entry{{Data: stale.Data}},
		})
		logged := s.waitForPacket("the entry is logged", matchShards(s.parentID).and(hasEntries)).Message.Replica.Raft.Entries[0]
		s.Equal(stale.Data, logged.Data)
		s.Greater(logged.Term, stale.Term)

		s.put(leftKey, "2")
		s.requireValue(seatKey, "second")
	})
}

func TestConflictWaitsForWriteThatCausedIt(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.Network.Isolate(s.leader)
		s.forgetPackets()
		s.sendOnce(s.leader, newPutIfAbsent(seatKey, "lost", 0))
		s.waitForPacket("the hold is proposed", matchShards(s.parentID).and(hasEntries))
		s.requireUndecided(s.sendOnce(s.leader, newPutIfAbsent(seatKey, "second", 0)), 5*time.Second)
		s.executeThrough(s.follower, newPutIfAbsent(seatKey, "third", 0))
	})
}

func TestDelayedAttemptCannotApplyAfterRetryConflicted(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.put(seatKey, "owner")
		hold := s.begin(newPutIfAbsent(seatKey, "late", 0))
		s.Equal(pb.Outcome_OUTCOME_CONFLICT, s.retryInDoubt(hold).Outcome)

		// The first attempt arrives when the seat is free, at another shard's leader.
		s.executeOnce(s.leader, newWrite(&pb.Mutation{Kind: pb.Mutation_KIND_DELETE, Key: []byte(seatKey)}))
		s.completeSplit()
		var delayed *pb.Response
		s.follower.Send(hold.Request, func(response *pb.Response) { delayed = response })
		s.WaitUntil("the first attempt is answered", func() bool { return delayed != nil })
		s.Equal(pb.Outcome_OUTCOME_CONFLICT, delayed.Outcome)
		s.Zero(s.get(seatKey).Version)
	})
}

func TestVersionsIncreaseAcrossDeletionExpiryAndSplit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		var versions []uint64
		hold := func(ttl time.Duration) {
			versions = append(versions,
				s.executeThrough(s.follower, newPutIfAbsent(seatKey, fmt.Sprint(len(versions)), ttl)).Version)
		}
		hold(0)
		s.executeOnce(s.leader, newWrite(&pb.Mutation{Kind: pb.Mutation_KIND_DELETE, Key: []byte(seatKey)}))
		hold(time.Millisecond)
		s.RunFor(maxExpiryDelay)
		s.completeSplit()
		hold(0)
		s.IsIncreasing(versions)
	})
}

func TestRetryAtSnapshotReceiverReturnsFirstResult(t *testing.T) {
	runScenario(t, func(s *scenario) {
		increment := s.incrementOnce(leftKey)
		s.executeCommandThrough(s.leader, s.newMove(s.parentID, s.other, s.spare))
		s.WaitUntil("the move ends", func() bool {
			status, err := s.GetStatus(s.parentID)
			return err == nil && status.Route.Shard.FindReplicaOnNode(s.other.ID) == nil
		})
		s.transferLeader(s.parentID, s.spare)
		s.NotZero(s.countSnapshots(s.spare))

		s.Equal(increment.Response.Version, s.retryInDoubt(increment).Version)
		s.requireValue(leftKey, "1")
	}, withNodeCount(4))
}
