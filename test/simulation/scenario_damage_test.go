package simulation

import (
	"fmt"
	"path"
	"strings"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/ids"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/peerpb"
)

// removeStore kills m, and deletes its store of the shard but not its log.
func (s *scenario) removeStore(m *Machine, shardID uint64) {
	m.Kill()
	s.NoError(m.Disk.RemoveAll(s.listStores(m, shardID)[0]))
}

// The shard cannot recover, so this scenario does not end with Check.
func TestDeposedLeadersSnapshotDoesNotResetNewerLog(t *testing.T) {
	t.Parallel()
	s := newScenario(t, *firstSeed, []scenarioOption{withShortLog})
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
	s.Network.Heal()
	resume()
	s.WaitUntil("both receive a snapshot", func() bool { return s.countSnapshots(s.follower) > 0 && s.countSnapshots(s.other) > 0 })
	newTerm.Release()
	s.RunFor(10 * time.Second)
	for _, m := range s.Machines {
		response := s.waitForResponse(s.sendOnce(m, NewGet(leftKey)))
		s.Equal(pb.Outcome_OUTCOME_REJECTED, response.Outcome, "any leader would lack acknowledged writes: %v", response)
	}
}

func TestChecksumFindsDamageOutsideRangeOfLinkCutChild(t *testing.T) {
	runScenario(t, func(s *scenario) {
		// One table holds the rows of both children, and its first block only the left child's.
		rows := NewPut(leftKey, "1")
		for index := range 64 {
			rows.Txn.Mutations = append(rows.Txn.Mutations, NewPut(fmt.Sprint(leftKey, index), strings.Repeat("x", 1<<10)).Txn.Mutations...)
		}
		s.executeOnce(s.leader, rows)
		split := s.completeSplit()
		s.waitForParentDeletion(s.Machines...)
		s.transferLeader(split.RightId, s.leader)

		directory := s.listStores(s.follower, split.RightId)[0]
		names, err := s.follower.Disk.List(directory)
		s.NoError(err)
		var largestPath string
		var largestSize int64
		for _, name := range names {
			info, err := s.follower.Disk.Stat(path.Join(directory, name))
			s.NoError(err)
			if strings.HasSuffix(name, ".sst") && info.Size() > largestSize {
				largestPath, largestSize = path.Join(directory, name), info.Size()
			}
		}
		s.NoError(s.follower.Disk.CorruptByte(largestPath, 10))

		const checksumID = 1 << 62
		s.executeCommandThrough(s.leader, &peerpb.Command{ShardId: split.RightId, Action: &peerpb.Command_ChecksumId{ChecksumId: checksumID}})
		s.WaitUntil("the checksum ends", func() bool { return s.follower.Node().GetVerification(checksumID).GetFinished() })
		s.NotEmpty(s.follower.Node().GetVerification(checksumID).Error)
	}, withNodeOptions(func(options *node.Options) { options.Storage.TableBytes = 1 << 20 }))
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
