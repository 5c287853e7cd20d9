package simulation

import (
	"fmt"
	"math/rand/v2"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/replica"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

// These tests script failures that random seeds found, because a seed means
// something else after any change to the code.

func startLoadedCluster(t *testing.T, nodeCount int, configure func(*node.Options)) *Cluster {
	c := NewCluster(t, Options{Seed: *firstSeed, NodeCount: nodeCount, Configure: configure, Log: getLogWriter()})
	c.StartWorkload()
	c.RunFor(3 * time.Second)
	return c
}

func getFoundingStore(c *Cluster) string {
	return catalog.Layout(dataDirectory).Store(catalog.NameStore(c.FindRoute(splitKey).Shard.ShardID(), 0))
}

// corruptOldestRows damages the first block of the oldest table of rows.
func corruptOldestRows(t *testing.T, c *Cluster, m *Machine) {
	c.isQuiescing, c.hasLostStore = true, true
	c.RunFor(time.Second)
	directory := getFoundingStore(c)
	names, err := m.Disk.List(directory)
	require.NoError(t, err)
	var oldest string
	for _, name := range names {
		const maxStateTableBytes = 2000
		info, err := m.Disk.Stat(path.Join(directory, name))
		require.NoError(t, err)
		if strings.HasSuffix(name, ".sst") && info.Size() > maxStateTableBytes && (oldest == "" || name < oldest) {
			oldest = name
		}
	}
	require.NoError(t, m.Disk.CorruptByte(path.Join(directory, oldest), 10))
}

// moveFollowerToSpare returns the machine that receives the replica.
func moveFollowerToSpare(t *testing.T, c *Cluster) (spare *Machine) {
	shard := c.FindRoute(splitKey).Shard
	for _, m := range c.Machines {
		if shard.FindReplicaOnNode(m.ID) == nil {
			spare = m
		}
	}
	move := &peerpb.Move{FromNodeId: uint64(c.ListFollowers(splitKey)[0].ID), ToNodeId: uint64(spare.ID)}
	_, err := c.ExecuteCommand(&peerpb.Command{ShardId: shard.Id, Action: &peerpb.Command_Move{Move: move}})
	require.NoError(t, err)
	c.WaitUntil("the spare votes", func() bool {
		return spare.Node().Routes().Lookup([]byte(splitKey)).Shard.FindReplicaOnNode(spare.ID).IsVoter()
	})
	return spare
}

func TestLinkCutOfCorruptTableLosesNoRow(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, 3, nil)
	corruptOldestRows(t, c, c.ListFollowers(splitKey)[0])
	c.Split("p02#", pb.Cut_CUT_LINK)
	require.Equal(t, 1, c.Check().CompletedSplitCount)
}

func TestSnapshotDoesNotSpreadCorruption(t *testing.T) {
	t.Parallel()
	// The block cache would still hold the intact block.
	c := startLoadedCluster(t, 4, func(options *node.Options) { options.Storage.BlockCacheBytes = 1 })
	leader := c.FindLeader(splitKey)
	corruptOldestRows(t, c, leader)
	moveFollowerToSpare(t, c)
	require.NotEqual(t, leader, c.FindLeader(splitKey), "the sender did not notice its corrupt table")
	c.Check()
}

func TestSnapshotDoesNotSpreadCorruptionThatFollowsItsStart(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		s.RunFor(3 * time.Second)
		pulls := s.Network.Hold(func(p *Packet) bool { return p.Message.Snapshot.GetPull() != nil })
		s.executeCommandThrough(s.leader, s.newMove(s.parentID, s.other, s.spare))
		s.WaitUntil("the spare pulls a chunk", func() bool { return len(pulls.Packets) > 0 })
		corruptOldestRows(t, s.Cluster, s.leader)
		pulls.Release()
		s.WaitUntil("the spare votes", func() bool {
			return s.FindRoute(splitKey).Shard.FindReplicaOnNode(s.spare.ID).IsVoter()
		})
		s.transferLeader(s.parentID, s.spare)
		s.executeCommandThrough(s.spare, &peerpb.Command{ShardId: s.parentID, Action: &peerpb.Command_ChecksumId{ChecksumId: 1 << 40}})
		s.RunFor(3 * time.Second)
		s.Same(s.spare, s.FindLeader(splitKey), "the spare has read a corrupt table")
		s.Equal(1, s.failpointCounts[s.spare]["snapshot.install.after"])
	}, withNodeCount(4))
}

