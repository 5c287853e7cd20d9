package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

var currentProgress = Progress{IsLive: true, HasResponded: true, IsCurrent: true}

// fixture is a shard on the nodes 1 to 3, which node 1 leads.
type fixture struct {
	View
	Mover
	progressByNode map[uint64]Progress
}

// startMove begins to replace the replica on node from with one on node 4.
func startMove(t *testing.T, from uint64) *fixture {
	f := &fixture{
		View:           View{Shard: &pb.Shard{Id: 2, Generation: 1, NextReplicaId: 4}, Self: 1, ClusterVersion: ids.ClusterVersion2},
		progressByNode: map[uint64]Progress{},
	}
	f.GetProgress = func(member *pb.Replica) Progress { return f.progressByNode[member.NodeId] }
	for id := uint64(1); id <= 3; id++ {
		f.Shard.Replicas = append(f.Shard.Replicas, &pb.Replica{ReplicaId: id, NodeId: id, Role: pb.Replica_ROLE_VOTER})
		f.progressByNode[id] = currentProgress
	}
	require.NoError(t, f.applyMove(&peerpb.Move{FromNodeId: from, ToNodeId: 4}))
	return f
}

func (f *fixture) applyMove(move *peerpb.Move) error {
	changes, err := StartMove(f.View, move)
	for _, change := range changes {
		f.Shard = change.Next
	}
	return err
}

func TestMoveSwapsVotersOnceTheLearnerIsCurrent(t *testing.T) {
	f := startMove(t, 1)
	require.Zero(t, f.Decide(f.View, 0))
	f.progressByNode[4], f.progressByNode[2], f.progressByNode[3] = currentProgress, Progress{}, Progress{IsLive: true}
	require.Zero(t, f.Decide(f.View, 0), "the new voters have no live majority")
	f.progressByNode[3] = currentProgress
	f.Shard = f.Decide(f.View, 0).Change.Next
	_, err := StartMove(f.View, &peerpb.Move{Cancel: true})
	require.ErrorContains(t, err, "can only complete")
	require.Equal(t, Decision{MustTransferLeadership: true}, f.Decide(f.View, 0))
	f.Self = 4
	f.Shard = f.Decide(f.View, 0).Change.Next
	require.False(t, f.Shard.IsMoving())
	require.Nil(t, f.Shard.FindReplicaOnNode(1))
	require.Len(t, f.Shard.Replicas, 3)
}

func TestMoveIsGivenUpOnlyWithoutProgress(t *testing.T) {
	for expectedReason, getProgress := range map[string]func(second uint64) Progress{
		"":               func(second uint64) Progress { return Progress{IsLive: true, SnapshotBytes: 1 + second/60} },
		"did not answer": func(uint64) Progress { return Progress{IsLive: true} },
		"was down":       func(uint64) Progress { return Progress{IsMissing: true} },
		"no progress": func(second uint64) Progress {
			return Progress{IsLive: true, HasResponded: true, Lag: ids.Index(second)}
		},
		"8 snapshots": func(second uint64) Progress { return Progress{IsLive: true, SnapshotBytes: second % 10} },
	} {
		f := startMove(t, 3)
		var decision Decision
		for second := uint64(0); second < 3600 && decision.Change == nil; second++ {
			f.progressByNode[4] = getProgress(second)
			decision = f.Decide(f.View, time.Duration(second)*time.Second)
		}
		require.Contains(t, decision.FailureReason, expectedReason)
		require.Equal(t, expectedReason != "", decision.Change != nil && !decision.Change.Next.IsMoving())
	}
}

func TestChallengerOfStalledSourceCountsAsProgressUnlessItKeepsFailing(t *testing.T) {
	const stalledBytes = 1 << 20
	for attemptSeconds, expectedReason := range map[uint64]string{3600: "", 30: "the replica on node 4 made no progress for 2m0s"} {
		f := startMove(t, 3)
		var decision Decision
		for second := uint64(0); second < 600 && decision.Change == nil; second++ {
			f.progressByNode[4] = Progress{IsLive: true, SnapshotBytes: stalledBytes, AttemptBytes: stalledBytes + second%attemptSeconds}
			decision = f.Decide(f.View, time.Duration(second)*time.Second)
		}
		require.Equal(t, expectedReason, decision.FailureReason)
	}
}

