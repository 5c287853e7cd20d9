package simulation

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/replica"
	"github.com/finchline/splitkv/internal/storage/catalog"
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

// With the default reserve, a full disk refuses writes as a leader, and an exhausted one also as a follower.
const fullDiskBytes, exhaustedDiskBytes = 400 << 20, 100 << 20

func newDelete(key string) *pb.Request {
	return newWrite(&pb.Mutation{Kind: pb.Mutation_KIND_DELETE, Key: []byte(key)})
}

// executeUnrecorded bypasses the history, which would add a counter to the write.
func (s *scenario) executeUnrecorded(request *pb.Request) {
	var response *pb.Response
	s.leader.Send(request, func(received *pb.Response) { response = received })
	s.WaitUntil("the request is answered", func() bool { return response != nil })
	s.Equal(pb.Outcome_OUTCOME_APPLIED, response.Outcome, "%v", response)
}

func TestExhaustedFollowerTakesDeletionsWithIdempotencyKeys(t *testing.T) {
	pointDelete := newDelete(rangeKeyPrefix + "seat")
	pointDelete.Txn.IdempotencyKey = []byte("release")
	runScenarios(t, map[string]*pb.Request{"key": pointDelete, "range": newRangeDelete("release")}, func(s *scenario, request *pb.Request) {
		s.executeUnrecorded(NewPut(rangeKeyPrefix+"seat", "sold"))
		s.RunFor(time.Second)
		release := s.follower.FillDisk(exhaustedDiskBytes)
		s.RunFor(2 * time.Second)
		s.executeUnrecorded(request.CloneVT())
		s.RunFor(time.Second)
		getLastEntry := func(m *Machine) ids.EntryID { return s.openLogCopy(m).Group(ids.ShardID(s.parentID)).LastEntry() }
		release()
		s.Equal(getLastEntry(s.leader), getLastEntry(s.follower))
	}, func(o *Options) { o.InitialVersion = ids.ClusterVersion3 })
}

func TestFullDisksSweepAndDeleteAfterARestart(t *testing.T) {
	runScenarios(t, map[string]int64{"full": fullDiskBytes, "exhausted": exhaustedDiskBytes}, func(s *scenario, freeBytes int64) {
		const holdCount = 40
		for index := range holdCount {
			s.executeOnce(s.leader, newPutIfAbsent(formatPartition(index)+"expired", "held", 15*time.Second))
		}
		s.executeUnrecorded(NewPut(seatKey, "sold"))
		rowCount := s.countRows()
		for _, m := range s.Machines {
			m.Kill()
			m.Start()
			defer m.FillDisk(freeBytes)()
		}
		s.RunFor(time.Minute)
		s.executeUnrecorded(newDelete(seatKey))
		s.Equal(rowCount-holdCount-1, s.countRows())
		s.Equal(pb.Failure_REASON_DISK_FULL, s.waitForResponse(s.sendOnce(s.leader, NewPut(leftKey, "1"))).Failure.GetReason())
	})
}

func TestExhaustedFollowersCommitTheWriteThatPrecedesADeletion(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.executeUnrecorded(NewPut(seatKey, "sold"))
		appends := s.Network.Drop(matchShards(s.parentID).and(hasEntries))
		write := s.sendOnce(s.leader, NewPut(leftKey, "1"))
		defer s.follower.FillDisk(exhaustedDiskBytes)()
		defer s.other.FillDisk(exhaustedDiskBytes)()
		s.RunFor(500 * time.Millisecond)
		appends.Release()
		s.Equal(pb.Failure_REASON_DISK_FULL, s.waitForResponse(s.sendOnce(s.leader, NewPut(rightKey, "1"))).Failure.GetReason())
		s.executeUnrecorded(newDelete(seatKey))
		s.Equal(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(write).Outcome)
	})
}

const smallReserveBytes, largeRowBytes, largeRowCount = 16 << 20, 128 << 10, 32

func withSmallReserve(options *node.Options) { options.Config.DiskReserveBytes = smallReserveBytes }

func (s *scenario) putLargeRows() {
	for index := range largeRowCount {
		s.put(fmt.Sprint("document", index, "#"), strings.Repeat("x", largeRowBytes))
	}
	s.RunFor(15 * time.Second) // an idle replica flushes
}

// exhaustFollower leaves the follower with freeBytes and largeRowCount rows, behind a put and the deletion of all but liveCount of them.
func (s *scenario) exhaustFollower(freeBytes int64, liveCount int) {
	s.putLargeRows()
	s.follower.FillDisk(freeBytes)
	s.RunFor(time.Second)
	s.put(leftKey, "1")
	for index := liveCount; index < largeRowCount; index++ {
		s.executeThrough(s.leader, newDelete(fmt.Sprint("document", index, "#")))
	}
}

