package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/test/knownbugs"
)

// expectOutageBesideBrokenLink runs restart while restarted cannot reach unreachable, and then stops the latter.
func (s *scenario) expectOutageBesideBrokenLink(t *testing.T, restarted, unreachable *Machine, restart func()) {
	s.Network.Block(restarted, unreachable)
	s.Network.Block(unreachable, restarted)
	restart()
	s.RunFor(15 * time.Second)
	unreachable.Kill()
	s.RunFor(15 * time.Second)
	write := s.sendOnce(restarted, NewPut(leftKey, "1"))
	s.RunFor(5 * time.Second)
	knownbugs.ExpectFailure(t, "HANG-42", !write.IsApplied(), "two voters that reach each other did not serve")
}

func TestKnownBugRestartOfEarlierReleaseBesideBrokenLinkIsNotCounted(t *testing.T) {
	s := newScenario(t, 1, []scenarioOption{withFirstClusterVersion})
	s.installReleases(ids.MaxClusterVersion, s.leader, s.follower)
	s.RunFor(5 * time.Second)
	s.expectOutageBesideBrokenLink(t, s.other, s.follower, func() {
		s.other.Kill()
		s.other.Start()
		s.RunFor(time.Second)
		s.other.Call(func(n *node.Node) { n.ConfirmDisk() }) // 7744f2b needs only the leader's reply.
		s.RunFor(time.Second)
		s.Contains(s.findUnavailableReason(s.leader, s.parentID), fmt.Sprintf("once the other voters [%d] have heard from it", s.follower.ID))
	})
}

func TestKnownBugUpgradeBesideBrokenLinkCountsNoEarlierRelease(t *testing.T) {
	s := newScenario(t, 1, []scenarioOption{withFirstClusterVersion})
	s.expectOutageBesideBrokenLink(t, s.follower, s.other, func() { s.follower.InstallRelease(ids.MaxClusterVersion) })
}
