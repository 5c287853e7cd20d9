package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

func withFiveReplicas(o *Options) { o.NodeCount, o.ReplicaCount = 7, 5 }

// setReplicas ignores the answer.
func (m *Machine) setReplicas(count uint32, prefix string) {
	m.Call(func(n *node.Node) {
		n.Directory().SetReplicas(&pb.SetReplicasRequest{ReplicaCount: count, Prefix: []byte(prefix)}, func(*pb.SetReplicasResponse, error) {})
	})
}

// waitForVoterCounts waits until the system shard, and then the user shards in key order, have expected members, all running.
func (s *scenario) waitForVoterCounts(expected ...int) {
	s.waitForSuccess("the shards have the expected voters", func() error {
		var counts []int
		for _, route := range s.listRoutes() {
			isMissing := func(member *pb.Replica) bool {
				m := s.FindMachine(member.NodeID())
				return member.Role != pb.Replica_ROLE_VOTER || m == nil || !m.IsRunning()
			}
			if counts = append(counts, len(route.Shard.Replicas)); slices.ContainsFunc(route.Shard.Replicas, isMissing) {
				return fmt.Errorf("shard {%v} is changing or degraded", route.Shard)
			}
		}
		if !slices.Equal(counts, expected) {
			return fmt.Errorf("the counts are %v, not %v", counts, expected)
		}
		return nil
	})
}

func TestFiveReplicasUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/8, 1); seed++ {
		runParallel(t, fmt.Sprint(seed), func(t *testing.T) {
			options := drawOptions(seed)
			options.InitialVersion, options.NodeCount, options.ReplicaCount = ids.MaxClusterVersion, options.NodeCount+2, 5
			c := NewCluster(t, options)
			hasTransactions := seed%3 == 0
			if hasTransactions {
				c.StartTxnWorkload()
			} else {
				c.StartWorkload()
			}
			if seed%2 == 0 {
				c.repeat(3*time.Second, &c.isHealed, func() {
					drawElement(c, c.Machines).setReplicas(drawElement(c, []uint32{3, 5}), drawElement(c, []string{"", "p05"}))
				})
			}
			c.startTransientFaults(2 * time.Second) // A second series, so that faults overlap.
			if injectRandomFaults(c); !hasTransactions {
				healAndCheck(t, c)
				return
			}
			c.Heal()
			c.recoverCluster()
			require.True(t, c.RunUntil(func() bool { return c.TxnHistory.countSpanning() >= minTxnCount }, maxExtension), "traffic was too thin")
			c.Check()
		})
	}
}

func TestFiveReplicasKeepPromisesWithTwoVotersDown(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		followers, start := s.ListFollowers(leftKey), s.Elapsed()
		reboot(s.leader)
		reboot(followers[0])
		s.executeThrough(followers[1], newPutIfAbsent(seatKey, "held", 3*time.Second))
		s.Less(s.Elapsed()-start, 4*time.Second)
		s.RunFor(2 * time.Second)
		s.NotZero(s.executeUnrecordedThrough(followers[1], NewGet(seatKey)).Records[0].Version)
		s.RunFor(2 * time.Second)
		s.Zero(s.executeUnrecordedThrough(followers[1], NewGet(seatKey)).Records[0].Version)

		s.completeSplit()
		s.SetAutomation(true)
		s.waitForVoterCounts(5, 5, 5)
	}, withFiveReplicas)
}

func TestTwoOldDisksOfFiveLoseNoWrite(t *testing.T) {
	runScenario(t, func(s *scenario) {
		followers := s.ListFollowers(leftKey)
		oldDisks := []*sim.Disk{followers[0].Disk.Clone(), followers[1].Disk.Clone()}
		s.Network.Isolate(followers[2])
		s.Network.Isolate(followers[3])
		s.executeThrough(s.leader, NewPut(leftKey, "acknowledged"))
		s.leader.Kill()
		for index, disk := range oldDisks {
			followers[index].RestoreDisk(disk)
			followers[index].Start()
		}
		s.Network.Heal()
		s.RunFor(10 * time.Second)
		s.Contains(s.findUnavailableReason(followers[0], s.parentID), "may be out of date")
		s.leader.Start()
		s.requireValue(leftKey, "acknowledged")
	}, withFiveReplicas)
}

func TestPolicyOutlivesRecoveryOfSystemShard(t *testing.T) {
	runScenario(t, func(s *scenario) {
		var lost []*Machine
		for _, member := range s.Routes().Get(ids.SystemShard).Shard.Replicas[:3] {
			lost = append(lost, s.FindMachine(member.NodeID()))
		}
		s.loseMachines(lost...)
		s.recoverShards(s.listRunningMachines()[0], newRecoveryOfAll())
		s.waitForVoterCounts(5, 5)
	}, withFiveReplicas, withNodeCount(8))
}

func TestReplicasOfPrefixFollowPolicyAndSplits(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		s.SetAutomation(true)
		s.leader.setReplicas(5, rightKey)
		s.waitForVoterCounts(5, 5)
		s.completeSplit()
		s.waitForVoterCounts(5, 3, 5)
		s.leader.setReplicas(3, rightKey)
		s.waitForVoterCounts(3, 3, 3)
	}, withNodeCount(5))
}

// Placement would remove the first followers.
func TestLoweringReplicasRemovesVotersThatCannotAppend(t *testing.T) {
	runScenarios(t, nameVariants("behind", "exhausted"), func(s *scenario, variant string) {
		impaired := s.ListFollowers(splitKey)[2:]
		for _, m := range impaired {
			if variant == "behind" {
				s.Network.Drop(matchShards(s.parentID).and(hasEntries).to(m))
			} else {
				m.FillDisk(1 << 20)
			}
		}
		s.RunFor(time.Second)
		s.put(leftKey, "1")
		s.RunFor(time.Second)
		s.put(leftKey, "2")
		removal := &peerpb.Command_Move{Move: &peerpb.Move{FromNodeId: uint64(s.follower.ID)}}
		_, err := s.leader.ExecuteCommand(&peerpb.Command{ShardId: s.parentID, Action: removal})
		s.ErrorContains(err, "no live majority")

		s.SetAutomation(true)
		s.leader.setReplicas(3, "")
		s.WaitUntil("the shard has three voters", func() bool { return len(s.FindRoute(leftKey).Shard.Replicas) == 3 })
		for _, m := range impaired {
			s.Nil(s.FindRoute(leftKey).Shard.FindReplicaOnNode(m.ID))
		}
		s.put(leftKey, "3")
	}, func(o *Options) { o.NodeCount, o.ReplicaCount = 5, 5 })
}
