package simulation

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// startHolds sends holds with ttl, which may be zero, at the given mean interval, through gateway, until *isStopped.
func (s *scenario) startHolds(gateway *Machine, ttl, meanInterval time.Duration, isStopped *bool) {
	client := s.NewClient()
	client.Gateway = gateway
	var send func()
	send = func() {
		if !*isStopped {
			client.Submit(newPutIfAbsent(fmt.Sprint("seat", s.Elapsed(), "#"), "held", ttl))
			s.After(time.Duration(s.Rand().ExpFloat64()*float64(meanInterval)), send)
		}
	}
	send()
}

func TestLoneWriteNeedsLittleMoreThanItsAppends(t *testing.T) {
	type variant struct {
		ttl             time.Duration
		maxMessageCount float64
	}
	// A TTL adds a ping to each follower, and its reply.
	runScenarios(t, map[string]variant{"no TTL": {0, 4.5}, "TTL": {time.Minute, 8.5}}, func(s *scenario, v variant) {
		messageCount, writeCount, isStopped := 0, len(s.History.operations), false
		s.Network.Drop(func(p *Packet) bool {
			if p.Message.Directory == nil {
				messageCount++
			}
			return false
		})
		s.startHolds(s.leader, v.ttl, 50*time.Millisecond, &isStopped)
		s.RunFor(20 * time.Second)
		isStopped, writeCount = true, len(s.History.operations)-writeCount
		s.Less(float64(messageCount)/float64(writeCount), v.maxMessageCount)

		s.RunFor(2 * time.Second)
		messageCount = 0
		s.RunFor(10 * time.Second)
		s.LessOrEqual(messageCount, 10*3*2+10, "each pair of idle nodes needs one ping and one reply a second")
	})
}

func TestSuspendedHeartbeatsDoNotDelayAnElection(t *testing.T) {
	delays := map[string]time.Duration{}
	for delay := 100 * time.Millisecond; delay < time.Second; delay += 200 * time.Millisecond {
		delays[delay.String()] = delay
	}
	runScenarios(t, delays, func(s *scenario, delay time.Duration) {
		s.executeOnce(s.leader, NewPut(leftKey, "1"))
		s.RunFor(delay)
		s.Network.Isolate(s.leader)
		start := s.Elapsed()
		s.waitForLeader(s.parentID, s.follower, s.other)
		s.Less(s.Elapsed()-start, 900*time.Millisecond)
	})
}

func TestFollowerThatCannotHearAnIdleLeaderDoesNotDeposeIt(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.Network.Block(s.leader, s.follower)
		s.Network.Block(s.follower, s.leader)
		s.RunFor(10 * time.Second)
		s.NotNil(s.findPacket(matchShards(s.parentID).ofType(raftpb.MsgPreVote)))
		s.Nil(s.findPacket(matchShards(s.parentID).ofType(raftpb.MsgVote)))
	})
}

func TestLeaderWithAStuckQueueIsReplacedThoughItsNodeIsLive(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.RunFor(3 * time.Second)
		release := s.stallRaftQueue()
		start := s.Elapsed()
		s.waitForLeader(s.parentID, s.follower, s.other)
		s.Less(s.Elapsed()-start, time.Second)
		release()
	})
}

// A follower learns of a crash on its own connection to the leader, and reads the leader's messages from another.
func TestLastAppendOfKilledLeaderDoesNotDelayAnElection(t *testing.T) {
	runScenarios(t, nameVariants("follower", "other"), func(s *scenario, lateRole string) {
		receiver := map[string]*Machine{"follower": s.follower, "other": s.other}[lateRole]
		term, held := s.FindRoute(leftKey).Term, s.Network.Hold(matchShards(s.parentID).to(receiver).ofType(raftpb.MsgApp))
		s.executeOnce(s.leader, newPutIfAbsent(seatKey, "held", 0))
		s.NotEmpty(held.Packets)
		s.leader.Kill()
		start := s.Elapsed()
		s.RunFor(3 * maxLinkDelay)
		held.Release()
		s.WaitUntil("a follower leads", func() bool { return s.FindRoute(leftKey).Term > term })
		s.Less(s.Elapsed()-start, 150*time.Millisecond)
	}, withUniformDisks)
}
