package simulation

import (
	"bytes"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// sendToBothChildren sends a write to each child, and allows time for their proposals.
func (s *scenario) sendToBothChildren(m *Machine) []*Operation {
	writes := []*Operation{s.sendOnce(m, NewIncrement(leftKey)), s.sendOnce(m, NewIncrement(rightKey))}
	s.RunFor(20 * time.Millisecond)
	return writes
}

func TestAppointedLeaderProposesBeforeAnyFollowerAnswers(t *testing.T) {
	runScenario(t, func(s *scenario) {
		split, release := s.prepareSplit()
		term := s.FindRoute(splitKey).Term
		answers := s.Network.Hold(matchChildren(split).ofType(raftpb.MsgAppResp, raftpb.MsgHeartbeatResp))
		release()
		s.waitForCommitIndex()
		writes := s.sendToBothChildren(s.leader)
		proposal := s.waitForPacket("a write is proposed", matchChildren(split).from(s.leader).ofTerm(term).and(func(p *Packet) bool {
			entries := p.Message.Replica.Raft.Entries
			return len(entries) > 0 && len(entries[len(entries)-1].Data) > 0
		}))
		answers.Release()
		for _, write := range writes {
			s.Equal(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(write).Outcome)
		}
		s.Nil(s.findPacket(matchShards(proposal.Message.Replica.ShardId).ofType(raftpb.MsgVote)))
	})
}

func TestAppointedLeaderNeverLeadsItsTermTwice(t *testing.T) {
	runScenarios(t, map[string]bool{"detector kept": true, "rebooted": false}, func(s *scenario, keepRollbackDetector bool) {
		s.keepParent()
		split, release := s.prepareSplit()
		term := s.FindRoute(splitKey).Term
		// The leader's child sends entries while its own creation is not durable.
		var releaseLog func()
		s.OnFailpoint(s.leader, "cutover.record.before", func(m *Machine) { releaseLog = m.Stall("raftlog.before-sync") })
		release()
		appends := matchChildren(split).from(s.leader).ofType(raftpb.MsgApp, raftpb.MsgHeartbeat).ofTerm(term)
		s.waitForPacket("the appointed leader appends", appends)
		s.sendToBothChildren(s.leader)
		s.leader.LosePower(keepRollbackDetector)
		releaseLog()

		s.forgetPackets()
		s.leader.Start()
		s.waitForFailpoint(s.leader, "cutover.record.after")
		s.sendToBothChildren(s.leader)
		s.waitForChildren(split)
		s.Nil(s.findPacket(appends))
	})
}

func TestRestoredDiskDeclinesAppointment(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.keepParent()
		split, release := s.prepareSplit()
		term, backup := s.FindRoute(splitKey).Term, s.leader.Disk.Clone()
		release()
		s.waitForChildren(split)
		s.sendToBothChildren(s.leader)
		s.waitForFailpoint(s.leader, "cutover.record.after")

		// The restored log lacks the commit entry, as if the replica had never applied it.
		s.leader.Kill()
		s.leader.RestoreDisk(backup)
		s.forgetPackets()
		s.leader.Start()
		s.WaitUntil("the cutover is replayed", func() bool { return s.failpointCounts[s.leader]["cutover.record.after"] == 2 })
		s.RunFor(time.Second)
		s.Nil(s.findPacket(matchChildren(split).from(s.leader).ofType(raftpb.MsgApp, raftpb.MsgHeartbeat).ofTerm(term)))
	})
}

func TestAppointedLeaderWithoutMajorityPublishesNoTerm(t *testing.T) {
	runScenario(t, func(s *scenario) {
		split, release := s.prepareSplit()
		release()
		s.waitForCommitIndex()
		releases := []func(){s.follower.Stall("apply.before"), s.other.Stall("apply.before")}
		s.waitForPacket("the appointed leader appends", matchChildren(split).from(s.leader).and(hasEntries))
		read := s.sendOnce(s.leader, NewGet(leftKey))
		writes := s.sendToBothChildren(s.leader)

		// A route with a term would let the followers delete the parent, which holds their only rows.
		s.False(s.RunUntil(func() bool {
			routes := s.leader.Node().Routes()
			return routes.Get(ids.ShardID(split.LeftId)).Term+routes.Get(ids.ShardID(split.RightId)).Term != 0 ||
				isDecided(read.Response) || isDecided(writes[0].Response) || isDecided(writes[1].Response)
		}, 400*time.Millisecond))
		s.Equal(statepb.Catalog_STATE_ACTIVE, s.readCatalogState(s.follower, s.parentID))
		for _, release := range releases {
			release()
		}
		s.waitForChildren(split)
	})
}

func TestSlowFollowerIsNotAppointed(t *testing.T) {
	t.Parallel()
	t.Run("random disks", func(t *testing.T) { runSlowFollowerScenarios(t, 60*time.Millisecond) })
	// A random disk's slow steps can make the other follower lag by as much as this.
	t.Run("uniform disks", func(t *testing.T) {
		runSlowFollowerScenarios(t, maxSlowDiskDelay, func(o *Options) { o.HasUniformDisks = true })
	})
}

func runSlowFollowerScenarios(t *testing.T, lag time.Duration, options ...scenarioOption) {
	runScenarios(t, map[string]int{"first": 0, "second": 1}, func(s *scenario, index int) {
		slow, prompt := []*Machine{s.follower, s.other}[index], []*Machine{s.other, s.follower}[index]
		// This lag still counts as current.
		s.Network.Drop(matchShards(s.parentID).to(slow).and(func(p *Packet) bool {
			s.After(lag, func() { s.Network.Deliver(p) })
			return true
		}))
		isStopped := false
		s.repeat(4*time.Millisecond, &isStopped, func() { s.sendOnce(s.leader, NewIncrement(rightKey)) })
		split, release := s.prepareSplit()
		term := s.FindRoute(splitKey).Term
		s.RunFor(time.Second)
		release()
		s.waitForChildren(split)
		isStopped = true
		appends := matchChildren(split).ofType(raftpb.MsgApp).ofTerm(term)
		s.Nil(s.findPacket(appends.from(slow)))
		s.NotNil(s.findPacket(appends.from(prompt)))
	}, options...)
}

func TestAppointedLeaderKeepsForwardThatPrecedesItsCutover(t *testing.T) {
	runScenario(t, func(s *scenario) {
		_, release := s.prepareSplit()
		s.RunFor(time.Second) // The system shard first records the split.
		resumeFollower, resumeOther := s.follower.Stall("apply.before"), s.other.Stall("apply.before")
		release()
		s.WaitUntil("the leader has the children's routes", func() bool {
			return s.leader.Node().Routes().Lookup([]byte(rightKey)).Shard.Id != s.parentID
		})
		forwardCount := 0
		s.Network.Drop(func(p *Packet) bool {
			if p.Message.Forward != nil && bytes.Contains(p.data, []byte("#scripted")) {
				forwardCount++
			}
			return false
		})
		writes := []*Operation{s.sendOnce(s.leader, NewPut(leftKey, "1")), s.sendOnce(s.leader, NewPut(rightKey, "1"))}
		s.WaitUntil("a write is forwarded", func() bool { return forwardCount > 0 })
		s.RunFor(10 * time.Millisecond)
		resumeFollower()
		resumeOther()
		for _, write := range writes {
			s.Equal(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(write).Outcome)
		}
		s.Equal(1, forwardCount, "one of the two children has its leader on another node")
	}, withUniformDisks)
}
