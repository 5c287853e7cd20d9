package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/test/knownbugs"
)

var withBulkTables = withNodeOptions(func(o *node.Options) { o.Storage.TableBytes, o.Log.SegmentBytes = 128<<10, 4<<20 })

// delayFlushes leaves m's log fast. Each flush lets it apply 128 KiB more.
func (s *scenario) delayFlushes(m *Machine, delay time.Duration) (cancel func()) {
	return s.OnEachFailpoint(m, "flush.ingest.before", func(m *Machine, _ string) { m.running.process.Sleep(delay) })
}

// startBulkWrites offers 800 KiB/s through gateway.
func (s *scenario) startBulkWrites(gateway *Machine) (stop func()) {
	value, isStopped := strings.Repeat("x", 32<<10), false
	s.repeat(40*time.Millisecond, &isStopped, func() { s.sendOnce(gateway, NewPut(fmt.Sprint("large", s.Elapsed(), "#"), value)) })
	return func() { isStopped = true }
}

func (s *scenario) requireWritesWithin(limit time.Duration) {
	start := s.Elapsed()
	s.executeThrough(s.follower, NewPut(leftKey, "1"))
	s.executeThrough(s.follower, NewPut(rightKey, "1"))
	s.Less(s.Elapsed()-start, limit)
}

func TestLeaderIsPacedByWhatMajorityApplies(t *testing.T) {
	runScenarios(t, map[string]bool{"failover": false, "split": true}, func(s *scenario, isSplit bool) {
		defer s.delayFlushes(s.follower, 600*time.Millisecond)()
		defer s.delayFlushes(s.other, 600*time.Millisecond)()
		stop := s.startBulkWrites(s.leader)
		defer stop()
		s.RunFor(20 * time.Second)
		if isSplit {
			start := s.Elapsed()
			s.completeSplit()
			s.Less(s.Elapsed()-start, 10*time.Second)
			return
		}
		stop()
		s.leader.Kill()
		s.requireWritesWithin(10 * time.Second)
	}, withBulkTables)
}

func TestShardServesWhileMajorityNeedsFollowerThatAppliesLate(t *testing.T) {
	runScenarios(t, map[string]bool{"it wins the election": true, "it loses the election": false}, func(s *scenario, isWinner bool) {
		defer s.delayFlushes(s.other, 600*time.Millisecond)()
		defer s.startBulkWrites(s.follower)()
		s.RunFor(10 * time.Second)
		s.requireWritePause(500 * time.Millisecond)
		loser := map[bool]*Machine{true: s.follower, false: s.other}[isWinner]
		defer s.Network.Drop(matchShards(s.parentID).from(loser).ofType(raftpb.MsgPreVote)).Release()
		s.RunFor(20 * time.Millisecond) // both logs have the last write
		s.leader.Kill()
		s.requireWritesWithin(5 * time.Second)
		for range 8 {
			s.RunFor(time.Second)
			s.requireWritesWithin(8 * time.Second)
		}
	}, withBulkTables)
}

func TestChildrenSurviveCrashDespiteFollowerThatAppliesLate(t *testing.T) {
	runScenario(t, func(s *scenario) {
		defer s.delayFlushes(s.other, 600*time.Millisecond)()
		stop := s.startBulkWrites(s.leader)
		s.RunFor(4 * time.Second)
		s.completeSplit()
		stop()
		s.RunFor(500 * time.Millisecond)
		s.leader.Kill()
		s.requireWritesWithin(3 * time.Second)
	}, withBulkTables)
}

func TestSplitAbortsIfFollowerCannotApplyItsLogInTime(t *testing.T) {
	runScenario(t, func(s *scenario) {
		defer s.delayFlushes(s.other, 4*time.Second)()
		defer s.startBulkWrites(s.leader)()
		s.RunFor(10 * time.Second)
		s.Split(splitKey, pb.Cut_CUT_LINK)
		status := s.waitForStatus(s.parentID, "the split aborts", func(status *pb.ShardStatus) bool {
			return status.Split.GetState() == pb.Split_STATE_ABORTED
		})
		s.Contains(status.Split.AbortReason, fmt.Sprintf("the replica on node %d needs over", s.other.ID))
		s.RunFor(time.Second)
		s.requireWritesWithin(500 * time.Millisecond)
	}, withBulkTables)
}

func TestCutoverDoesNotWaitForFollowerThatAppliesNothing(t *testing.T) {
	runScenario(t, func(s *scenario) {
		defer s.other.Stall("apply.before")()
		defer s.startBulkWrites(s.leader)()
		s.RunFor(12 * time.Second)
		s.completeSplit()
		s.requireWritePause(maxWritePause)
	}, withBulkTables)
}

// At the follower's rate, the large put takes over 5 s.
func TestLargePutDoesNotStopWritesWhileCutoverAwaitsFollower(t *testing.T) {
	runScenario(t, func(s *scenario) {
		defer s.delayFlushes(s.other, 900*time.Millisecond)()
		stop := s.startBulkWrites(s.leader)
		s.RunFor(3 * time.Second)
		stop()
		s.Split(splitKey, pb.Cut_CUT_LINK)
		s.RunFor(2 * time.Second)
		s.executeThrough(s.leader, NewPut("large#", strings.Repeat("x", 1<<20)))
		s.Zero(s.failpointCounts[s.leader]["cutover.record.before"])
		s.requireWritesWithin(promisedWritePause)
	}, withBulkTables)
}