// The follower could receive the whole backlog between two readings of its free space.
func TestCatchUpLeavesSpaceForTheLog(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const appendReserveBytes = smallReserveBytes * replica.AppendReserveShare
		appends := s.Network.Drop(matchShards(s.parentID).and(hasEntries).and(func(p *Packet) bool { return p.To == s.follower }))
		for index := range 2 * largeRowCount {
			s.put(fmt.Sprint("document", index, "#"), strings.Repeat("x", largeRowBytes))
		}
		defer s.follower.FillDisk(appendReserveBytes + largeRowBytes)()
		s.RunFor(time.Second)
		appends.Release()
		s.RunFor(3 * time.Second)
		usage, err := s.follower.Disk.GetDiskUsage("")
		s.NoError(err)
		s.Greater(usage.AvailBytes, uint64(appendReserveBytes/2))
	}, withNodeOptions(withSmallReserve))
}

func TestExhaustedFollowerTakesOnlyASmallerSnapshot(t *testing.T) {
	runScenarios(t, map[string]int{"smaller": 1, "as large": largeRowCount}, func(s *scenario, liveCount int) {
		oldStore := s.listStores(s.follower, s.parentID)[0]
		s.exhaustFollower(3<<20, liveCount)
		s.RunFor(30 * time.Second)
		stores := s.listStores(s.follower, s.parentID)
		s.Len(stores, 1)
		s.Equal(liveCount == largeRowCount, stores[0] == oldStore)
		s.Equal(statepb.Catalog_STATE_ACTIVE, s.readCatalogState(s.follower, s.parentID))
	}, withNodeOptions(withSmallReserve))
}

func TestStoreYieldsItsSpaceToASnapshotOnlyAfterOthersCommit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		oldStores := s.listStores(s.follower, s.parentID)
		replies := s.Network.Drop(func(p *Packet) bool { return p.Message.Replica.GetRecoveryReply().GetConfirmedLeader() })
		s.exhaustFollower(1<<20, largeRowCount/2)
		s.RunFor(40 * time.Second)
		s.waitForInterception(replies)
		s.Equal(oldStores, s.listStores(s.follower, s.parentID))

		replies.Release()
		s.WaitUntil("the store is deleted", func() bool { return len(s.listStores(s.follower, s.parentID)) == 0 })
		reboot(s.follower)
		s.follower.Start()
		s.follower.FillDisk(1<<20 + largeRowCount*largeRowBytes) // a simulated disk returns no space by itself
		s.waitForFailpoint(s.follower, "snapshot.install.after")
	}, withNodeOptions(withSmallReserve))
}

func TestCutThatFinishesAfterASnapshotIsDeleted(t *testing.T) {
	runScenario(t, func(s *scenario) {
		split := s.splitWithFailingCut()
		resumeInstall := s.suspendTask(s.follower, "snapshot.install.before", s.other.Kill)
		resumeCut := s.suspendTask(s.follower, "excise.after", func() { s.follower.Disk.OnAccess = nil })
		resumeInstall()
		s.waitForFailpoint(s.follower, "snapshot.install.after")
		s.Len(s.listStores(s.follower, split.RightId), 2)
		resumeCut()
		s.other.Start()
		s.waitForParentDeletion(s.follower)
		s.Len(s.listStores(s.follower, split.RightId), 1)
		s.other.Kill()
		s.put(rightKey, "1")
	})
}

func TestStartOnAFullDiskDeletesOrphansBeforeItOpensStores(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.put(leftKey, "1")
		s.follower.Kill()
		partialSnapshot := scenarioLayout.Store(catalog.NameStore(ids.ShardID(s.parentID), 1))
		s.NoError(s.follower.Disk.MkdirAll(partialSnapshot, 0o700))
		isFull := true
		s.follower.setAccessHook(func(operation, name string) error {
			isFull = isFull && (operation != "remove" || name != partialSnapshot)
			if isFull && operation == "create" && strings.HasPrefix(name, scenarioLayout.Stores()) {
				return syscall.ENOSPC
			}
			return nil
		})
		release := s.follower.FillDisk(8 << 20)
		s.follower.Start()
		s.RunFor(time.Second)
		s.True(s.follower.IsRunning())
		release()
		s.other.Kill()
		s.requireValue(leftKey, "1")
	})
}

func TestStartOnAFullDiskDeletesTheStagingManifestFirst(t *testing.T) {
	runScenario(t, func(s *scenario) {
		split, releaseSplit := s.prepareSplit()
		defer releaseSplit()
		manifestPath := scenarioLayout.Split(ids.SplitID(split.Id)) + "/manifest"
		hasManifest := func() bool {
			_, err := s.follower.Disk.Stat(manifestPath)
			return err == nil
		}
		s.WaitUntil("the follower has cut", hasManifest)
		s.follower.Kill()
		var hasRemovedStore, hadManifest bool
		s.follower.setAccessHook(func(operation, name string) error {
			if operation == "remove" && strings.HasPrefix(name, scenarioLayout.Stores()) && !hasRemovedStore {
				hasRemovedStore, hadManifest = true, hasManifest()
			}
			return nil
		})
		defer s.follower.FillDisk(8 << 20)()
		s.follower.Start()
		s.WaitUntil("a staged child is deleted", func() bool { return hasRemovedStore })
		s.False(hadManifest)
	})
}

