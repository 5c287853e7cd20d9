package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/test/knownbugs"
)

func newReleaseChecker(p *trackerPair, record *pb.Node) *ReleaseChecker {
	return &ReleaseChecker{
		Tracker: p.first, ListNodes: func() []*pb.Node { return []*pb.Node{{Id: 1}, record} },
		IsNodeDead: func(ids.NodeID) bool { return false },
	}
}

func TestReleaseCheckerPingsNodeThatSharesNoShard(t *testing.T) {
	for name, test := range map[string]struct {
		isUpgraded, expected        bool
		replyDuration, callInterval time.Duration
	}{
		"upgraded":                   {isUpgraded: true, replyDuration: time.Hour, callInterval: testTick, expected: true},
		"earlier release":            {replyDuration: time.Hour, callInterval: testTick},
		"earlier release, rare call": {replyDuration: time.Hour, callInterval: 2 * silenceTimeout},
		"earlier release that stops": {replyDuration: pingInterval, callInterval: testTick},
		"no reply":                   {callInterval: testTick, expected: true},
	} {
		p := newTrackerPair()
		p.first.Replace(&pb.Shard{Replicas: []*pb.Replica{{NodeId: 1}, {NodeId: 2}}}, nil)
		p.first.Send = func(_ ids.NodeID, ping *peerpb.Ping) { p.second.Receive(1, ping) }
		p.second.Send = func(_ ids.NodeID, ping *peerpb.Ping) {
			if ping.RestoresConflictValues = test.isUpgraded; ping.IsReply && p.clock.elapsed < test.replyDuration {
				p.first.Receive(2, ping)
			}
		}
		checker := newReleaseChecker(p, &pb.Node{Id: 2})
		require.False(t, checker.IsClusterUpgraded(), "%s, before the first reply", name)
		for elapsed := testTick; elapsed <= 4*silenceTimeout; elapsed += testTick {
			if p.tick(); elapsed%test.callInterval == 0 {
				expected := test.expected && (test.isUpgraded || elapsed >= silenceTimeout)
				require.Equal(t, expected, checker.IsClusterUpgraded(), "%s, after %v", name, elapsed)
			}
		}
	}
}

func newCheckerWithSilentNode() (*trackerPair, *ReleaseChecker) {
	p := newTrackerPair()
	p.first.Replace(&pb.Shard{Replicas: []*pb.Replica{{NodeId: 1}, {NodeId: 2}}}, nil)
	p.first.Send, p.second.Send = func(ids.NodeID, *peerpb.Ping) {}, func(ids.NodeID, *peerpb.Ping) {}
	return p, newReleaseChecker(p, &pb.Node{Id: 2})
}

func TestReleaseCheckerRemembersSilentNodeBetweenCalls(t *testing.T) {
	p, checker := newCheckerWithSilentNode()
	for elapsed := testTick; elapsed <= 6*silenceTimeout; elapsed += testTick {
		if p.tick(); elapsed <= 2*silenceTimeout {
			checker.IsClusterUpgraded()
		}
	}
	require.True(t, checker.IsClusterUpgraded())
}

func TestReleaseCheckerDoesNotWaitForDeadNode(t *testing.T) {
	_, checker := newCheckerWithSilentNode()
	checker.IsNodeDead = func(id ids.NodeID) bool { return id == 2 }
	require.True(t, checker.IsClusterUpgraded())
}

func TestReleaseCheckerUsesLaterOfRecordAndReply(t *testing.T) {
	p, _ := newCheckerWithSilentNode()
	record := &pb.Node{Id: 2, RestoresConflictValues: true}
	checker := newReleaseChecker(p, record)
	require.True(t, checker.IsClusterUpgraded(), "a silent node is registered as upgraded")
	countUpgradedAnswers := func() (count int) {
		for range 2 * silenceTimeout / testTick {
			if p.tick(); checker.IsClusterUpgraded() {
				count++
			}
		}
		return count
	}

	p.first.Send = func(_ ids.NodeID, ping *peerpb.Ping) { p.second.Receive(1, ping) }
	p.second.Send = func(_ ids.NodeID, ping *peerpb.Ping) {
		if ping.RestoresConflictValues = false; ping.IsReply {
			p.first.Receive(2, ping)
		}
	}
	countUpgradedAnswers()
	require.Zero(t, countUpgradedAnswers(), "the node has replied after a rollback that the registry lacks")

	p.second.Send, record.RestoresConflictValues = func(ids.NodeID, *peerpb.Ping) {}, false
	require.Zero(t, countUpgradedAnswers(), "the earlier release has stopped")

	record.RestoresConflictValues = true
	p.tick()
	require.True(t, checker.IsClusterUpgraded(), "the node was upgraded and stopped between two pings")
}

func TestReleaseCheckerFollowsRegisteredRollback(t *testing.T) {
	p, _ := newCheckerWithSilentNode()
	record := &pb.Node{Id: 2, RestoresConflictValues: true}
	checker := newReleaseChecker(p, record)
	require.True(t, checker.IsClusterUpgraded())
	record.RestoresConflictValues = false
	for range pingInterval / testTick {
		p.tick()
	}
	require.False(t, checker.IsClusterUpgraded())
}

func TestRegisteredRollbackRestartsReplyTimeout(t *testing.T) {
	p, _ := newCheckerWithSilentNode()
	record := &pb.Node{Id: 2}
	checker := newReleaseChecker(p, record)
	for _, isUpgraded := range []bool{true, false} {
		record.RestoresConflictValues = isUpgraded
		for elapsed := time.Duration(0); elapsed < 2*silenceTimeout; elapsed += testTick {
			p.tick()
			require.Equal(t, isUpgraded || elapsed >= silenceTimeout, checker.IsClusterUpgraded(), "isUpgraded %t, after %v", isUpgraded, elapsed)
		}
	}
}

func TestKnownBugSilentNodeOfUnknownReleaseDelaysValueSharing(t *testing.T) {
	p, checker := newCheckerWithSilentNode()
	for range 2 * silenceTimeout / testTick {
		p.tick()
	}
	knownbugs.ExpectFailure(t, "LOAD-22", !checker.IsClusterUpgraded(), "the first check waits for a node that has been down for longer than silenceTimeout")
}
