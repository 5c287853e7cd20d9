package reshard

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

func newParentShard() *pb.Shard {
	return &pb.Shard{
		Id: 2, Start: []byte("b"), End: []byte("y"), Generation: 3,
		Replicas: []*pb.Replica{{Role: pb.Replica_ROLE_VOTER}},
	}
}

func newBegin(id, generation uint64, key string) *statepb.Control {
	return &statepb.Control{Command: &statepb.Control_SplitBegin{
		SplitBegin: &pb.Split{Id: id, ParentId: 2, ParentGeneration: generation, Key: []byte(key)},
	}}
}

func TestFirstDecisionInLogIsFinal(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shard := newParentShard()
		var record *pb.Split
		decided := map[uint64]pb.Split_State{}
		var lastID uint64
		for index := range rapid.IntRange(1, 30).Draw(t, "entry count") {
			id := rapid.Uint64Range(0, lastID).Draw(t, "split")
			control := rapid.SampledFrom([]*statepb.Control{
				newBegin(lastID+1, 3, "m"),
				{Command: &statepb.Control_SplitCommit{SplitCommit: &statepb.SplitCommit{SplitId: id}}},
				{Command: &statepb.Control_SplitAbort{SplitAbort: &statepb.SplitAbort{SplitId: id}}},
			}).Draw(t, "control")
			lastID = max(lastID, control.GetSplitBegin().GetId())
			next := Transition(shard, record, control, ids.Index(index+1), 0)
			switch {
			case next == record:
			case IsFrozen(shard, record):
				t.Fatalf("%v reopened a frozen parent", control)
			case IsRunning(next):
				require.False(t, IsRunning(record), "two splits ran at once")
			default:
				require.Equal(t, record.Id, next.Id)
				require.NotContains(t, decided, next.Id)
				decided[next.Id] = next.State
			}
			record = next
		}
	})
}

func TestInvalidBeginHasNoEffect(t *testing.T) {
	moving := newParentShard()
	moving.Replicas[0].Role = pb.Replica_ROLE_LEARNER
	require.Nil(t, Transition(moving, nil, newBegin(9, 3, "m"), 1, 0))
	require.Nil(t, Transition(newParentShard(), nil, newBegin(9, 2, "m"), 1, 0), "stale generation")
	for _, key := range []string{"", "a", "b", "y", "m#1"} {
		require.Nil(t, Transition(newParentShard(), nil, newBegin(9, 3, key), 1, 0), "key %q", key)
	}
	require.True(t, IsRunning(Transition(newParentShard(), nil, newBegin(9, 3, "m#"), 1, 0)))
}

func TestDecide(t *testing.T) {
	newMember := func(phase pb.SplitPhase, pressure float64) Member {
		return Member{Progress: &pb.SplitProgress{Phase: phase, Pressure: pressure, Error: "cap"}, Current: true}
	}
	ready, dropped := newMember(pb.SplitPhase_SPLIT_PHASE_READY, 0), newMember(pb.SplitPhase_SPLIT_PHASE_DROPPED, 0)
	slow, lagging := newMember(pb.SplitPhase_SPLIT_PHASE_REPLAY, 0.5), Member{Progress: ready.Progress}
	slowLeader := Member{Progress: ready.Progress, Current: true, IsLeader: true, IsSlow: true}
	commit := Decision{Commit: true, HasMajority: true}
	for name, test := range map[string]struct {
		members     []Member
		majorityAge time.Duration
		expected    Decision
	}{
		"all ready":               {[]Member{ready, ready, ready}, 0, commit},
		"one silent":              {[]Member{ready, ready, {}}, 0, commit},
		"one dropped":             {[]Member{ready, dropped, ready}, 0, commit},
		"straggler is awaited":    {[]Member{ready, ready, slow}, 0, Decision{HasMajority: true}},
		"straggler is left":       {[]Member{ready, ready, slow}, minStragglerWait, commit},
		"majority applies late":   {[]Member{ready, lagging, lagging}, time.Hour, Decision{HasMajority: true}},
		"majority replays slow":   {[]Member{ready, slow, slow}, 0, Decision{Pressure: 0.5}},
		"majority has dropped":    {[]Member{dropped, ready, dropped}, 0, Decision{AbortReason: "cap"}},
		"majority is unreachable": {[]Member{ready, {}, {}}, time.Hour, Decision{}},

		"slow leader awaits no applying": {[]Member{slowLeader, ready, lagging}, 0, commit},
		"slow leader awaits a replay":    {[]Member{slowLeader, ready, slow}, 0, Decision{HasMajority: true}},
		"slow leader needs a majority":   {[]Member{slowLeader, lagging, lagging}, 0, Decision{HasMajority: true}},
	} {
		require.Equal(t, test.expected, decide(test.members, time.Second, test.majorityAge), name)
	}
}

