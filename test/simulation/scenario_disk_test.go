package simulation

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

const bufferCapBytes = 256 << 10

var withBufferCap = withNodeOptions(func(options *node.Options) { options.Config.SplitBufferDiskBytes = bufferCapBytes })

// putRows writes rowCount rows of 1 KiB that do not compress, to both sides of splitKey.
func (s *scenario) putRows(rowCount int) {
	for range rowCount {
		value := make([]byte, 1<<10)
		for index := range value {
			value[index] = byte(s.Rand().Uint32())
		}
		s.put(fmt.Sprint(formatPartition(s.Rand().IntN(partitionCount)), "row", s.Rand().Uint32()), string(value))
	}
}

// beginSlowCopy returns once every replica has fixed the rows that it will copy.
func (s *scenario) beginSlowCopy(bytesPerSecond uint64) *pb.Split {
	command := s.NewSplitCommand(splitKey, pb.Cut_CUT_COPY)
	command.GetSplit().CopyBytesPerSecond = bytesPerSecond
	result, err := s.ExecuteCommand(command)
	s.NoError(err)
	for _, m := range []*Machine{s.leader, s.follower, s.other} {
		s.waitForFailpoint(m, "checkpoint.after")
	}
	return result.Split.Split
}

func TestChildrenReceiveEveryBufferedRun(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putRows(32)
		split := s.beginSlowCopy(8 << 10)
		s.putRows(100)
		s.Zero(s.failpointCounts[s.leader]["replay.ingest.before"])
		s.GreaterOrEqual(s.failpointCounts[s.leader]["run.link.after"], 8)
		for _, m := range s.Machines {
			s.requireVerified(m, split)
			s.Zero(s.failpointCounts[m]["excise.before"], "the children came from a link cut, not from the buffer")
		}
	})
}

func TestFullBufferSlowsAdmissionAndThenAbortsSplit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putRows(32)
		split := s.beginSlowCopy(256)
		var peakPressure float64
		for rowCount := 0; !isAborted(s.getLeaderStatus(s.leader, s.parentID)); rowCount++ {
			s.Less(rowCount, 2*bufferCapBytes>>10, "the buffer outgrew its cap")
			s.putRows(1)
			s.RunFor(50 * time.Millisecond)
			for _, progress := range s.getLeaderStatus(s.leader, s.parentID).SplitProgress {
				s.Equal(progress.BufferDiskBytes > bufferCapBytes/2, progress.Pressure > 0, "%v", progress)
				peakPressure = max(peakPressure, progress.Pressure)
			}
		}
		s.Greater(peakPressure, 0.5)
		s.Contains(s.getLeaderStatus(s.leader, s.parentID).Split.AbortReason, "disk cap")
		for _, m := range s.Machines {
			s.Less(m.Node().Stats().Counters.PeakBufferDiskBytes.Load(), int64(bufferCapBytes*9/8))
			s.Less(m.Node().Stats().Counters.PeakBufferMemoryBytes.Load(), int64(bufferCapBytes))
		}
		s.waitForSuccess("the staging files are deleted", s.checkFiles)
		s.requireWritePause(maxWritePause)
		s.NotEqual(split.Id, s.completeSplit().Id)
	}, withBufferCap)
}

func TestLoneSlowFollowerDropsStagingAndHoldsNobodyBack(t *testing.T) {
	runScenario(t, func(s *scenario) {
		releaseDisk := s.other.Stall("checkpoint.before")
		split, release := s.beginHeldSplit()
		isDropped := matchReport(pb.SplitPhase_SPLIT_PHASE_DROPPED)
		for rowCount := 0; s.findPacket(isDropped) == nil; rowCount += 8 {
			s.Less(rowCount, 2*bufferCapBytes>>10, "the buffer outgrew its cap")
			s.putRows(8)
		}
		s.Equal(s.other, s.findPacket(isDropped).From)
		start := s.Elapsed()
		release()
		s.waitForChildren(split, s.leader, s.follower)
		s.Less(s.Elapsed()-start, time.Second)
		s.requireWritePause(500 * time.Millisecond)

		releaseDisk()
		s.requireVerified(s.other, split)
	}, withBufferCap)
}

