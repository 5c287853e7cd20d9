package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/finchline/splitkv/internal/flow/signals"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// runWithBothDisks runs script with disks that are contended, and idle.
func runWithBothDisks(t *testing.T, script func(s *scenario, isContended bool), configure func(*node.Options)) {
	for name, utilization := range map[string]float64{"contended": 1, "idle": 0} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) { script(s, utilization > 0) }, withNodeCount(4), withNodeOptions(func(o *node.Options) {
				setDiskUtilization(o, utilization)
				configure(o)
			}))
		})
	}
}

func TestSlowMoveCatchesUpWithRoundsOfFiles(t *testing.T) {
	runWithBothDisks(t, func(s *scenario, isContended bool) {
		s.StartWorkload()
		s.RunFor(time.Minute)
		var last *peerpb.SnapshotOffer
		transferIDs := map[uint64]bool{}
		s.Network.Drop(func(p *Packet) bool {
			if offer := p.Message.Snapshot.GetOffer(); len(offer.GetFiles()) > 0 {
				last, transferIDs[p.Message.Snapshot.TransferId] = offer, true
			}
			return false
		})
		s.moveReplica(s.parentID, s.other, s.spare)
		s.GreaterOrEqual(last.Round, uint32(3))
		s.Equal(isContended, strings.HasPrefix(last.Files[len(last.Files)-1].Name, "unflushed-"))
		s.Len(transferIDs, 1)
	}, func(o *node.Options) { o.Config.SnapshotBytesPerSecond = 64 << 10 })
}

func TestOutgoingReplicaDefersFlushesOnlyOnContendedDisk(t *testing.T) {
	runWithBothDisks(t, func(s *scenario, isContended bool) {
		s.StartWorkload()
		snapshots := s.Network.Hold(func(p *Packet) bool { return p.Message.Snapshot != nil })
		s.executeCommandThrough(s.leader, s.newMove(s.parentID, s.other, s.spare))
		countFlushes := func(m *Machine) int { return s.failpointCounts[m]["flush.ingest.after"] }
		outgoingCount, stayingCount := countFlushes(s.other), countFlushes(s.follower)
		s.WaitUntil("the staying follower flushes", func() bool { return countFlushes(s.follower) >= stayingCount+20 })
		outgoingCount = countFlushes(s.other) - outgoingCount
		s.Positive(outgoingCount)
		s.Equal(isContended, outgoingCount < 12, "the outgoing replica flushed %d times", outgoingCount)

		// It is still a voter that can serve a majority, or lead.
		s.leader.Kill()
		s.executeThrough(s.other, NewPut(leftKey, "1"))
		snapshots.Release()
		s.leader.Start()
	}, func(o *node.Options) { o.Config.LogRetainBytes = 1 << 20 })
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

func TestChildOnContendedDiskSendsItsMemoryTablesBeforeItsFirstFlush(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		for _, m := range []*Machine{s.leader, s.follower, s.other} {
			m.Stall("child.first-flush.before")
		}
		var last *peerpb.SnapshotOffer
		s.Network.Drop(func(p *Packet) bool {
			if offer := p.Message.Snapshot.GetOffer(); len(offer.GetFiles()) > 0 {
				last = offer
			}
			return false
		})
		shardID := s.completeSplit().LeftId
		s.transferLeader(shardID, s.leader)
		s.moveReplica(shardID, s.other, s.spare)
		s.Contains(last.Files[len(last.Files)-1].Name, "unflushed-")
	}, withNodeCount(4), withNodeOptions(func(o *node.Options) {
		setDiskUtilization(o, 1)
		o.Storage.TableBytes = 16 << 20
	}))
}

func setDiskUtilization(options *node.Options, utilization float64) {
	getSignals := options.GetResourceSignals
	options.GetResourceSignals = func() signals.Resources {
		resources := getSignals()
		resources.DiskUtilization = utilization
		return resources
	}
}
