package simulation

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

func TestReadsFindEveryKeyDuringCutoverAndCleanUp(t *testing.T) {
	runScenario(t, func(s *scenario) {
		split, release := s.prepareSplit()
		oldGeneration := s.FindRoute(splitKey).Shard.Generation
		var reads []*Operation
		isStopped := false
		s.repeat(10*time.Millisecond, &isStopped, func() {
			request := NewGet(drawElement(s.Cluster, []string{leftKey, rightKey}))
			request.Generation = oldGeneration + uint64(s.Rand().IntN(2))
			reads = append(reads, s.sendOnce(drawElement(s.Cluster, s.Machines), request))
		})
		// For a while, one replica is still the parent while the others are the children.
		heldCommit := s.holdFrom(isCommitEntry, matchShards(s.parentID).to(s.other))
		release()
		s.waitForChildren(split)
		s.RunFor(300 * time.Millisecond)
		s.Zero(s.failpointCounts[s.other]["cutover.record.before"])
		heldCommit.Release()
		s.waitForParentDeletion(s.leader, s.follower, s.other)
		s.RunFor(100 * time.Millisecond)

		isStopped = true
		for _, read := range reads {
			s.Equal(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(read).Outcome, "%v", read)
			s.Equal("0", string(read.Response.Records[0].Value))
		}
	}, withNodeCount(4))
}

func TestReadSuspendedOverCutoverGoesToChild(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.keepParent()
		split, release := s.prepareSplit()
		var read *Operation
		resume := s.suspendTask(s.leader, "read.before", func() { read = s.sendOnce(s.leader, NewGet(rightKey)) })
		release()
		s.waitForChildren(split)
		s.executeOnce(s.leader, NewPut(rightKey, "1"))
		s.Nil(read.Response)

		resume()
		s.Equal("1", string(s.waitForResponse(read).Records[0].Value))
	})
}

func TestParentThatHasNotAppliedCutoverServesNoStaleRead(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.keepParent()
		split, release := s.prepareSplit()
		// The leader learns of the children from nobody.
		s.Network.Drop(func(p *Packet) bool { return p.To == s.leader && p.Message.Directory != nil })
		resume := s.suspendBeforeCutover(s.leader, release)
		s.waitForChildren(split, s.follower, s.other)
		s.executeThrough(s.follower, NewPut(rightKey, "1"))
		s.NotNil(s.getLeaderStatus(s.leader, s.parentID))
		s.Equal(s.parentID, s.leader.Node().Routes().Lookup([]byte(rightKey)).Shard.Id)

		read := s.sendOnce(s.leader, NewGet(rightKey))
		s.requireUndecided(read, 100*time.Millisecond)
		resume()
		s.Equal("1", string(s.waitForResponse(read).Records[0].Value))
	})
}

func TestOldHeartbeatRepliesDoNotConfirmDeposedLeader(t *testing.T) {
	runScenario(t, func(s *scenario) {
		replies := s.Network.Hold(matchShards(s.parentID).ofType(raftpb.MsgHeartbeatResp).to(s.leader).and(func(p *Packet) bool {
			return len(p.Message.Replica.Raft.Context) > 0
		}))
		early := s.sendOnce(s.leader, NewGet(leftKey))
		s.WaitUntil("both followers confirm the first read", func() bool { return len(replies.Packets) == 2 })
		resume := s.leader.Pause()
		s.Network.Isolate(s.leader)
		s.executeThrough(s.follower, NewPut(leftKey, "1"))

		resume()
		late := s.sendOnce(s.leader, NewGet(leftKey))
		s.RunFor(20 * time.Millisecond)
		s.NotNil(s.getLeaderStatus(s.leader, s.parentID))
		replies.Release()
		// The replies arrived and were believed, for the read that they belong to.
		s.Equal("0", string(s.waitForResponse(early).Records[0].Value))
		s.Equal(pb.Outcome_OUTCOME_REJECTED, s.waitForResponse(late).Outcome)
	})
}

func TestNewLeaderServesNoReadBeforeItsFirstCommit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		// The followers get the write, but never hear that it has committed.
		s.forgetPackets()
		write := s.sendOnce(s.leader, NewPut(leftKey, "1"))
		index := s.waitForPacket("the write is replicated",
			matchShards(s.parentID).and(hasEntries)).Message.Replica.Raft.Entries[0].Index
		s.Network.Drop(matchShards(s.parentID).from(s.leader).and(func(p *Packet) bool {
			return p.Message.Replica.GetRaft().GetCommit() >= index
		}))
		s.Equal(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(write).Outcome)
		appends := s.Network.Hold(matchShards(s.parentID).ofType(raftpb.MsgApp))
		s.leader.Kill()

		successor := s.waitForLeader(s.parentID, s.follower, s.other)
		s.Less(s.getLeaderStatus(successor, s.parentID).AppliedIndex, index)
		read := s.sendOnce(successor, NewGet(leftKey))
		s.requireUndecided(read, 300*time.Millisecond)
		appends.Release()
		s.Equal("1", string(s.waitForResponse(read).Records[0].Value))
	})
}

