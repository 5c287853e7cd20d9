package directory

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/reportpath"
)

var maxNodeCount = flag.Int("max-nodes", 200, "the largest cluster of the tests that lose a zone, up to 5000")

// contactWindow is how long after its last message a connection counts as open.
const contactWindow = 10 * time.Second

// TestScaleLosingAZone destroys the zone of the system shard's leader, one of
// three, so that every shard loses a replica. It logs what the directory costs
// before and during the repair.
func TestScaleLosingAZone(t *testing.T) {
	for _, nodeCount := range []int{10, 50, 200, 1000, 5000} {
		if nodeCount > *maxNodeCount {
			break
		}
		t.Run(fmt.Sprint("nodes=", nodeCount), func(t *testing.T) {
			c := newTestCluster(t, clusterOptions{
				nodeCount: nodeCount, shardCount: 2 * nodeCount, nodesPerMachine: min(5, nodeCount/10), zoneCount: 3,
				backgroundRate: 200, sharesMemory: true,
			})
			c.scheduler.RunFor(contactWindow + stableInterval)
			steady := measure(c, func() { c.scheduler.RunFor(30 * time.Second) })
			t.Logf("steady: %v", steady)
			require.Zero(t, c.moveCount)
			require.Zero(t, steady.txnsPerSecond, "liveness and load stay out of the log")

			zone := c.getSystemLeader().record.Zone
			c.kill(slices.DeleteFunc(c.listUpNodes(), func(n *testNode) bool { return n.record.Zone != zone })...)
			var repairDuration time.Duration
			repair := measure(c, func() { repairDuration = c.waitUntil("the shards are repaired", 10*time.Minute, c.isRepaired) })
			t.Logf("repair: %v", repair)
			t.Logf("repaired in %v, of which %v is the dead-node timeout, with %d moves and %d commands",
				repairDuration, DefaultDeadNodeTimeout, c.moveCount, c.commandCount)
			require.LessOrEqual(t, c.moveCount, len(c.shards.keys)*11/10, "about one move for each lost replica")
			require.LessOrEqual(t, max(steady.leaderPeerCount, repair.leaderPeerCount), max(reportpath.DirectReporterCount, nodeCount/10))
			for _, s := range c.shards.values {
				machines := map[string]bool{}
				for _, n := range s.listVoters() {
					machines[n.record.Machine] = true
				}
				require.Len(t, machines, 3)
			}
			c.waitUntil("every feed is current", time.Minute, func() bool {
				revision := c.getSystemLeader().service.leader.store.lastRevision
				return !slices.ContainsFunc(c.listUpNodes(), func(n *testNode) bool {
					return n.service.cache.feed.revision != revision
				})
			})
		})
	}
}

// stableInterval lets the relays be assigned.
const stableInterval = 5 * time.Second

type costs struct {
	leaderCores, leaderInBytesPerSecond, leaderOutBytesPerSecond, txnsPerSecond float64
	// The peer counts are peaks. A node's peers include those with which it shares a shard.
	leaderPeerCount, maxPeerCount int
	meanPeerCount                 float64
}

func (c costs) String() string {
	return fmt.Sprintf("leader CPU %.2f%% of a core, in %.1f KB/s, out %.1f KB/s, %.1f txns/s, %d directory peers; other nodes' peers mean %.1f, max %d",
		100*c.leaderCores, c.leaderInBytesPerSecond/1000, c.leaderOutBytesPerSecond/1000,
		c.txnsPerSecond, c.leaderPeerCount, c.meanPeerCount, c.maxPeerCount)
}

// measure returns the costs of run to the node that leads the system shard at its end.
func measure(c *testCluster, run func()) costs {
	for _, n := range c.nodes {
		n.usage.cpu, n.usage.sentBytes, n.usage.receivedBytes = 0, 0, 0
	}
	var result costs
	var sample func()
	var cancel func()
	sample = func() {
		samplePeers(c, &result)
		cancel = c.scheduler.After(contactWindow/2, sample)
	}
	sample()
	start, txnCount := c.scheduler.Elapsed(), c.system.txnCount
	run()
	cancel()
	seconds, usage := (c.scheduler.Elapsed() - start).Seconds(), c.getSystemLeader().usage
	result.leaderCores, result.txnsPerSecond = usage.cpu.Seconds()/seconds, float64(c.system.txnCount-txnCount)/seconds
	result.leaderInBytesPerSecond = float64(usage.receivedBytes) / seconds
	result.leaderOutBytesPerSecond = float64(usage.sentBytes) / seconds
	return result
}

func samplePeers(c *testCluster, result *costs) {
	leader, nodes := c.getSystemLeader(), c.listUpNodes()
	peers := map[*testNode]map[ids.NodeID]bool{}
	for _, n := range nodes {
		peers[n] = map[ids.NodeID]bool{}
		for id, contactTime := range n.usage.contactTimes {
			if c.scheduler.Elapsed()-contactTime < contactWindow {
				peers[n][id] = true
			}
		}
	}
	result.leaderPeerCount = max(result.leaderPeerCount, len(peers[leader]))
	delete(peers, leader)
	for _, s := range c.shards.values {
		for _, a := range s.descriptor.Replicas {
			for _, b := range s.descriptor.Replicas {
				if set := peers[c.getNode(a.NodeID())]; set != nil && a != b && c.getNode(b.NodeID()).isUp() {
					set[b.NodeID()] = true
				}
			}
		}
	}
	total := 0
	for _, set := range peers {
		total += len(set)
		result.maxPeerCount = max(result.maxPeerCount, len(set))
	}
	result.meanPeerCount = max(result.meanPeerCount, float64(total)/float64(len(peers)))
}
