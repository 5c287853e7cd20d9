package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestSweepsKeepUpWithRowsThatKeepExpiring(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const holdCount = 300
		value := strings.Repeat("x", 32<<10)
		for index := range holdCount {
			s.executeOnce(s.leader, newPutIfAbsent(fmt.Sprint("hold", index, "#"), value, time.Second))
			s.RunFor(200 * time.Millisecond)
		}
		// No compaction runs in a simulation, so purged rows still count towards the store's size.
		s.Less(s.countRows()-holdCount, uint64(holdCount*2/3)) // each write also leaves a counter
	})
}
