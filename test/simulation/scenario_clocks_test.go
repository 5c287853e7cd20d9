package simulation

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

func TestClocksThatAreWrongInTurnExpireNothing(t *testing.T) {
	runScenarios(t, map[string]time.Duration{"fast": time.Hour, "slow": -time.Hour}, func(s *scenario, offset time.Duration) {
		s.StartWorkload()
		s.executeOnce(s.leader, newPutIfAbsent(seatKey, "held", time.Minute))
		for index, m := range slices.Repeat([]*Machine{s.follower, s.leader, s.other, s.follower, s.other, s.leader}, 4) {
			m.SetClockOffset(offset)
			// Like a blind write, this entry raises log time and waits for no clock.
			s.executeCommandThrough(s.leader, &peerpb.Command{
				ShardId: s.parentID, Action: &peerpb.Command_ChecksumId{ChecksumId: 1<<62 + uint64(index)},
			})
			s.RunFor(s.DrawDuration(0, 2*time.Second))
			m.SetClockOffset(0)
			s.RunFor(10 * maxLinkDelay) // longer than a round trip
		}
		s.requireValue(seatKey, "held")
	})
}

// With one voter silent, no round can show that the leader's recent bounds have fallen behind.
func TestFrozenLeaderWithRecentBoundsDoesNotShortenTTL(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const ttl = 5 * time.Second
		s.Network.Drop(matchShards(s.parentID).ofType(raftpb.MsgPreVote))
		s.Network.Isolate(s.other)
		resume := s.leader.Freeze()
		s.RunFor(3 * time.Second)
		resume()
		start := s.Elapsed()
		s.executeThrough(s.leader, newPutIfAbsent(seatKey, "held", ttl))
		s.leader.SetClockOffset(0)
		s.RunFor(start + ttl - 100*time.Millisecond - s.Elapsed())
		s.NotZero(s.executeOnce(s.leader, NewGet(seatKey)).Records[0].Version)
	})
}

// The writer's clock agrees with the leader's bounds, because both have missed the same time.
func TestWriterFrozenWithLeaderDoesNotShortenTTL(t *testing.T) {
	runScenario(t, func(s *scenario) {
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
		s.NotZero(s.get(seatKey).Version)
	})
}

// The leader's time bounds expire while the scan is queued, but their lower bound stays true.
func TestQueuedScanServesNoExpiredRecordAfterLeaderClockStepsBack(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const ttl, boundsLifetime, queueDelay = time.Second, 3 * time.Second, 800 * time.Millisecond
		sendScan := func(key string) *Operation {
			scan := &pb.ScanRequest{Start: []byte(key), End: []byte(key + "\x00")}
			return s.sendOnce(s.leader, &pb.Request{Scan: scan, RemainingMs: 60_000})
		}
		s.executeOnce(s.leader, newPutIfAbsent(seatKey, "held", ttl))
		s.RunFor(ttl + 2*maxExpiryDelay)

		// Two running jobs and two waiting ones reach the shard's limit for scans.
		resumeFirst := s.suspendTask(s.leader, "read.before", func() { sendScan(leftKey) })
		resumeSecond := s.suspendTask(s.leader, "read.before", func() { sendScan(leftKey) })
		for range 2 {
			s.requireUndecided(sendScan(leftKey), 10*maxLinkDelay)
		}
		s.RunFor(boundsLifetime - queueDelay/2)
		scan := sendScan(seatKey)
		s.RunFor(queueDelay)
		s.Nil(scan.Response, "%v", scan.Response)
		// After an earlier step, a follower's clock would disagree, and a new round would renew the bounds.
		s.leader.SetClockOffset(-time.Hour)
		resumeFirst()
		resumeSecond()

		response := s.waitForResponse(scan)
		s.Equal(pb.Outcome_OUTCOME_APPLIED, response.Outcome, "%v", response)
		s.Empty(response.Records)
	})
}

// With one voter silent, the leader's bounds span the fast clock's error.
func TestCorrectedClockExtendsNoNewTTL(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.Network.Isolate(s.other)
		s.follower.SetClockOffset(time.Hour)
		// The narrow bounds from before the step expire, as they do in an idle period.
		defer s.Network.Drop(matchShards(s.parentID).ofType(raftpb.MsgPreVote)).Release()
		messages := s.Network.Drop(func(p *Packet) bool { return p.To == s.leader && p.Message.Ping.GetIsReply() })
		s.RunFor(3200 * time.Millisecond)
		messages.Release()
		s.executeOnce(s.leader, newPutIfAbsent(leftKey+"hold", "held", time.Second))
		s.follower.SetClockOffset(0)
		s.RunFor(300 * time.Millisecond)
		s.requireTimelyExpiry(seatKey)
	})
}
