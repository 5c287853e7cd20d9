// Package shardrecovery replaces shards that have permanently lost their majority.
//
// No log can decide that, and the system shard may be among them. So one node
// coordinates these steps for an operator, and needs every node that is not lost:
//
//  1. Survey. The nodes' routes and replicas give the newest descriptor of each key, and its survivors.
//  2. Fence. Each node durably refuses the lost nodes and the Raft messages of the lost shards, and is
//     surveyed again. From then on a lost shard commits nothing, so the choice of its survivor is final.
//  3. Rebuild the system shard, if it is lost. Its leader then retires the nodes and allocates IDs.
//  4. Rebuild each range as a new shard, whose only voter is on its survivor's node. Placement adds the others.
//
// The coordinator stores nothing. A fenced shard counts as lost until it is replaced, so a later attempt
// finishes an interrupted one. Each attempt has a higher epoch, which every node must accept before any
// rebuilds, and a node rebuilds only for its latest. Of two attempts, the later thus sees all that the earlier ever creates.
//
// See journal/lost-shards.md.
package shardrecovery

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/shardrecovery/recoverypb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

const (
	// MinSilence is above the interval of pings and reports, and the timeout that suspects a node.
	MinSilence = 3 * time.Second
	// Surveys repeat at surveyInterval while a replica starts or stops, for at most settleTimeout.
	surveyInterval = 250 * time.Millisecond
	settleTimeout  = 30 * time.Second
)

// ErrNotRunning means that no process of a node accepts connections at its address.
var ErrNotRunning = errors.New("the node does not answer")

// Call is one step for one node.
type Call struct {
	NodeID   ids.NodeID
	Address  string
	Request  *recoverypb.StepRequest
	Response *recoverypb.StepResponse
	Err      error
}

// Network carries a coordinator's steps. Its methods block.
type Network interface {
	// CallNodes runs calls side by side, and sets the Response or the Err of each.
	CallNodes(calls []*Call)
	// Sleep returns an error if the recovery is canceled.
	Sleep(time.Duration) error
	// Now reads the coordinator's clock, which need not be correct.
	Now() ids.Timestamp
}

// Options holds the dependencies of RecoverShards.
type Options struct {
	Network Network
	Logger  *slog.Logger
	// Self is the ID and the address of the coordinator's node.
	Self *pb.Node
}

type coordinator struct {
	Options
	request     *pb.RecoverShardsRequest
	arrivalTime ids.Timestamp
	// silentIDs have failed one call, and get no other.
	silentIDs []ids.NodeID
	view      *clusterView
}

// RecoverShards implements the Admin method of that name. It blocks, and an error is a gRPC status.
func RecoverShards(options Options, request *pb.RecoverShardsRequest) (*pb.RecoverShardsResponse, error) {
	switch {
	case request.All == (len(request.ShardIds) > 0):
		return nil, status.Error(codes.InvalidArgument, "exactly one of shard_ids and all must be set")
	case !request.DryRun && !request.AcceptDataLoss:
		return nil, status.Error(codes.InvalidArgument, "a recovery can lose acknowledged writes; set accept_data_loss or dry_run")
	}
	c := &coordinator{Options: options, request: request, arrivalTime: options.Network.Now()}
	p, err := c.preparePlan()
	if err != nil {
		return nil, err
	}
	if !request.DryRun && (len(p.Shards) > 0 || c.view.hasUnregisteredRetirement()) {
		if p, err = c.fenceShards(p); err == nil {
			c.logPlan(p)
			err = c.rebuildShards(p)
		}
	}
	if err != nil {
		return nil, status.Errorf(codes.Aborted, "the recovery is unfinished; repeat it: %s", status.Convert(err).Message())
	}
	return p.RecoverShardsResponse, nil
}

// preparePlan changes nothing.
func (c *coordinator) preparePlan() (*plan, error) {
	survey := &recoverypb.SurveyRequest{}
	for waited := time.Duration(0); ; {
		if err := c.surveyNodes(survey); err != nil {
			return nil, err
		}
		selection, err := c.view.selectShards(c.request)
		if err != nil {
			return nil, err
		}
		p := newPlan(c.view, selection)
		if len(p.Shards) == 0 {
			return p, nil
		}
		if err := cmp.Or(c.view.checkSurveyedNodes(), p.checkLostNodes(c.request)); err != nil {
			return nil, err
		}
		previous := survey
		if survey = p.newSurveyRequest(); len(previous.LostShards) == 0 {
			continue
		}
		obstacle, timeout := p.checkSilence(), MinSilence+time.Second
		if obstacle == nil {
			obstacle, timeout = p.checkSettled(previous), settleTimeout
		}
		if obstacle == nil {
			return p, cmp.Or(p.checkSurvivors(c.request.AllowEmpty), p.checkClocks())
		}
		if waited += surveyInterval; waited > timeout || c.Network.Sleep(surveyInterval) != nil {
			return nil, obstacle
		}
	}
}

