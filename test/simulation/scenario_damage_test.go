package simulation

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// removeStore kills m, and deletes its store of the shard but not its log.
func (s *scenario) removeStore(m *Machine, shardID uint64) {
	m.Kill()
	s.NoError(m.Disk.RemoveAll(s.listStores(m, shardID)[0]))
}

func TestDeposedLeadersSnapshotDoesNotResetNewerLog(t *testing.T) {
	for name, hasIndex := range map[string]bool{"offer with index": true, "offer of an older version": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			newScenario(t, *firstSeed, []scenarioOption{withShortLog}).offerDeposedLeadersSnapshot(hasIndex)
		})
	}
}

// offerDeposedLeadersSnapshot leaves a shard that cannot recover, so Check must not follow.
// An offer without an index is refused only at its installation.
func (s *scenario) offerDeposedLeadersSnapshot(hasIndex bool) {
	resume := s.leader.Pause()
	s.Network.Isolate(s.leader)
	s.waitForLeader(s.parentID, s.follower, s.other)
	s.executeThrough(s.follower, NewPut(leftKey, "1"))
	lastIndex, _ := s.openLogCopy(s.leader).Group(ids.ShardID(s.parentID)).LastIndex()
	for _, m := range []*Machine{s.follower, s.other} {
		for logStart := uint64(0); logStart <= lastIndex+1; logStart, _ = s.openLogCopy(m).Group(ids.ShardID(s.parentID)).FirstIndex() {
			s.executeThrough(m, NewPut(rightKey, string(make([]byte, 64<<10))))
			s.RunFor(300 * time.Millisecond)
		}
	}
	for _, m := range []*Machine{s.follower, s.other} {
		s.removeStore(m, s.parentID)
	}
	s.startAll()
	s.RunFor(time.Second)

	// The old leader has not heard of the new term, and offers its store to both.
	newTerm := s.Network.Drop(matchShards(s.parentID).to(s.leader).and(func(p *Packet) bool { return p.Message.Replica.GetRaft() != nil }))
	hasOffer, hasEndedTransfer := map[*Machine]bool{}, map[*Machine]bool{}
	s.Network.Drop(func(p *Packet) bool {
		hasOffer[p.To] = hasOffer[p.To] || len(p.Message.Snapshot.GetOffer().GetFiles()) > 0
		hasEndedTransfer[p.From] = hasEndedTransfer[p.From] || hasOffer[p.From] && p.Message.Snapshot.GetEnd() != nil
		return false
	})
	s.Network.Drop(func(p *Packet) bool {
		if hasIndex || p.Message.Snapshot.GetOffer().GetIndex() == 0 {
			return false
		}
		older := *p
		older.Message = p.Message.CloneVT()
		older.Message.Snapshot.Offer.Index = 0
		older.data, _ = older.Message.MarshalVT() // cannot fail
		s.Network.Deliver(&older)
		return true
	})
	s.Network.Heal()
	resume()
	s.WaitUntil("both have ended a transfer", func() bool { return hasEndedTransfer[s.follower] && hasEndedTransfer[s.other] })
	s.Equal(!hasIndex, s.countSnapshots(s.follower) > 0 && s.countSnapshots(s.other) > 0)
	newTerm.Release()
	s.RunFor(10 * time.Second)
	for _, m := range s.Machines {
		response := s.waitForResponse(s.sendOnce(m, NewGet(leftKey)))
		s.Equal(pb.Outcome_OUTCOME_REJECTED, response.Outcome, "any leader would lack acknowledged writes: %v", response)
	}
}

var withLargeTables = withNodeOptions(func(options *node.Options) { options.Storage.TableBytes = 1 << 20 })

// splitOneTable returns a split whose children share a table. The table's first
// block holds rows of the left child only, and rightMarker is in a block of the right child only.
func (s *scenario) splitOneTable() *pb.Split {
	for _, key := range []string{leftKey, rightKey} {
		rows := NewPut(key, "1")
		for index := range 64 {
			value := fmt.Sprint(key, " value ", index, strings.Repeat("x", 1<<10))
			rows.Txn.Mutations = append(rows.Txn.Mutations, NewPut(fmt.Sprint(key, index), value).Txn.Mutations...)
		}
		s.executeOnce(s.leader, rows)
	}
	// A copy cut begins with a flush.
	s.executeCommandThrough(s.leader, s.newAbort(s.beginSlowCopy(1)))
	split := s.completeSplit()
	s.waitForParentDeletion(s.leader, s.follower, s.other)
	s.transferLeader(split.LeftId, s.leader)
	s.transferLeader(split.RightId, s.leader)
	return split
}

const (
	leftMarker  = leftKey + " value 33x"
	rightMarker = rightKey + " value 33x"
)