func TestMoveWaitsWhileALargeSnapshotIsReread(t *testing.T) {
	f := startMove(t, 3)
	f.progressByNode[4] = Progress{IsLive: true, SnapshotBytes: 64 << 30, SnapshotTotalBytes: 64 << 30}
	require.Zero(t, f.Decide(f.View, 0))
	require.Zero(t, f.Decide(f.View, time.Hour))
	require.Contains(t, f.Decide(f.View, 2*time.Hour).FailureReason, "no progress")
}

func TestLearnersYieldToSplit(t *testing.T) {
	require.True(t, CanYield(startMove(t, 0).Shard))
	require.True(t, CanYield(startMove(t, 3).Shard))
}

func TestLearnerNamesItsSource(t *testing.T) {
	f := startMove(t, 3)
	restartMove := func(sourceNode uint64) (sourceID uint64) {
		require.NoError(t, f.applyMove(&peerpb.Move{Cancel: true}))
		require.NoError(t, f.applyMove(&peerpb.Move{FromNodeId: 3, ToNodeId: 4, SourceNodeId: sourceNode}))
		return f.Shard.FindReplicaOnNode(4).SourceReplicaId
	}
	require.EqualValues(t, 1, restartMove(0))
	f.progressByNode = map[uint64]Progress{1: {CPUUtilization: 0.9}, 2: {}, 3: {IsCurrent: true, CPUUtilization: 0.3}}
	require.EqualValues(t, 1, restartMove(0), "the only current follower is being replaced")
	require.EqualValues(t, 2, restartMove(2))
	f.progressByNode[2] = Progress{IsCurrent: true, CPUUtilization: 0.4}
	require.EqualValues(t, 2, restartMove(0), "a busy leader chooses a current follower")
	f.ClusterVersion = ids.ClusterVersion1
	require.Zero(t, restartMove(2), "release 1 does not know the field")
}

func TestReplacedLeaderNamesTheMostAvailableFollower(t *testing.T) {
	idle := Progress{IsLive: true, HasResponded: true, CPUUtilization: 0.5}
	for name, followers := range map[string]map[uint64]Progress{
		"down":    {2: {HasResponded: true}, 3: idle},
		"missing": {2: {IsLive: true, IsMissing: true}, 3: idle},
		"lagging": {2: idle, 3: {IsLive: true, HasResponded: true, IsCurrent: true, CPUUtilization: 0.9}},
		"busy":    {2: {IsLive: true, HasResponded: true, CPUUtilization: 0.9}, 3: idle},
	} {
		f := startMove(t, 1)
		require.NoError(t, f.applyMove(&peerpb.Move{Cancel: true}))
		f.progressByNode = followers
		require.NoError(t, f.applyMove(&peerpb.Move{FromNodeId: 1, ToNodeId: 4}))
		require.EqualValues(t, 3, f.Shard.FindReplicaOnNode(4).SourceReplicaId, "node 2 is %s", name)
	}
}

func TestLearnersCatchUpSideBySideAndSwapOneAtATime(t *testing.T) {
	f := startMove(t, 2)
	for name, move := range map[string]*peerpb.Move{
		"the first move is unknown":   {FromNodeId: 3, ToNodeId: 5},
		"the voter is being replaced": {FromNodeId: 2, ToNodeId: 5, ConcurrentNodeIds: []uint64{4}},
		"it replaces a learner":       {FromNodeId: 4, ToNodeId: 5, ConcurrentNodeIds: []uint64{4}},
		"it only removes a voter":     {FromNodeId: 3, ConcurrentNodeIds: []uint64{4}},
	} {
		require.ErrorContains(t, f.applyMove(move), "already moving", name)
	}
	require.NoError(t, f.applyMove(&peerpb.Move{FromNodeId: 3, ToNodeId: 5, ConcurrentNodeIds: []uint64{4}, Generation: 1}))
	require.False(t, RemoveLearners(f.Shard)[1].Next.IsMoving())

	for _, node := range []uint64{5, 4} {
		require.Zero(t, f.Decide(f.View, 0))
		f.progressByNode[node] = currentProgress
		f.Shard = f.Decide(f.View, 0).Change.Next
		require.Equal(t, node, FindRole(f.Shard, pb.Replica_ROLE_INCOMING).NodeId)
		require.False(t, CanYield(f.Shard))
		require.Error(t, f.applyMove(&peerpb.Move{FromNodeId: 1, ToNodeId: 6, ConcurrentNodeIds: []uint64{4, 5}}))
		f.Shard = f.Decide(f.View, 0).Change.Next
	}
	require.False(t, f.Shard.IsMoving())
	require.Len(t, f.Shard.Replicas, 3)
}

