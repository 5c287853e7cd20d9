package simulation

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// singleFaults each affect one machine, and last until the scenario's end.
var singleFaults = map[string]func(*scenario, *Machine){
	"kill":          func(_ *scenario, m *Machine) { m.Kill() },
	"power loss":    func(_ *scenario, m *Machine) { m.LosePower(false) },
	"pause":         func(_ *scenario, m *Machine) { m.Pause() },
	"full disk":     func(_ *scenario, m *Machine) { m.FillDisk(400 << 20) },
	"no free block": func(_ *scenario, m *Machine) { m.FillDisk(0) },
	"stalled disk":  func(_ *scenario, m *Machine) { m.Stall("") },
	"isolated":      func(s *scenario, m *Machine) { s.Network.Isolate(m) },
	"sends nothing": func(s *scenario, m *Machine) {
		for _, other := range s.Machines {
			s.Network.Block(m, other)
		}
	},
	"receives nothing": func(s *scenario, m *Machine) {
		for _, other := range s.Machines {
			s.Network.Block(other, m)
		}
	},
}

// cutoverSteps arrange for inject to run at one step of a split whose replicas are ready.
var cutoverSteps = map[string]func(s *scenario, m *Machine, split *pb.Split, inject func()){
	"before the proposal": func(s *scenario, _ *Machine, _ *pb.Split, inject func()) {
		s.After(s.DrawDuration(0, 50*time.Millisecond), inject)
	},
	"at the proposal": func(s *scenario, _ *Machine, _ *pb.Split, inject func()) { s.onPacket(isCommitEntry, inject) },
	"at its own cutover": func(s *scenario, m *Machine, _ *pb.Split, inject func()) {
		s.OnFailpoint(m, "cutover.record.before", func(*Machine) { inject() })
	},
	"at a child's first message": func(s *scenario, _ *Machine, split *pb.Split, inject func()) {
		s.onPacket(matchChildren(split), inject)
	},
	"at its own child's first message": func(s *scenario, m *Machine, split *pb.Split, inject func()) {
		s.onPacket(matchChildren(split).from(m), func() { s.After(maxLinkDelay, inject) })
	},
	"at its first flush": func(s *scenario, m *Machine, _ *pb.Split, inject func()) {
		s.OnFailpoint(m, "child.first-flush.before", func(*Machine) { inject() })
	},
	"before the parent retires": func(s *scenario, _ *Machine, _ *pb.Split, inject func()) {
		s.onPacket(matchReport(pb.SplitPhase_SPLIT_PHASE_CUT_OVER), inject)
	},
	"at a random time": func(s *scenario, _ *Machine, _ *pb.Split, inject func()) {
		s.onPacket(isCommitEntry, func() { s.After(s.DrawDuration(0, 20*time.Millisecond), inject) })
	},
}

// onPacket runs action once, while the first packet that matches is in flight.
func (s *scenario) onPacket(match matcher, action func()) {
	hasRun := false
	s.Network.Drop(func(p *Packet) bool {
		if !hasRun && match(p) {
			hasRun = true
			s.After(0, action)
		}
		return false
	})
}

// Each cutover appoints the leader and one follower, so the three roles include an appointee and a plain follower.
func TestAnyOneFaultPausesCutoverBriefly(t *testing.T) {
	runSingleFaults(t, slices.Collect(maps.Keys(cutoverSteps)), (*scenario).prepareSplit)
}

func TestAnyOneFaultPausesCutoverIntoManyChildrenBriefly(t *testing.T) {
	runSingleFaults(t, []string{"at a random time"}, func(s *scenario) (*pb.Split, func()) {
		isReady := matchReport(pb.SplitPhase_SPLIT_PHASE_READY)
		readyReports, split := s.Network.Drop(isReady), s.beginSplitInto(16, pb.Cut_CUT_LINK)
		s.waitForPacket("follower is ready", isReady.from(s.follower))
		s.waitForPacket("other is ready", isReady.from(s.other))
		return split, readyReports.Release
	})
}

func runSingleFaults(t *testing.T, steps []string, prepareSplit func(*scenario) (split *pb.Split, release func())) {
	type variant struct{ fault, role, step string }
	variants := map[string]variant{}
	for fault := range singleFaults {
		for _, role := range []string{"leader", "follower", "other"} {
			for _, step := range steps {
				variants[fmt.Sprintf("%s/%s/%s", fault, role, step)] = variant{fault, role, step}
			}
		}
	}
	runScenarios(t, variants, func(s *scenario, v variant) {
		m, isInjected := map[string]*Machine{"leader": s.leader, "follower": s.follower, "other": s.other}[v.role], false
		// The Go client leaves a faulty node by pings, which test/faults covers. These clients use the others.
		s.StartWorkloadThrough(slices.DeleteFunc(slices.Clone(s.Machines), func(other *Machine) bool { return other == m }))
		split, release := prepareSplit(s)
		cutoverSteps[v.step](s, m, split, func() {
			singleFaults[v.fault](s, m)
			isInjected = true
		})
		release()
		s.WaitUntil("the fault is injected", func() bool { return isInjected })
		// A split waits up to 2 s for a live replica that is not ready.
		s.RunFor(2*time.Second + maxWritePause)
		pause, _ := s.History.MeasureWritePause()
		s.t.Logf("longest write: %v", pause)
		s.requireWritePause(maxWritePause)
	})
}

// Balance goes by old reports, so it may choose a node that has just failed.
func TestTransferToFailedNodeHoldsNoWrite(t *testing.T) {
	runScenarios(t, nameVariants("isolated", "receives nothing", "power loss"), func(s *scenario, fault string) {
		s.StartWorkloadThrough([]*Machine{s.leader})
		s.RunFor(time.Second)
		singleFaults[fault](s, s.follower)
		s.leader.SendCommand(&peerpb.Command{
			ShardId: s.parentID, Action: &peerpb.Command_TransferLeaderNodeId{TransferLeaderNodeId: uint64(s.follower.ID)},
		}, func(*peerpb.CommandResult) {})
		s.RunFor(promisedWritePause)
		s.requireWritePause(500 * time.Millisecond)
	})
}