// runChecksum returns the error of m's replica.
func (s *scenario) runChecksum(m *Machine, shardID uint64) string {
	checksumID := s.Rand().Uint64() | 1<<63
	s.executeCommandThrough(s.leader, &peerpb.Command{ShardId: shardID, Action: &peerpb.Command_ChecksumId{ChecksumId: checksumID}})
	s.WaitUntil("the checksum ends", func() bool { return m.Node().GetVerification(checksumID).GetFinished() })
	return m.Node().GetVerification(checksumID).Error
}

func TestDamageOutsideRangeOfLinkCutChildStopsNoReplica(t *testing.T) {
	runScenario(t, func(s *scenario) {
		split := s.splitOneTable()
		// Each repair of the left child leaves the damaged block in the right child's link.
		for _, m := range []*Machine{s.follower, s.other, s.leader} {
			s.corruptMarker(m, s.listStores(m, split.RightId)[0], leftMarker)
			s.NotEmpty(s.runChecksum(m, split.LeftId))
			s.waitForFailpoint(m, "snapshot.install.after")
			s.waitUntilHealthy()
			s.Empty(s.runChecksum(m, split.RightId))
			s.Equal(1, s.countSnapshots(m))
		}
		s.moveReplica(split.RightId, s.other, s.spare)
		s.transferLeader(split.RightId, s.spare)
		s.Contains(string(s.get(rightKey+"33").Value), rightMarker)
	}, withNodeCount(4), withLargeTables)
}

func TestDamageInSharedTableTriggersCheckOfSibling(t *testing.T) {
	runScenario(t, func(s *scenario) {
		split := s.splitOneTable()
		for _, marker := range []string{leftMarker, rightMarker} {
			s.corruptMarker(s.follower, s.listStores(s.follower, split.LeftId)[0], marker)
		}
		snapshots := s.Network.Drop(isSnapshot)
		s.NotEmpty(s.runChecksum(s.follower, split.LeftId))
		s.RunFor(time.Second)
		s.Contains(s.findUnavailableReason(s.follower, split.RightId), "corrupt")
		snapshots.Release()
	}, withLargeTables)
}

func TestLeaderCreditsOnlyIndexOfFrozenParentsSnapshot(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.removeStore(s.other, s.parentID)
		s.keepParent()
		split := s.completeSplit()
		s.Network.Drop(matchChildren(split).to(s.other))
		s.forgetPackets()
		s.other.Start()
		s.waitForFailpoint(s.other, "cutover.record.after")
		s.Nil(s.findPacket(matchShards(s.parentID).ofType(raftpb.MsgVote)), "the leader had to reset a match index")
	})
}

// A replayed cutover that needs to build no child leaves the parent's store unfrozen.
func TestSnapshotOfRestartedFrozenParentPrecedesCutover(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.removeStore(s.other, s.parentID)
		s.keepParent()
		split := s.completeSplit()
		s.RunFor(5 * time.Second) // the children flush
		for _, m := range []*Machine{s.leader, s.follower} {
			s.Equal(statepb.Catalog_STATE_ACTIVE, s.readCatalogState(m, split.LeftId))
			s.Equal(statepb.Catalog_STATE_ACTIVE, s.readCatalogState(m, split.RightId))
			m.Kill()
		}
		s.Network.Drop(matchChildren(split).to(s.other))
		s.startAll()
		s.waitForFailpoint(s.other, "snapshot.install.after")
		s.waitForFailpoint(s.other, "cutover.record.after")
	})
}

func TestOfferOlderThanLogIsRefusedBeforeTransfer(t *testing.T) {
	t.Parallel()
	c := loseCurrentStores(t, 1)
	offerCount := 0
	isSystemTransfer := map[uint64]bool{} // The lagging node may need a snapshot of the intact system shard.
	chunks := c.Network.Hold(func(p *Packet) bool {
		id := p.Message.Snapshot.GetTransferId()
		if isSystemTransfer[id] || p.Message.Snapshot.GetOffer().GetShard().GetId() == uint64(ids.SystemShard) {
			isSystemTransfer[id] = true
			return false
		}
		if len(p.Message.Snapshot.GetOffer().GetFiles()) > 0 {
			offerCount++
		}
		return p.Message.Snapshot.GetChunk() != nil
	})
	for _, m := range c.Machines {
		m.Start()
	}
	c.RunFor(10 * time.Second)
	require.NotZero(t, offerCount)
	require.Zero(t, len(chunks.Packets))
}

func TestRemovedReplicaIsDestroyedThoughItsShardHasSplit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.Network.Drop(func(p *Packet) bool { return p.To == s.follower && p.Message.Directory != nil })
		s.moveReplica(s.parentID, s.follower, s.spare)
		s.completeSplit()
		s.NotEmpty(s.listStores(s.follower, s.parentID))
		// As after a restart in an idle cluster, the node knows the children but not their terms.
		for _, key := range []string{leftKey, rightKey} {
			s.follower.Node().Routes().Update(&pb.Route{Shard: s.FindRoute(key).Shard})
		}
		start := s.Elapsed()
		s.waitForParentDeletion(s.follower)
		s.Less(s.Elapsed()-start, 10*time.Second)
	}, withNodeCount(4))
}

