package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/flow/signals"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/readspread"
)

func newFollowerGet(key string) *pb.Request {
	request := NewGet(key)
	request.ToFollower = true
	return request
}

func countFollowerReads(m *Machine) int64 { return m.Node().Stats().Counters.FollowerReads.Load() }

func TestFollowerServesTheLatestWriteWithoutWaitingForAHeartbeat(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const roundCount = 20
		for round := range roundCount {
			s.executeOnce(s.leader, NewPut(leftKey, fmt.Sprint(round)))
			start := s.Elapsed()
			s.Equal(fmt.Sprint(round), string(s.executeOnce(s.follower, newFollowerGet(leftKey)).Records[0].Value))
			s.Less(s.Elapsed()-start, 40*time.Millisecond)
			s.RunFor(time.Duration(round%2) * 2 * time.Second) // The shard quiesces.
		}
		s.EqualValues(roundCount, countFollowerReads(s.follower))
	}, withUniformDisks)
}

func TestFollowerLeavesToTheLeaderWhatItCannotServe(t *testing.T) {
	runScenarios(t, map[string]func(*scenario){
		"lacks entries": func(s *scenario) {
			s.Network.Drop(func(p *Packet) bool {
				return p.To == s.follower && raftpb.MessageType(p.Message.Replica.GetRaft().GetType()) == raftpb.MsgApp
			})
		},
		"applies nothing": func(s *scenario) { s.follower.Stall("apply.before") },
		"gets no reply": func(s *scenario) {
			s.Network.Drop(func(p *Packet) bool { return p.Message.Replica.GetReadIndexReply() != nil })
		},
	}, func(s *scenario, impair func(*scenario)) {
		impair(s)
		s.executeOnce(s.leader, NewPut(leftKey, "1"))
		for _, limit := range []time.Duration{300 * time.Millisecond, 40 * time.Millisecond} {
			start := s.Elapsed()
			s.Equal("1", string(s.executeOnce(s.follower, newFollowerGet(leftKey)).Records[0].Value))
			s.Less(s.Elapsed()-start, limit)
		}
		s.Zero(countFollowerReads(s.follower))
	}, withUniformDisks)
}

func TestFollowerOfDeposedLeaderServesNoStaleRead(t *testing.T) {
	runScenario(t, func(s *scenario) {
		replies := s.Network.Hold(func(p *Packet) bool { return p.Message.Replica.GetReadIndexReply() != nil })
		s.sendOnce(s.follower, newFollowerGet(leftKey))
		s.RunFor(20 * time.Millisecond)
		s.Network.Drop(func(p *Packet) bool { return p.To == s.follower && isRaftMessage(p) })
		s.transferLeader(s.parentID, s.other)
		s.executeThrough(s.other, NewPut(leftKey, "1"))
		read := s.sendOnce(s.follower, newFollowerGet(leftKey))
		s.RunFor(5 * time.Millisecond)
		replies.Release()
		if response := s.waitForResponse(read); isDecided(response) {
			s.Equal("1", string(response.Records[0].Value))
		}
	}, withUniformDisks)
}

func TestFollowerServesNoExpiredRecord(t *testing.T) {
	runScenarios(t, map[string]bool{"running clocks": false, "frozen leader": true}, func(s *scenario, isFrozen bool) {
		s.Network.Drop(matchShards(s.parentID).ofType(raftpb.MsgPreVote))
		s.executeThrough(s.leader, newPutIfAbsent(seatKey, "held", 2*time.Second))
		s.RunFor(1500 * time.Millisecond)
		resume := func() {}
		if isFrozen {
			resume = s.leader.Freeze()
		}
		s.RunFor(1700 * time.Millisecond)
		resume()
		s.Zero(s.executeThrough(s.follower, newFollowerGet(seatKey)).Records[0].Version)
	})
}

func TestFollowerReadAfterDeadlineSettlesUnknownWrite(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.follower.Stall("raftlog.before-sync")
		s.other.Stall("raftlog.before-sync")
		write := s.begin(NewPut(leftKey, "1"))
		write.Request.Txn.WriteId.DeadlineMicros = int64(s.Now().Add(10 * time.Millisecond))
		s.leader.Send(write.Request, write.Finish)
		s.RunFor(10*time.Millisecond + pb.SettleDelay)
		write.Finish(&pb.Response{Outcome: pb.Outcome_OUTCOME_UNKNOWN})
		s.requireUndecided(s.sendOnce(s.follower, newFollowerGet(leftKey)), time.Second)
	})
}

func TestFollowerThatHasNotAppliedCutoverServesNoStaleRead(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.keepParent()
		split, release := s.prepareSplit()
		s.Network.Drop(func(p *Packet) bool { return p.To == s.follower && p.Message.Directory != nil })
		resume := s.suspendBeforeCutover(s.follower, release)
		s.waitForChildren(split, s.leader, s.other)
		s.executeThrough(s.leader, NewPut(rightKey, "1"))
		read := s.sendOnce(s.follower, newFollowerGet(rightKey))
		s.requireUndecided(read, 100*time.Millisecond)
		resume()
		s.Equal("1", string(s.waitForResponse(read).Records[0].Value))
	})
}

