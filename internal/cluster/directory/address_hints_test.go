package directory

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
)

func TestSystemMembersFindEachOtherAtNewAddresses(t *testing.T) {
	for name, movesAll := range map[string]bool{"only the members move": false, "all move and share a join address": true} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, clusterOptions{nodeCount: 20, shardCount: 2})
			members := c.shards.get(ids.SystemShard).listVoters()
			moved, joinNode := members, c.nodes[len(c.nodes)-1]
			if movesAll {
				moved = c.nodes
			}
			c.kill(moved...)
			for _, n := range moved {
				n.record = n.record.CloneVT()
				n.record.Address = "new-" + n.record.Address
				c.start(n)
			}
			for _, n := range members {
				if movesAll {
					n.service.LearnJoinAddress(joinNode.getID(), joinNode.record.Address)
				}
			}
			// The model's elections ignore addresses, so this one is hidden from the other nodes, and undone.
			c.partition(members...)
			c.scheduler.RunFor(2 * modelElectionTimeout)
			c.shards.get(ids.SystemShard).setLeader(nil)
			for _, n := range members {
				n.side = 0
			}
			c.waitUntil("each member knows the others' addresses", 20*time.Second, func() bool {
				return !slices.ContainsFunc(members, func(n *testNode) bool {
					return slices.ContainsFunc(members, func(other *testNode) bool { return n.service.GetAddress(other.getID()) != other.record.Address })
				})
			})
		})
	}
}

func TestLearnedAddressOverridesRegistryOnlyDuringOutage(t *testing.T) {
	c := newTestCluster(t, clusterOptions{nodeCount: 6, shardCount: 2})
	members := c.shards.get(ids.SystemShard).listVoters()
	others := slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return slices.Contains(members, n) })
	gateway, silent := others[0], others[1]
	c.kill(silent)
	c.kill(members...)
	gateway.service.LearnAddress(silent.getID(), "temporary")
	c.scheduler.RunFor(3 * learnedAddressTimeout)
	require.Equal(t, "temporary", gateway.service.GetAddress(silent.getID()))

	for _, n := range members {
		c.start(n)
	}
	c.waitUntil("the registered address is used", 3*learnedAddressTimeout, func() bool {
		return gateway.service.GetAddress(silent.getID()) == silent.record.Address
	})
}
