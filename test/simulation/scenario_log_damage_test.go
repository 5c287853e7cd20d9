package simulation

import (
	"bytes"
	"path"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/platform/diskio"
)

// With unmovedLogBytes, entries fill most of the log, so that no rewrite moves them to a segment without an index file.
const unmovedLogBytes = 600 << 10

// corruptColdEntry damages every copy of coldMarker in the log of m.
func (s *scenario) corruptColdEntry(m *Machine) { s.corruptLogContent(m, []byte(coldMarker)) }

// corruptLogContent damages every copy of content in the log of m.
func (s *scenario) corruptLogContent(m *Machine, content []byte) {
	names, err := m.Disk.List(scenarioLayout.Log())
	s.NoError(err)
	for _, name := range names {
		filePath := path.Join(scenarioLayout.Log(), name)
		data, err := diskio.ReadFile(m.Disk, filePath)
		s.NoError(err)
		for offset := bytes.LastIndex(data, content); offset >= 0; offset = bytes.LastIndex(data[:offset], content) {
			s.NoError(m.Disk.CorruptByte(filePath, int64(offset)))
		}
	}
}

func TestReadOfDamagedHeldEntryOnlyDropsTheHold(t *testing.T) {
	runScenarios(t, nameVariants("catch-up", "catch-up after a restart", "watch"), func(s *scenario, reader string) {
		w := s.establishWatch(s.leader, &pb.WatchRequest{})
		w.Disconnect()
		s.other.Kill()
		s.put(coldKey, coldMarker)
		s.fillSegments(unmovedLogBytes)
		s.RunFor(3 * time.Second)
		for _, m := range []*Machine{s.leader, s.follower} {
			if s.corruptColdEntry(m); reader == "catch-up after a restart" {
				m.Kill()
				m.Start()
			}
		}
		if reader == "catch-up" { // The leader may have read the entry already.
			s.transferLeader(s.parentID, s.follower)
		}
		if reader == "watch" {
			w.Connect()
			s.WaitUntil("the watch reports its gap", func() bool { return w.Err != nil })
			s.Empty(w.Events)
		} else {
			s.True(s.restartAndCatchUp(s.other))
		}
		s.RunFor(3 * time.Second)
		for _, m := range []*Machine{s.leader, s.follower} {
			s.False(m.Node().Stats().IsLogDamaged)
			s.Zero(s.failpointCounts[m]["destroy.record.before"])
		}
		s.requireValue(coldKey, coldMarker)
	}, withLogHoldBytes(1<<30))
}

func TestDamagedUnappliedEntryStopsOnlyItsReplica(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.other.Kill() // The others then hold their logs, and index them.
		s.fillSegments(unmovedLogBytes / 2)
		s.waitForFailpoint(s.follower, "flush.ingest.after")
		s.RunFor(time.Second)
		s.follower.Stall("flush.write.before")
		s.put(coldKey, coldMarker)
		s.fillSegments(unmovedLogBytes)
		s.RunFor(3 * time.Second)
		s.follower.Kill()
		s.corruptColdEntry(s.follower)
		s.follower.Start()
		s.waitForFailpoint(s.follower, "destroy.record.after")
		s.RunFor(5 * time.Second)
		s.Equal(1, s.failpointCounts[s.follower]["destroy.record.after"], "the replica was reinstated")
		s.other.Start()
		s.WaitUntil("the damage is gone", func() bool { return s.countSnapshots(s.follower) == 1 && !s.follower.Node().Stats().IsLogDamaged })
		s.rebootAll()
		s.startAll()
		s.requireValue(coldKey, coldMarker)
	}, withLogHoldBytes(1<<30), withNodeOptions(func(options *node.Options) { options.Storage.TableBytes = unmovedLogBytes / 2 }))
}

func TestLogWithDamagedMembershipEntryIsReleasedWithoutSnapshot(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.other.Kill() // The others then hold their logs, and index them.
		s.fillSegments(unmovedLogBytes / 2)
		s.waitForFailpoint(s.follower, "flush.ingest.after")
		s.RunFor(time.Second)
		s.follower.Stall("flush.write.before")
		var change []byte
		s.Network.Drop(matchShards(s.parentID).to(s.follower).and(func(p *Packet) bool {
			for _, entry := range p.Message.Replica.GetRaft().GetEntries() {
				if raftpb.EntryType(entry.Type) == raftpb.EntryConfChangeV2 {
					change = entry.Data
				}
			}
			return isSnapshot(p)
		}))
		s.moveReplica(s.parentID, &Machine{}, s.spare)
		s.fillSegments(unmovedLogBytes)
		s.RunFor(3 * time.Second)
		s.follower.Kill()
		s.corruptLogContent(s.follower, change)
		s.follower.Start()
		s.waitForFailpoint(s.follower, "destroy.record.after")
		s.True(s.follower.Node().Stats().IsLogDamaged)
		s.other.Start()
		s.WaitUntil("the damage is gone", func() bool { return !s.follower.Node().Stats().IsLogDamaged })
		s.Zero(s.countSnapshots(s.follower))
	}, withNodeCount(4), withLogHoldBytes(1<<30), withNodeOptions(func(options *node.Options) { options.Storage.TableBytes = unmovedLogBytes / 2 }))
}
