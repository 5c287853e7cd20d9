package simulation

import (
	"cmp"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// recordOffers returns the last offer with files of each transfer, from now on.
func (s *scenario) recordOffers() map[uint64]*peerpb.SnapshotOffer {
	offers := map[uint64]*peerpb.SnapshotOffer{}
	s.Network.Drop(func(p *Packet) bool {
		if offer := p.Message.Snapshot.GetOffer(); len(offer.GetFiles()) > 0 {
			offers[p.Message.Snapshot.TransferId] = offer
		}
		return false
	})
	return offers
}

func listSenders(offers map[uint64]*peerpb.SnapshotOffer) (senders []ids.NodeID) {
	for _, offer := range offers {
		senders = append(senders, offer.Shard.FindReplica(ids.ReplicaID(offer.FromReplicaId)).NodeID())
	}
	return senders
}

var withSlowSnapshots = withNodeOptions(func(o *node.Options) { o.Config.SnapshotBytesPerSecond = 16 << 10 })

func TestSlowMoveCatchesUpFromTheLog(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		s.RunFor(time.Minute)
		offers := s.recordOffers()
		s.moveReplica(s.parentID, s.other, s.spare)
		s.Len(offers, 1)
	}, withNodeCount(4), withSlowSnapshots)
}

func TestBusyLeaderLeavesTheSnapshotToAFollower(t *testing.T) {
	for name, isSourceKilled := range map[string]bool{"source survives": false, "source is killed": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.leader.CPUUtilization, s.follower.CPUUtilization = 0.6, 0.5
				s.StartWorkload()
				s.RunFor(5 * time.Second)
				offers, expectedSenders := s.recordOffers(), []ids.NodeID{s.other.ID}
				if isSourceKilled {
					s.After(500*time.Millisecond, s.other.Kill)
					expectedSenders = append(expectedSenders, s.leader.ID)
				}
				s.moveReplica(s.parentID, s.follower, s.spare)
				s.ElementsMatch(expectedSenders, listSenders(offers))
			}, withNodeCount(4), withSlowSnapshots)
		})
	}
}

func TestReplacedReplicaIsNotTheSourceOfItsReplacement(t *testing.T) {
	getLeader := func(s *scenario) *Machine { return s.leader }
	for name, test := range map[string]struct {
		version ids.ClusterVersion
		prepare func(*scenario) (replaced *Machine)
	}{
		"idle leader":                 {ids.ClusterVersion2, getLeader},
		"leader at cluster version 1": {ids.ClusterVersion1, getLeader},
		"least busy follower": {ids.ClusterVersion2, func(s *scenario) *Machine {
			s.leader.CPUUtilization, s.follower.CPUUtilization = 0.6, 0.5
			s.StartWorkload()
			return s.other
		}},
		"leader after the first snapshot has failed": {ids.ClusterVersion2, func(s *scenario) *Machine {
			var firstTransferID uint64
			s.Network.Drop(func(p *Packet) bool {
				firstTransferID = cmp.Or(firstTransferID, p.Message.Snapshot.GetTransferId())
				return p.Message.Snapshot != nil && p.Message.Snapshot.TransferId == firstTransferID
			})
			return s.leader
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				replaced := test.prepare(s)
				s.RunFor(5 * time.Second)
				offers := s.recordOffers()
				s.moveReplica(s.parentID, replaced, s.spare)
				s.Equal(test.version, s.leader.Node().GetClusterVersion())
				s.NotEmpty(offers)
				s.NotContains(listSenders(offers), replaced.ID)
			}, withNodeCount(4), func(o *Options) { o.InitialVersion = test.version })
		})
	}
}

func TestMoveYieldsToSplitAndItsSnapshotEnds(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		pulls := s.Network.Hold(func(p *Packet) bool { return p.Message.Snapshot.GetPull() != nil })
		s.executeCommandThrough(s.leader, s.newMove(s.parentID, s.other, s.spare))
		s.WaitUntil("the spare pulls a chunk", func() bool { return len(pulls.Packets) > 0 })
		releaseCuts := []func(){s.follower.Stall("checkpoint.before"), s.other.Stall("checkpoint.before")}
		split := s.Split(splitKey, pb.Cut_CUT_LINK)
		s.RunFor(time.Second)
		s.Empty(s.listStores(s.spare, s.parentID))
		for _, release := range releaseCuts {
			release()
		}
		s.waitForChildren(split)
		s.Len(s.FindRoute(splitKey).Shard.Replicas, 3)
	}, withNodeCount(4))
}

func TestLogReleaseDoesNotStallALeaderWhoseFlushIsSlow(t *testing.T) {
	runScenario(t, func(s *scenario) {
		term := s.getLeaderStatus(s.leader, s.parentID).Route.Term
		release := s.leader.Stall("flush.ingest.before")
		s.StartWorkload()
		s.RunFor(15 * time.Second)
		s.Equal(term, s.getLeaderStatus(s.leader, s.parentID).GetRoute().GetTerm())
		release()
	}, withNodeOptions(func(options *node.Options) {
		options.Storage.TableBytes, options.Config.LogRetainBytes, options.Log.SegmentBytes = 16<<20, 1<<20, 1<<20
	}))
}

func TestChildMovesBeforeItsFirstFlush(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		for _, m := range []*Machine{s.leader, s.follower, s.other} {
			m.Stall("child.first-flush.before")
		}
		shardID := s.completeSplit().LeftId
		s.transferLeader(shardID, s.leader)
		s.moveReplica(shardID, s.other, s.spare)
		s.transferLeader(shardID, s.spare)
		s.executeThrough(s.spare, NewPut(leftKey, "1"))
	}, withNodeCount(4), withNodeOptions(func(o *node.Options) {
		o.Storage.TableBytes = 16 << 20
	}))
}
