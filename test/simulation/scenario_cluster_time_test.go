package simulation

import (
	"testing"
	"time"
)

func TestWrongClockDoesNotMoveClusterTime(t *testing.T) {
	runScenarios(t, map[string]time.Duration{"fast": time.Minute, "slow": -time.Minute}, func(s *scenario, offset time.Duration) {
		requireCorrectTime := func(m *Machine) {
			s.Less(m.Node().ClusterTime().Sub(s.Now()).Abs(), 200*time.Millisecond)
		}
		s.SetAutomation(false)
		spare := s.AddMachine()
		spare.SetClockOffset(offset)
		spare.Start()
		s.WaitUntil("the node has joined", spare.IsRunning)
		s.RunFor(3 * time.Second)
		requireCorrectTime(spare)

		resume := spare.Pause()
		s.RunFor(10 * time.Second)
		resume()
		for range 20 {
			s.RunFor(50 * time.Millisecond)
			requireCorrectTime(spare)
		}
	})
}