func TestSenderNoticesCorruptionOfRowsThatItHasYetToSend(t *testing.T) {
	runScenario(t, func(s *scenario) {
		// The sender reads two files of 4 MiB ahead.
		value := make([]byte, 16<<10)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		for index := range 32 {
			mutations := make([]*pb.Mutation, 32)
			for row := range mutations {
				mutations[row] = &pb.Mutation{Kind: pb.Mutation_KIND_PUT, Key: fmt.Append(nil, "large", index, "#", row), Value: value}
			}
			s.executeThrough(s.leader, newWrite(mutations...))
		}
		s.RunFor(3 * time.Second)
		pulls := s.Network.Hold(func(p *Packet) bool { return p.Message.Snapshot.GetPull() != nil })
		s.executeCommandThrough(s.leader, s.newMove(s.parentID, s.other, s.spare))
		s.WaitUntil("the spare pulls a chunk", func() bool { return len(pulls.Packets) > 0 })
		directory := getFoundingStore(s.Cluster)
		names, err := s.leader.Disk.List(directory)
		s.NoError(err)
		s.hasLostStore = true
		for _, name := range names {
			if strings.HasSuffix(name, ".sst") {
				s.NoError(s.leader.Disk.CorruptByte(path.Join(directory, name), 10))
			}
		}
		pulls.Release()
		s.WaitUntil("the spare votes", func() bool {
			return s.FindRoute(splitKey).Shard.FindReplicaOnNode(s.spare.ID).IsVoter()
		})
		s.NotSame(s.leader, s.FindLeader(splitKey), "a corrupt table was sent, and the sender did not notice")
	}, withNodeCount(4), withNodeOptions(func(o *node.Options) { o.Storage.TableBytes = 1 << 20 }))
}

func TestMoveEndsWhenSnapshotOutlastsLogRetention(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, 4, func(options *node.Options) {
		options.Config.SnapshotBytesPerSecond, options.Config.LogRetainBytes, options.Log.SegmentBytes = 16<<10, 2<<10, 32<<10
	})
	moveFollowerToSpare(t, c)
	c.Check()
}

func TestSplitAbortsWhenItsMajorityNeedsALostReplica(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, 3, nil)
	followers := c.ListFollowers(splitKey)
	followers[0].WipeDisk()
	followers[1].Stall("checkpoint.")
	followers[1].FillDisk(256 << 20) // below the reserve, so it drops its staging stores
	c.RunFor(time.Second)
	c.Split(splitKey, pb.Cut_CUT_LINK)
	c.RunFor(time.Second)
	require.Equal(t, 1, c.Check().AbortedSplitCount)
}

func TestNewLeaderDoesNotWaitAgainForALostReplica(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, 3, nil)
	leader, followers := c.FindLeader(splitKey), c.ListFollowers(splitKey)
	followers[0].Kill()
	followers[1].Stall("checkpoint.")
	followers[1].FillDisk(256 << 20) // below the reserve, so it drops its staging stores
	c.RunFor(time.Second)
	split := c.Split(splitKey, pb.Cut_CUT_LINK)
	c.RunFor(20 * time.Second)
	c.Network.Isolate(leader)
	c.RunFor(3 * time.Second)
	c.Network.Heal()
	c.RunFor(10 * time.Second)
	status, err := c.GetStatus(split.ParentId)
	require.NoError(t, err)
	require.Equal(t, pb.Split_STATE_ABORTED, status.Split.State)
	c.Check()
}

func TestSplitBySizeWaitsForARunningSnapshot(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		s.other.Kill()
		s.RunFor(5 * time.Second)
		s.NoError(s.other.Disk.RemoveAll(getFoundingStore(s.Cluster)))
		pulls := s.Network.Hold(func(p *Packet) bool { return p.Message.Snapshot.GetPull() != nil })
		s.other.Start()
		s.WaitUntil("the voter pulls a chunk", func() bool { return len(pulls.Packets) > 0 })
		s.SetAutomation(true)
		s.RunFor(2*replica.MaintenanceInterval + time.Second)
		s.Equal(s.parentID, s.FindRoute(splitKey).Shard.Id)
		pulls.Release()
		s.WaitUntil("the shard splits", func() bool { return s.FindRoute(splitKey).Shard.Id != s.parentID })
	}, withNodeOptions(func(options *node.Options) { options.Config.AutoSplitBytes = 8 << 10 }))
}

func TestQueueingDelayIsReportedByTheSlowMachineOnly(t *testing.T) {
	const delay = 20 * time.Millisecond
	runScenario(t, func(s *scenario) {
		s.RunFor(3 * time.Second)
		s.Network.Drop(func(p *Packet) bool {
			if p.To == s.other {
				s.After(delay, func() { s.Network.Deliver(p) })
			}
			return p.To == s.other
		})
		s.RunFor(6 * time.Second)
		s.InEpsilon(delay.Seconds(), s.other.Node().GetLoad().QueueingDelaySeconds, 0.2)
		s.Less(s.leader.Node().GetLoad().QueueingDelaySeconds, delay.Seconds()/5)
	})
}

