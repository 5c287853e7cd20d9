package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/replica"
	"github.com/finchline/splitkv/internal/shard/statemachine"
	"github.com/finchline/splitkv/internal/storage/catalog"
	"github.com/finchline/splitkv/internal/storage/storagetest"
	"github.com/finchline/splitkv/test/knownbugs"
)

// addRetryResults leaves the results of 1,000 clients in the parent.
func (s *scenario) addRetryResults() {
	for index := range 1000 {
		if write := s.sendOnce(s.leader, NewIncrement(formatPartition(index%partitionCount)+"count")); index%4 == 3 {
			s.Equal(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(write).Outcome)
		}
	}
}

// splitWithRetryResults returns a split whose children inherit the results of addRetryResults.
func (s *scenario) splitWithRetryResults() *pb.Split {
	s.addRetryResults()
	split := s.completeSplit()
	s.RunFor(replica.MaintenanceInterval)
	return split
}

func (s *scenario) measureStoredRetryResults(shardID uint64) int {
	engine := storagetest.NewNode(1, s.follower.Disk.Clone()).Engine
	defer engine.Close()
	store, err := engine.Open(scenarioLayout.Store(catalog.NameStore(ids.ShardID(shardID), 0)))
	s.NoError(err)
	defer store.CloseUnused()
	state, err := statemachine.LoadState(store)
	s.NoError(err)
	return len(state.Retries.Encode())
}

func TestIdleChildDropsExpiredRetryResultsFromItsStore(t *testing.T) {
	runScenario(t, func(s *scenario) {
		child := s.splitWithRetryResults().RightId
		s.Greater(s.measureStoredRetryResults(child), 4<<10)
		s.RunFor(requestTimeout + 3*replica.MaintenanceInterval)
		s.Less(s.measureStoredRetryResults(child), 1<<10)
	})
}

// withRetryCopies makes each child of a split store its own copy of the retry results.
func withRetryCopies(o *Options) { o.InitialVersion = ids.ClusterVersion(ids.FeatureStateParts) - 1 }

// freeBytesBelowCopies covers the estimated copies of addRetryResults for 2 children, but not for 16.
const freeBytesBelowCopies = smallReserveBytes + 2<<20

func TestLeaderRefusesSplitWhoseRetryResultsDoNotFit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.addRetryResults()
		defer s.leader.FillDisk(freeBytesBelowCopies)()
		s.RunFor(500 * time.Millisecond)
		_, err := s.ExecuteCommand(s.newPartsCommand(16, pb.Cut_CUT_LINK))
		s.ErrorContains(err, "retry results")
		s.completeSplit()
	}, withRetryCopies, withNodeOptions(withSmallReserve))
}

func TestSplitAbortsIfRetryResultsDoNotFitOnAMajority(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.addRetryResults()
		defer s.follower.FillDisk(freeBytesBelowCopies)()
		defer s.other.FillDisk(freeBytesBelowCopies)()
		s.RunFor(500 * time.Millisecond)
		s.beginSplitInto(16, pb.Cut_CUT_LINK)
		s.RunFor(2 * time.Second)
		s.Zero(s.failpointCounts[s.leader]["cutover.record.before"])
		s.Contains(s.getLeaderStatus(s.leader, s.parentID).Split.AbortReason, "retry results")
	}, withRetryCopies, withNodeOptions(withSmallReserve))
}

func TestFullFollowerDoesNotReportItsDroppedStagingAsReady(t *testing.T) {
	runScenario(t, func(s *scenario) {
		_, releaseSplit := s.prepareSplit()
		defer releaseSplit()
		dropped := s.Network.Hold(matchReport(pb.SplitPhase_SPLIT_PHASE_DROPPED))
		defer dropped.Release()
		defer s.follower.FillDisk(fullDiskBytes)()
		s.suspendTask(s.follower, "staging.remove.before", func() {})()
		s.RunFor(replica.TickInterval / 10)
		s.NotEmpty(dropped.Packets)
	}, withUniformDisks)
}

func TestSplitCountsRetryResultsOfUnflushedChildren(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.addRetryResults()
		resumeFlushes := s.leader.Stall("child.first-flush.before")
		split := s.beginSplitInto(16, pb.Cut_CUT_LINK)
		s.waitForChildren(split)
		command := s.NewSplitCommand("z", pb.Cut_CUT_LINK)
		s.transferLeader(command.ShardId, s.leader)
		defer s.leader.FillDisk(freeBytesBelowCopies)()
		s.RunFor(500 * time.Millisecond)
		_, err := s.ExecuteCommand(command)
		s.ErrorContains(err, "other splits")

		resumeFlushes()
		s.waitForParentDeletion(s.leader)
		s.leader.FillDisk(freeBytesBelowCopies)
		s.RunFor(500 * time.Millisecond)
		s.waitForChildren(s.Split("z", pb.Cut_CUT_LINK))
	}, withRetryCopies, withNodeOptions(withSmallReserve))
}