func TestChildrenTileTheirParent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		version := rapid.SampledFrom([]ids.ClusterVersion{ids.ClusterVersion1, ids.ClusterVersion2}).Draw(t, "version")
		splitKeys := rapid.SliceOfNDistinct(rapid.SliceOfBytesMatching(`[c-x]{1,3}#?`), 1, pb.GetMaxSplitChildren(version)-1,
			func(key []byte) string { return string(key) }).Draw(t, "keys")
		slices.SortFunc(splitKeys, bytes.Compare)
		parent := newParentShard()
		begin := NewRecord(parent, splitKeys, version)
		AssignIDs(begin, 7, 10)
		record := Transition(parent, nil, &statepb.Control{Command: &statepb.Control_SplitBegin{SplitBegin: begin}}, 1, 0)
		leaders := AssignLeaders(len(splitKeys)+1, nil, []ids.ReplicaID{3, 1, 2}, getEqualCPU)
		commit := NewCommit(record, leaders)
		require.True(t, IsFrozen(parent, Transition(parent, record, commit, 2, 0)))
		require.Equal(t, version == ids.ClusterVersion1,
			len(record.Parents)+len(record.Children)+len(commit.GetSplitCommit().LeaderReplicaIds) == 0)

		children, end := DescribeChildren(record, parent), parent.Start
		require.Len(t, children, len(splitKeys)+1)
		for index, child := range children {
			require.Equal(t, end, child.Start)
			require.EqualValues(t, 10+index, child.Id)
			require.Equal(t, parent.Generation+1, child.Generation)
			require.Equal(t, leaders[index], GetFirstLeader(commit.GetSplitCommit(), index))
			end = child.End
		}
		require.Equal(t, parent.End, end)
	})
}

func TestCheckKeysNamesTheCause(t *testing.T) {
	long := strings.Repeat("m", pb.MaxKeyBytes-1)
	for expected, text := range map[string]string{
		"does not sort after": "d,c",
		`previous key "c"`:    "c,c",
		"not strictly inside": "c,z",
		"bytes in all":        strings.Join([]string{"c", ",d", ",e", ",f", ",g", ""}, long),
	} {
		require.ErrorContains(t, CheckKeys(newParentShard().Range(), bytes.Split([]byte(text), []byte(","))...), expected)
	}
}

func TestCheckRequest(t *testing.T) {
	key := []byte("m")
	for expected, request := range map[string]*pb.SplitShardRequest{
		"at most one of key, keys": {Key: key, Keys: [][]byte{key}},
		"and part_count":           {Key: key, PartCount: 3},
		"part_count is 1":          {PartCount: 1},
		"exceeds the limit of 64":  {PartCount: 65},
		"cut is 9":                 {Cut: 9},
		"needs cluster version 2":  {PartCount: 3},
	} {
		require.ErrorContains(t, CheckRequest(request, ids.ClusterVersion1), expected)
	}
	require.NoError(t, CheckRequest(&pb.SplitShardRequest{PartCount: 64}, ids.ClusterVersion2))
}

func TestAssignLeadersBalancesLoad(t *testing.T) {
	candidates := []ids.ReplicaID{3, 1, 2}
	require.Equal(t, []ids.ReplicaID{3, 1, 2, 3}, AssignLeaders(4, nil, candidates, getEqualCPU))
	require.Equal(t, []ids.ReplicaID{2, 3, 2, 1, 1}, AssignLeaders(5, []float64{0.1, 0.6, 0.1, 0.2, 0}, candidates, getEqualCPU))
}

func getEqualCPU(ids.ReplicaID) float64 { return 1 }

func TestAssignLeadersFollowsAvailableCPU(t *testing.T) {
	for name, test := range map[string]struct {
		relativeCPU    []float64
		expectedCounts [3]int
	}{
		"one starved follower":  {[]float64{1, 0.33, 1}, [3]int{3, 0, 3}},
		"a starved leader":      {[]float64{0.5, 1, 1}, [3]int{0, 3, 3}},
		"one of two is starved": {[]float64{1, 0.45}, [3]int{6, 0}},
		"two smaller followers": {[]float64{1, 0.6, 0.6}, [3]int{4, 1, 1}},
	} {
		var counts [3]int
		for _, leader := range AssignLeaders(6, nil, []ids.ReplicaID{1, 2, 3}[:len(test.relativeCPU)], func(id ids.ReplicaID) float64 { return test.relativeCPU[id-1] }) {
			counts[leader-1]++
		}
		require.Equal(t, test.expectedCounts, counts, name)
	}
}

func TestStragglerWaitRestartsWhenTheMajorityIsLost(t *testing.T) {
	var c Coordinator
	c.Receive(1, 1, &pb.SplitProgress{Phase: pb.SplitPhase_SPLIT_PHASE_READY}, 0)
	require.Nil(t, c.GetProgress(2, 1, 0), "another split")
	require.Nil(t, c.GetProgress(1, 1, time.Second), "an old report")
	ready, slow := Member{Progress: c.GetProgress(1, 1, 0), Current: true}, Member{Progress: &pb.SplitProgress{}}
	require.False(t, c.Decide([]Member{ready, slow, slow}, time.Second).HasMajority)
	require.False(t, c.Decide([]Member{ready, ready, slow}, minStragglerWait).Commit)
	require.True(t, c.Decide([]Member{ready, ready, slow}, time.Second+minStragglerWait).Commit)
}

func TestFollowerThatIsCurrentIntermittentlyDoesNotPostponeCutover(t *testing.T) {
	var c Coordinator
	built := &pb.SplitProgress{Phase: pb.SplitPhase_SPLIT_PHASE_READY}
	for now := time.Duration(0); now <= minStragglerWait; now += time.Second / 2 {
		members := []Member{{Progress: built, Current: true}, {Progress: built, Current: now%time.Second == 0}, {Progress: built}}
		require.Equal(t, now == minStragglerWait, c.Decide(members, now).Commit)
	}
}
