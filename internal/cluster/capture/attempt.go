package capture

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/routing"
	"github.com/finchline/splitkv/internal/shard/replica"
)

const (
	tickInterval = 500 * time.Millisecond
	// replyTimeout is how long a node may leave a step unanswered.
	replyTimeout = 2 * time.Second
	// saveTimeout covers a node's memory tables on a disk that its log nearly saturates.
	saveTimeout = 10 * time.Minute
)

// request is a message that an attempt asks its owner to send.
type request struct {
	to      ids.NodeID
	message *peerpb.CaptureMessage
}

// attempt holds the coordinator's decisions for one capture ID. It takes replies
// and times, and returns requests.
type attempt struct {
	id         uint64
	pauseLimit time.Duration

	step      peerpb.CaptureMessage_Step
	stepStart time.Duration
	// routes and shards hold the newest leader that has answered for each range.
	routes *routing.Table
	shards map[ids.ShardID]*pb.ShardStatus
	// selected tiles the key space. unpaused holds those of its groups that have yet to pause.
	selected []*pb.ShardStatus
	unpaused [][]*pb.ShardStatus
	// pending holds the leader of each shard that has not finished the step.
	pending        map[ids.ShardID]ids.NodeID
	lastReplyTimes map[ids.NodeID]time.Duration
	longestPause   time.Duration
	commits        []*peerpb.TxnCommit

	isFinished bool
	err        error
}

func startAttempt(id uint64, pauseLimit time.Duration, nodes []ids.NodeID, now time.Duration) (*attempt, []request) {
	a := &attempt{
		id: id, pauseLimit: pauseLimit, step: peerpb.CaptureMessage_STEP_SURVEY, stepStart: now,
		routes: routing.NewTable(), shards: map[ids.ShardID]*pb.ShardStatus{}, pending: map[ids.ShardID]ids.NodeID{},
		lastReplyTimes: map[ids.NodeID]time.Duration{},
	}
	requests := make([]request, len(nodes))
	for index, node := range nodes {
		requests[index] = request{node, &peerpb.CaptureMessage{CaptureId: id, Step: a.step}}
	}
	return a, requests
}

func (a *attempt) receiveReply(from ids.NodeID, reply *peerpb.CaptureMessage, now time.Duration) []request {
	if reply.Step != a.step {
		return nil
	}
	a.lastReplyTimes[from] = now
	switch {
	case reply.HasExpired:
		return a.abort(fmt.Errorf("node %d: %w of %v", from, replica.ErrFenceExpired, a.pauseLimit))
	case reply.Error != "":
		return a.abort(fmt.Errorf("node %d: %s", from, reply.Error))
	case a.step == peerpb.CaptureMessage_STEP_SURVEY:
		return a.addLeaders(reply.Shards, now)
	}
	a.longestPause = max(a.longestPause, time.Duration(reply.PauseMicros)*time.Microsecond)
	if len(reply.Shards) > 0 && a.pending[reply.Shards[0].Route.Shard.ShardID()] == from { // A duplicate may be of a later state.
		a.commits = append(a.commits, reply.Commits...)
	}
	for _, captured := range reply.Shards {
		id := captured.Route.Shard.ShardID()
		switch {
		case a.pending[id] != from:
			continue
		case a.step == peerpb.CaptureMessage_STEP_PAUSE:
			a.shards[id].AppliedIndex = captured.AppliedIndex
		case captured.AppliedIndex != a.shards[id].AppliedIndex: // a duplicated request reached a restarted node
			return a.abort(fmt.Errorf("node %d captured shard %d twice", from, id))
		}
		delete(a.pending, id)
	}
	if len(a.pending) > 0 {
		return nil
	}
	return a.finishStep(now)
}

// addLeaders waits for no node once the leaders tile the key space, so a dead follower delays nothing.
func (a *attempt) addLeaders(shards []*pb.ShardStatus, now time.Duration) []request {
	for _, shard := range shards {
		if a.routes.Update(shard.Route) {
			a.shards[shard.Route.Shard.ShardID()] = shard.CloneVT()
		}
	}
	routes := a.routes.List(keys.Range{})
	if _, hasGap := findGap(routes); hasGap {
		return nil
	}
	for _, route := range routes {
		a.selected = append(a.selected, a.shards[route.Shard.ShardID()])
	}
	a.step, a.stepStart, a.unpaused = peerpb.CaptureMessage_STEP_PAUSE, now, groupByLoad(a.selected)
	return a.finishStep(now)
}

func (a *attempt) finishStep(now time.Duration) []request {
	switch {
	case a.step == peerpb.CaptureMessage_STEP_SAVE:
		a.isFinished = true
		return nil
	case len(a.unpaused) == 0:
		a.step, a.stepStart = a.step+1, now
		return a.requestStep(a.selected)
	case now-a.stepStart > a.pauseLimit: // pausing the next group would be in vain
		return a.abort(fmt.Errorf("%w of %v", replica.ErrFenceExpired, a.pauseLimit))
	}
	group := a.unpaused[0]
	a.unpaused = a.unpaused[1:]
	return a.requestStep(group)
}

// requestStep returns one request for each leader of shards, the busiest first.
func (a *attempt) requestStep(shards []*pb.ShardStatus) (requests []request) {
	messages := map[ids.NodeID]*peerpb.CaptureMessage{}
	for _, shard := range slices.SortedStableFunc(slices.Values(shards), func(first, second *pb.ShardStatus) int {
		return cmp.Compare(second.Load.GetWritesPerSecond(), first.Load.GetWritesPerSecond())
	}) {
		node := ids.NodeID(shard.Route.LeaderNodeId)
		if messages[node] == nil {
			messages[node] = &peerpb.CaptureMessage{CaptureId: a.id, Step: a.step, PauseMicros: uint32(a.pauseLimit.Microseconds())}
			requests = append(requests, request{node, messages[node]})
			if a.step == peerpb.CaptureMessage_STEP_SAVE {
				messages[node].Commits = a.commits
			}
		}
		messages[node].ShardIds = append(messages[node].ShardIds, shard.Route.Shard.Id)
		a.pending[shard.Route.Shard.ShardID()] = node
	}
	return requests
}

// tick must be called every tickInterval.
func (a *attempt) tick(now time.Duration) []request {
	if a.step == peerpb.CaptureMessage_STEP_SURVEY && now-a.stepStart >= replyTimeout {
		key, _ := findGap(a.routes.List(keys.Range{}))
		return a.abort(fmt.Errorf("no leader answered for key %.100q", key))
	}
	for _, shard := range slices.Sorted(maps.Keys(a.pending)) {
		if node := a.pending[shard]; now-max(a.stepStart, a.lastReplyTimes[node]) >= replyTimeout || now-a.stepStart >= saveTimeout {
			return a.abort(fmt.Errorf("node %d did not finish %v of shard %d in time", node, a.step, shard))
		}
	}
	if a.step != peerpb.CaptureMessage_STEP_SAVE {
		return nil
	}
	// Repeated requests show that a slow node is alive, and keep the other nodes' files.
	pending := maps.Clone(a.pending)
	requests := a.requestStep(a.selected)
	a.pending = pending
	return requests
}

func (a *attempt) abort(err error) []request {
	a.isFinished, a.err, a.step = true, err, peerpb.CaptureMessage_STEP_DISCARD
	return a.requestStep(a.selected)
}
