package directory

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
	"github.com/finchline/splitkv/internal/cluster/placement"
)

// changeSystemLeader gives the system shard to a voter that its leader can reach.
func (c *testCluster) changeSystemLeader() {
	system := c.shards.get(ids.SystemShard)
	voters := slices.DeleteFunc(system.listVoters(), func(n *testNode) bool { return n == system.leader || !system.leader.canReach(n) })
	system.setLeader(voters[0])
}

func TestNewSystemLeaderContinuesTheDeadNodeTimeout(t *testing.T) {
	for name, changeDelay := range map[string]time.Duration{
		"before the timeout": DefaultDeadNodeTimeout * 2 / 3,
		"during the repair":  DefaultDeadNodeTimeout + modelCopyDuration/2,
	} {
		t.Run(name, func(t *testing.T) {
			loseZone := func(changesLeader bool) (repairDuration time.Duration) {
				c := newTestCluster(t, clusterOptions{nodeCount: 60, shardCount: 240, nodesPerMachine: 5, zoneCount: 3})
				zone := c.getSystemLeader().record.Zone
				c.kill(slices.DeleteFunc(c.listUpNodes(), func(n *testNode) bool { return n.record.Zone != zone })...)
				c.scheduler.After(DefaultDeadNodeTimeout-time.Second, func() { require.Zero(t, c.moveCount) })
				if changesLeader {
					c.scheduler.After(changeDelay, c.changeSystemLeader)
				}
				return c.waitUntil("the shards are repaired", 10*time.Minute, c.isRepaired)
			}
			expected, actual := loseZone(false), loseZone(true)
			t.Logf("repaired in %v, and in %v with a change of leader", expected, actual)
			require.LessOrEqual(t, actual, expected+liveTimeout)
		})
	}
}

func TestPartitionThatHealsUnderANewLeaderStartsNoRepair(t *testing.T) {
	for seed := range uint64(10) {
		c := newTestCluster(t, clusterOptions{seed: seed, nodeCount: 12, shardCount: 64})
		// Two nodes keep the system shard's quorum, and have no third node to move a replica to.
		inside := c.shards.get(ids.SystemShard).listVoters()[:2]
		c.partition(inside...)
		c.scheduler.RunFor(time.Minute)
		c.changeSystemLeader()
		c.scheduler.RunFor(2 * liveTimeout)
		for _, index := range c.scheduler.Rand().Perm(len(c.nodes)) {
			inside = append(inside, c.nodes[index])
			c.partition(inside...)
			c.scheduler.RunFor(500 * time.Millisecond)
		}
		c.scheduler.RunFor(time.Minute)
		require.Zero(t, c.moveCount, "seed %d", seed)
	}
}

func TestShortestSilenceDecidesAndNeverExtendsTheTimeout(t *testing.T) {
	const start = time.Hour
	r := &registry{deadNodeTimeout: DefaultDeadNodeTimeout}
	r.load(&directorypb.Entry{Node: &pb.Node{Id: 1, State: pb.Node_STATE_ACTIVE}}, start)
	getHealthAfter := func(seconds uint32, now time.Duration) placement.Health {
		r.recordSilences([]*directorypb.PeerSilence{{NodeId: 1, Seconds: seconds}, {NodeId: 2}}, now)
		return r.getHealth(r.find(1), now)
	}
	require.Equal(t, placement.Dead, getHealthAfter(100, start))
	require.Equal(t, placement.Suspect, getHealthAfter(1, start))
	require.Equal(t, placement.Suspect, getHealthAfter(100, start))
	require.Equal(t, placement.Dead, getHealthAfter(0, start+DefaultDeadNodeTimeout))
}

func TestNewLeaderCallsNoRunningNodeDown(t *testing.T) {
	c := newTestCluster(t, clusterOptions{nodeCount: 60, shardCount: 1})
	dead := c.getSystemLeader()
	c.kill(dead)
	c.waitUntil("the system shard has a leader", time.Minute, func() bool { return c.getSystemLeader() != nil })
	var statuses []*pb.NodeStatus
	for range 1 + liveTimeout/tickInterval {
		statuses = c.getCluster(c.getSystemLeader()).Nodes
		for _, status := range statuses {
			require.True(t, status.Live != status.LivenessUnknown || status.Node.Id == dead.record.Id)
		}
		c.scheduler.RunFor(tickInterval)
	}
	require.False(t, statuses[dead.getID()-1].Live || statuses[dead.getID()-1].LivenessUnknown)
}

