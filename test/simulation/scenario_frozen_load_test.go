package simulation

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestFrozenLeadersConditionalLoadMatchesNoExpiredRecord(t *testing.T) {
	runScenario(t, func(s *scenario) {
		version := s.executeThrough(s.leader, newPutIfAbsent(seatKey, "held", 100*time.Millisecond)).Version
		defer s.Network.Drop(matchShards(s.parentID).ofType(raftpb.MsgPreVote)).Release()
		resume := s.leader.Freeze()
		s.RunFor(2 * maxExpiryDelay)
		replies := s.Network.Hold(func(p *Packet) bool { return p.Message.Ping.GetIsReply() })
		resume()
		load := &pb.LoadRequest{ConditionalRecords: []*pb.Record{{Key: []byte(seatKey)}}, ExpectedVersions: []uint64{version}}
		var response *pb.Response
		s.leader.Send(&pb.Request{Load: load}, func(received *pb.Response) { response = received })
		s.RunFor(20 * time.Millisecond)
		replies.Release()
		s.WaitUntil("the load is answered", func() bool { return response != nil })
		s.leader.SetClockOffset(0)
		s.Equal([]uint32{0}, response.ConflictingIndexes, "%v", response)
	})
}

func TestSlowWriterAndFrozenLeaderDoNotShortenTTL(t *testing.T) {
	s := newScenario(t, 1, nil)
	const ttl, freezeDuration = 5 * time.Second, 500 * time.Millisecond
	s.executeThrough(s.leader, newPutIfAbsent(leftKey+"hold", "held", ttl))
	resume := s.leader.Freeze()
	s.RunFor(freezeDuration)
	resume()
	start, hold := s.Elapsed(), s.begin(newPutIfAbsent(seatKey, "held", ttl))
	hold.Request.Txn.WriteId.SentMicros = int64(s.Now().Add(-freezeDuration))
	s.leader.Send(hold.Request, hold.Finish)
	s.Equal(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(hold).Outcome)
	s.leader.SetClockOffset(0)
	s.RunFor(start + ttl - 100*time.Millisecond - s.Elapsed())
	s.NotZero(s.get(seatKey).Version, "a hold was read 100 ms before the end of its TTL")
}

// delayLeaderLinks makes the leader's round trips take 250 ms, and returns once it has measured that.
func (s *scenario) delayLeaderLinks() {
	// The followers are as far from each other, so the leader does not hand over.
	for _, link := range [][2]*Machine{{s.leader, s.follower}, {s.leader, s.other}, {s.follower, s.other}} {
		s.Network.Congest(link[0], link[1], Congestion{Delay: 250 * time.Millisecond})
	}
	s.RunFor(5 * time.Second)
}

// writerClockCase is a state in which the voters' clocks are slow to confirm the leader's time.
type writerClockCase struct {
	setUp          func(*scenario)
	freezeDuration time.Duration
}

var (
	splitOnSlowLinksCase = writerClockCase{(*scenario).prepareSplitOnSlowLinks, 700 * time.Millisecond}
	// The freeze must exceed the write's wait for the late voter, which postpones the start of the TTL.
	lateVoterCase = writerClockCase{(*scenario).delayOtherVoter, 4 * time.Second}
)

func (s *scenario) prepareSplitOnSlowLinks() {
	s.delayLeaderLinks()
	s.prepareSplit()
}

// delayOtherVoter makes round trips between the leader and s.other take 4 s.
func (s *scenario) delayOtherVoter() {
	s.StartWorkload() // A silent voter does not qualify.
	s.Network.Congest(s.leader, s.other, Congestion{Delay: 2 * time.Second})
	s.Network.Congest(s.other, s.leader, Congestion{Delay: 2 * time.Second})
	s.RunFor(8 * time.Second)
}

// measureSlowWritersTTL freezes the leader, and returns how long a hold with ttl lasts whose writer's clock is as far behind.
func (s *scenario) measureSlowWritersTTL(ttl, freezeDuration time.Duration) time.Duration {
	defer s.Network.Drop(matchShards(s.parentID).ofType(raftpb.MsgPreVote)).Release()
	s.executeThrough(s.leader, newPutIfAbsent(leftKey+"hold", "held", ttl))
	// The write overtakes the messages that were in flight at the freeze.
	messages := s.Network.Hold(func(p *Packet) bool { return p.To == s.leader })
	resume := s.leader.Freeze()
	s.RunFor(freezeDuration)
	resume()
	s.After(20*time.Millisecond, messages.Release)
	start, hold := s.Now(), s.begin(newPutIfAbsent(seatKey, "held", ttl))
	hold.Request.Txn.WriteId.SentMicros = int64(start.Add(-freezeDuration))
	hold.Request.Txn.WriteId.ClockId = 1 // as a client of 7502f6a on another machine
	s.leader.Send(hold.Request, hold.Finish)
	s.Equal(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(hold).Outcome)
	s.leader.SetClockOffset(0)
	return time.Duration(s.get(seatKey).ExpiresAtMicros-int64(start)) * time.Microsecond
}

func TestSlowWriterDoesNotShortenTTLWithSlowLinksOrDuringSplit(t *testing.T) {
	runScenarios(t, map[string]bool{"split": true, "slow links": false}, func(s *scenario, isSplitting bool) {
		if isSplitting {
			_, release := s.prepareSplit()
			defer release()
		} else {
			s.delayLeaderLinks()
		}
		s.GreaterOrEqual(s.measureSlowWritersTTL(time.Minute, splitOnSlowLinksCase.freezeDuration), time.Minute)
	})
}

func TestWriterClockNeverConfirmsTime(t *testing.T) {
	runScenarios(t, map[string]writerClockCase{"split on slow links": splitOnSlowLinksCase, "late voter": lateVoterCase}, func(s *scenario, c writerClockCase) {
		c.setUp(s)
		s.GreaterOrEqual(s.measureSlowWritersTTL(time.Minute, c.freezeDuration), time.Minute)
	})
}

func TestRetryOfAppliedHoldWaitsForNoPing(t *testing.T) {
	runScenario(t, func(s *scenario) {
		hold := s.sendOnce(s.leader, newPutIfAbsent(seatKey, "held", time.Minute))
		version := s.waitForResponse(hold).Version
		defer s.Network.Drop(func(p *Packet) bool { return p.Message.Ping != nil }).Release()
		s.Equal(version, s.retryThrough(func() *Machine { return s.leader }, hold).Version)
	})
}