func TestDamagedParentRetiresWithoutRetireTimeout(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.removeStore(s.follower, s.parentID)
		s.completeSplit()
		s.waitForParentDeletion(s.leader, s.other)
		s.follower.Start()
		s.RunFor(time.Second)
		s.Contains(s.findUnavailableReason(s.follower, s.parentID), "corrupt")
		s.RunFor(10 * time.Second)
		s.Empty(s.findUnavailableReason(s.follower, s.parentID))
	})
}

func TestLowDiskKeepsDamagedReplicasLogUntilOthersHoldIt(t *testing.T) {
	runScenario(t, func(s *scenario) {
		getFirstIndex := func() uint64 {
			index, _ := s.openLogCopy(s.follower).Group(ids.ShardID(s.parentID)).FirstIndex()
			return index
		}
		s.other.Kill()
		for range 10 {
			s.executeOnce(s.leader, NewPut(leftKey, string(make([]byte, 64<<10))))
		}
		s.removeStore(s.follower, s.parentID)
		firstIndex := getFirstIndex()
		s.Network.Drop(matchShards(s.parentID).and(isSnapshot).to(s.follower))
		s.follower.FillDisk(768 << 20) // less than twice the reserve
		s.follower.Start()
		s.RunFor(5 * time.Second)
		s.Equal(firstIndex, getFirstIndex(), "only leader has another copy of the writes")

		s.other.Start()
		s.RunFor(10 * time.Second)
		s.Greater(getFirstIndex(), firstIndex+10)
	}, withUniformDisks, withNodeOptions(func(options *node.Options) { options.Config.LogRetainBytes = 2 << 20 }))
}

func TestLearnerThatMissedItsRemovalAndSplitIsDestroyed(t *testing.T) {
	runScenario(t, func(s *scenario) {
		system := s.Routes().Get(ids.SystemShard).Shard
		s.transferLeader(system.Id, s.Machines[slices.IndexFunc(s.Machines, func(m *Machine) bool {
			return m != s.spare && system.FindReplicaOnNode(m.ID) != nil
		})])
		// The learner gets its snapshot, and then neither entries nor routes.
		s.Network.Drop(func(p *Packet) bool {
			return p.To == s.spare && s.countSnapshots(s.spare) > 0 && (p.Message.Directory != nil || matchShards(s.parentID)(p))
		})
		s.executeCommandThrough(s.leader, s.newMove(s.parentID, s.follower, s.spare))
		s.waitForFailpoint(s.spare, "snapshot.install.after")
		s.executeCommandThrough(s.leader, &peerpb.Command{
			ShardId: s.parentID, Action: &peerpb.Command_Move{Move: &peerpb.Move{Cancel: true}},
		})
		s.completeSplit()
		s.waitForParentDeletion(s.leader, s.follower, s.other)
		s.NotEmpty(s.listStores(s.spare, s.parentID))
		// As after a restart in an idle cluster, the node knows the children but not their terms.
		for _, key := range []string{leftKey, rightKey} {
			s.spare.Node().Routes().Update(&pb.Route{Shard: s.FindRoute(key).Shard})
		}
		s.waitForParentDeletion(s.spare)
	}, withNodeCount(4))
}

func TestDamagedReplicaWithoutQuorumDoesNotPinNodesLog(t *testing.T) {
	const logRetainBytes, valueBytes = 128 << 10, 64 << 10
	runScenario(t, func(s *scenario) {
		split := s.completeSplit()
		s.waitForParentDeletion(s.Machines...)
		s.other.Kill()
		s.executeThrough(s.leader, NewPut(leftKey, "1"))
		s.removeStore(s.follower, split.LeftId)
		readEntries := func() []*raftpb.Entry {
			log := s.openLogCopy(s.follower).Group(ids.ShardID(split.LeftId))
			first, _ := log.FirstIndex()
			entries, err := log.Entries(first, uint64(log.LastEntry().Index)+1, math.MaxUint64)
			s.NoError(err)
			return entries
		}
		entries := readEntries()
		s.NotEmpty(entries)
		s.Network.Drop(matchShards(split.LeftId).and(isSnapshot).to(s.follower))
		s.follower.Start()

		const writeCount = 200
		for range writeCount {
			s.executeThrough(s.leader, NewPut(rightKey, string(make([]byte, valueBytes))))
			s.RunFor(100 * time.Millisecond)
		}
		s.Less(s.follower.Node().Stats().LogBytes, int64(writeCount*valueBytes/2))
		s.True(slices.EqualFunc(entries, readEntries(), func(a, b *raftpb.Entry) bool { return proto.Equal(a, b) }))
	}, withNodeOptions(func(options *node.Options) { options.Config.LogRetainBytes = logRetainBytes }))
}
