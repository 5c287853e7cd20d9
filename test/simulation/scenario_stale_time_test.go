package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/test/knownbugs"
)

// editMessages applies edit to each later message.
func (c *Cluster) editMessages(edit func(*peerpb.Message)) {
	c.Network.Drop(func(p *Packet) bool {
		edit(p.Message)
		p.data, _ = p.Message.MarshalVT() // cannot fail
		return false
	})
}

// newDelayedWrite returns a write whose deadline is under a second away. The history lacks it, so that a scenario can judge its outcome.
func (s *scenario) newDelayedWrite() *pb.Request {
	write := NewPut(seatKey, "held")
	write.Txn.WriteId = s.NewClient().NewWriteID(900 * time.Millisecond)
	return write
}

// sendAfterSettlingRead returns the response to write, which reaches the leader after a read that must be final.
func (s *scenario) sendAfterSettlingRead(write *pb.Request) *pb.Response {
	s.RunFor(pb.SettleDelay + time.Second)
	s.Zero(s.executeThrough(s.leader, NewGet(seatKey)).Records[0].Version)
	return s.sendUnrecorded(s.leader, write)
}

// restartWithoutOther leaves two voters that know no cluster time, of which leader leads.
func (s *scenario) restartWithoutOther() {
	for _, m := range []*Machine{s.other, s.follower, s.leader} {
		m.Kill()
	}
	s.leader.Start()
	s.follower.Start()
	s.WaitUntil("the nodes run", func() bool { return s.leader.IsRunning() && s.follower.IsRunning() })
	s.transferLeader(s.parentID, s.leader)
}

func TestSlowClockBesideSilentVoterUnsettlesNoWrite(t *testing.T) {
	runScenarios(t, map[string]func(*scenario){
		"follower": func(s *scenario) { s.other.Kill(); s.follower.SetClockOffset(-time.Minute) },
		"leader":   func(s *scenario) { s.other.Kill(); s.leader.SetClockOffset(-time.Minute) },
		"restart":  func(s *scenario) { s.leader.SetClockOffset(-time.Minute); s.restartWithoutOther() },
		"resumed leader": func(s *scenario) {
			s.RunFor(time.Second)
			resume := s.leader.Freeze()
			s.other.Kill()
			s.RunFor(20 * time.Second)
			resume()
			s.transferLeader(s.parentID, s.leader)
		},
	}, func(s *scenario, startFault func(*scenario)) {
		startFault(s)
		s.Equal(pb.Failure_REASON_DEADLINE_PASSED, s.sendAfterSettlingRead(s.newDelayedWrite()).Failure.GetReason())
		s.executeThrough(s.leader, NewPut(leftKey, "1"))
	})
}

// The two voters have the same state as if the later clock were fast, and the write new.
func TestKnownBugSlowClockAfterRestartBesideSilentVoterUnsettlesWrite(t *testing.T) {
	t.Parallel()
	const clockError = 15 * time.Second
	s := newScenario(t, *firstSeed, nil)
	s.RunFor(clockError) // The log time no longer exposes the slow clock.
	s.follower.SetClockOffset(-clockError)
	write := s.newDelayedWrite()
	s.restartWithoutOther()
	response := s.sendAfterSettlingRead(write)
	knownbugs.ExpectFailure(t, "LOSS-66", response.Outcome == pb.Outcome_OUTCOME_APPLIED, fmt.Sprint("the settled write ended as ", response.Outcome))
}

// The node's bounds have not expired, because its monotonic clock stood still too.
func TestReelectedLeaderAppliesNoWriteThatSettledDuringItsFreeze(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.transferLeader(s.parentID, s.follower)
		write, resume := s.newDelayedWrite(), s.leader.Freeze()
		s.RunFor(pb.SettleDelay + time.Second)
		s.Zero(s.executeThrough(s.follower, NewGet(seatKey)).Records[0].Version)
		replies := s.Network.Hold(func(p *Packet) bool { return p.To == s.leader && p.Message.Ping.GetIsReply() })
		s.editMessages(func(message *peerpb.Message) { message.CarriedPing = nil })
		resume()
		s.transferLeader(s.parentID, s.leader)
		s.After(100*time.Millisecond, replies.Release)
		s.Equal(pb.Failure_REASON_DEADLINE_PASSED, s.sendUnrecorded(s.leader, write).Failure.GetReason())
	})
}

