package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

func TestNoZoneHoldsMajorityAfterChangeOfReplicaCount(t *testing.T) {
	for name, test := range map[string]struct {
		voters             []ids.NodeID
		allHaveFive        bool
		expectedZoneCounts []int
	}{
		"raised":          {[]ids.NodeID{1, 2, 3}, true, []int{1, 2, 2}},
		"three in a zone": {[]ids.NodeID{1, 4, 7, 2, 3}, true, []int{1, 2, 2}},
		"lowered":         {[]ids.NodeID{1, 4, 2, 5, 3}, false, []int{1, 1, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(9)
			for _, n := range m.Nodes {
				n.Zone = fmt.Sprint(n.Id % 3)
			}
			m.Replication = &pb.ReplicationPolicy{AllHaveFive: test.allHaveFive}
			m.addShard(0, test.voters...)
			m.settle(t)
			zoneCounts := make([]int, 3)
			for _, replica := range m.Shards[0].Replicas {
				zoneCounts[replica.NodeId%3]++
			}
			slices.Sort(zoneCounts)
			require.Equal(t, test.expectedZoneCounts, zoneCounts)
		})
	}
}

func TestReliefKeepsFiveVoters(t *testing.T) {
	m := newModel(20)
	m.Replication = &pb.ReplicationPolicy{AllHaveFive: true}
	m.addShard(1000, 1, 2, 3, 4, 5)
	m.Shards[0].Load.WritesPerSecond *= 3 / m.getPeakDemand()
	m.settle(t)
	require.Less(t, m.getPeakDemand(), 1.0)
	for _, s := range m.Shards {
		require.Len(t, s.Replicas, 5)
	}
}
