package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/finchline/splitkv/test/knownbugs"
)

// expectLostWrite ends the test of a bug by which a read through gateway misses the write of "1" to leftKey.
func (s *scenario) expectLostWrite(id string, gateway *Machine) {
	clear(s.monitor.shards) // It would fail the test at the overwritten entry, before any read.
	client := s.NewClient()
	client.Gateway = gateway
	read := client.Submit(NewGet(leftKey))
	isAnswered := s.RunUntil(func() bool { return isDecided(read.Response) }, 8*time.Second)
	knownbugs.ExpectFailure(s.t, id, isAnswered && string(read.Response.Records[0].Value) != "1",
		fmt.Sprintf("after an acknowledged write of 1, a read returned %v", read.Response.GetRecords()))
}

// loseWriteOfFollower has s.leader and s.follower acknowledge a write, and leaves only lagging and the copy that restore installs.
func (s *scenario) loseWriteOfFollower(lagging *Machine, restore func()) {
	s.Network.Isolate(lagging)
	s.executeThrough(s.leader, NewPut(leftKey, "1"))
	s.leader.Kill()
	restore()
	s.follower.Start()
	s.Network.Heal()
}

func TestKnownBugMachineRestoredWithItsMemoryLosesWrite(t *testing.T) {
	s := newScenario(t, 1, nil)
	s.loseWriteOfFollower(s.other, snapshotMachine(s.follower))
	s.expectLostWrite("LIMIT-3", s.other)
}

func expectLossAfterRestore(t *testing.T, restore leaderRestore) {
	t.Helper()
	values := newScenario(t, 1, nil).restoreLeader(restore)
	knownbugs.ExpectFailure(t, "LIMIT-3", slices.Contains(values, "0"),
		fmt.Sprintf("after an acknowledged write of 1, the voters returned %v", values))
}

func TestKnownBugResumedLeaderWithoutRoundTripLosesWrite(t *testing.T) {
	expectLossAfterRestore(t, leaderRestore{isVoterDown: true, isOneWay: true})
}

func TestKnownBugResumedLeaderThatRestartsLosesWrite(t *testing.T) {
	expectLossAfterRestore(t, leaderRestore{writeCount: 60, restartsLeader: true})
}

func TestKnownBugResumedLeaderThatIsToldLateLosesWrite(t *testing.T) {
	for name, restore := range map[string]leaderRestore{
		"peers lose power before their save": {writeCount: 60, cutsAllPower: true},
		"first peer has no evidence":         {isVoterDown: true, isOtherUninformed: true},
		"peer sees no disconnection":         {isVoterDown: true, hidesDisconnection: true},
	} {
		t.Run(name, func(t *testing.T) { expectLossAfterRestore(t, restore) })
	}
}

func TestKnownBugOneNodeCopyWithoutJoinAddressServesAlone(t *testing.T) {
	s := newScenario(t, 1, []scenarioOption{withNodeCount(1)})
	returnToOriginal := s.leader.Migrate()
	s.leader.Start()
	s.growFromOneNode()
	returnToOriginal()
	s.Network.Isolate(s.leader)
	s.RunFor(maxLinkDelay) // A packet that is in flight would reach the next process.
	s.leader.Start()
	s.expectLostWrite("LIMIT-3", s.leader)
}
