package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node"
)

var withLargeFiles = withNodeOptions(func(o *node.Options) { o.Storage.TableBytes, o.Log.SegmentBytes = 4<<20, 4<<20 })

// throttleLogs makes each machine's syncs take time in proportion to their size.
func (s *scenario) throttleLogs(bytesPerSecond int) (cancel func()) {
	writtenBytes := map[*Machine]uint64{}
	for _, m := range s.Machines {
		writtenBytes[m] = m.Node().Stats().Log.WrittenBytes
	}
	return s.OnEachFailpoint(nil, "raftlog.after-sync", func(m *Machine, _ string) {
		batchBytes := m.Node().Stats().Log.WrittenBytes - writtenBytes[m]
		writtenBytes[m] += batchBytes
		m.running.process.Sleep(time.Duration(batchBytes) * time.Second / time.Duration(bytesPerSecond))
	})
}

// startChildWrites writes to each child of a split into childCount, except the first.
func (s *scenario) startChildWrites(childCount, valueBytes int, maxInterval time.Duration, isStopped *bool) {
	splitKeys, value := makeSplitKeys(childCount), strings.Repeat("x", valueBytes)
	s.repeat(maxInterval, isStopped, func() {
		// These writes stay out of the history: its checker cannot order so many concurrent requests.
		s.leader.Send(NewPut(string(splitKeys[s.Rand().IntN(len(splitKeys))])+"#", value), func(*pb.Response) {})
	})
}

func TestChildrenOfSaturatedShardQueueNoMoreThanTheirParent(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const childCount = 48
		defer s.throttleLogs(4 << 20)()
		isStopped := false
		s.startChildWrites(childCount, 32<<10, 3*time.Millisecond, &isStopped)
		s.RunFor(time.Second)
		split := s.beginSplitInto(childCount, pb.Cut_CUT_LINK)
		s.waitForChildren(split)
		for end := s.Elapsed() + 3*time.Second; s.Elapsed() < end; {
			s.executeThrough(s.leader, NewPut("a#", "1")) // the first child has no other load
		}
		isStopped = true
		s.requireWritePause(promisedWritePause)
	}, withLargeFiles)
}

func TestLargeWriteDoesNotStopSmallWritesOfQuietShard(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const childCount, quietShardID, largeKey = 64, 3, "b#"
		s.waitForChildren(s.beginSplitInto(childCount, pb.Cut_CUT_LINK))
		defer s.throttleLogs(4 << 20)()
		s.startChildWrites(childCount, 12<<10, 3*time.Millisecond, &s.isQuiescing)
		s.RunFor(2 * time.Second)
		var responses []*pb.Response
		sendAmongSmallWrites := func(requests ...*pb.Request) {
			for _, request := range requests {
				s.leader.Send(request, func(response *pb.Response) { responses = append(responses, response) })
			}
			for end := s.Elapsed() + 2500*time.Millisecond; s.Elapsed() < end; {
				s.executeThrough(s.leader, NewPut("a#", "1"))
			}
		}
		// The first put is within the share of the first child, which has no other load. The later writes exceed it.
		value := strings.Repeat("x", 1_000_000)
		sendAmongSmallWrites(NewPut(largeKey, value))
		setTTL := newWrite(&pb.Mutation{Kind: pb.Mutation_KIND_SET_TTL, Key: []byte(largeKey), TtlMs: 600_000})
		sendAmongSmallWrites(NewPut(largeKey, value), setTTL, newIdempotentPutIfAbsent(largeKey, 0))
		sendAmongSmallWrites()
		s.Len(s.monitor.shards[quietShardID].leaders, 1, "the quiet shard's leader changed")
		s.requireWritePause(promisedWritePause)
		s.Len(responses, 4)
		s.Equal(pb.Outcome_OUTCOME_APPLIED, responses[0].Outcome)
		for _, response := range responses[1:] {
			s.Equal(pb.Outcome_OUTCOME_REJECTED, response.Outcome)
			s.Equal(pb.Failure_REASON_OVERLOADED, response.Failure.GetReason())
		}
	}, withLargeFiles)
}

// delayLogSyncs returns once the nodes have reported the delay to each other.
func (s *scenario) delayLogSyncs(delay time.Duration) {
	for _, m := range s.Machines {
		m.SlowDown(Slowdown{LogSyncDelay: delay})
	}
	s.startSteadyWrites(s.follower)
}

func TestLongFirstSyncAmongSlowLogsKeepsNewLeader(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.delayLogSyncs(300 * time.Millisecond)
		term := s.getTerm() + 1
		// A longer stall could make the node three times slower than its peers for 0.8 s.
		s.onPacket(func(p *Packet) bool {
			return p.From == s.other && p.Message.Replica.GetShardId() == s.parentID && len(p.Message.Replica.GetRaft().GetEntries()) > 0
		}, func() { s.After(900*time.Millisecond, s.other.Stall("raftlog.")) })
		s.transferLeader(s.parentID, s.other)
		s.RunFor(4 * time.Second)
		s.Equal(term, s.getTerm())
	})
}

func TestLeaderWithStalledDiskHandsOver(t *testing.T) {
	type variant struct {
		failpoint          string
		syncDelay, timeout time.Duration
	}
	runScenarios(t, map[string]variant{
		"log among fast logs":   {"raftlog.", 0, time.Second},
		"log among slow logs":   {"raftlog.", 200 * time.Millisecond, 3 * time.Second},
		"store among slow logs": {"apply.before", 200 * time.Millisecond, 2500 * time.Millisecond},
	}, func(s *scenario, v variant) {
		s.delayLogSyncs(v.syncDelay)
		defer s.leader.Stall(v.failpoint)()
		start := s.Elapsed()
		s.waitForLeader(s.parentID, s.follower, s.other)
		s.Less(s.Elapsed()-start, v.timeout)
	})
}

func TestLargeValuesDoNotFloodSaturatedLog(t *testing.T) {
	t.Parallel()
	// With seed 10, commits take long enough to look like a stalled store.
	for _, seed := range []uint64{6, 10} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			const childCount, valueBytes, logBytesPerSecond = 64, 500_000, 5 << 20
			s := newScenario(t, seed, []scenarioOption{withLargeFiles})
			defer s.throttleLogs(logBytesPerSecond)()
			// The mean interval is half of the maximum, so the load is twice the log's bandwidth.
			s.startChildWrites(childCount, valueBytes, valueBytes*time.Second/logBytesPerSecond, &s.isQuiescing)
			s.RunFor(3 * time.Second)
			s.waitForChildren(s.beginSplitInto(childCount, pb.Cut_CUT_LINK))
			for end := s.Elapsed() + 10*time.Second; s.Elapsed() < end; {
				s.executeThrough(s.leader, NewPut("a#", "1"))
			}
			s.requireWritePause(promisedWritePause)
		})
	}
}
