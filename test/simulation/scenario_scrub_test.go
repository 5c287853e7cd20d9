package simulation

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node"
)

const (
	scrubInterval = 5 * time.Second
	coldKey       = "p05#cold"
	coldMarker    = "a value that no request reads"
)

var withFrequentScrubs = withNodeOptions(func(options *node.Options) { options.Config.ScrubInterval = scrubInterval })

// corruptColdTables damages the only block with coldMarker on each of machines.
func (s *scenario) corruptColdTables(machines ...*Machine) {
	rows := NewPut(coldKey+"32", coldMarker)
	for index := range 64 {
		rows.Txn.Mutations = append(rows.Txn.Mutations, NewPut(fmt.Sprint(coldKey, index, "x"), strings.Repeat("x", 1<<10)).Txn.Mutations...)
	}
	s.executeThrough(s.leader, rows)
	s.RunFor(time.Second)
	for _, m := range machines {
		s.corruptMarker(m, s.listStores(m, s.parentID)[0], coldMarker)
	}
}

// requireWritesFor fails if the shard stops serving within duration.
func (s *scenario) requireWritesFor(duration time.Duration) {
	for end := s.Elapsed() + duration; s.Elapsed() < end; s.RunFor(time.Second) {
		s.put(leftKey, "1")
	}
}

func TestScrubRepairsColdTables(t *testing.T) {
	runScenarios(t, map[string]func(*scenario) []*Machine{
		"follower":            func(s *scenario) []*Machine { return []*Machine{s.follower} },
		"leader":              func(s *scenario) []*Machine { return []*Machine{s.leader} },
		"leader and follower": func(s *scenario) []*Machine { return []*Machine{s.leader, s.follower} },
	}, func(s *scenario, listVictims func(*scenario) []*Machine) {
		s.corruptColdTables(listVictims(s)...)
		s.requireWritesFor(40 * time.Second)
		s.Zero(s.countSnapshots(s.other))
		for _, m := range listVictims(s) {
			s.Equal(1, s.countSnapshots(m))
			s.EqualValues(1, m.Node().Stats().Scrub.DamagedFileCount)
			s.Empty(s.runChecksum(m, s.parentID))
		}
		s.requireValue(coldKey+"32", coldMarker)
	}, withFrequentScrubs)
}

func TestScrubStopsNoReplicaThatItsShardNeeds(t *testing.T) {
	runScenarios(t, map[string]bool{"a member is down": false, "all members are damaged": true}, func(s *scenario, areAllDamaged bool) {
		victims := []*Machine{s.follower}
		if areAllDamaged {
			victims = s.Machines
		}
		if s.corruptColdTables(victims...); !areAllDamaged {
			s.other.Kill()
		}
		s.requireWritesFor(30 * time.Second)
		for _, m := range victims {
			s.Contains(m.Node().GetLoad().UnhealthyReason, "the scrub has found damage")
			s.Zero(s.failpointCounts[m]["destroy.record.before"])
		}
		if areAllDamaged { // One disk returns the right byte again.
			s.corruptMarker(s.other, s.listStores(s.other, s.parentID)[0], string([]byte{^coldMarker[0]})+coldMarker[1:])
		} else {
			s.other.Start()
		}
		s.WaitUntil("the damaged replicas are rebuilt", func() bool {
			return s.countSnapshots(s.follower) == 1 && (!areAllDamaged || s.countSnapshots(s.leader) == 1)
		})
	}, withFrequentScrubs)
}

func TestScrubRebuildsNothingAfterTransientReadErrors(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.corruptColdTables()
		clearErrors := s.injectErrors(fmt.Sprintf("^read .*/%d-0/.*sst", s.parentID), syscall.EIO, s.follower)
		s.WaitUntil("the scrub meets the error", func() bool { return s.follower.Node().Stats().Scrub.DamagedFileCount > 0 })
		clearErrors()
		s.RunFor(20 * time.Second)
		s.Zero(s.failpointCounts[s.follower]["destroy.record.before"])
		s.Empty(s.follower.Node().GetLoad().UnhealthyReason)
	}, withFrequentScrubs)
}

func TestScrubRepairsLogThatIsHeld(t *testing.T) {
	runScenarios(t, map[string]int{"in the active segment": 0, "in an old segment": 200 << 10}, func(s *scenario, laterBytes int) {
		w := s.establishWatch(s.leader, &pb.WatchRequest{})
		w.Disconnect()
		s.put(coldKey, coldMarker)
		if laterBytes > 0 {
			s.fillSegments(laterBytes)
		}
		s.RunFor(time.Second)
		for _, m := range []*Machine{s.leader, s.follower} {
			s.corruptMarker(m, scenarioLayout.Log(), coldMarker)
		}
		s.RunFor(3 * scrubInterval)
		for _, m := range []*Machine{s.leader, s.follower} {
			s.EqualValues(1, m.Node().Stats().Scrub.DamagedFileCount)
			s.False(m.Node().Stats().IsLogDamaged)
		}
		s.rebootAll()
		s.startAll()
		s.requireValue(coldKey, coldMarker)

		w.Connect() // The third node still holds the entries.
		s.RunUntil(func() bool { return w.Err != nil || len(w.Events) > 0 }, time.Minute)
		s.NoError(w.Err)
		s.NotEmpty(w.Events)
	}, withFrequentScrubs, withNodeOptions(func(options *node.Options) { options.Log.SegmentBytes = 128 << 10 }))
}

func TestScrubWaitsForContendedDiskAtMostItsInterval(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.RunFor(2*scrubInterval - s.Elapsed() - time.Second)
		s.Zero(s.leader.Node().Stats().Scrub.ReadBytes)
		s.RunFor(scrubInterval)
		s.EqualValues(1, s.leader.Node().Stats().Scrub.PassCount)
	}, withFrequentScrubs, withNodeOptions(func(options *node.Options) {
		setDiskUtilization(options, 1)
	}))
}
