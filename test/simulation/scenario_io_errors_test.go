package simulation

import (
	"fmt"
	"path"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// injectErrors fails each access of machines whose operation and path match pattern, until any clearErrors is called or the process ends.
func (s *scenario) injectErrors(pattern string, err error, machines ...*Machine) (clearErrors func()) {
	expression, errorCount := regexp.MustCompile(pattern), 0
	for _, m := range machines {
		earlier := m.Disk.OnAccess
		m.Disk.OnAccess = func(operation, name string) error {
			if expression.MatchString(operation + " " + name) {
				errorCount++
				return err
			}
			if earlier != nil {
				return earlier(operation, name)
			}
			return nil
		}
	}
	return func() {
		s.NotZero(errorCount, "no access matched %q", pattern)
		for _, m := range machines {
			m.Disk.OnAccess = nil
		}
	}
}

func (s *scenario) requireAllReplicasAvailable() {
	for _, m := range s.Machines {
		s.Empty(m.Node().ListUnavailable())
		s.Zero(s.countSnapshots(m))
	}
}

func TestSplitAfterInterruptedStartKeepsEveryStore(t *testing.T) {
	runScenario(t, func(s *scenario) {
		for _, m := range s.Machines {
			m.Kill()
			directory := s.listStores(m, s.parentID)[0]
			m.Disk.OnAccess = func(operation, name string) error {
				if operation == "create" && path.Dir(name) == directory && path.Ext(name) == ".log" {
					m.Kill()
				}
				return nil
			}
			m.Start()
			s.False(m.IsRunning())
			m.Start()
			s.waitUntilHealthy()
		}
		s.completeSplit()
		s.waitForParentDeletion(s.Machines...)
		s.requireAllReplicasAvailable()
	})
}

func TestFailedFlushesOnAllNodesStopNoReplica(t *testing.T) {
	errnos := map[string]syscall.Errno{"EIO": syscall.EIO, "EACCES": syscall.EACCES, "ENOENT": syscall.ENOENT}
	runScenarios(t, errnos, func(s *scenario, errno syscall.Errno) {
		clearErrors := s.injectErrors("^create .*/ingest-", errno, s.Machines...)
		s.putRows(12)
		s.RunFor(time.Minute)
		s.requireAllReplicasAvailable()
		s.requireValue(leftKey, "0")
		clearErrors()
	})
}

func TestFailedCutsOnAllNodesAreRetriedUntilTheySucceed(t *testing.T) {
	runScenario(t, func(s *scenario) {
		split := s.killAllBeforeFirstFlushes()
		clearErrors := s.injectErrors(fmt.Sprintf("^mkdir .*/%d-0", split.RightId), syscall.EIO, s.Machines...)
		s.startAll()
		s.RunFor(10 * time.Second)
		s.requireAllReplicasAvailable()
		clearErrors()
		s.requireValue(rightKey, "1")
		s.waitForParentDeletion(s.Machines...)
		s.requireAllReplicasAvailable()
	})
}

// splitWithoutFirstFlushes returns pending children that have acknowledged a write each.
func (s *scenario) splitWithoutFirstFlushes() *pb.Split {
	for _, m := range s.Machines {
		m.Stall("child.first-flush.before")
	}
	split := s.completeSplit()
	s.put(leftKey, "1")
	s.put(rightKey, "1")
	s.RunFor(200 * time.Millisecond)
	return split
}

func (s *scenario) killAllBeforeFirstFlushes() *pb.Split {
	split := s.splitWithoutFirstFlushes()
	for _, m := range s.Machines {
		m.Kill()
		m.stalls = nil
	}
	return split
}

func TestFailedReadInChecksumIsNeitherDamageNorMismatch(t *testing.T) {
	runScenarios(t, map[string]syscall.Errno{"EIO": syscall.EIO, "ENOMEM": syscall.ENOMEM}, func(s *scenario, errno syscall.Errno) {
		for _, m := range s.Machines {
			m.Disk.OnAccess = func(operation, name string) error {
				if operation != "read" || path.Dir(name) != s.listStores(m, s.parentID)[0] {
					return nil
				}
				m.Disk.OnAccess = nil
				return errno
			}
		}
		const checksumID = 1 << 63
		s.executeCommandThrough(s.leader, &peerpb.Command{ShardId: s.parentID, Action: &peerpb.Command_ChecksumId{ChecksumId: checksumID}})
		s.RunFor(5 * time.Second)
		for _, m := range s.Machines {
			s.Contains(m.Node().GetVerification(checksumID).GetError(), errno.Error())
			s.Zero(m.Node().GetVerification(checksumID).Index, "an error with an index means that the replicas differ")
			s.Zero(s.failpointCounts[m]["destroy.record.before"])
		}
	})
}

// flushValue leaves value in the parent's files, and makes follower its leader, with empty caches.
func (s *scenario) flushValue(value string) {
	s.put(leftKey, value)
	s.putRows(32)
	s.RunFor(200 * time.Millisecond)
	s.follower.Kill()
	s.follower.Start()
	s.transferLeader(s.parentID, s.follower)
}

func TestLeaderWithUnreadableTableIsRebuilt(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.flushValue("1")
		s.injectErrors("^read "+s.listStores(s.follower, s.parentID)[0]+"/.*sst", syscall.EIO, s.follower)
		s.requireValue(leftKey, "1")
		s.waitForFailpoint(s.follower, "snapshot.install.after")
	})
}