func TestCopyCutResumesFromLastFinishedFile(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putRows(64)
		readyReports := s.Network.Drop(matchReport(pb.SplitPhase_SPLIT_PHASE_READY))
		split := s.beginSlowCopy(16 << 10)
		s.putRows(16)
		for _, fileCount := range []int{5, 10} {
			s.WaitUntil("the copy is under way", func() bool { return s.failpointCounts[s.other]["copy.file.after"] >= fileCount })
			reboot(s.other)
			s.other.Start()
		}
		for _, m := range []*Machine{s.follower, s.other} {
			s.waitForPacket(m.Name+" is ready", matchReport(pb.SplitPhase_SPLIT_PHASE_READY).from(m))
		}
		s.Equal(1, s.failpointCounts[s.other]["checkpoint.before"])
		const fileRecorded = "staging.manifest.before"
		s.LessOrEqual(s.failpointCounts[s.other][fileRecorded], s.failpointCounts[s.follower][fileRecorded]+2,
			"each crash may repeat one file")
		readyReports.Release()
		s.requireVerified(s.other, split)
		s.Zero(s.failpointCounts[s.other]["excise.before"])
	})
}

func TestFullDisksRefuseWritesAbortSplitAndRecover(t *testing.T) {
	const reserveBytes = 64 << 20
	runScenario(t, func(s *scenario) {
		s.prepareSplit()
		var releases []func()
		for _, m := range s.Machines {
			releases = append(releases, m.FillDisk(reserveBytes/2))
		}
		s.Contains(s.waitForStatus(s.parentID, "the split aborts", isAborted).Split.AbortReason, "disk is full")
		refusal := s.waitForResponse(s.sendOnce(s.follower, NewPut(leftKey, "1")))
		s.Equal(pb.Failure_REASON_DISK_FULL, refusal.Failure.GetReason())
		_, err := s.ExecuteCommand(s.NewSplitCommand(splitKey, pb.Cut_CUT_LINK))
		s.ErrorContains(err, "bytes of disk")
		s.RunFor(20 * time.Second)
		s.requireValue(leftKey, "0")

		for _, release := range releases {
			release()
		}
		s.RunFor(time.Second)
		s.executeOnce(s.follower, NewPut(leftKey, "2"))
	}, withNodeOptions(func(options *node.Options) { options.Config.DiskReserveBytes = reserveBytes }))
}

func TestShardServesWhileOneDiskHasNoSpace(t *testing.T) {
	runScenarios(t, map[string]bool{"leader": true, "follower": false}, func(s *scenario, isLeader bool) {
		full := s.follower
		if isLeader {
			full = s.leader
		}
		s.StartWorkload()
		s.RunFor(time.Second)
		release := full.FillDisk(0)
		s.RunFor(8 * time.Second)
		s.Nil(s.getLeaderStatus(full, s.parentID))
		s.executeOnce(s.other, NewPut(leftKey, "1"))
		split := s.completeSplit()
		s.executeThrough(s.other, NewPut(rightKey, "1"))
		s.Zero(s.failpointCounts[full]["cutover.record.before"])
		release()
		s.waitForLeader(split.RightId, s.Machines...)
	})
}

func TestFullLeaderTransfersLeadershipWithAControlEntryUnapplied(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		s.RunFor(6 * time.Second) // a new leader keeps its term on a full disk
		s.leader.SendCommand(&peerpb.Command{ShardId: s.parentID, Action: &peerpb.Command_ChecksumId{ChecksumId: 1 << 62}},
			func(*peerpb.CommandResult) {})
		release := s.leader.FillDisk(0)
		s.RunFor(promisedWritePause)
		s.Nil(s.getLeaderStatus(s.leader, s.parentID))
		s.executeOnce(s.other, NewPut(leftKey, "1"))
		release()
	})
}