func TestChildElectsLeaderWithOneVoterAbsentAndOneWiped(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, 3, func(options *node.Options) { options.Config.RetireTimeout = time.Second })
	followers := c.ListFollowers(splitKey)
	followers[0].Kill()
	c.Split(splitKey, pb.Cut_CUT_LINK)
	c.RunFor(5 * time.Second)
	followers[1].WipeDisk()
	c.RunFor(2 * time.Second)
	require.Equal(t, 1, c.Check().CompletedSplitCount)
}

func TestPowerLossOfAllWithOneStoreMissingNeedsNoOperator(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, 3, nil)
	c.isQuiescing = true
	c.RunFor(time.Second)
	directory := getFoundingStore(c)
	for _, m := range c.Machines {
		m.LosePower(false)
	}
	require.NoError(t, c.Machines[0].Disk.RemoveAll(directory))
	c.Check()
}

func TestRecoveryEndsWhenReportedEntriesWereNeverSynced(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, 3, nil)
	leader, followers := c.FindLeader(splitKey), c.ListFollowers(splitKey)
	leader.Stall("raftlog.")
	for _, m := range followers {
		m.LosePower(false)
	}
	c.Network.Drop(func(p *Packet) bool { return p.From == leader && p.Message.Replica.GetRaft() != nil })
	c.RunFor(300 * time.Millisecond)
	for _, m := range followers {
		m.Start()
	}
	c.RunFor(300 * time.Millisecond)
	leader.LosePower(false)
	c.Check()
}

func TestQuiescentShardReplacesLeaderWithCorruptStore(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, 3, func(options *node.Options) { options.Storage.BlockCacheBytes = 1 })
	leader := c.FindLeader(splitKey)
	corruptOldestRows(t, c, leader)
	c.RunFor(3 * time.Second)
	// The scan finds the damage once the shard is quiescent again, and the first announcement is lost.
	leader.Call(func(n *node.Node) {
		n.ReadShard(nil, func(reader *kv.ShardReader, err error) {
			c.requireNoError(err, "read the shard")
			c.After(3*time.Second, func() {
				c.Network.Isolate(leader)
				c.After(100*time.Millisecond, c.Network.Heal)
				if reader.Scan(nil, func(*pb.Record) bool { return true }) == nil {
					c.Failf("the scan missed the corrupt block")
				}
				reader.Close()
			})
		})
	})
	c.RunFor(4 * time.Second)
	c.Check()
}

func TestRestartedLeaderKeepsVoterThatItsMajorityNeeds(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, 3, nil)
	survivors := c.Machines[:2]
	c.Machines[2].Kill()
	for _, m := range survivors {
		m.Kill()
		m.Start()
	}
	c.RunFor(time.Second)
	move := &peerpb.Command_Move{Move: &peerpb.Move{FromNodeId: uint64(survivors[0].ID)}}
	_, err := c.ExecuteCommand(&peerpb.Command{ShardId: c.FindRoute(splitKey).Shard.Id, Action: move})
	require.ErrorContains(t, err, "no live majority")
	c.Check()
}

// loseCurrentStores lets one follower fall behind, and then takes the stores,
// but not the logs, of the two replicas that acknowledged the writes since.
func loseCurrentStores(t *testing.T, logRetainBytes int64) *Cluster {
	c := startLoadedCluster(t, 3, func(options *node.Options) { options.Config.LogRetainBytes = logRetainBytes })
	lagging, directory := c.ListFollowers(splitKey)[0], getFoundingStore(c)
	lagging.Kill()
	c.RunFor(10 * time.Second)
	c.isQuiescing = true
	c.RunFor(time.Second)
	for _, m := range c.Machines {
		if m != lagging {
			m.Kill()
			require.NoError(t, m.Disk.RemoveAll(directory))
		}
	}
	return c
}

func TestOlderSnapshotKeepsNewerLogOfCorruptReplicas(t *testing.T) {
	t.Parallel()
	loseCurrentStores(t, 1<<30).Check()
}

func TestShardWaitsIfOnlyLaggingStoreIsLeft(t *testing.T) {
	t.Parallel()
	c := loseCurrentStores(t, 1)
	for _, m := range c.Machines {
		m.Start()
	}
	c.RunFor(30 * time.Second)
	for _, m := range c.Machines {
		var response *pb.Response
		m.Send(&pb.Request{Scan: &pb.ScanRequest{}}, func(r *pb.Response) { response = r })
		c.WaitUntil("the scan is answered", func() bool { return response != nil })
		require.Equal(t, pb.Outcome_OUTCOME_REJECTED, response.Outcome, "any leader would lack acknowledged writes")
	}
}
