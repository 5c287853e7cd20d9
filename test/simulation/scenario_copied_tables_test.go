package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

var withCopiedTables = withNodeOptions(func(o *node.Options) { o.Storage.AlwaysCopiesTables = true })

// detectCopiedTables returns whether any offer so far has listed one.
func (s *scenario) detectCopiedTables() (wasOffered *bool) {
	wasOffered = new(bool)
	s.Network.Drop(func(p *Packet) bool {
		*wasOffered = *wasOffered || slices.ContainsFunc(p.Message.Snapshot.GetOffer().GetFiles(), func(file *peerpb.SnapshotFile) bool {
			return strings.HasSuffix(file.Name, ".sst")
		})
		return false
	})
	return wasOffered
}

func TestChildThatMovesAsTablesServesAndSplitsAgain(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		s.RunFor(3 * time.Second)
		s.waitForChildren(s.Split(splitKey, pb.Cut_CUT_LINK))
		childID, wasOffered := s.FindRoute(splitKey).Shard.Id, s.detectCopiedTables()
		s.moveReplica(childID, s.other, s.spare)
		s.True(*wasOffered)
		s.spare.LosePower(false)
		s.spare.Start()
		s.RunFor(5 * time.Second)
		s.transferLeader(childID, s.spare)
		s.Split("p07#", pb.Cut_CUT_LINK)
		s.RunFor(3 * time.Second)
	}, withNodeCount(4), withCopiedTables)
}

func TestSenderOfTablesNoticesItsDamagedBlock(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, 4, func(o *node.Options) { o.Storage.AlwaysCopiesTables = true })
	leader := c.FindLeader(splitKey)
	corruptOldestRows(t, c, leader)
	moveFollowerToSpare(t, c)
	if c.FindLeader(splitKey) == leader {
		t.Fatal("the sender did not notice its corrupt table")
	}
	c.Check()
}

func TestReceiverWithLittleSpaceGetsOnlyLiveRows(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		s.spare.FillDisk(190 << 30)
		s.RunFor(3 * time.Second)
		wasOffered := s.detectCopiedTables()
		s.moveReplica(s.parentID, s.other, s.spare)
		s.False(*wasOffered)
	}, withNodeCount(4), withCopiedTables, withNodeOptions(func(o *node.Options) { o.Config.DiskReserveBytes = 100 << 30 }))
}