func TestMoveOnAnotherGenerationIsRefused(t *testing.T) {
	f := startMove(t, 3)
	require.NoError(t, f.applyMove(&peerpb.Move{Cancel: true}))
	_, err := StartMove(f.View, &peerpb.Move{FromNodeId: 3, ToNodeId: 4, Generation: f.Shard.Generation - 1})
	require.ErrorContains(t, err, "changed while the move was starting")
}

func TestOnlyALearnerIsUrgent(t *testing.T) {
	for version, expected := range map[ids.ClusterVersion]bool{ids.ClusterVersion2: false, ids.ClusterVersion3: true} {
		f := startMove(t, 2)
		f.ClusterVersion = version
		require.NoError(t, f.applyMove(&peerpb.Move{FromNodeId: 3, ToNodeId: 5, ConcurrentNodeIds: []uint64{4}, Urgent: true}))
		require.Equal(t, expected, f.Shard.FindReplicaOnNode(5).Urgent)
		f.progressByNode[5] = currentProgress
		require.False(t, f.Decide(f.View, 0).Change.Next.FindReplicaOnNode(5).Urgent)
	}
}

func TestVoterIsRemovedOnlyIfTheOthersCanCommit(t *testing.T) {
	withDisk := func(disk DiskState) Progress { return Progress{IsLive: true, HasResponded: true, Disk: disk} }
	healthy, full, exhausted := withDisk(DiskHasSpace), withDisk(DiskFull), withDisk(DiskExhausted)
	behind, missing := healthy, healthy
	behind.IsBehind, missing.IsMissing = true, true
	for name, test := range map[string]struct {
		// The first voter is removed.
		voters    []Progress
		isAllowed bool
	}{
		"two behind":          {[]Progress{healthy, healthy, healthy, behind, behind}, false},
		"one that is behind":  {[]Progress{behind, healthy, healthy, healthy, behind}, true},
		"two missing":         {[]Progress{healthy, healthy, healthy, missing, missing}, false},
		"two full":            {[]Progress{healthy, healthy, healthy, full, full}, false},
		"all full":            {[]Progress{full, full, full, full, full}, true},
		"two exhausted":       {[]Progress{full, full, full, exhausted, exhausted}, false},
		"all exhausted":       {[]Progress{exhausted, exhausted, exhausted, exhausted}, true},
		"one of four is full": {[]Progress{healthy, healthy, healthy, full}, true},
	} {
		view := View{Shard: &pb.Shard{}, Self: 2, GetProgress: func(member *pb.Replica) Progress { return test.voters[member.NodeId-1] }}
		for id := range uint64(len(test.voters)) {
			view.Shard.Replicas = append(view.Shard.Replicas, &pb.Replica{ReplicaId: id + 1, NodeId: id + 1, Role: pb.Replica_ROLE_VOTER})
		}
		_, err := StartMove(view, &peerpb.Move{FromNodeId: 1})
		require.Equal(t, test.isAllowed, err == nil, name)
	}
}

func TestStarvedVoterIsNotTheSource(t *testing.T) {
	starved, healthy := currentProgress, currentProgress
	starved.CPUUtilization, starved.AvailableCoreCount = 0.15, 0.7
	healthy.CPUUtilization, healthy.AvailableCoreCount = 0.45, 2.5
	for expectedSource, progressByNode := range map[uint64]map[uint64]Progress{1: {1: healthy, 2: starved}, 2: {1: starved, 2: healthy}} {
		f := startMove(t, 3)
		require.NoError(t, f.applyMove(&peerpb.Move{Cancel: true}))
		f.progressByNode = progressByNode
		require.NoError(t, f.applyMove(&peerpb.Move{FromNodeId: 3, ToNodeId: 4}))
		require.Equal(t, expectedSource, f.Shard.FindReplicaOnNode(4).SourceReplicaId)
	}
}

func TestReplacementOfTheLeaderWaitsBrieflyForAnEarlierLearner(t *testing.T) {
	f := startMove(t, 2)
	require.NoError(t, f.applyMove(&peerpb.Move{FromNodeId: 1, ToNodeId: 5, ConcurrentNodeIds: []uint64{4}}))
	f.progressByNode[5] = currentProgress
	require.Zero(t, f.Decide(f.View, time.Second))
	require.EqualValues(t, 5, FindRole(f.Decide(f.View, time.Second+earlierLearnerWait).Change.Next, pb.Replica_ROLE_INCOMING).NodeId)
}
