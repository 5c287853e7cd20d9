package simulation

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

func TestSuccessorOfSilentLeaderIsElectedInTime(t *testing.T) {
	type fault struct {
		inject func(*scenario)
		limit  time.Duration
	}
	faults := map[string]fault{
		"isolated": {func(s *scenario) { s.Network.Isolate(s.leader) }, 900 * time.Millisecond},
		// A second pre-vote that is lost at 750 ms is repeated up to 550 ms later, and the election then takes two round trips.
		"first pre-votes lost": {func(s *scenario) {
			s.Network.Isolate(s.leader)
			s.After(750*time.Millisecond, s.Network.Drop(matchShards(s.parentID).ofType(raftpb.MsgPreVote)).Release)
		}, 1400 * time.Millisecond},
		// The followers still hear the leader, so they campaign only after it steps down.
		"receives nothing": {func(s *scenario) {
			s.Network.Block(s.follower, s.leader)
			s.Network.Block(s.other, s.leader)
		}, 1700 * time.Millisecond},
	}
	runScenarios(t, faults, func(s *scenario, f fault) {
		s.StartWorkload()
		s.RunFor(time.Duration(s.Rand().Int64N(int64(time.Second))))
		f.inject(s)
		start := s.Elapsed()
		s.waitForLeader(s.parentID, s.follower, s.other)
		s.Logf("elected after %v", (s.Elapsed() - start).Milliseconds())
		s.Less(s.Elapsed()-start, f.limit)
		s.Network.Heal()
	})
}

// A killed process closes its sockets one by one, so a voter may ignore the first pre-vote.
func TestLaggingCandidatePromptsCurrentOneToCampaign(t *testing.T) {
	runScenarios(t, map[string]int{"first lags": 0, "second lags": 1}, func(s *scenario, laggingIndex int) {
		followers := []*Machine{s.follower, s.other}
		lagging, current := followers[laggingIndex], followers[1-laggingIndex]
		s.Network.Drop(matchShards(s.parentID).from(s.leader).to(lagging).ofTerm(s.FindRoute(splitKey).Term))
		s.executeThrough(s.leader, NewPut(leftKey, "1"))
		s.After(25*time.Millisecond, s.Network.Drop(matchShards(s.parentID).from(current).ofType(raftpb.MsgPreVote)).Release)
		s.forgetPackets()
		s.leader.Kill()
		start := s.Elapsed()
		s.waitForPacket("an election begins", matchShards(s.parentID).from(current).ofType(raftpb.MsgVote))
		s.Less(s.Elapsed()-start, 100*time.Millisecond)
	})
}

func TestLeaderDeposedByFailedCandidateIsReplacedAtOnce(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		// Nobody hears the candidate's requests, as when the others hear their leader again.
		s.Network.Drop(matchShards(s.parentID).from(s.follower).ofType(raftpb.MsgVote))
		term, start := s.FindRoute(splitKey).Term, s.Elapsed()
		s.injectMessage(s.leader, s.follower, s.parentID, &peerpb.Raft{Type: int32(raftpb.MsgTimeoutNow), Term: term})
		s.waitForPacket("a later term begins", matchShards(s.parentID).ofType(raftpb.MsgApp).ofTerm(term+2))
		s.Less(s.Elapsed()-start, 400*time.Millisecond)
	})
}

func TestForwardedRequestWakesFollowersOfQuiescentLeader(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.RunFor(3 * time.Second)
		s.forgetPackets()
		s.executeOnce(s.follower, NewGet(leftKey))
		s.RunFor(3 * time.Second)
		s.Nil(s.findPacket(matchShards(s.parentID).ofType(raftpb.MsgPreVote)), "a live leader was suspected")

		s.Network.Isolate(s.leader)
		start := s.Elapsed()
		s.executeOnce(s.follower, NewGet(leftKey))
		s.Less(s.Elapsed()-start, 1200*time.Millisecond)
		s.Network.Heal()
	})
}

func TestWritesResumeSoonWhenMajorityNeedsLaggingFollower(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.other.Kill()
		for index := range 32 {
			s.executeThrough(s.leader, NewPut(rightKey, strings.Repeat("x", 1<<20-8)+strconv.Itoa(index)))
		}
		s.RunFor(3 * time.Second)

		// A delayed write must not slow the catch-up.
		release := s.follower.Stall("raftlog.before-sync")
		s.After(300*time.Millisecond, release)
		s.executeThrough(s.leader, NewPut(leftKey, "1"))
		s.other.Start()
		s.waitForPacket("the catch-up begins", matchShards(s.parentID).to(s.other).and(func(p *Packet) bool {
			entries := p.Message.Replica.GetRaft().GetEntries()
			return len(entries) > 0 && len(entries[0].Data) > 1<<19
		}))

		resume := s.follower.Pause()
		start := s.Elapsed()
		s.executeThrough(s.leader, NewPut(leftKey, "2"))
		s.Less(s.Elapsed()-start, 2*time.Second)
		resume()
	}, withNodeOptions(func(o *node.Options) {
		o.Storage.TableBytes, o.Storage.BlockCacheBytes, o.Log.SegmentBytes = 64<<20, 8<<20, 64<<20
	}))
}

func TestStoppedFollowerIsNotReportedAsCurrent(t *testing.T) {
	runScenario(t, func(s *scenario) {
		isCurrent := func() bool {
			result, err := s.leader.ExecuteCommand(&peerpb.Command{ShardId: s.parentID, Action: &peerpb.Command_GetStatus{GetStatus: &peerpb.GetStatus{}}})
			s.NoError(err)
			replicas := result.Status.Replicas
			return replicas[slices.IndexFunc(replicas, func(r *pb.ReplicaStatus) bool {
				return r.NodeId == uint64(s.follower.ID)
			})].Current
		}
		s.StartWorkload()
		s.RunFor(time.Second)
		s.True(isCurrent())
		s.follower.Kill()
		s.RunFor(50 * time.Millisecond)
		s.False(isCurrent(), "cluster status --wait would let a second node stop")
	})
}

func TestWritesResumeSoonAfterOneWayPartitionsHeal(t *testing.T) {
	durations := map[string]time.Duration{}
	for duration := 3 * time.Second; duration < 4*time.Second; duration += 250 * time.Millisecond {
		durations[duration.String()] = duration
	}
	runScenarios(t, durations, func(s *scenario, duration time.Duration) {
		s.Network.Block(s.leader, s.follower)
		s.Network.Block(s.leader, s.other)
		s.Network.Block(s.follower, s.other)
		s.sendOnce(s.leader, NewPut(leftKey, "1"))
		s.RunFor(duration)
		s.Network.Heal()
		healTime := s.Elapsed()
		s.executeOnce(s.waitForLeader(s.parentID, s.leader, s.follower, s.other), NewPut(rightKey, "1"))
		s.Less(s.Elapsed()-healTime, 300*time.Millisecond)
	})
}
