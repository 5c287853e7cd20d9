package admin

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/routing"
)

const restartedNodeID = 7

type replicaState int

const (
	leaderless replicaState = iota
	lagging
	current
	recovering // The leader still takes it for current.
	movedAway
	retired
	replaying // It is current, but the node still replays an ancestor.
)

// restartedNode has a voter of each shard, in the given states.
type restartedNode struct{ states []replicaState }

func (restartedNode) WithAddresses(route *pb.Route) *pb.Route { return route }

func (n restartedNode) Routes() *routing.Table {
	routes := routing.NewTable()
	for index := range n.states {
		routes.Update(&pb.Route{Shard: &pb.Shard{
			Id: firstShardID + uint64(index), Generation: 1, Start: []byte{byte(index)}, End: []byte{byte(index + 1)},
			Replicas: []*pb.Replica{{NodeId: restartedNodeID, Role: pb.Replica_ROLE_VOTER}},
		}})
	}
	return routes
}

func (n restartedNode) ListUnavailable() (statuses []*pb.ShardStatus) {
	for index, state := range n.states {
		if state == recovering {
			route := &pb.Route{Shard: &pb.Shard{Id: firstShardID + uint64(index)}}
			statuses = append(statuses, &pb.ShardStatus{Route: route, UnavailableReason: "recovering"})
		}
	}
	return statuses
}

func (n restartedNode) FindReplayingAncestor() ids.ShardID {
	if slices.Contains(n.states, replaying) {
		return 9
	}
	return 0
}

func (n restartedNode) ExecuteCommand(command *peerpb.Command, done func(*peerpb.CommandResult)) {
	state, shard := n.states[command.ShardId-firstShardID], &pb.Shard{}
	if state != movedAway {
		shard.Replicas = []*pb.Replica{{NodeId: restartedNodeID, Role: pb.Replica_ROLE_VOTER}}
	}
	done(&peerpb.CommandResult{
		Code:   uint32(map[replicaState]codes.Code{leaderless: codes.Unavailable, retired: codes.NotFound}[state]),
		Status: &pb.ShardStatus{Route: &pb.Route{Shard: shard}, Replicas: []*pb.ReplicaStatus{{NodeId: restartedNodeID, Current: state >= current}}},
	})
}

func TestCatchUpRounds(t *testing.T) {
	type round struct {
		states   []replicaState
		expected string
	}
	const final, provisional = "final", "provisional"
	for name, rounds := range map[string][]round{
		"no replicas":            {{nil, final}},
		"each shard passes once": {{[]replicaState{lagging, current}, "shard 2: its log"}, {[]replicaState{current, lagging}, final}},
		"own reason":             {{[]replicaState{current, recovering}, "shard 3: recovering"}},
		"voter was replaced":     {{[]replicaState{movedAway}, final}},
		"shard has split":        {{[]replicaState{retired}, "which shards have replaced it"}},
		"backlog":                {{[]replicaState{replaying}, "replaying shard 9"}, {[]replicaState{current}, final}},
		"node was cut off": {
			{[]replicaState{leaderless, leaderless}, provisional}, {[]replicaState{leaderless, leaderless}, provisional},
			{[]replicaState{current, leaderless}, provisional}, {[]replicaState{current, lagging}, "catching up: 1"},
		},
		"one shard stays without a leader": {{[]replicaState{current, leaderless}, provisional}, {[]replicaState{current, leaderless}, final}},
	} {
		t.Run(name, func(t *testing.T) {
			var progress catchUpProgress
			for _, round := range rounds {
				isFinal, err := progress.runRound(restartedNode{round.states}, restartedNodeID)
				require.Equal(t, round.expected == final, isFinal)
				if round.expected == final || round.expected == provisional {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, round.expected)
				}
			}
		})
	}
}
