package simulation

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/placement"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/reshard"
)

func (c *Cluster) setNodeState(id ids.NodeID, state pb.Node_State) {
	if m := c.drawRunningMachine(); m != nil {
		m.Call(func(n *node.Node) {
			n.Directory().SetNodeState(&pb.SetNodeStateRequest{NodeId: uint64(id), State: state}, func(_ *pb.SetNodeStateResponse, err error) {
				c.Logf("set node %d to %v: %v", id, state, err)
			})
		})
	}
}

// startOperator issues random commands, valid or not, until Heal.
func (c *Cluster) startOperator(maxInterval time.Duration) {
	c.repeat(maxInterval, &c.isHealed, func() {
		gateway, route := c.drawRunningMachine(), drawElement(c, c.listRoutes())
		other := drawElement(c, c.Machines).ID
		if route == nil || other == 0 { // a move to no node would leave too few voters for the faults
			return
		}
		ignoreResult := func(*peerpb.CommandResult) {}
		command := &peerpb.Command{ShardId: route.Shard.Id}
		member := drawElement(c, route.Shard.Replicas).NodeId
		switch c.Rand().IntN(12) {
		case 0, 1, 2, 3, 4:
			c.splitAtRandom(gateway)
		case 5, 6:
			command.Action = &peerpb.Command_TransferLeaderNodeId{TransferLeaderNodeId: member}
			gateway.SendCommand(command, ignoreResult)
		case 7, 8, 9:
			if c.drawChance(0.1) {
				member = 0 // adds a voter
			}
			command.Action = &peerpb.Command_Move{Move: &peerpb.Move{FromNodeId: member, ToNodeId: uint64(other)}}
			gateway.SendCommand(command, ignoreResult)
			if second := drawElement(c, c.Machines).ID; second != 0 && c.drawChance(0.5) {
				gateway.SendCommand(&peerpb.Command{ShardId: route.Shard.Id, Action: &peerpb.Command_Move{Move: &peerpb.Move{
					FromNodeId: drawElement(c, route.Shard.Replicas).NodeId, SourceNodeId: drawElement(c, route.Shard.Replicas).NodeId,
					ToNodeId: uint64(second), ConcurrentNodeIds: []uint64{uint64(other)},
				}}}, ignoreResult)
			}
		case 10:
			command.Action = &peerpb.Command_Move{Move: &peerpb.Move{Cancel: true}}
			gateway.SendCommand(command, ignoreResult)
		default:
			c.setNodeState(other, pb.Node_STATE_DRAINING)
			// The first attempts may meet a fault.
			for delay := c.DrawDuration(time.Second, 6*time.Second); delay < waitTimeout; delay *= 2 {
				c.After(delay, func() { c.setNodeState(other, pb.Node_STATE_ACTIVE) })
			}
		}
	})
}

// startMerges merges random neighbors, after the moves that those need, until Heal. It needs FeatureMerge.
func (c *Cluster) startMerges(maxInterval time.Duration) {
	c.repeat(maxInterval, &c.isHealed, func() { c.mergeAtRandom(0.25) })
}

// mergeAtRandom moves a replica toward its neighbour, or begins a merge, which it aborts with abortChance.
func (c *Cluster) mergeAtRandom(abortChance float64) {
	gateway, routes := c.drawRunningMachine(), c.Routes().List(keys.Range{})
	if gateway == nil || len(routes) < 2 {
		return
	}
	index := c.Rand().IntN(len(routes) - 1)
	left, right := routes[index].Shard, routes[index+1].Shard
	if from, to := placement.ChooseColocatingMove(right, left, func(id ids.NodeID) *pb.Node { return &pb.Node{Id: uint64(id)} }); to != 0 && c.drawChance(0.7) {
		move := &peerpb.Move{FromNodeId: uint64(from), ToNodeId: uint64(to)}
		gateway.SendCommand(&peerpb.Command{ShardId: right.Id, Action: &peerpb.Command_Move{Move: move}}, func(*peerpb.CommandResult) {})
		return
	}
	command := &peerpb.Command{ShardId: left.Id, Action: &peerpb.Command_Merge{Merge: &peerpb.Merge{RightShardId: right.Id}}}
	gateway.SendCommand(command, func(result *peerpb.CommandResult) {
		if result.Code != 0 || !c.drawChance(abortChance) {
			return
		}
		// The right parent must ignore an abort.
		abort := &peerpb.Command{
			ShardId: drawElement(c, []uint64{left.Id, left.Id, right.Id}), Action: &peerpb.Command_AbortSplitId{AbortSplitId: result.Split.Split.Id},
		}
		c.After(c.DrawDuration(0, time.Second>>c.Rand().IntN(6)), func() { gateway.SendCommand(abort, func(*peerpb.CommandResult) {}) })
	})
}

func (c *Cluster) splitAtRandom(gateway *Machine) {
	cut := drawElement(c, []pb.Cut{pb.Cut_CUT_LINK, pb.Cut_CUT_COPY})
	command := c.NewSplitCommand(formatPartition(c.Rand().IntN(partitionCount)), cut)
	request := command.GetSplit()
	request.Verify = c.drawChance(0.7)
	if c.drawChance(0.2) {
		request.Key = nil
	} else if c.drawChance(0.4) {
		request.Key, request.Keys = nil, c.drawSplitKeys(c.FindRoute(string(request.Key)).GetShard().Range())
	}
	if cut == pb.Cut_CUT_COPY && c.drawChance(0.5) {
		request.CopyBytesPerSecond = 4 << 10
	}
	gateway.SendCommand(command, func(result *peerpb.CommandResult) {
		// The next split may find a child that has not flushed.
		if result.Code == 0 && c.drawChance(0.3) {
			c.After(c.DrawDuration(100*time.Millisecond, 400*time.Millisecond), func() {
				if !c.isHealed {
					c.splitAtRandom(gateway)
				}
			})
		}
		if result.Code != 0 || !c.drawChance(0.25) {
			return
		}
		// A short delay races the abort with the cutover.
		c.After(c.DrawDuration(0, time.Second>>c.Rand().IntN(6)), func() {
			abort := &peerpb.Command{
				ShardId: command.ShardId, Action: &peerpb.Command_AbortSplitId{AbortSplitId: result.Split.Split.Id},
			}
			gateway.SendCommand(abort, func(*peerpb.CommandResult) {})
		})
	})
}

// drawSplitKeys returns a random subset of the workload's partitions that are strictly inside parent.
func (c *Cluster) drawSplitKeys(parent keys.Range) (splitKeys [][]byte) {
	probability := c.Rand().Float64() / 2
	for index := range partitionCount {
		if key := []byte(formatPartition(index)); reshard.CheckKeys(parent, key) == nil && c.drawChance(probability) {
			splitKeys = append(splitKeys, key)
		}
	}
	return splitKeys
}
