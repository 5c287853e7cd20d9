package simulation

import (
	"testing"
	"time"
)

// Until a lost voter is replaced, its shard waits for each stall of the other two,
// such as a garbage collection on a saturated machine. It must not wait much longer.
func TestWritesResumeAfterStallDuringRepair(t *testing.T) {
	type variant struct{ isLeader, isJoint bool }
	runScenarios(t, map[string]variant{
		"leader during the snapshot": {true, false}, "leader in joint consensus": {true, true},
		"follower during the snapshot": {false, false}, "follower in joint consensus": {false, true},
	}, func(s *scenario, v variant) {
		const stallDuration = 1250 * time.Millisecond
		s.other.LosePower(false)
		s.RunFor(5 * time.Second)
		s.StartWorkloadThrough([]*Machine{s.follower})
		s.RunFor(time.Second)
		snapshots := s.Network.Hold(func(p *Packet) bool { return p.Message.Snapshot != nil })
		s.executeCommandThrough(s.leader, s.newMove(s.parentID, s.other, s.spare))
		if v.isJoint {
			snapshots.Release()
			s.WaitUntil("the spare votes", func() bool { return s.FindRoute(splitKey).Shard.FindReplicaOnNode(s.spare.ID).IsVoter() })
		}
		stalled := s.follower
		if v.isLeader {
			stalled = s.leader
		}
		s.After(stallDuration, stalled.Pause())
		if v.isLeader { // This write finds the follower without a leader.
			s.After(time.Second, func() { s.sendOnce(s.follower, NewPut(leftKey, "1")) })
		}
		s.RunFor(stallDuration + promisedWritePause)
		s.requireWritePause(maxWritePause)
	}, withNodeCount(4))
}