func TestUnusedIDsCutNoNodeOffFromTheDirectory(t *testing.T) {
	c := newTestCluster(t, clusterOptions{nodeCount: 5, shardCount: 1})
	for index := range 100 {
		c.getSystemLeader().service.Join(c.newRecord(5+index), 0, nil, func(_ ids.NodeID, _ []byte, err error) { require.NoError(t, err) })
	}
	for range DefaultDeadNodeTimeout/time.Second + 5 {
		c.scheduler.RunFor(time.Second)
		require.Equal(t, 5, c.countSynchronizedNodes())
	}
	c.kill(c.nodes...)
	for _, n := range c.nodes {
		c.start(n)
	}
	c.scheduler.RunFor(liveTimeout)
	require.Equal(t, 5, c.countSynchronizedNodes())
}

func TestForwardedJoinRulesOutOnlyItsEarlierIDs(t *testing.T) {
	c := newTestCluster(t, clusterOptions{nodeCount: 5, shardCount: 1})
	voter, contact := c.getSystemLeader(), c.nodes[4]
	require.NotSame(t, voter, contact)
	tokens := []uint64{1001, 1002}
	for index, token := range tokens {
		contact.service.Join(c.newRecord(5+index), token, nil, func(_ ids.NodeID, _ []byte, err error) { require.NoError(t, err) })
		c.scheduler.RunFor(time.Second)
	}
	require.Len(t, voter.service.ListPossibleMembers(), 7)
	c.shards.get(ids.SystemShard).setLeader(nil)
	voter.service.updateLeader()
	contact.service.Join(c.newRecord(6), tokens[1], tokens, func(ids.NodeID, []byte, error) {})
	c.scheduler.RunFor(tickInterval)
	require.Len(t, voter.service.ListRegisteredNodes(), 7)
	members := voter.service.ListPossibleMembers()
	require.Len(t, members, 6)
	require.EqualValues(t, 7, members[5].Id)
}

func TestDisksThatResumeTogetherAreSpared(t *testing.T) {
	const start, frozenSeconds = time.Hour, uint32(2 * DefaultDeadNodeTimeout / time.Second)
	r := &registry{deadNodeTimeout: DefaultDeadNodeTimeout}
	sequence := uint64(0)
	report := func(id ids.NodeID, pendingSyncSeconds uint32, now time.Duration) placement.Health {
		sequence++
		r.recordReport(r.find(id), &directorypb.Report{Sequence: sequence, PendingSyncSeconds: pendingSyncSeconds}, now)
		return r.getPlacementHealth(r.find(id), now)
	}
	for id := range uint64(3) {
		r.load(&directorypb.Entry{Node: &pb.Node{Id: id + 1, State: pb.Node_STATE_ACTIVE}}, start)
	}
	require.Equal(t, placement.Live, report(1, uint32(DefaultDeadNodeTimeout/time.Second)/2, start))
	require.Equal(t, placement.Suspect, report(1, uint32(DefaultDeadNodeTimeout/time.Second)-1, start))
	require.Equal(t, placement.Dead, report(1, frozenSeconds, start))
	require.Equal(t, placement.Dead, report(2, frozenSeconds, start))
	require.Equal(t, placement.Dead, report(3, 2*frozenSeconds, start))
	require.Equal(t, placement.Live, r.getHealth(r.find(3), start), "a recovery must know that the node runs")

	require.Equal(t, placement.Live, report(1, 0, start))
	require.Equal(t, placement.Suspect, report(2, frozenSeconds, start))
	require.Equal(t, placement.Dead, report(3, 2*frozenSeconds, start), "its disk froze at another time")
	require.Equal(t, placement.Dead, report(2, frozenSeconds+10, start+recoveryGrace))
}