func TestWrongClockDoesNotMoveExpiry(t *testing.T) {
	type clockFault struct {
		isOnLeader bool
		offset     time.Duration
	}
	faults := map[string]clockFault{
		"fast leader": {true, time.Hour}, "slow leader": {true, -time.Hour},
		"fast follower": {false, time.Hour}, "slow follower": {false, -time.Hour},
	}
	runScenarios(t, faults, func(s *scenario, fault clockFault) {
		const ttl = 8 * time.Second
		start, m := s.Elapsed(), s.follower
		if fault.isOnLeader {
			m = s.leader
		}
		s.executeOnce(s.leader, newPutIfAbsent("p03#before", "1", ttl))
		m.SetClockOffset(fault.offset)
		s.executeOnce(s.leader, newPutIfAbsent("p12#after", "1", ttl))
		lastHold := s.Elapsed()
		s.StartWorkload()
		s.completeSplit()

		s.RunFor(start + ttl - 200*time.Millisecond - s.Elapsed())
		s.requireValue("p03#before", "1")
		s.requireValue("p12#after", "1")
		s.RunFor(lastHold + ttl + maxExpiryDelay - s.Elapsed())
		s.Zero(s.get("p03#before").Version)
		s.Zero(s.get("p12#after").Version)
		s.requireWritePause(maxWritePause)
	})
}

func TestDueReadLogsExpiryBeforeItAnswers(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.executeOnce(s.leader, newPutIfAbsent(seatKey, "held", time.Second))
		s.RunFor(time.Second + maxExpiryDelay)
		appends := s.Network.Hold(matchShards(s.parentID).and(hasEntries))
		read := s.sendOnce(s.leader, NewGet(seatKey))
		s.requireUndecided(read, 200*time.Millisecond)
		s.NotEmpty(appends.Packets)
		appends.Release()
		s.Zero(s.waitForResponse(read).Records[0].Version)

		// The hold stays expired in a child, even if every clock goes back.
		for _, m := range s.Machines {
			m.SetClockOffset(-time.Minute)
		}
		s.completeSplit()
		s.rebootAll()
		s.startAll()
		s.Zero(s.get(seatKey).Version)
	})
}

func TestExpiredRecordIsNotServedWhileClocksAreUnknown(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.executeOnce(s.leader, newPutIfAbsent(seatKey, "held", time.Second))
		// The leader's readings of the other clocks go out of date during a pause of all machines.
		var resumes []func()
		for _, m := range s.Machines {
			resumes = append(resumes, m.Pause())
		}
		s.RunFor(time.Minute)
		pings := s.Network.Drop(func(p *Packet) bool { return p.Message.Ping != nil })
		for index, resume := range resumes {
			resume()
			s.Machines[index].confirmMembership()
		}
		var read *Operation
		s.suspendTask(s.leader, "read.before", func() { read = s.sendOnce(s.leader, NewGet(seatKey)) })()
		s.RunFor(20 * time.Millisecond)
		// An entry that carries no time must not end the read's wait.
		s.leader.SendCommand(&peerpb.Command{ShardId: s.parentID, Action: &peerpb.Command_ChecksumId{ChecksumId: 1 << 62}},
			func(*peerpb.CommandResult) {})
		s.RunFor(100 * time.Millisecond)
		pings.Release()
		s.Zero(s.waitForResponse(read).Records[0].Version)
	})
}

func TestFastClockDoesNotDelayExpiryWhileAVoterIsSlow(t *testing.T) {
	runScenarios(t, map[string]bool{"fast leader": true, "fast follower": false}, func(s *scenario, isOnLeader bool) {
		const ttl = 3 * time.Second
		m := s.follower
		if isOnLeader {
			m = s.leader
		}
		s.StartWorkload()
		s.RunFor(time.Second)
		replies := s.Network.Hold(func(p *Packet) bool { return p.From == s.other && p.Message.Ping.GetIsReply() })
		m.SetClockOffset(time.Hour)
		s.RunFor(100 * time.Millisecond)
		hold := s.sendOnce(s.leader, newPutIfAbsent(seatKey, "held", ttl))
		s.RunFor(1200 * time.Millisecond)
		replies.Release()
		s.Equal(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(hold).Outcome)

		s.RunFor(ttl + maxExpiryDelay)
		s.Zero(s.get(seatKey).Version)
	})
}

