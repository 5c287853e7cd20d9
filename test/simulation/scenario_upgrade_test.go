package simulation

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

func withFirstClusterVersion(o *Options) { o.InitialVersion = ids.ClusterVersion1 }

func (s *scenario) canOpenDisk(m *Machine, maxVersion ids.ClusterVersion) bool {
	_, err := catalog.Load(s.openLogCopy(m), maxVersion)
	return err == nil
}

func (s *scenario) requireNoUpgrade() {
	s.RunFor(4 * time.Second)
	for _, m := range s.listRunningMachines() {
		s.Equal(ids.ClusterVersion1, m.Node().GetClusterVersion())
		s.True(s.canOpenDisk(m, ids.ClusterVersion1))
	}
}

func isUpgraded(m *Machine) bool {
	return m.IsRunning() && m.Node().GetClusterVersion() == ids.MaxClusterVersion
}

func TestClusterVersionRisesOnlyAfterEveryDiskRefusesOlderRelease(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.StartWorkload()
		s.SetAutomation(true)
		s.leader.InstallRelease(ids.MaxClusterVersion)
		s.follower.InstallRelease(ids.MaxClusterVersion)
		s.requireNoUpgrade()

		s.SetAutomation(false)
		s.other.InstallRelease(ids.MaxClusterVersion)
		s.requireNoUpgrade()

		releaseLog := s.other.Stall("raftlog.before-sync")
		s.SetAutomation(true)
		s.RunFor(3 * time.Second)
		s.False(slices.ContainsFunc(s.Machines, isUpgraded), "the version rose before one disk had synced")
		releaseLog()

		s.WaitUntil("a node uses the new version", func() bool { return slices.ContainsFunc(s.Machines, isUpgraded) })
		s.rebootAll()
		for _, m := range s.Machines {
			s.False(s.canOpenDisk(m, ids.ClusterVersion1))
		}
		s.startAll()
		for _, m := range s.Machines {
			s.WaitUntil("every node uses the new version", func() bool { return isUpgraded(m) })
		}
	}, withFirstClusterVersion)
}

func TestWatchRefusalIsRetryableOnNodeThatMissedNewVersion(t *testing.T) {
	runScenario(t, func(s *scenario) {
		openWatch := func(m *Machine) codes.Code {
			code := codes.Unknown
			m.Call(func(n *node.Node) {
				_, err := n.OpenWatch(&pb.WatchRequest{})
				code = status.Code(err)
			})
			s.WaitUntil("the node answers", func() bool { return code != codes.Unknown })
			return code
		}
		s.Equal(codes.FailedPrecondition, openWatch(s.leader))

		s.SetAutomation(true)
		for _, m := range s.Machines {
			m.InstallRelease(ids.MaxClusterVersion)
		}
		s.WaitUntil("a node uses the new version", func() bool { return slices.ContainsFunc(s.Machines, isUpgraded) })
		lagging := s.Machines[slices.IndexFunc(s.Machines, func(m *Machine) bool { return !isUpgraded(m) })]
		partition := s.Network.Drop(func(*Packet) bool { return true })
		lagging.Kill()
		lagging.Start()
		s.WaitUntil("the node runs", lagging.IsRunning)
		if code := openWatch(lagging); code != codes.OK { // The node may find the version in its own log.
			s.Equal(codes.Unavailable, code)
		}
		partition.Release()
	}, withFirstClusterVersion)
}

func TestOlderReleaseCannotJoinUpgradedCluster(t *testing.T) {
	runScenario(t, func(s *scenario) {
		var refusal error
		s.leader.Call(func(n *node.Node) {
			n.Directory().Join(&pb.Node{Address: "old"}, 1, nil, func(_ ids.NodeID, _ []byte, err error) { refusal = err })
		})
		s.WaitUntil("the join is refused", func() bool { return refusal != nil })
		s.ErrorContains(refusal, "knows cluster version 1, but the cluster requires 4")
	})
}

func TestMarkedLoadIsRefusedPermanentlyOnlyBeforeUpgrade(t *testing.T) {
	runScenario(t, func(s *scenario) {
		createMark := func(m *Machine) (response *pb.Response) {
			request := &pb.Request{RemainingMs: 5000, Load: &pb.LoadRequest{Mark: &pb.LoadMarkRequest{
				Action: pb.LoadMarkRequest_ACTION_CREATE, Start: []byte(leftKey), Id: []byte("digest"),
			}}}
			m.Send(request, func(received *pb.Response) { response = received })
			s.WaitUntil("the node answers", func() bool { return response != nil })
			return response
		}
		failure := createMark(s.follower).Failure
		s.Equal(pb.Failure_REASON_INVALID, failure.GetReason())
		s.Contains(failure.Message, "needs cluster version 3")

		s.SetAutomation(true)
		for _, m := range s.Machines {
			m.InstallRelease(ids.MaxClusterVersion)
		}
		s.WaitUntil("a node uses the new version", func() bool { return slices.ContainsFunc(s.Machines, isUpgraded) })
		lagging := s.Machines[slices.IndexFunc(s.Machines, func(m *Machine) bool { return !isUpgraded(m) })]
		s.NotEqual(pb.Failure_REASON_INVALID, createMark(lagging).Failure.GetReason())
	}, withFirstClusterVersion)
}