func TestSplitCountsUnwrittenCopyOfAnotherSplit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		for index := range largeRowCount / 2 {
			for _, key := range []string{leftKey, rightKey} {
				s.put(fmt.Sprint(key, index), strings.Repeat("x", largeRowBytes))
			}
		}
		split := s.completeSplit()
		s.transferLeader(split.LeftId, s.leader)
		s.transferLeader(split.RightId, s.leader)
		s.RunFor(15 * time.Second) // an idle replica flushes
		// Each follower has space for one copy of 2 MiB, and the leader for both.
		defer s.follower.FillDisk(smallReserveBytes + 3<<20)()
		defer s.other.FillDisk(smallReserveBytes + 3<<20)()
		beginCopy := func(key string) *pb.Split {
			command := s.NewSplitCommand(key, pb.Cut_CUT_COPY)
			command.GetSplit().CopyBytesPerSecond = 1
			s.executeCommandThrough(s.leader, command)
			s.RunFor(3 * time.Second)
			return s.getLeaderStatus(s.leader, command.ShardId).Split
		}
		first := beginCopy("a")
		s.Contains(beginCopy("z").AbortReason, "other splits")
		s.Equal(pb.Split_STATE_RUNNING, s.getLeaderStatus(s.leader, split.LeftId).Split.State)

		abortSplit := func(shardID, splitID uint64) {
			s.executeCommandThrough(s.leader, &peerpb.Command{ShardId: shardID, Action: &peerpb.Command_AbortSplitId{AbortSplitId: splitID}})
		}
		abortSplit(split.LeftId, first.Id)
		second := beginCopy("z")
		s.Equal(pb.Split_STATE_RUNNING, second.State)
		abortSplit(split.RightId, second.Id)

		// The aborted split's reservation does not return with its shard's next split.
		third := beginCopy("a")
		reports := s.Network.Hold(matchReport(pb.SplitPhase_SPLIT_PHASE_READY))
		linked := s.Split("z", pb.Cut_CUT_LINK)
		s.RunFor(time.Second)
		reports.Release()
		s.waitForChildren(linked)
		s.Empty(s.getLeaderStatus(s.leader, split.LeftId).Split.AbortReason)
		abortSplit(split.LeftId, third.Id)
	}, withNodeOptions(withSmallReserve))
}

func TestAutomaticSplitAddsChildrenOnlyIfTheyFit(t *testing.T) {
	runScenarios(t, map[string]bool{"space for two": true, "spare space": false}, func(s *scenario, isShort bool) {
		s.addRetryResults()
		for range 1500 { // A hot partition gets a child of its own.
			s.put(leftKey, "1")
		}
		if isShort {
			defer s.leader.FillDisk(smallReserveBytes + 1300<<10)()
		}
		s.RunFor(300 * time.Millisecond)
		s.executeCommandThrough(s.leader, &peerpb.Command{
			ShardId: s.parentID, Action: &peerpb.Command_AutomaticSplitPartCount{AutomaticSplitPartCount: 2},
		})
		s.RunFor(2 * time.Second)
		childCount := s.failpointCounts[s.other]["child.first-flush.after"]
		s.GreaterOrEqual(childCount, 2)
		s.Equal(isShort, childCount == 2, "%d children", childCount)
	}, withRetryCopies, withNodeOptions(withSmallReserve), func(o *Options) { o.Automation = true })
}

func TestSplitLeavesTheReserveOfAMinority(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.addRetryResults()
		defer s.follower.FillDisk(smallReserveBytes + 512<<10)()
		s.RunFor(500 * time.Millisecond)
		s.beginSplitInto(16, pb.Cut_CUT_LINK)
		s.RunFor(3 * time.Second)
		s.Equal(16, s.failpointCounts[s.follower]["child.first-flush.after"])
		usage, err := s.follower.Disk.GetDiskUsage("")
		s.NoError(err)
		s.GreaterOrEqual(usage.AvailBytes, uint64(smallReserveBytes))
	}, withNodeOptions(withSmallReserve))
}

func TestSplitNeedsSpaceForOneCopyOfItsRetryResults(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.addRetryResults()
		defer s.leader.FillDisk(freeBytesBelowOneCopy)()
		s.RunFor(500 * time.Millisecond)
		_, err := s.ExecuteCommand(s.newPartsCommand(16, pb.Cut_CUT_LINK))
		s.ErrorContains(err, "retry results")
		s.leader.FillDisk(freeBytesBelowCopies)
		s.RunFor(500 * time.Millisecond)
		s.waitForChildren(s.beginSplitInto(16, pb.Cut_CUT_LINK))
	}, withNodeOptions(withSmallReserve))
}

func TestChildReplaysSharedRetryResultAfterPowerLoss(t *testing.T) {
	runScenarios(t, eachCut, func(s *scenario, cut pb.Cut) {
		write := s.sendOnce(s.leader, NewIncrement(rightKey+"count"))
		first := s.waitForResponse(write)
		s.addRetryResults()
		s.waitForChildren(s.Split(splitKey, cut))
		s.waitForParentDeletion(s.Machines...)
		s.rebootAll()
		s.startAll()
		s.Equal(first.Version, s.retryInDoubt(write).Version)
	})
}

// freeBytesBelowOneCopy does not cover the estimate for one copy of addRetryResults.
const freeBytesBelowOneCopy = smallReserveBytes + 64<<10