// The backlog exceeds the follower's memory for unapplied entries, and its flush lasts longer than the promised pause.
func TestFollowerWithFullBacklogMemoryStillCompletesMajority(t *testing.T) {
	const poolBytes = 512 << 10
	runScenarios(t, nameVariants("from the log", "from a snapshot"), func(s *scenario, variant string) {
		release := s.other.Stall("flush.write.before")
		stop := s.startBulkWrites(s.leader)
		s.RunFor(1500 * time.Millisecond)
		stop()
		s.follower.Kill()
		for index := range 3 {
			s.RunFor(time.Second)
			start := s.Elapsed()
			s.executeThrough(s.leader, NewPut(rightKey, fmt.Sprint(index)))
			s.Less(s.Elapsed()-start, time.Second)
		}
		s.follower.Start()
		if variant == "from a snapshot" {
			s.Network.Isolate(s.other)
			s.fillSegments(512 << 10)
			s.waitForTruncation(s.other)
			s.Network.Heal()
			s.RunFor(time.Second)
		}
		release()
		s.RunFor(2 * time.Second)
		s.transferLeader(s.parentID, s.other)
		s.requireValue(rightKey, "2")
		s.Equal(variant == "from a snapshot", s.countSnapshots(s.other) > 0)
	}, withShortLog, withNodeOptions(func(o *node.Options) { o.Storage.TableBytes = 128 << 10 }),
		withBudget(func(b *budget.Budget) { b.UnappliedEntries = budget.NewPool(poolBytes) }))
}

func TestFollowerLogsNoBacklogThatItsDiskCouldNotFlush(t *testing.T) {
	const poolBytes, spareBytes = 256 << 10, 1 << 20
	runScenario(t, func(s *scenario) {
		release := s.other.Stall("flush.write.before")
		restoreDisk := s.other.FillDisk(smallReserveBytes + spareBytes)
		stop := s.startBulkWrites(s.leader)
		s.RunFor(4 * time.Second)
		stop()
		usage, err := s.other.Disk.GetDiskUsage("")
		s.NoError(err)
		s.Greater(usage.AvailBytes, uint64(smallReserveBytes))
		release()
		restoreDisk()
	}, withNodeOptions(withSmallReserve), withNodeOptions(func(o *node.Options) { o.Storage.TableBytes = 128 << 10 }),
		withBudget(func(b *budget.Budget) { b.UnappliedEntries = budget.NewPool(poolBytes) }))
}

// The pool has room for all that Raft hands over. The backlog waits in the log, or in large memory tables.
func TestFollowerWithAmpleMemoryLogsNoBacklogThatItsDiskCouldNotFlush(t *testing.T) {
	for name, limits := range map[string]struct{ tableBytes, reserveBytes, freeBytes int64 }{
		"unapplied": {128 << 10, 1 << 20, 22 << 20},
		"unflushed": {64 << 20, 4 << 20, 10 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				release, restoreDisk := s.other.Stall("flush.write.before"), s.other.FillDisk(limits.freeBytes)
				for range limits.freeBytes >> 19 {
					s.executeThrough(s.leader, NewPut("large#", strings.Repeat("x", 512<<10)))
					s.RunFor(50 * time.Millisecond)
				}
				usage, err := s.other.Disk.GetDiskUsage("")
				s.NoError(err)
				s.Greater(usage.AvailBytes, uint64(limits.reserveBytes))
				release()
				restoreDisk()
			}, withNodeOptions(func(o *node.Options) {
				o.Storage.TableBytes, o.Config.DiskReserveBytes = limits.tableBytes, limits.reserveBytes
			}),
				withBudget(func(b *budget.Budget) { b.UnappliedEntries = budget.NewPool(1 << 30) }))
		})
	}
}

// measurePauseBesideLaggingFollower returns how long a write takes once the majority needs s.other, after 4 s of bulk writes.
func (s *scenario) measurePauseBesideLaggingFollower() time.Duration {
	stop := s.startBulkWrites(s.leader)
	s.RunFor(4 * time.Second)
	stop()
	s.follower.Kill()
	start := s.Elapsed()
	s.executeThrough(s.leader, NewPut(rightKey, "1"))
	return s.Elapsed() - start
}

// Each sync takes at most one segment, so the follower's log grows at about half of the load.
func TestKnownBugNeededFollowerWithOverloadedDiskPausesWrites(t *testing.T) {
	s := newScenario(t, 1, nil)
	s.other.SlowDown(Slowdown{LogSyncDelay: 600 * time.Millisecond})
	pause := s.measurePauseBesideLaggingFollower()
	knownbugs.ExpectFailure(t, "LOAD-51", pause > promisedWritePause, fmt.Sprintf("a write took %v", pause))
}

func TestKnownBugNeededFollowerWithoutSpaceForItsBacklogPausesWrites(t *testing.T) {
	s := newScenario(t, 1, []scenarioOption{
		withNodeOptions(withSmallReserve), withNodeOptions(func(o *node.Options) { o.Storage.TableBytes = 128 << 10 }),
		withBudget(func(b *budget.Budget) { b.UnappliedEntries = budget.NewPool(256 << 10) }),
	})
	s.delayFlushes(s.other, 300*time.Millisecond)
	s.other.FillDisk(smallReserveBytes + 1<<20)
	pause := s.measurePauseBesideLaggingFollower()
	knownbugs.ExpectFailure(t, "LOAD-51", pause > promisedWritePause, fmt.Sprintf("a write took %v", pause))
}
