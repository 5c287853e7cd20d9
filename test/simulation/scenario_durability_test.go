package simulation

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node"
)

// stallLogWrites returns once m's log waits in a sync, so that a kill loses every later record.
func (s *scenario) stallLogWrites(m *Machine) (release func()) {
	return s.suspendTask(m, "raftlog.before-sync", func() {
		s.SetAutomation(true) // Each node stores the setting.
		s.SetAutomation(false)
	})
}

func TestCandidateKilledBeforeItsSyncNeverLeadsItsTermTwice(t *testing.T) {
	runScenario(t, func(s *scenario) {
		shard := matchShards(s.parentID)
		s.Network.Drop(shard.ofType(raftpb.MsgPreVote).from(s.leader, s.other))
		appends := s.Network.Drop(shard.ofType(raftpb.MsgApp, raftpb.MsgHeartbeat).from(s.follower))
		preVotes := s.Network.Drop(shard.ofType(raftpb.MsgPreVote))
		s.leader.Kill()
		s.leader.Start()
		s.RunFor(2 * time.Second)
		release := s.stallLogWrites(s.follower)
		preVotes.Release()
		s.RunFor(2 * time.Second)

		s.follower.Kill()
		release()
		appends.Release()
		s.follower.Start()
		s.waitForLeader(s.parentID, s.follower)
		s.put(leftKey, "1")
	})
}

func TestTwoVotersWithSlowSyncsElectLeader(t *testing.T) {
	variants := map[string][2]time.Duration{
		"1 s": {time.Second, 900 * time.Millisecond},
		"5 s": {5 * time.Second, 5 * time.Second}, "one slow disk": {5 * time.Second, 0},
	}
	runScenarios(t, variants, func(s *scenario, delays [2]time.Duration) {
		s.follower.SlowDown(Slowdown{LogSyncDelay: delays[0]})
		s.other.SlowDown(Slowdown{LogSyncDelay: delays[1]})
		s.leader.Kill()
		start := s.Elapsed()
		leader := s.waitForLeader(s.parentID, s.follower, s.other)
		// A split vote, a request and a vote may each wait for a running sync, and then for their own.
		s.Less(s.Elapsed()-start, time.Second+6*delays[0])

		// The leader keeps its term, although its first entry commits late, and serves.
		term := s.getLeaderStatus(leader, s.parentID).GetRoute().GetTerm()
		s.RunFor(10 * delays[0])
		s.Equal(term, s.getLeaderStatus(leader, s.parentID).GetRoute().GetTerm())
		s.executeThrough(leader, NewGet(leftKey))
	})
}

func TestReplicaRebuiltFromOldSnapshotIsNotElectedByRemovedVoter(t *testing.T) {
	runScenario(t, func(s *scenario) {
		shard := matchShards(s.parentID)
		s.Network.Drop(func(p *Packet) bool { return p.To == s.other && p.Message.Directory != nil })
		s.Network.Drop(shard.from(s.leader, s.spare).to(s.other))
		s.other.Kill()
		s.moveReplica(s.parentID, s.other, s.spare)
		s.RunFor(time.Second)

		// The current voters answer follower's recovery, and the removed one sends it a store.
		s.removeStore(s.follower, s.parentID)
		s.Network.Drop(shard.from(s.leader, s.spare).to(s.follower).and(func(p *Packet) bool {
			return p.Message.Replica.GetRecoveryReply() == nil
		}))
		s.Network.Drop(shard.ofType(raftpb.MsgPreVote).from(s.leader, s.spare))
		s.leader.Kill()
		s.startAll()
		s.waitForFailpoint(s.follower, "snapshot.install.after")
		s.forgetPackets()
		s.RunFor(5 * time.Second)
		campaigns := shard.ofType(raftpb.MsgPreVote).from(s.follower)
		s.Nil(s.findPacket(campaigns.to(s.other)))
		s.NotNil(s.findPacket(campaigns.to(s.spare)))
	}, withNodeCount(7))
}

// killUntilSnapshotIsNeeded returns the last index of m's log, once the leader has truncated its own beyond that.
func (s *scenario) killUntilSnapshotIsNeeded(m *Machine) ids.Index {
	m.Kill()
	shardID := ids.ShardID(s.parentID)
	lastIndex := s.openLogCopy(m).Group(shardID).LastEntry().Index
	for logStart := uint64(0); logStart <= uint64(lastIndex)+1; logStart, _ = s.openLogCopy(s.leader).Group(shardID).FirstIndex() {
		s.put(rightKey, string(make([]byte, 64<<10)))
		s.RunFor(300 * time.Millisecond)
	}
	return lastIndex
}