func TestLeaderRefusesCopyCutWhoseRetryResultsDoNotFit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.addRetryResults()
		defer s.leader.FillDisk(freeBytesBelowCopies)()
		s.RunFor(500 * time.Millisecond)
		_, err := s.ExecuteCommand(s.newPartsCommand(16, pb.Cut_CUT_COPY))
		s.ErrorContains(err, "retry results")
		s.waitForChildren(s.beginSplitInto(2, pb.Cut_CUT_COPY))
	}, withNodeOptions(withSmallReserve))
}

func TestSplitWithSharedRetryResultsAbortsIfTheyDoNotFitOnAMajority(t *testing.T) {
	freeBytes := map[pb.Cut]int64{pb.Cut_CUT_LINK: freeBytesBelowOneCopy, pb.Cut_CUT_COPY: freeBytesBelowCopies}
	runScenarios(t, eachCut, func(s *scenario, cut pb.Cut) {
		s.addRetryResults()
		defer s.follower.FillDisk(freeBytes[cut])()
		defer s.other.FillDisk(freeBytes[cut])()
		s.RunFor(500 * time.Millisecond)
		s.beginSplitInto(16, cut)
		s.RunFor(2 * time.Second)
		s.Zero(s.failpointCounts[s.leader]["cutover.record.before"])
		s.Contains(s.getLeaderStatus(s.leader, s.parentID).Split.AbortReason, "retry results")
	}, withNodeOptions(withSmallReserve))
}

func TestSplitCountsSharedRetryResultsOfUnflushedChildren(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const freeBytesForOneCopy = smallReserveBytes + 320<<10
		s.addRetryResults()
		resumeFlushes := s.leader.Stall("child.first-flush.before")
		s.waitForChildren(s.beginSplitInto(16, pb.Cut_CUT_LINK))
		command := s.NewSplitCommand("z", pb.Cut_CUT_LINK)
		s.transferLeader(command.ShardId, s.leader)
		defer s.leader.FillDisk(freeBytesForOneCopy)()
		s.RunFor(500 * time.Millisecond)
		_, err := s.ExecuteCommand(command)
		s.ErrorContains(err, "other splits")

		resumeFlushes()
		s.waitForParentDeletion(s.leader)
		s.leader.FillDisk(freeBytesForOneCopy)
		s.RunFor(500 * time.Millisecond)
		s.waitForChildren(s.Split("z", pb.Cut_CUT_LINK))
	}, withNodeOptions(withSmallReserve))
}

func TestAutomaticSplitNeedsSpaceForOneCopyOfSharedRetryResults(t *testing.T) {
	runScenarios(t, map[string]bool{"space for none": false, "space for two": true}, func(s *scenario, hasSpace bool) {
		s.addRetryResults()
		for range 1500 { // A hot partition gets a child of its own.
			s.put(leftKey, "1")
		}
		freeBytes := int64(freeBytesBelowOneCopy)
		if hasSpace {
			freeBytes = smallReserveBytes + 1300<<10
		}
		defer s.leader.FillDisk(freeBytes)()
		s.RunFor(300 * time.Millisecond)
		_, err := s.ExecuteCommand(&peerpb.Command{
			ShardId: s.parentID, Action: &peerpb.Command_AutomaticSplitPartCount{AutomaticSplitPartCount: 2},
		})
		s.RunFor(2 * time.Second)
		if childCount := s.failpointCounts[s.other]["child.first-flush.after"]; hasSpace {
			s.NoError(err)
			s.Greater(childCount, 2)
		} else {
			s.ErrorContains(err, "retry results")
			s.Zero(childCount)
		}
	}, withNodeOptions(withSmallReserve), func(o *Options) { o.Automation = true })
}

func TestKnownBugChildrenFromSnapshotsEachStoreRetryResults(t *testing.T) {
	s := newScenario(t, 1, []scenarioOption{withShortRetireTimeout})
	const childCount = 16
	s.addRetryResults()
	s.other.Kill()
	measureWrittenBytes := func(m *Machine) uint64 { // A simulated deletion returns no space.
		usage, err := m.Disk.GetDiskUsage("")
		s.NoError(err)
		return usage.UsedBytes
	}
	otherBytes, followerBytes := measureWrittenBytes(s.other), measureWrittenBytes(s.follower)
	s.waitForChildren(s.beginSplitInto(childCount, pb.Cut_CUT_LINK), s.leader, s.follower)
	s.waitForParentDeletion(s.leader, s.follower)
	s.other.Start()
	s.WaitUntil("the children are installed", func() bool { return s.failpointCounts[s.other]["snapshot.install.after"] >= childCount })
	s.waitForParentDeletion(s.other)
	installedBytes, linkedBytes := measureWrittenBytes(s.other)-otherBytes, measureWrittenBytes(s.follower)-followerBytes
	knownbugs.ExpectFailure(t, "CRASH-2", installedBytes > 2*linkedBytes,
		fmt.Sprintf("%d children wrote %d bytes on a node that took snapshots, and %d on one that cut over", childCount, installedBytes, linkedBytes))
}
