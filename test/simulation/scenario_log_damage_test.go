package simulation

import (
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestReadOfDamagedHeldEntryOnlyDropsTheHold(t *testing.T) {
	runScenarios(t, nameVariants("catch-up", "catch-up after a restart", "watch"), func(s *scenario, reader string) {
		w := s.establishWatch(s.leader, &pb.WatchRequest{})
		w.Disconnect()
		s.other.Kill()
		s.put(coldKey, coldMarker)
		s.fillSegments(100 << 10)
		s.RunFor(3 * time.Second)
		for _, m := range []*Machine{s.leader, s.follower} {
			if s.corruptMarker(m, scenarioLayout.Log(), coldMarker); reader == "catch-up after a restart" {
				m.Kill()
				m.Start()
			}
		}
		if reader == "watch" {
			w.Connect()
			s.WaitUntil("the watch reports its gap", func() bool { return w.Err != nil })
			s.Empty(w.Events)
		} else {
			s.True(s.restartAndCatchUp(s.other))
		}
		s.RunFor(3 * time.Second)
		for _, m := range []*Machine{s.leader, s.follower} {
			s.False(m.Node().Stats().IsLogDamaged)
			s.Zero(s.failpointCounts[m]["destroy.record.before"])
		}
		s.requireValue(coldKey, coldMarker)
	}, withLogHoldBytes(1<<30))
}

func TestDamagedUnappliedEntryStopsOnlyItsReplica(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.other.Kill() // The others then hold their logs, and index them.
		s.follower.Stall("flush.write.before")
		s.put(coldKey, coldMarker)
		s.fillSegments(100 << 10)
		s.RunFor(3 * time.Second)
		s.follower.Kill()
		s.corruptMarker(s.follower, scenarioLayout.Log(), coldMarker)
		s.follower.Start()
		s.waitForFailpoint(s.follower, "destroy.record.after")
		s.RunFor(5 * time.Second)
		s.Equal(1, s.failpointCounts[s.follower]["destroy.record.after"], "the replica was reinstated")
		s.other.Start()
		s.WaitUntil("the damage is gone", func() bool { return s.countSnapshots(s.follower) == 1 && !s.follower.Node().Stats().IsLogDamaged })
		s.rebootAll()
		s.startAll()
		s.requireValue(coldKey, coldMarker)
	}, withLogHoldBytes(1<<30), withDefaultMemoryTables)
}
