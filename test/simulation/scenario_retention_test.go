package simulation

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node"
)

func withLogHoldBytes(holdBytes int64) scenarioOption {
	return withNodeOptions(func(options *node.Options) {
		options.Config.LogRetainBytes, options.Config.LogHoldBytes, options.Log.SegmentBytes = 2<<10, holdBytes, 32<<10
	})
}

// fillSegments logs about byteCount bytes, over enough time for many truncations.
func (s *scenario) fillSegments(byteCount int) {
	const writeCount = 40
	value := make([]byte, byteCount/writeCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	for range writeCount {
		s.put(leftKey, fmt.Sprint(s.Elapsed(), string(value)))
		s.RunFor(50 * time.Millisecond)
	}
}

// restartAndCatchUp reports whether m needed a snapshot of the parent.
func (s *scenario) restartAndCatchUp(m *Machine) (neededSnapshot bool) {
	stores := s.listStores(m, s.parentID)
	m.Start()
	s.waitForStatus(s.parentID, "every member is current", func(status *pb.ShardStatus) bool {
		return status.Replicas[0].Current && status.Replicas[1].Current && status.Replicas[2].Current
	})
	s.RunFor(time.Second)
	return stores[0] != s.listStores(m, s.parentID)[0]
}

func TestAbsentMemberCatchesUpFromTheLog(t *testing.T) {
	runScenarios(t, map[string]func(*scenario){
		"same leader": func(*scenario) {},
		"new leader":  func(s *scenario) { s.transferLeader(s.parentID, s.follower) },
		"all restart": func(s *scenario) {
			for _, m := range []*Machine{s.leader, s.follower} {
				m.Kill()
				m.Start()
			}
		},
	}, func(s *scenario, interrupt func(*scenario)) {
		s.other.Kill()
		s.fillSegments(100 << 10)
		s.RunFor(2 * time.Minute)
		s.fillSegments(100 << 10)
		interrupt(s)
		s.fillSegments(100 << 10)
		s.False(s.restartAndCatchUp(s.other))

		s.fillSegments(100 << 10)
		for _, m := range s.Machines {
			s.Less(s.openLogCopy(m).Group(ids.ShardID(s.parentID)).BytesAfter(0), int64(100<<10), "the hold has ended")
		}
	}, withLogHoldBytes(1<<30))
}

func TestHoldBeyondALimitIsDropped(t *testing.T) {
	run := func(name string, holdBytes int64, exceed func(*scenario)) {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.other.Kill()
				exceed(s)
				s.RunFor(time.Minute)
				for _, m := range []*Machine{s.leader, s.follower} {
					s.Positive(m.Node().Stats().Counters.DroppedLogHolds.Load())
					s.Less(m.Node().Stats().LogBytes, int64(400<<10))
				}
				s.True(s.restartAndCatchUp(s.other))
			}, withLogHoldBytes(holdBytes))
		})
	}
	t.Parallel()
	run("the node's log", 256<<10, func(s *scenario) { s.fillSegments(1 << 20) })
	run("free space", 1<<30, func(s *scenario) {
		s.fillSegments(1 << 20)
		s.leader.FillDisk(768 << 20)
		s.follower.FillDisk(768 << 20)
	})
}
