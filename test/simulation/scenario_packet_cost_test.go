package simulation

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node"
)

// With these counts, two nodes share about one shard, so few messages share a packet.
const (
	sparseNodeCount  = 9
	sparseShardCount = 12
	// A write's four messages are each sent and received once, so the machines can carry writeCapacity writes a second.
	sparsePacketsPerSecond = 200
	writeCapacity          = sparseNodeCount * sparsePacketsPerSecond / 8
)

func withSparseShards(o *Options) {
	o.NodeCount, o.HasUniformDisks = sparseNodeCount, true
	for index := 1; index < sparseShardCount; index++ {
		o.SplitKeys = append(o.SplitKeys, []byte(formatPartition(index)))
	}
	withNodeOptions(func(options *node.Options) { options.Storage.TableBytes = 1 << 20 })(o)
}

// offerHolds sends holds to the leaders of random shards, and returns how many a second applied within timeout.
func (s *scenario) offerHolds(writesPerSecond float64, duration, timeout time.Duration) (goodput float64) {
	var holds []*Operation
	routes := s.Routes()
	for end := s.Elapsed() + duration; s.Elapsed() < end; {
		client, key := s.NewClient(), fmt.Sprintf("p%02d/%d#", s.Rand().IntN(sparseShardCount), s.Elapsed())
		client.Gateway = s.FindMachine(ids.NodeID(routes.Lookup([]byte(key)).LeaderNodeId))
		holds = append(holds, client.Submit(newPutIfAbsent(key, "held", time.Hour)))
		s.RunFor(time.Duration(s.Rand().ExpFloat64() / writesPerSecond * float64(time.Second)))
	}
	s.RunFor(timeout)
	for _, hold := range holds {
		if isDecided(hold.Response) && hold.result.elapsed-hold.call.elapsed <= timeout {
			goodput += 1 / duration.Seconds()
		}
	}
	return goodput
}

var isVoteRequest = matcher(func(*Packet) bool { return true }).ofType(raftpb.MsgVote)

func TestPacketLimitCausesNoCollapse(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.Network.SetPacketCost(PacketCost{PacketsPerSecond: sparsePacketsPerSecond, ConnectionDelay: 300 * time.Millisecond})
		s.RunFor(3 * time.Second)
		s.forgetPackets()
		const lightLoad = 0.4 * writeCapacity
		light := s.offerHolds(lightLoad, 5*time.Second, 500*time.Millisecond)
		overloaded := s.offerHolds(2*writeCapacity, 6*time.Second, 5*time.Second)
		recovered := s.offerHolds(lightLoad, 5*time.Second, 500*time.Millisecond)
		s.t.Logf("goodput: %.0f, %.0f and %.0f writes/s", light, overloaded, recovered)
		s.Greater(min(light, recovered), 0.85*lightLoad)
		s.Greater(overloaded, 0.8*writeCapacity)
		s.Nil(s.findPacket(isVoteRequest), "the overload caused an election")
	}, withSparseShards)
}
