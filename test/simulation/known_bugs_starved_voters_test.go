package simulation

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/shard/writepipeline"
	"github.com/finchline/splitkv/test/knownbugs"
)

// serializeFetches makes each machine finish one fetch per fetchInterval, as a process that is starved of CPU does.
func (s *scenario) serializeFetches(fetchInterval time.Duration) {
	busyUntil := map[*Machine]time.Duration{}
	s.OnEachFailpoint(nil, "fetch.after", func(m *Machine, _ string) {
		busyUntil[m] = max(busyUntil[m], s.Elapsed()) + fetchInterval
		m.running.process.Sleep(busyUntil[m] - s.Elapsed())
	})
}

// The writes expire while their fetches wait, so the fetches are discarded. See journal/bug-surge-7-starved-voters.md.
func TestKnownBugStarvedVotersServeFarBelowTheirCapacity(t *testing.T) {
	t.Parallel()
	const fetchInterval, warmUpDuration, duration = 400 * time.Millisecond, 7 * time.Second, 12 * time.Second
	s := newScenario(t, 1, []scenarioOption{withNodeCount(21), withUniformDisks})
	s.serializeFetches(fetchInterval)
	initialTerm, load := s.FindRoute(leftKey).Term, s.startSurge(4000, 10*time.Second)
	s.RunFor(warmUpDuration)
	clear(load.outcomeCounts)
	s.RunFor(duration)
	goodput := float64(load.outcomeCounts[pb.Outcome_OUTCOME_APPLIED]) / duration.Seconds()
	capacity := writepipeline.MaxFetchCalls / fetchInterval.Seconds()
	knownbugs.ExpectFailure(t, "SURGE-7", goodput < 0.75*capacity, fmt.Sprintf("goodput was %.0f writes/s of a capacity of %.0f, with %d changes of term",
		goodput, capacity, s.FindRoute(leftKey).Term-initialTerm))
}
