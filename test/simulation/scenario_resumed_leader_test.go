package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// snapshotLeader returns a second run of s's seed, which is in the same state if s is new.
// Its leader is a snapshot of s.leader's machine, with the memory of the process.
func (s *scenario) snapshotLeader() *scenario {
	snapshot := newScenario(s.t.(*testing.T), s.options.Seed, nil)
	s.Equal(s.TraceHash(), snapshot.TraceHash())
	return snapshot
}

// resumeLeader replaces s.leader, which has lost power, with the leader of snapshot.
// That process proposes restore.writeCount writes before it reaches s's other nodes, and one more at that moment.
func (s *scenario) resumeLeader(snapshot *scenario, restore leaderRestore) {
	snapshot.Network.Isolate(snapshot.leader)
	for range restore.writeCount {
		snapshot.sendOnce(snapshot.leader, NewPut(rightKey, "2"))
		snapshot.RunFor(5 * time.Millisecond)
	}
	if restore.restartsLeader {
		snapshot.leader.Kill()
		snapshot.leader.Start()
	}
	forwardPackets := func(from, to *scenario, match func(*Packet) bool) {
		from.Network.Drop(func(p *Packet) bool {
			clear(from.monitor.shards) // It sees the messages of only one run.
			if match(p) {
				message := from.Network.decodePacket(p)
				to.FindMachine(p.toID).Call(func(n *node.Node) { n.Receive(p.fromID, []*peerpb.Message{message}) })
			}
			return false
		})
	}
	forwardPackets(s, snapshot, func(p *Packet) bool { return p.To == s.leader })
	forwardPackets(snapshot, s, func(p *Packet) bool { return p.From == snapshot.leader })
	var advanceSnapshot func()
	advanceSnapshot = func() {
		snapshot.Scheduler.RunFor(time.Millisecond)
		s.After(time.Millisecond, advanceSnapshot)
	}
	snapshot.sendOnce(snapshot.leader, NewPut(rightKey, "2"))
	advanceSnapshot()
}

// readFromEachLeader returns the values of leftKey that each voter serves as the leader.
func (s *scenario) readFromEachLeader(snapshot *scenario) (values []string) {
	for _, m := range []*Machine{s.follower, s.other, s.leader} {
		s.executeCommandThrough(s.other, &peerpb.Command{
			ShardId: s.parentID, Action: &peerpb.Command_TransferLeaderNodeId{TransferLeaderNodeId: uint64(m.ID)},
		})
		s.RunFor(time.Second)
		if m == s.leader {
			s.NotNil(snapshot.getLeaderStatus(snapshot.leader, s.parentID))
		}
		values = append(values, string(s.executeThrough(s.other, NewGet(leftKey)).Records[0].Value))
	}
	return values
}

// leaderRestore describes how a leader acknowledges a write of "1" to leftKey, and then returns to a snapshot.
type leaderRestore struct {
	writeCount int
	// isVoterDown means that s.other lacks the write, and s.follower is down during the restore.
	isVoterDown   bool
	restartsOther bool
	rebootsPeers  bool
	// restartsLeader ends the resumed process before it reaches a peer.
	restartsLeader bool
	// cutsAllPower makes both peers lose power together with the leader.
	cutsAllPower bool
	// hidesDisconnection means that no peer sees its connection to the leader end.
	hidesDisconnection bool
	// isOtherUninformed means that s.other hears nothing between the snapshot and the restore.
	isOtherUninformed bool
	// isOneWay means that the leader gets no message from s.other between the snapshot and the restore.
	isOneWay bool
}

// restoreLeader returns the result of readFromEachLeader.
func (s *scenario) restoreLeader(restore leaderRestore) []string {
	snapshot := s.snapshotLeader()
	if restore.isOneWay {
		s.Network.Block(s.other, s.leader)
	}
	if restore.isOtherUninformed {
		s.Network.Isolate(s.other)
	}
	if !restore.cutsAllPower { // A periodic save would record a later round.
		s.RunFor(time.Second)
	}
	if restore.isVoterDown {
		s.Network.Isolate(s.other)
	}
	s.executeThrough(s.leader, NewPut(leftKey, "1"))
	for range 2 {
		s.executeThrough(s.leader, NewPut(rightKey, "1"))
	}
	if s.leader.LosePower(false); restore.isVoterDown {
		s.follower.Kill()
	}
	s.Network.Heal()
	if !restore.hidesDisconnection {
		s.Network.breakConnections(s.leader)
	}
	rebootPeers := func() {
		for _, m := range []*Machine{s.follower, s.other} {
			m.LosePower(false)
			m.Start()
		}
		s.RunFor(5 * time.Second)
	}
	if restore.cutsAllPower {
		rebootPeers()
	}
	if restore.restartsOther {
		s.other.Kill()
		s.other.Start()
	}
	s.RunFor(5 * time.Second)
	if restore.rebootsPeers {
		rebootPeers()
	}
	s.resumeLeader(snapshot, restore)
	s.RunFor(5 * time.Second)
	s.follower.Start()
	s.RunFor(5 * time.Second)
	return s.readFromEachLeader(snapshot)
}

func TestResumedLeaderDiscardsItsUncommittedEntries(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]leaderRestore{
		"below the recorded position": {},
		"past the recorded position":  {writeCount: 60},
		"past it, with a voter down":  {writeCount: 60, isVoterDown: true},
		"follower is in its term":     {isVoterDown: true},
		"that follower has restarted": {isVoterDown: true, restartsOther: true},
		"both peers have rebooted":    {writeCount: 6, rebootsPeers: true},
	} {
		for seed := *firstSeed; seed < *firstSeed+*scenarioSeedCount; seed++ {
			runParallel(t, fmt.Sprint(name, "/seed=", seed), func(t *testing.T) {
				s := newScenario(t, seed, nil)
				s.Equal([]string{"1", "1", "1"}, s.restoreLeader(restore))
			})
		}
	}
}

// A peer's record of an epoch can be too high (HANG-15), so an intact leader may discard its proposals too.
func TestDiscardedProposalsOfIntactNodesLoseNoWrite(t *testing.T) {
	runScenarios(t, nameVariants("leader", "every node", "leader at a cutover"), func(s *scenario, variant string) {
		s.StartWorkload()
		for index := range uint64(4) {
			s.RunFor(3 * time.Second)
			s.put(leftKey, "1")
			if variant == "leader at a cutover" && index == 0 {
				split, release := s.prepareSplit()
				release()
				s.waitForChildren(split)
				s.put(leftKey, "1")
			}
			leader := s.FindLeader(leftKey)
			for keyIndex := range 20 { // Concurrent writes in one partition make the linearizability check exponential.
				s.sendOnce(leader, NewPut(fmt.Sprintf("p03-%d#key", keyIndex), fmt.Sprint(index)))
				s.RunFor(100 * time.Microsecond)
			}
			for _, m := range s.Machines {
				if m == leader || variant == "every node" {
					m.Call(func(n *node.Node) { n.Receive(m.ID%3+1, []*peerpb.Message{{NewerDiskEpoch: (index + 1) << 40}}) })
				}
			}
		}
		s.RunFor(time.Second)
	})
}