func TestFailedFsyncStopsNodeBeforeItAcknowledges(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.RunFor(500 * time.Millisecond) // lazy syncs end
		s.Network.Isolate(s.other)
		s.follower.FailSync(1)
		s.forgetPackets()
		write := s.sendOnce(s.leader, NewPut(leftKey, "1"))
		s.WaitUntil("follower stops", func() bool { return !s.follower.IsRunning() })
		s.NotNil(s.findPacket(matchShards(s.parentID).and(hasEntries).to(s.follower)))
		s.requireUndecided(write, restartDelay/2)
		s.Nil(s.findPacket(matchShards(s.parentID).ofType(raftpb.MsgAppResp).from(s.follower)))
		s.retryInDoubt(write)
	})
}

// corruptMarker inverts the first byte of each occurrence of marker in the files of directory.
func (s *scenario) corruptMarker(m *Machine, directory, marker string) {
	names, err := m.Disk.List(directory)
	s.NoError(err)
	count := 0
	for _, name := range names {
		data, err := diskio.ReadFile(m.Disk, path.Join(directory, name))
		s.NoError(err)
		if offset := strings.Index(string(data), marker); offset >= 0 {
			s.NoError(m.Disk.CorruptByte(path.Join(directory, name), int64(offset)))
			count++
		}
	}
	s.NotZero(count, "no file of %s holds %q", directory, marker)
}

func TestTornLogTailIsRepaired(t *testing.T) {
	runScenarios(t, map[string]bool{"before the sync": false, "after the acknowledgement": true}, func(s *scenario, isAcknowledged bool) {
		const value = "a value in the last batch"
		s.RunFor(500 * time.Millisecond) // lazy syncs end
		lastEntry := s.openLogCopy(s.follower).Group(ids.ShardID(s.parentID)).LastEntry()
		s.forgetPackets()
		write := s.sendOnce(s.leader, NewPut(leftKey, value))
		if isAcknowledged {
			s.waitForPacket("follower acknowledges", matchShards(s.parentID).ofType(raftpb.MsgAppResp).from(s.follower))
			s.follower.Kill()
		} else {
			s.crashAt(s.follower, "raftlog.before-sync", (*Machine).Kill)
		}
		s.corruptMarker(s.follower, scenarioLayout.Log(), value)
		s.Equal(lastEntry, s.openLogCopy(s.follower).Group(ids.ShardID(s.parentID)).LastEntry())

		s.follower.Start()
		s.waitForResponse(write)
		s.transferLeader(s.parentID, s.follower)
		s.requireValue(leftKey, value)
		// The rollback detector tells a lost acknowledgement from a batch that was never synced.
		s.Equal(isAcknowledged, s.findPacket(func(p *Packet) bool { return p.Message.Replica.RecoveryQuery != nil }) != nil)
	})
}

func TestCorruptStoreIsNeverServedAndIsRebuiltFromPeers(t *testing.T) {
	runScenarios(t, map[string]bool{"found by a read": false, "found at start-up": true}, func(s *scenario, isFileDeleted bool) {
		const value = "qzjx7Kp2Wm9Rv4Ld"
		s.put(leftKey, value)
		s.putRows(32)
		s.RunFor(200 * time.Millisecond)
		s.follower.Kill() // empties its caches
		damaged := s.listStores(s.follower, s.parentID)[0]
		if isFileDeleted {
			names, err := s.follower.Disk.List(damaged)
			s.NoError(err)
			for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") }) {
				s.NoError(s.follower.Disk.Remove(path.Join(damaged, name)))
			}
		} else {
			s.corruptMarker(s.follower, damaged, value)
		}
		snapshots := s.Network.Drop(isSnapshot)
		s.follower.Start()
		if !isFileDeleted {
			s.transferLeader(s.parentID, s.follower)
		}
		s.requireValue(leftKey, value)
		s.waitForInterception(snapshots)
		s.Contains(s.findUnavailableReason(s.follower, s.parentID), "corrupt")
		s.Equal(statepb.Catalog_STATE_DAMAGED, s.readCatalogState(s.follower, s.parentID))

		snapshots.Release()
		s.waitForFailpoint(s.follower, "snapshot.install.after")
		s.transferLeader(s.parentID, s.follower)
		s.requireValue(leftKey, value)
		s.NotContains(s.listStores(s.follower, s.parentID), damaged)
	})
}

