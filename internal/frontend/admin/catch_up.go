package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc/codes"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// catchUpAnswerTimeout is below the default timeout of a Kubernetes probe.
const catchUpAnswerTimeout = 500 * time.Millisecond

var errCatchUpUnknown = errors.New("waiting for the leaders of the node's shards to answer")

// CatchUpCheck finds out whether a restarted node can replace any other voter in
// its shards' majorities. It is safe for concurrent use.
type CatchUpCheck struct {
	service *Service
	rounds  singleflight.Group
	// progress belongs to the running round.
	progress catchUpProgress

	mutex      sync.Mutex
	lastResult error
	isFinal    bool
}

// NewCatchUpCheck returns the check of service's node.
func NewCatchUpCheck(service *Service) *CatchUpCheck {
	return &CatchUpCheck{service: service, lastResult: errCatchUpUnknown}
}

// Run returns what the node still waits for, or nil. Shards without a leader make a round of
// queries last seconds; it then goes on in the background, and Run returns the previous one's result.
func (c *CatchUpCheck) Run() error {
	if isFinal, _ := c.getResult(); isFinal {
		return nil
	}
	started, err := c.service.GetStartedNode()
	if err != nil {
		return err
	}
	round := c.rounds.DoChan("", func() (any, error) {
		_, nodeID := started.Identity()
		isFinal, err := c.progress.runRound(started, nodeID)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.lastResult, c.isFinal = err, c.isFinal || isFinal
		return nil, nil
	})
	select {
	case <-round:
	case <-time.After(catchUpAnswerTimeout):
	}
	_, err = c.getResult()
	return err
}

func (c *CatchUpCheck) getResult() (isFinal bool, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isFinal, c.lastResult
}

// catchUpNode is the part of a node.Node that a CatchUpCheck uses.
type catchUpNode interface {
	statusNode
	FindReplayingAncestor() ids.ShardID
}

// catchUpProgress requires each shard to pass once. Under load, all of them may never be current at one moment.
type catchUpProgress struct {
	passedShards map[ids.ShardID]bool
	// hasSkippedShards is set if the last round found leaders for only some shards.
	hasSkippedShards bool
}

// runRound asks the leaders of the shards that have yet to pass. It ignores a shard without a leader,
// which may need nodes that start later. The result is final only if the node has reached a leader,
// and two rounds have missed the others.
func (p *catchUpProgress) runRound(n catchUpNode, nodeID ids.NodeID) (isFinal bool, _ error) {
	routes := slices.DeleteFunc(append(n.Routes().List(keys.Range{}), n.Routes().Get(ids.SystemShard)), func(route *pb.Route) bool {
		return route == nil || route.Shard.FindReplicaOnNode(nodeID) == nil || p.passedShards[route.Shard.ShardID()]
	})
	results := map[ids.ShardID]*peerpb.CommandResult{}
	queryLeaders(context.Background(), n, routes, results)
	if p.passedShards == nil {
		p.passedShards = map[ids.ShardID]bool{}
	}
	localReasons, leaderlessCount := listLocalReasons(n), 0
	var waits []string
	for _, route := range routes {
		shardID := route.Shard.ShardID()
		result, reason := results[shardID], ""
		switch codes.Code(result.Code) {
		case codes.OK:
			reason = describeVoterLag(result.Status, nodeID, localReasons[shardID])
		case codes.NotFound:
			reason = "the node has yet to learn which shards have replaced it"
		default:
			leaderlessCount++
			continue
		}
		if p.passedShards[shardID] = reason == ""; reason != "" {
			waits = append(waits, fmt.Sprintf("shard %d: %s", shardID, reason))
		}
	}
	hadSkippedShards := p.hasSkippedShards
	p.hasSkippedShards = leaderlessCount > 0 && len(p.passedShards) > 0
	if len(waits) > 0 {
		return false, fmt.Errorf("voters that are catching up: %d; %s", len(waits), waits[0])
	}
	// No route lists such a replica, but its work delays the syncs of those that a majority is about to need.
	if shard := n.FindReplayingAncestor(); shard != 0 {
		return false, fmt.Errorf("the node is still replaying shard %d, which has split or merged", shard)
	}
	return leaderlessCount == 0 || hadSkippedShards, nil
}

// describeVoterLag returns "" if the replica on nodeID is current, or no voter. A leader takes
// a follower for current until it hears otherwise, so the replica's own localReason counts too.
func describeVoterLag(shard *pb.ShardStatus, nodeID ids.NodeID, localReason string) string {
	if !shard.Route.Shard.FindReplicaOnNode(nodeID).IsVoter() {
		return ""
	}
	isCurrent := slices.ContainsFunc(shard.Replicas, func(replica *pb.ReplicaStatus) bool {
		return ids.NodeID(replica.NodeId) == nodeID && replica.Current
	})
	if isCurrent {
		return localReason
	}
	return cmp.Or(localReason, "its log or its flushes are behind the leader's")
}
