package directory

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// repairSaturatedZone loses a zone of machines on which each move that a
// machine sends or receives adds delayPerMove. It returns the mean delay while moves ran.
func repairSaturatedZone(t *testing.T, delayPerMove time.Duration, reportsDelay bool) (meanDelay, repairDuration time.Duration) {
	c := newTestCluster(t, clusterOptions{nodeCount: 30, shardCount: 120, nodesPerMachine: 5, zoneCount: 3})
	c.kill(slices.DeleteFunc(c.listUpNodes(), func(n *testNode) bool { return n.record.Zone != "zone-0" })...)
	var totalDelay, sampleCount time.Duration
	repairDuration = c.waitUntil("the shards are repaired", time.Hour, func() bool {
		delays := map[string]time.Duration{}
		for _, s := range c.shards.values {
			if replicas := s.descriptor.Replicas; s.cancelMove != nil {
				delays[s.leader.record.Machine] += delayPerMove
				delays[c.getNode(replicas[len(replicas)-1].NodeID()).record.Machine] += delayPerMove
			}
		}
		for _, n := range c.listUpNodes() {
			if len(delays) > 0 {
				totalDelay, sampleCount = totalDelay+delays[n.record.Machine], sampleCount+1
			}
			if reportsDelay { // A real reading halves its error each second too.
				n.queueingDelay += (delays[n.record.Machine] - n.queueingDelay) / 6
			}
		}
		return c.isRepaired()
	})
	meanDelay = totalDelay / sampleCount
	t.Logf("delayPerMove=%v reportsDelay=%t: mean delay %v, repaired in %v", delayPerMove, reportsDelay, meanDelay, repairDuration)
	return meanDelay, repairDuration
}

func TestRepairYieldsToTheDelayThatItCauses(t *testing.T) {
	unpacedDelay, unpacedDuration := repairSaturatedZone(t, 5*time.Millisecond, false)
	pacedDelay, _ := repairSaturatedZone(t, 5*time.Millisecond, true)
	require.Less(t, pacedDelay, unpacedDelay/2)
	_, unsaturatedDuration := repairSaturatedZone(t, 100*time.Microsecond, true)
	require.Equal(t, unpacedDuration, unsaturatedDuration)
}