func TestTableThatPebbleMishandlesIsRebuilt(t *testing.T) {
	runScenarios(t, map[string]func([]byte) []byte{
		"truncated":      func(data []byte) []byte { return data[:len(data)-1] },
		"footer version": func(data []byte) []byte { data[len(data)-12] ^= 1; return data },
	}, func(s *scenario, damageTable func([]byte) []byte) {
		s.follower.Kill()
		disk, directory := s.follower.Disk, s.listStores(s.follower, s.parentID)[0]
		names, err := disk.List(directory)
		s.NoError(err)
		for _, name := range names {
			if strings.HasSuffix(name, ".sst") {
				data, err := diskio.ReadFile(disk, path.Join(directory, name))
				s.NoError(err)
				s.NoError(diskio.WriteFile(disk, path.Join(directory, name), damageTable(data), vfs.WriteCategoryUnspecified))
			}
		}
		s.follower.Start()
		s.waitForFailpoint(s.follower, "snapshot.install.after")
	})
}

func TestDamageThatCopyCutFindsIsRepaired(t *testing.T) {
	runScenario(t, func(s *scenario) {
		for index := range 64 {
			s.put(fmt.Sprint(leftKey, index), fmt.Sprint(leftKey, " value ", index, strings.Repeat("x", 1<<10)))
		}
		s.executeCommandThrough(s.leader, s.newAbort(s.beginSlowCopy(1))) // flushes
		s.corruptMarker(s.follower, s.listStores(s.follower, s.parentID)[0], leftMarker)
		command := s.NewSplitCommand(splitKey, pb.Cut_CUT_COPY)
		command.GetSplit().Verify = false
		s.executeCommandThrough(s.leader, command)
		s.waitForFailpoint(s.follower, "snapshot.install.after")
	}, withLargeTables)
}

func TestLeaderThatCannotFlushHandsOver(t *testing.T) {
	runScenario(t, func(s *scenario) {
		clearErrors := s.injectErrors("^create "+s.listStores(s.leader, s.parentID)[0]+"/", syscall.ENOSPC, s.leader)
		s.putRows(12)
		s.RunFor(time.Second)
		s.Nil(s.getLeaderStatus(s.leader, s.parentID))
		s.Contains(s.leader.Node().GetLoad().UnhealthyReason, syscall.ENOSPC.Error())
		_, err := s.ExecuteCommand(&peerpb.Command{
			ShardId: s.parentID, Action: &peerpb.Command_TransferLeaderNodeId{TransferLeaderNodeId: uint64(s.leader.ID)},
		})
		s.ErrorContains(err, "failing")
		clearErrors()
		s.transferLeader(s.parentID, s.leader)
		s.Empty(s.leader.Node().GetLoad().UnhealthyReason)
	})
}