// fenceShards returns the plan as of a fence that covers it. A survivor may have applied a cutover since prepared was made.
func (c *coordinator) fenceShards(prepared *plan) (*plan, error) {
	for p, waited := prepared, time.Duration(0); ; {
		survey := p.newSurveyRequest()
		added := &statepb.RecoveryFence{Epoch: c.view.findNextEpoch(), RetiredNodeIds: prepared.LostNodeIds}
		for _, shard := range survey.LostShards {
			added.Shards = append(added.Shards, &statepb.RecoveryFence_Shard{Id: shard.Id, NextReplicaId: shard.NextReplicaId})
		}
		survey.Fence = c.view.fence.MergeWith(added)
		if err := c.surveyNodes(survey); err != nil {
			return nil, err
		}
		p = newPlan(c.view, survey.LostShards)
		p.epoch, p.LostNodeIds = survey.Fence.Epoch, prepared.LostNodeIds
		obstacle := p.checkSettled(survey)
		if obstacle == nil {
			return p, cmp.Or(p.checkSurvivors(c.request.AllowEmpty), p.checkClocks())
		}
		if waited += surveyInterval; waited > settleTimeout || c.Network.Sleep(surveyInterval) != nil {
			return nil, obstacle
		}
	}
}

// surveyNodes replaces the view. It asks the coordinator's node, and then each node that the request or any answer names.
func (c *coordinator) surveyNodes(request *recoverypb.SurveyRequest) error {
	c.view = newClusterView(c.Self, c.request.LiveNodeAddresses)
	if reading := c.request.CallerTimeMicros; reading != 0 { // No node has ID zero.
		c.view.clocks[0] = newClockOffset(reading, c.arrivalTime.Add(-maxCallerDelay), c.arrivalTime)
	}
	for nodeIDs := []ids.NodeID{ids.NodeID(c.Self.Id)}; len(nodeIDs) > 0; {
		request = request.CloneVT()
		request.FeedRevision = c.view.feedRevision
		calls := c.newCalls(nodeIDs, &recoverypb.StepRequest{Step: &recoverypb.StepRequest_Survey{Survey: request}})
		start := c.Network.Now()
		c.Network.CallNodes(calls)
		end := c.Network.Now()
		for _, call := range calls {
			switch {
			case call.Err == nil:
				if reading := call.Response.Survey.WallTimeMicros; reading != 0 {
					c.view.clocks[call.NodeID] = newClockOffset(reading, start, end)
				}
				c.view.addSurvey(call.Response.Survey)
			case errors.Is(call.Err, ErrNotRunning) && request.Fence == nil && uint64(call.NodeID) != c.Self.Id:
				c.silentIDs = append(c.silentIDs, call.NodeID)
			default:
				return call.describeFailure()
			}
		}
		nodeIDs = slices.DeleteFunc(c.view.listUnsurveyedNodes(), func(id ids.NodeID) bool { return slices.Contains(c.silentIDs, id) })
	}
	return nil
}

func (c *coordinator) newCalls(nodeIDs []ids.NodeID, request *recoverypb.StepRequest) (calls []*Call) {
	for _, id := range nodeIDs {
		calls = append(calls, &Call{NodeID: id, Address: c.view.getAddress(id), Request: request})
	}
	return calls
}

// runCalls returns the first failure.
func (c *coordinator) runCalls(calls []*Call) error {
	c.Network.CallNodes(calls)
	for _, call := range calls {
		if call.Err != nil {
			return call.describeFailure()
		}
	}
	return nil
}

func (c *Call) describeFailure() error {
	cause := status.Convert(c.Err).Message()
	if status.Code(c.Err) == codes.Unimplemented {
		cause = "its release cannot recover shards; upgrade it"
	}
	return newRefusal("node %d at %s: %s", c.NodeID, c.Address, cause)
}

// logPlan keeps the report in case the operator never gets it: the locks that it rests on end with the recovery.
func (c *coordinator) logPlan(p *plan) {
	for _, lost := range p.Shards {
		c.Logger.Warn("recovering a lost shard", "shard", lost.Shard.Id, "range", lost.Shard.Range(), "survivors", lost.Survivors,
			"uncommitted_ranges", lost.UncommittedRanges)
	}
	for _, transaction := range p.Transactions {
		affectedKeys := slices.Clone(transaction.UnconfirmedKeys)
		for _, write := range transaction.DiscardedWrites {
			affectedKeys = append(affectedKeys, write.Key)
		}
		c.Logger.Warn("a transaction may be applied only in part", "id", transaction.Id, "home", string(transaction.Home),
			"committed", transaction.Committed, "keys", fmt.Sprintf("%q", affectedKeys), "ranges", transaction.SurvivingRanges)
	}
}

func newRefusal(format string, arguments ...any) error {
	return status.Errorf(codes.FailedPrecondition, format, arguments...)
}
