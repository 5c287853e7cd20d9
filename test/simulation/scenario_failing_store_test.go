package simulation

import (
	"syscall"
	"testing"
	"time"
)

func TestReplicaRebuiltFromSnapshotKeepsItsVote(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.put(leftKey, "1")
		s.OnFailpoint(s.follower, "snapshot.install.before", func(*Machine) { s.other.Kill() })
		s.makeUnreadable(s.parentID, s.follower)
		s.waitForFailpoint(s.follower, "snapshot.install.after")
		s.RunFor(2 * time.Second)
		s.Empty(s.findUnavailableReason(s.follower, s.parentID))
		s.requireValue(leftKey, "1")
		s.put(leftKey, "2")
	})
}

func TestRebuiltReplicaThatMayHaveForgottenVotesRecovers(t *testing.T) {
	runScenarios(t, map[string]func(*scenario){
		"reboot": func(s *scenario) { reboot(s.follower) },
		"mark of an earlier release": func(s *scenario) {
			s.follower.Kill()
			s.markDamagedWithoutCause(s.follower, s.parentID)
		},
	}, func(s *scenario, stopFollower func(*scenario)) {
		stopFollower(s)
		s.injectErrors("^read "+s.listStores(s.follower, s.parentID)[0]+"/", syscall.EIO, s.follower)
		s.OnFailpoint(s.follower, "snapshot.install.before", func(*Machine) { s.other.Kill() })
		s.follower.Start()
		s.waitForFailpoint(s.follower, "snapshot.install.after")
		s.RunFor(2 * time.Second)
		s.Contains(s.findUnavailableReason(s.follower, s.parentID), "may be out of date")
	})
}