func TestSharedFilesAreReclaimableOnlyIfEachSiblingNeedsASnapshot(t *testing.T) {
	keysByName := map[string][]string{"one child": {leftKey}, "both children": {leftKey, rightKey}}
	runScenarios(t, keysByName, func(s *scenario, writtenKeys []string) {
		for index := range largeRowCount / 2 {
			for _, key := range []string{leftKey, rightKey} {
				s.put(fmt.Sprint(key, index), strings.Repeat("x", largeRowBytes))
			}
		}
		s.executeCommandThrough(s.leader, s.newAbort(s.beginSlowCopy(1))) // flushes both children's rows to the same tables
		split := s.Split(splitKey, pb.Cut_CUT_LINK)
		s.waitForParentDeletion(s.Machines...)
		s.transferLeader(split.LeftId, s.leader)
		s.transferLeader(split.RightId, s.leader)
		defer s.follower.FillDisk(768 << 10)()
		s.RunFor(time.Second)
		for _, key := range writtenKeys {
			s.put(key, "1")
			for index := 4; index < largeRowCount/2; index++ {
				s.executeThrough(s.leader, newDelete(fmt.Sprint(key, index)))
			}
		}
		s.RunFor(40 * time.Second)
		expectedStoreCount := 2 - len(writtenKeys)
		s.Len(s.listStores(s.follower, split.LeftId), expectedStoreCount)
		s.Len(s.listStores(s.follower, split.RightId), expectedStoreCount)
	}, withNodeOptions(func(options *node.Options) {
		withSmallReserve(options)
		options.Storage.TableBytes = 16 << 20
	}))
}

func TestTablesOfAParentThatAwaitsPeersAreNotReclaimable(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putLargeRows()
		reports := s.keepParent()
		child := s.completeSplit().LeftId
		s.transferLeader(child, s.leader)
		s.RunFor(2 * time.Second) // the children flush
		defer s.follower.FillDisk(768 << 10)()
		s.RunFor(time.Second)
		s.put(leftKey, "1")
		for index := range largeRowCount / 2 {
			s.executeThrough(s.leader, newDelete(fmt.Sprint("document", index, "#")))
		}
		s.RunFor(40 * time.Second)
		s.Len(s.listStores(s.follower, s.parentID), 1)
		s.Equal(statepb.Catalog_STATE_ACTIVE, s.readCatalogState(s.follower, child))
		reports.Release()
		s.WaitUntil("the store is deleted", func() bool { return len(s.listStores(s.follower, child)) == 0 })
	}, withNodeOptions(withSmallReserve), withNodeOptions(func(options *node.Options) { options.Config.RetireTimeout = 5 * time.Minute }))
}

// freeBytesBelowSnapshot is half of the rows of putLargeRows. With withTinyReserve, a node keeps its captures there.
const freeBytesBelowSnapshot = largeRowCount * largeRowBytes / 2

var withTinyReserve = withNodeOptions(func(options *node.Options) { options.Config.DiskReserveBytes = 512 << 10 })

// holdOfferThatDoesNotFit returns once the follower needs a snapshot, and has measured freeBytesBelowSnapshot.
func (s *scenario) holdOfferThatDoesNotFit() (offers *Filter, releaseDisk func()) {
	s.killUntilSnapshotIsNeeded(s.follower)
	offers = s.Network.Hold(func(p *Packet) bool { return p.Message.Snapshot.GetOffer().GetShard().GetId() == s.parentID })
	s.follower.Start()
	releaseDisk = s.follower.FillDisk(freeBytesBelowSnapshot)
	s.waitForInterception(offers)
	s.RunFor(500 * time.Millisecond)
	return offers, releaseDisk
}

func TestOfferIsCheckedAgainstCurrentFreeSpace(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putLargeRows()
		offers, releaseDisk := s.holdOfferThatDoesNotFit()
		oldStore := s.listStores(s.follower, s.parentID)[0]
		releaseDisk()
		offers.Release()
		s.WaitUntil("the store is replaced", func() bool { return !slices.Contains(s.listStores(s.follower, s.parentID), oldStore) })
		s.Zero(s.failpointCounts[s.follower]["destroy.record.before"])
	}, withShortLog, withTinyReserve)
}

func TestTablesOfACaptureAreNotReclaimable(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putLargeRows()
		s.transferLeader(s.parentID, s.follower)
		var captured *pb.CaptureClusterResponse
		s.follower.Call(func(n *node.Node) {
			n.CaptureCluster(func(response *pb.CaptureClusterResponse, _ error) { captured = response })
		})
		s.WaitUntil("the capture is saved", func() bool { return captured != nil })
		s.transferLeader(s.parentID, s.leader)
		offers, releaseDisk := s.holdOfferThatDoesNotFit()
		defer releaseDisk()
		offers.Release()
		s.RunFor(5 * time.Second)
		s.Equal(statepb.Catalog_STATE_ACTIVE, s.readCatalogState(s.follower, s.parentID))

		_, err := s.follower.Node().Captures().Retain(captured.CaptureId, 0)
		s.NoError(err)
		s.WaitUntil("the store is deleted", func() bool { return len(s.listStores(s.follower, s.parentID)) == 0 })
	}, withShortLog, withTinyReserve)
}