func TestCoordinatorWithWrongClockBesideSilentVoterCommits(t *testing.T) {
	runTxnScenarios(t, map[string]time.Duration{"fast": time.Hour, "slow": -time.Hour}, func(s txnScenario, offset time.Duration) {
		s.follower.SetClockOffset(offset)
		s.restartWithoutOther()
		s.gatherLeaders(s.leader)
		s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, s.sendTxn(s.follower, newCheckout("alice", homeSeat, rightSeat)))
	})
}

func TestMergeSpreadsNoLogTimeThatIsAhead(t *testing.T) {
	runScenarios(t, map[string]string{"left": leftKey, "right": rightKey}, func(plain *scenario, key string) {
		const lead = 8 * time.Second
		s := newMergeScenario(plain)
		s.RunFor(3 * time.Second)
		s.leader.SetClockOffset(lead)
		s.follower.SetClockOffset(lead)
		write := NewPut(key, "0")
		write.Txn.WriteId = s.NewClient().NewWriteID(0)
		s.Equal(pb.Failure_REASON_DEADLINE_PASSED, s.sendUnrecorded(s.leader, write).Failure.GetReason())
		s.leader.SetClockOffset(0)
		s.follower.SetClockOffset(0)
		s.RunFor(2 * time.Second)

		if _, err := s.leader.ExecuteCommand(s.NewMergeCommand(splitKey)); err != nil {
			s.ErrorContains(err, "ahead of its voters' clocks")
		}
		s.RunFor(2 * time.Second)
		s.NotNil(s.NewMergeCommand(splitKey), "the shards have merged")
		s.RunFor(lead / 2)
		s.completeMerge()
	}, withMerges)
}

func TestFrozenLeaderBackdatesNoWriteInArchive(t *testing.T) {
	t.Parallel()
	c := newArchivedCluster(t, Options{Seed: *firstSeed, HasUniformDisks: true})
	c.startArchive(secondsPerDay, secondsPerDay)
	c.putValue(seatKey, "sold")
	c.Network.Drop(matchShards(c.FindRoute(seatKey).Shard.Id).ofType(raftpb.MsgPreVote))
	client := c.NewClient()
	client.Gateway = c.FindLeader(seatKey)
	resume := client.Gateway.Freeze()
	c.RunFor(3 * time.Second)
	resume()
	restoreTime := c.Now().Add(-maxRestoreError)
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, client.Execute(NewPut(seatKey, "free")).Outcome)
	c.waitUntilArchived()
	c.requireRestoredValue(restoreTime, seatKey, "sold")
}

// A node ignores the hybrid times of messages once it has been frozen for over ten minutes.
func TestRestoreHoldsWholeTransactionIfNodesIgnoreHybridTimes(t *testing.T) {
	t.Parallel()
	const fastKey, slowKey = "p01#seat", "p08#seat"
	c := newArchivedCluster(t, Options{Seed: *firstSeed, NodeCount: 9, SplitKeys: [][]byte{[]byte("p07#")}, HasUniformDisks: true})
	for key, offset := range map[string]time.Duration{fastKey: 90 * time.Millisecond, slowKey: -90 * time.Millisecond} {
		for _, member := range c.FindRoute(key).Shard.Replicas {
			c.FindMachine(member.NodeID()).SetClockOffset(offset)
		}
	}
	c.editMessages(func(message *peerpb.Message) { message.HybridTimeMicros = 0 })
	c.startArchive(secondsPerDay, secondsPerDay)
	c.RunFor(time.Second)
	for _, homeFirst := range [][]string{{fastKey, slowKey}, {slowKey, fastKey}} {
		var response *pb.Response
		sale := addOperations(NewPut(homeFirst[0], homeFirst[0]), NewPut(homeFirst[1], homeFirst[0]))
		c.FindLeader(homeFirst[0]).Send(sale, func(received *pb.Response) { response = received })
		c.WaitUntil("the transaction is answered", func() bool { return response != nil })
		require.Equal(t, pb.Outcome_OUTCOME_APPLIED, response.Outcome)
		restoreTime := c.Now()
		c.waitUntilArchived()
		restored, err := c.restoreAt(restoreTime, keys.Range{})
		require.NoError(t, err)
		require.Equal(t, string(restored.Records[fastKey].GetValue()), string(restored.Records[slowKey].GetValue()))
	}
}