func TestSnapshotOfLargePartitionIsPinnedByTheLeader(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.put("z#a", "0")
		s.put("z#b", "0")
		first := s.executeOnce(s.follower, &pb.Request{ToFollower: true, Scan: &pb.ScanRequest{Start: []byte("z#a"), Limit: 1, PinSnapshot: true}})
		s.put("z#a", "1")
		s.put("z#b", "1")
		var second *pb.Response
		s.follower.Send(&pb.Request{ToFollower: true, Scan: &pb.ScanRequest{Start: first.NextStart, Limit: 1, Cursor: first.Cursor}}, func(r *pb.Response) { second = r })
		s.WaitUntil("the scan is answered", func() bool { return second != nil })
		s.Equal("0", string(second.Records[0].Value))
	})
}

func TestGatewaySpreadsScansOnlyWhileTheShardIsBusy(t *testing.T) {
	withOneCore := withBudget(func(b *budget.Budget) { b.Limits.CoreCount = 1 })
	s := newScenario(t, 1, []scenarioOption{withNodeCount(4), withUniformDisks, withLargeFiles, withOneCore})
	value := strings.Repeat("x", 256<<10)
	s.put(leftKey, value)
	// runScans returns how many of them each follower has served.
	runScans := func(roundCount, concurrency int) (followerCount, otherCount int64) {
		followerCount, otherCount = countFollowerReads(s.follower), countFollowerReads(s.other)
		for range roundCount {
			servedCount := 0
			for range concurrency {
				s.spare.Send(&pb.Request{Scan: &pb.ScanRequest{Start: []byte(leftKey), End: []byte(leftKey + "\x00")}}, func(response *pb.Response) {
					if len(response.Records) == 1 && string(response.Records[0].Value) == value {
						servedCount++
					}
				})
			}
			s.WaitUntil("every scan is served", func() bool { return servedCount == concurrency })
		}
		return countFollowerReads(s.follower) - followerCount, countFollowerReads(s.other) - otherCount
	}
	followerCount, otherCount := runScans(100, 1)
	s.Zero(followerCount + otherCount)
	followerCount, otherCount = runScans(20, 12)
	s.Greater(min(followerCount, otherCount), int64(30))

	resume := s.other.Freeze()
	start := s.Elapsed()
	runScans(10, 12)
	s.Less(s.Elapsed()-start, time.Second)
	resume()

	s.RunFor(readspread.Duration)
	followerCount, otherCount = runScans(1, 12)
	s.Zero(followerCount + otherCount)
}

func TestGetsAreSpreadOnlyWithoutAnIdleCore(t *testing.T) {
	var utilization float64
	s := newScenario(t, 1, []scenarioOption{
		withNodeCount(4), withUniformDisks, withLargeFiles, withBudget(func(b *budget.Budget) { b.Limits.CoreCount = 1 }),
		withNodeOptions(func(options *node.Options) {
			options.GetResourceSignals = func() signals.Resources { return signals.Resources{CPUUtilization: utilization} }
		}),
	})
	s.put(leftKey, strings.Repeat("x", 256<<10))
	for _, utilization = range []float64{0.7, 1} {
		s.RunFor(2 * signals.SampleInterval)
		const roundCount, concurrency = 20, 12
		for range roundCount {
			servedCount := 0
			for range concurrency {
				s.spare.Send(NewGet(leftKey), func(response *pb.Response) { servedCount += len(response.Records) })
			}
			s.WaitUntil("every get is served", func() bool { return servedCount == concurrency })
		}
		s.Equal(utilization == 1, countFollowerReads(s.follower)+countFollowerReads(s.other) > 0, "CPUUtilization %v", utilization)
	}
}

func TestRandomFaultsWithFollowerReads(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/10, 1); seed++ {
		runParallel(t, fmt.Sprint(seed), func(t *testing.T) {
			options := drawOptions(seed)
			options.InitialVersion = ids.MaxClusterVersion
			withNodeOptions(func(options *node.Options) { options.Config.SpreadsAllReads = true })(&options)
			c, replyCount := NewCluster(t, options), 0
			c.Network.Drop(func(p *Packet) bool {
				if p.Message.Replica.GetReadIndexReply() != nil {
					replyCount++
				}
				return false
			})
			c.StartWorkload()
			if c.StartRangeWorkload(); seed%2 == 0 {
				c.StartTxnWorkload()
			}
			c.RunFor(time.Second)
			require.True(t, c.RunUntil(func() bool { return replyCount > 0 }, 2*time.Second), "no follower has served a read")
			injectRandomFaults(c)
			healAndCheck(t, c)
		})
	}
}
