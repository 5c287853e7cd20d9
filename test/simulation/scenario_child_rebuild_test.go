package simulation

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// A child that is damaged before its first flush returns in one of two ways, which
// run concurrently: its frozen parent is reinstated and rebuilds it, or a snapshot replaces it.

// rebuildSteps are the failpoints of the first way, in order.
var rebuildSteps = []string{
	"destroy.record.before", "destroy.record.after", "reinstate.before", "cutover.record.before",
	"staging.remove.before", "checkpoint.before", "checkpoint.after",
}

// failFirstFlush keeps the shard pending on machines, until clearErrors is called.
func (s *scenario) failFirstFlush(shardID uint64, machines ...*Machine) (clearErrors func()) {
	return s.injectErrors(fmt.Sprintf("^create .*/%d-0/ingest-", shardID), syscall.EIO, machines...)
}

// damagePendingChild returns with the right child stopped on s.follower, and about to be rebuilt.
func (s *scenario) damagePendingChild() *pb.Split {
	s.put(rightKey+"inherited", "1")
	split := s.splitWithoutFirstFlushes()
	s.failFirstFlush(split.RightId, s.follower)
	for _, m := range s.Machines {
		m.stalls = nil
	}
	s.makeUnreadable(split.RightId, s.follower)()
	s.waitForFailpoint(s.follower, "destroy.delete.after")
	return split
}

func TestSnapshotOfChildAtEachStepOfItsRebuild(t *testing.T) {
	type interleaving struct {
		rebuildStep string
		interrupt   func(*Machine)
	}
	variants := map[string]interleaving{}
	for _, step := range rebuildSteps {
		for _, name := range []string{"none", "reboot"} {
			variants[step+", "+name] = interleaving{step, eachInterruption[name]}
		}
	}
	runScenarios(t, variants, func(s *scenario, variant interleaving) {
		snapshots := s.Network.Hold(isSnapshot)
		split := s.damagePendingChild()
		resumeRebuild := s.suspendTask(s.follower, variant.rebuildStep, func() {})
		resumeInstallation := s.suspendTask(s.follower, "snapshot.install.after", snapshots.Release)
		resumeRebuild()
		s.RunFor(s.DrawDuration(0, 20*time.Millisecond))
		resumeInstallation()
		s.RunFor(s.DrawDuration(0, 20*time.Millisecond))
		variant.interrupt(s.follower)
		s.follower.Start()

		s.waitForParentDeletion(s.Machines...)
		s.transferLeader(split.RightId, s.follower)
		s.requireValue(rightKey+"inherited", "1")
		s.requireValue(rightKey, "1")
	})
}

func TestRandomRebuildsAndSnapshotsOfPendingChildren(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		s.RunFor(500 * time.Millisecond)
		split := s.splitWithoutFirstFlushes()
		children := drawElement(s.Cluster, []string{fmt.Sprint(split.RightId), fmt.Sprintf("(%d|%d)", split.LeftId, split.RightId)})
		firstFlush, tableRead := regexp.MustCompile("^create .*/"+children+"-0/ingest-"), regexp.MustCompile("^read .*/"+children+"-0/.*sst")
		steps := slices.Concat(rebuildSteps, []string{"child.first-flush.before", "snapshot.install.before", "snapshot.install.after"})
		interruptions := slices.Sorted(maps.Keys(eachInterruption))
		for _, m := range s.Machines {
			if m.stalls = nil; m != s.follower && s.drawChance(0.6) {
				continue
			}
			isUnreadable := true
			s.repeat(2*time.Second, &s.isHealed, func() { isUnreadable = s.drawChance(0.7) })
			m.setAccessHook(func(operation, path string) error {
				if access := operation + " " + path; !s.isHealed && (firstFlush.MatchString(access) || isUnreadable && tableRead.MatchString(access)) {
					return syscall.EIO
				}
				return nil
			})
			s.OnEachFailpoint(m, "", func(m *Machine, failpoint string) {
				switch {
				case !slices.Contains(steps, failpoint):
				case s.drawChance(0.08):
					eachInterruption[drawElement(s.Cluster, interruptions)](m)
					s.After(restartDelay, m.Start)
				case failpoint == "snapshot.install.before": // A rebuild begins seconds after the first snapshot.
					m.running.process.Sleep(s.DrawDuration(0, 4*time.Second))
				case s.drawChance(0.3):
					m.running.process.Sleep(s.DrawDuration(0, time.Second))
				}
			})
		}
		s.repeat(time.Second, &s.isHealed, func() { // Followers read their tables only for a checksum.
			drawElement(s.Cluster, s.Machines).SendCommand(&peerpb.Command{
				ShardId: uint64(drawElement(s.Cluster, split.ListChildIDs())), Action: &peerpb.Command_ChecksumId{ChecksumId: 1<<63 | s.Rand().Uint64()},
			}, func(*peerpb.CommandResult) {})
		})
		s.RunFor(12 * time.Second)
	})
}
