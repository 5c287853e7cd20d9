package simulation

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/test/knownbugs"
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

func TestKnownBugSlowWriterAndFrozenLeaderShortenTTL(t *testing.T) {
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
	hasExpiredEarly := s.get(seatKey).Version == 0
	knownbugs.ExpectFailure(t, "LIMIT-4", hasExpiredEarly, "a hold was read 100 ms before the end of its TTL")
}