func TestFollowerKilledAfterAcknowledgingSnapshotStillHoldsIt(t *testing.T) {
	runScenario(t, func(s *scenario) {
		shardID, lastIndex := ids.ShardID(s.parentID), s.killUntilSnapshotIsNeeded(s.follower)
		s.Network.Drop(matchShards(uint64(ids.SystemShard)).and(isSnapshot))
		isAcknowledged := false
		s.Network.Drop(isSnapshot.from(s.follower).and(func(p *Packet) bool {
			isAcknowledged = isAcknowledged || p.Message.Snapshot.End != nil && p.Message.Snapshot.End.Error == ""
			return false
		}))
		resume := s.suspendTask(s.follower, "snapshot.install.before", s.follower.Start)
		s.After(time.Second, s.stallLogWrites(s.follower))
		resume()
		s.WaitUntil("follower acknowledges a snapshot", func() bool { return isAcknowledged })
		s.follower.Kill()
		s.Greater(s.openLogCopy(s.follower).Group(shardID).LastEntry().Index, lastIndex)

		s.follower.Start()
		s.other.Kill()
		s.put(leftKey, "1")
	}, withShortLog)
}

// The leader's heartbeats carry a commit index that another copy of the disk has acknowledged.
func TestOldCopyDoesNotCommitItsDivergentEntries(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.Network.Isolate(s.leader)
		for index := range 10 {
			s.sendOnce(s.leader, NewPut(fmt.Sprint(leftKey, index), "uncommitted"))
			s.RunFor(10 * time.Millisecond)
		}
		returnToOriginal := s.leader.Migrate()
		s.Network.Heal()
		successor := s.waitForLeader(s.parentID, s.follower, s.other)
		s.leader.Start()
		s.waitUntilHealthy()

		returnToOriginal()
		readCommit := func() ids.Index { return s.openLogCopy(s.leader).Group(ids.ShardID(s.parentID)).HardState().Commit }
		commit := readCommit()
		reports := s.Network.Hold(func(p *Packet) bool { return p.Message.NewerDiskEpoch != 0 })
		s.leader.Start()
		s.forgetPackets()
		s.executeOnce(successor, NewGet(rightKey))
		s.waitForPacket("the original gets a heartbeat", matchShards(s.parentID).ofType(raftpb.MsgHeartbeat).to(s.leader))
		s.RunFor(200 * time.Millisecond)
		s.Equal(commit, readCommit())
		reports.Release()
	})
}

func TestDiskEpochGrowsAcrossTwoQuickReboots(t *testing.T) {
	runScenario(t, func(s *scenario) {
		reports := s.Network.Hold(func(p *Packet) bool { return p.Message.NewerDiskEpoch != 0 })
		for range 10 {
			reboot(s.follower)
			s.forgetPackets()
			s.follower.Start()
			s.waitForPacket("follower announces its epoch", matchShards(s.parentID).from(s.follower))
			s.RunFor(10 * time.Millisecond)
		}
		s.Empty(reports.Packets)
	})
}

// A snapshot resets the parent's log, so the replica receives the cutover as if for the first time.
func TestRebuiltChildDeclinesAppointmentOfRebuiltParent(t *testing.T) {
	runScenario(t, func(s *scenario) {
		m := s.Machines[0]
		s.transferLeader(s.parentID, m)
		for range 10 {
			s.put(rightKey, string(make([]byte, 64<<10)))
			s.RunFor(300 * time.Millisecond)
		}
		s.keepParent()
		release := m.Stall("child.first-flush.before")
		split := s.completeSplit()
		s.RunFor(200 * time.Millisecond)
		s.NotNil(s.findPacket(matchChildren(split).ofType(raftpb.MsgApp).from(m)))
		s.removeStore(m, s.parentID)
		release()
		s.Network.Drop(matchChildren(split).to(m))
		m.Start()
		s.WaitUntil("the cutover is applied again", func() bool { return s.failpointCounts[m]["cutover.record.after"] == 2 })
		s.forgetPackets()
		s.waitForPacket("a child runs again", matchChildren(split).ofType(raftpb.MsgPreVote).from(m))
		s.Nil(s.findPacket(matchChildren(split).ofType(raftpb.MsgApp, raftpb.MsgHeartbeat).from(m)))
	}, withNodeOptions(func(options *node.Options) {
		// Only the first machine flushes the parent and truncates its log.
		if options.Storage.TableBytes = 8 << 20; options.Address == "m1" {
			options.Config.LogRetainBytes = 2 << 10
		}
	}))
}
