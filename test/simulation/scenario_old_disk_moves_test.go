package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// Members without a leader raise their commit index from hints and from their own logs.
// These scenarios make them do so while one of them runs on a disk from an earlier move.

// startConsecutiveMoves keeps replacing a random member of the user shard.
func (s *scenario) startConsecutiveMoves() {
	s.repeat(200*time.Millisecond, &s.isHealed, func() {
		for _, leader := range s.Machines {
			if status := s.getLeaderStatus(leader, s.parentID); status != nil && !status.Moving {
				shard := status.Route.Shard
				spares := slices.DeleteFunc(slices.Clone(s.Machines), func(m *Machine) bool { return shard.FindReplicaOnNode(m.ID) != nil })
				source := s.FindMachine(drawElement(s.Cluster, shard.Replicas).NodeID())
				leader.SendCommand(s.newMove(s.parentID, source, drawElement(s.Cluster, spares)), func(*peerpb.CommandResult) {})
			}
		}
	})
}

// hideCommitIndex keeps leaders from telling machines what has committed in the user shard.
//
// Raft relies on the append of a change to report the commit of the one before. Without
// that, a machine has the log of one whose store is lost, which only a restart can find.
func (s *scenario) hideCommitIndex(machines ...*Machine) *Filter {
	isFromLeader := matchShards(s.parentID).ofType(raftpb.MsgApp, raftpb.MsgHeartbeat)
	return s.Network.Drop(func(p *Packet) bool {
		if !isFromLeader(p) || !slices.Contains(machines, p.To) {
			return false
		}
		if slices.ContainsFunc(p.Message.Replica.Raft.Entries, isConfigurationChange) {
			if s.drawChance(0.7) {
				return false
			}
			s.After(maxLinkDelay+3*maxDiskDelay, func() { p.To.Kill(); p.To.Start() })
		}
		message := p.Message.CloneVT()
		message.Replica.Raft.Commit = 0
		p.data, _ = message.MarshalVT() // cannot fail
		return false
	})
}

// runUntilChanges returns once leaders have sent changeCount further changes of the user shard's members.
// If isolatesLeader, a partition keeps the last from most machines.
func (s *scenario) runUntilChanges(changeCount int, timeout time.Duration, isolatesLeader bool) bool {
	indexes := map[uint64]bool{}
	defer s.Network.Drop(matchShards(s.parentID).and(func(p *Packet) bool {
		for _, entry := range p.Message.Replica.GetRaft().GetEntries() {
			if isConfigurationChange(entry) && !indexes[entry.Index] {
				if indexes[entry.Index] = true; isolatesLeader && len(indexes) == changeCount {
					s.partitionNetwork(p.From, drawElement(s.Cluster, s.Machines))
				}
			}
		}
		return false
	})).Release()
	return s.RunUntil(func() bool { return len(indexes) >= changeCount }, timeout)
}

// partitionNetwork separates side from the other machines, and heals all other links.
func (s *scenario) partitionNetwork(side ...*Machine) {
	s.Network.Heal()
	for _, from := range s.Machines {
		for _, to := range s.Machines {
			if slices.Contains(side, from) != slices.Contains(side, to) {
				s.Network.Block(from, to)
			}
		}
	}
}

func (s *scenario) drawMachines(chance float64) []*Machine {
	return slices.DeleteFunc(slices.Clone(s.Machines), func(*Machine) bool { return !s.drawChance(chance) })
}

// The two replaced voters are a majority of the first members. One has an old disk, and the other may not know of its removal.
func TestPowerLossAtEachChangeOfSecondMoveBesideOldDisk(t *testing.T) {
	changeCounts := map[string]int{}
	for count := 1; count <= leaveJointChange; count++ {
		changeCounts[fmt.Sprint("change ", count)] = count
	}
	runScenarios(t, changeCounts, func(s *scenario, changeCount int) {
		spares := slices.DeleteFunc(slices.Clone(s.Machines), func(m *Machine) bool { return m == s.leader || m == s.follower || m == s.other })
		backup := s.follower.Disk.Clone()
		s.hideCommitIndex(s.other)
		s.moveReplica(s.parentID, s.other, spares[0])
		s.put(leftKey, "1")
		s.hideCommitIndex(spares[0])
		s.leader.SendCommand(s.newMove(s.parentID, s.follower, spares[1]), func(*peerpb.CommandResult) {})
		s.True(s.runUntilChanges(changeCount, 10*time.Second, false))
		s.RunFor(maxLinkDelay + 2*maxDiskDelay)

		s.rebootAll()
		s.follower.RestoreDisk(backup)
		s.startAll()
		for _, side := range [][]*Machine{{s.follower, s.other}, {s.follower, s.other, spares[1]}, {s.leader}} {
			s.partitionNetwork(side...)
			for _, m := range s.Machines {
				s.sendOnce(m, NewGet(leftKey))
			}
			s.RunFor(3 * time.Second)
		}
	}, withNodeCount(5), withUniformDisks)
}

func TestRandomPowerLossesDuringConsecutiveMovesBesideOldDisk(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		s.startConsecutiveMoves()
		s.runUntilChanges(s.Rand().IntN(2*leaveJointChange), 3*time.Second, false)
		restored := s.FindMachine(drawElement(s.Cluster, s.FindRoute(splitKey).Shard.Replicas).NodeID())
		backup := restored.Disk.Clone()
		s.runUntilChanges(s.Rand().IntN(leaveJointChange), 3*time.Second, false)
		commits := s.hideCommitIndex(s.drawMachines(0.4)...)
		if s.drawChance(0.5) {
			s.Network.Isolate(drawElement(s.Cluster, s.Machines))
		}
		s.runUntilChanges(1+s.Rand().IntN(2*leaveJointChange), 3*time.Second, s.drawChance(0.5))
		s.RunFor(s.DrawDuration(0, 5*time.Millisecond))

		s.rebootAll()
		restored.RestoreDisk(backup)
		commits.Release()
		for range 4 {
			s.startAll()
			s.RunFor(s.DrawDuration(0, 2*time.Second))
			s.partitionNetwork(s.drawMachines(0.15)...)
			s.runUntilChanges(1+s.Rand().IntN(leaveJointChange), 2*time.Second, s.drawChance(0.7))
			s.RunFor(s.DrawDuration(0, 10*time.Millisecond))
			for _, m := range s.drawMachines(0.4) {
				m.LosePower(s.drawChance(0.5))
			}
		}
	}, withNodeCount(5))
}