// countRows returns the number of rows that the parent stores, expired or not.
func (s *scenario) countRows() uint64 {
	checksumID := s.Rand().Uint64() | 1<<63
	s.executeCommandThrough(s.leader, &peerpb.Command{
		ShardId: s.parentID, Action: &peerpb.Command_ChecksumId{ChecksumId: checksumID},
	})
	s.WaitUntil("the checksum ends", func() bool { return s.follower.Node().GetVerification(checksumID).GetFinished() })
	return s.follower.Node().GetVerification(checksumID).RowCount
}

func TestExpiredRowsOfIdleShardArePurged(t *testing.T) {
	const holdCount, sweepInterval = 40, time.Minute
	runScenario(t, func(s *scenario) {
		for index := range holdCount {
			s.executeOnce(s.leader, newPutIfAbsent(formatPartition(index)+"expired", "held", time.Second))
		}
		s.executeOnce(s.leader, newPutIfAbsent(seatKey, "held", time.Hour))
		s.RunFor(2 * time.Second)
		rowCount := s.countRows()
		s.RunFor(3 * sweepInterval)
		s.Equal(rowCount-holdCount, s.countRows())
		s.requireValue(seatKey, "held")
	}, withNodeOptions(func(options *node.Options) { options.Config.SweepInterval = sweepInterval }))
}

// Pacing starts at hundreds of MiB/s, so the test needs large values and a pressure near its maximum.
func TestOnlyPressureOfMajoritySlowsAdmission(t *testing.T) {
	runScenarios(t, map[string]int{"one follower": 1, "both followers": 2}, func(s *scenario, slowCount int) {
		split, _ := s.prepareSplit()
		slow := []*Machine{s.follower, s.other}[:slowCount]
		s.Network.Drop(matchShards(s.parentID).from(slow...).and(func(p *Packet) bool {
			return p.Message.Replica.GetSplitReport() != nil
		}))
		isStopped := false
		s.repeat(50*time.Millisecond, &isStopped, func() {
			for _, m := range slow {
				progress := &pb.SplitProgress{Phase: pb.SplitPhase_SPLIT_PHASE_REPLAY, Pressure: 0.8}
				s.injectReplicaMessage(m, s.leader, &peerpb.ReplicaMessage{
					ShardId: s.parentID, SplitReport: &peerpb.SplitReport{SplitId: split.Id, Progress: progress},
				})
			}
		})
		s.RunFor(200 * time.Millisecond)
		start := s.Elapsed()
		for range 6 {
			s.executeOnce(s.leader, NewPut(leftKey, string(make([]byte, 1<<20))))
		}
		isStopped = true
		s.Equal(slowCount == 2, s.Elapsed()-start > time.Second, "6 MiB took %v", s.Elapsed()-start)
		s.put(leftKey, "1")
	})
}

func TestPacingDelayEndsWithStoragePressure(t *testing.T) {
	runScenario(t, func(s *scenario) {
		release := s.leader.Stall("flush.ingest.before")
		for s.leader.Node().GetLoad().StoragePressure < 0.98 {
			s.executeOnce(s.leader, NewPut(fmt.Sprint(leftKey, s.Rand().Uint32()), "1"))
			s.RunFor(5 * time.Millisecond) // the write applies
		}
		s.Less(s.leader.Node().GetLoad().StoragePressure, 1.0)
		s.executeOnce(s.leader, NewPut(leftKey, string(make([]byte, 4<<10))))
		release()
		s.WaitUntil("the flushes end", func() bool { return s.leader.Node().GetLoad().StoragePressure == 0 })
		start := s.Elapsed()
		s.executeOnce(s.leader, NewPut(leftKey, "2"))
		s.Less(s.Elapsed()-start, 200*time.Millisecond)
	}, withNodeOptions(func(options *node.Options) { options.Storage.TableBytes = 32 << 10 }))
}
