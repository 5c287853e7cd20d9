package simulation

import (
	"slices"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/shardrecovery/recoverypb"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

func (s *scenario) readCatalog(m *Machine) *catalog.Catalog {
	records, err := catalog.Load(s.openLogCopy(m), m.MaxClusterVersion)
	s.NoError(err)
	return records
}

func (s *scenario) waitForCompaction(m *Machine, shardID uint64) {
	for deadline := s.Elapsed() + waitTimeout; !s.readCatalog(m).IsCompacted(ids.ShardID(shardID)); s.RunFor(time.Second) {
		s.Less(s.Elapsed(), deadline, "%s has not compacted the tombstone of shard %d", m.Name, shardID)
	}
}

// In each cycle, the spare node holds a child for a while, and never the shard that replaces it.
func TestRetiredShardsLeaveNoRecords(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const cycleCount = 4
		for range cycleCount {
			rightID := s.completeSplit().RightId
			s.moveReplica(rightID, s.other, s.spare)
			s.moveReplica(rightID, s.spare, s.other)
			s.mergeUntilDone(splitKey)
			s.RunFor(time.Second)
		}
		s.RunFor(15 * time.Second)
		owner := s.FindRoute(leftKey).Shard
		for _, m := range s.Machines {
			records := s.readCatalog(m)
			s.Subset([]ids.ShardID{ids.SystemShard, owner.ShardID()}, records.Shards(), m.Name)
			descriptors := slices.DeleteFunc(records.ListDescriptors(), func(shard *pb.Shard) bool { return shard.ShardID() == ids.SystemShard })
			s.Len(descriptors, 1, m.Name)
			s.Equal(owner.Id, descriptors[0].Id)
			s.LessOrEqual(len(s.openLogCopy(m).Shards()), 4, "the identity, a page, the system shard and the owner")
		}
	}, withNodeCount(4))
}

func TestCompactedTombstoneRefusesLateSnapshot(t *testing.T) {
	runScenarios(t, nameVariants("retired", "removed"), func(s *scenario, state string) {
		var transfer []*Packet
		recorder := s.Network.Drop(func(p *Packet) bool {
			if p.To == s.spare && p.Message.Snapshot != nil {
				transfer = append(transfer, p)
			}
			return false
		})
		s.moveReplica(s.parentID, s.other, s.spare)
		if recorder.Release(); state == "removed" {
			s.moveReplica(s.parentID, s.spare, s.other)
		}
		s.completeSplit()
		s.waitForCompaction(s.spare, s.parentID)
		s.spare.Kill()
		s.spare.Start()
		s.RunFor(time.Second)
		s.Network.Drop(func(p *Packet) bool { return p.Message.Snapshot != nil }) // The sender would end the transfer.
		for _, p := range transfer {
			s.spare.Call(func(n *node.Node) { n.Receive(p.From.ID, []*peerpb.Message{p.Message.CloneVT()}) })
			s.RunFor(100 * time.Millisecond)
			s.Empty(s.listStores(s.spare, s.parentID))
		}
		s.Equal(1, s.failpointCounts[s.spare]["snapshot.install.after"])
	}, withNodeCount(4))
}

func TestCompactedTombstoneRetiresParentOnOldDisk(t *testing.T) {
	runScenario(t, func(s *scenario) {
		oldDisk := s.other.Disk.Clone()
		s.completeSplit()
		s.waitForCompaction(s.leader, s.parentID)
		s.waitForCompaction(s.follower, s.parentID)
		s.other.RestoreDisk(oldDisk)
		s.other.Start()
		s.RunFor(3 * time.Second) // Without an answer, the collector would wait 5 s or more.
		s.Empty(s.listStores(s.other, s.parentID))
	})
}

// A recovery of shards must learn that the parent is obsolete, even from a node that has restarted, and has no route.
func TestSurveyReportsSuccessorsOfCompactedTombstone(t *testing.T) {
	runScenario(t, func(s *scenario) {
		if system := s.Routes().Get(ids.SystemShard).Shard; system.FindReplicaOnNode(s.other.ID) != nil {
			s.moveReplica(uint64(ids.SystemShard), s.other, s.Machines[slices.IndexFunc(s.Machines, func(m *Machine) bool {
				return system.FindReplicaOnNode(m.ID) == nil
			})])
		}
		s.moveReplica(s.parentID, s.other, s.spare)
		split := s.completeSplit()
		s.waitForCompaction(s.other, s.parentID)
		s.Network.Isolate(s.other)
		s.other.Kill()
		s.other.Start()
		s.RunFor(time.Second)
		var reportedIDs []uint64
		s.other.Call(func(n *node.Node) {
			request := &recoverypb.StepRequest{Step: &recoverypb.StepRequest_Survey{Survey: &recoverypb.SurveyRequest{}}}
			n.RunRecoveryStep(request, func(response *recoverypb.StepResponse, _ error) {
				for _, shard := range response.Survey.Tombstones {
					reportedIDs = append(reportedIDs, shard.Id)
				}
			})
		})
		s.RunFor(time.Second)
		s.Subset(reportedIDs, []uint64{split.LeftId, split.RightId})
	}, withNodeCount(4))
}