func TestLeaderFrozenWithItsClocksDoesNotShortenTTL(t *testing.T) {
	type variant struct{ hasWriterClock, isOtherDown bool }
	variants := map[string]variant{
		"writer sends its clock": {true, false}, "writer sends no clock": {false, false}, "one voter is silent": {false, true},
	}
	runScenarios(t, variants, func(s *scenario, v variant) {
		const ttl, freezeDuration = 5 * time.Second, 1200 * time.Millisecond
		s.RunFor(3 * time.Second) // a quiescent shard keeps its leader through the freeze
		resume := s.leader.Freeze()
		if v.isOtherDown {
			s.Network.Isolate(s.other)
		}
		s.RunFor(freezeDuration)
		start, hold := s.Elapsed(), s.begin(newPutIfAbsent(seatKey, "held", ttl))
		if v.hasWriterClock {
			hold.Request.Txn.WriteId.SentMicros = int64(s.Now())
		}
		s.leader.Send(hold.Request, hold.Finish)
		// The pings that would correct the leader's time are overtaken by the write.
		replies := s.Network.Hold(func(p *Packet) bool { return p.Message.Ping.GetIsReply() })
		resume()
		s.RunFor(20 * time.Millisecond)
		replies.Release()
		s.Equal(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(hold).Outcome)
		s.leader.SetClockOffset(0)

		s.RunFor(start + ttl - 100*time.Millisecond - s.Elapsed())
		s.NotZero(s.executeOnce(s.leader, NewGet(seatKey)).Records[0].Version)
		s.RunFor(maxExpiryDelay)
		s.Zero(s.executeOnce(s.leader, NewGet(seatKey)).Records[0].Version)
	})
}

func TestTTLWriteWaitsForPingsEvenIfWritersClockAgrees(t *testing.T) {
	runScenario(t, func(s *scenario) {
		pings := s.Network.Drop(func(p *Packet) bool { return p.Message.Ping != nil })
		withClock := s.begin(newPutIfAbsent(seatKey, "held", time.Minute))
		withClock.Request.Txn.WriteId.SentMicros = int64(s.Now())
		s.leader.Send(withClock.Request, withClock.Finish)
		withoutClock := s.sendOnce(s.leader, newPutIfAbsent(leftKey+"hold", "held", time.Minute))
		s.requireUndecided(withoutClock, 500*time.Millisecond)
		s.Nil(withClock.Response)
		pings.Release()
		s.Equal(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(withClock).Outcome)
		s.Equal(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(withoutClock).Outcome)
	})
}

func TestLeaderFrozenWithItsClocksServesNoExpiredRecord(t *testing.T) {
	requests := map[string]func() *pb.Request{
		"read":              func() *pb.Request { return NewGet(seatKey) },
		"conditional write": func() *pb.Request { return newPutIfAbsent(seatKey, "sold", 0) },
	}
	runScenarios(t, requests, func(s *scenario, newRequest func() *pb.Request) {
		const ttl = 3 * time.Second
		s.executeOnce(s.leader, newPutIfAbsent(seatKey, "held", ttl))
		s.RunFor(ttl - 100*time.Millisecond)
		// The followers do not replace the leader meanwhile.
		preVotes := s.Network.Drop(matchShards(s.parentID).ofType(raftpb.MsgPreVote))
		defer preVotes.Release()
		resume := s.leader.Freeze()
		s.RunFor(2 * maxExpiryDelay)
		operation := s.sendOnce(s.leader, newRequest())
		replies := s.Network.Hold(func(p *Packet) bool { return p.Message.Ping.GetIsReply() })
		resume()
		s.RunFor(20 * time.Millisecond)
		replies.Release()
		response := s.waitForResponse(operation)
		s.Equal(pb.Outcome_OUTCOME_APPLIED, response.Outcome)
		if operation.Request.Get != nil {
			s.Zero(response.Records[0].Version)
		}
	})
}

func TestFailedTimeConfirmationServesNoExpiredRecord(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const ttl = 10 * time.Second
		s.executeOnce(s.leader, newPutIfAbsent(seatKey, "held", ttl))
		preVotes := s.Network.Drop(matchShards(s.parentID).ofType(raftpb.MsgPreVote))
		defer preVotes.Release()
		resume := s.leader.Freeze()
		s.RunFor(ttl + 2*maxExpiryDelay)
		replies := s.Network.Drop(func(p *Packet) bool { return p.To == s.leader && p.Message.Ping.GetIsReply() })
		first := s.sendOnce(s.leader, NewGet(seatKey))
		resume()
		s.Equal(pb.Outcome_OUTCOME_REJECTED, s.waitForResponse(first).Outcome)

		second := s.sendOnce(s.leader, NewGet(seatKey))
		s.requireUndecided(second, 500*time.Millisecond)
		// Both followers are now suspected. The first to answer cannot outvote a wrong clock alone.
		s.leader.SetClockOffset(0)
		replies.Release()
		s.Zero(s.executeThrough(s.leader, NewGet(seatKey)).Records[0].Version)
	})
}

func TestLeaderIsNotQuiescentWhileWriteWaitsForClocks(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.executeOnce(s.leader, NewPut(leftKey, "1"))
		replies := s.Network.Hold(func(p *Packet) bool { return p.To == s.leader && p.Message.Ping.GetIsReply() })
		write := s.sendOnce(s.leader, newPutIfAbsent(seatKey, "held", time.Minute))
		s.forgetPackets()
		s.requireUndecided(write, 1400*time.Millisecond)
		s.Nil(s.findPacket(matchShards(s.parentID).and(func(p *Packet) bool { return p.Message.Replica.GetRaft().GetQuiesce() })))
		replies.Release()
		s.Equal(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(write).Outcome)
	})
}
