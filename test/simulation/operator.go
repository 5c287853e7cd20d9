package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/routing"
	"github.com/finchline/splitkv/internal/shard/reshard"
)

const commandTimeout = 10 * time.Second

var errNoAnswer = errors.New("no answer")

// Routes merges the routes of all running nodes.
func (c *Cluster) Routes() *routing.Table {
	table := routing.NewTable()
	for _, m := range c.listRunningMachines() {
		table.Update(m.Node().Routes().Get(ids.SystemShard))
		for _, route := range m.Node().Routes().List(keys.Range{}) {
			table.Update(route)
		}
	}
	return table
}

// FindRoute returns the newest route for key that a running node knows.
func (c *Cluster) FindRoute(key string) *pb.Route { return c.Routes().Lookup([]byte(key)) }

// FindLeader returns the latest known leader of key's shard, or nil.
func (c *Cluster) FindLeader(key string) *Machine {
	return c.FindMachine(ids.NodeID(c.FindRoute(key).GetLeaderNodeId()))
}

// ListFollowers returns the machines of key's shard other than FindLeader's.
func (c *Cluster) ListFollowers(key string) (followers []*Machine) {
	route := c.FindRoute(key)
	for _, replica := range route.GetShard().GetReplicas() {
		if m := c.FindMachine(replica.NodeID()); m != nil && replica.NodeId != route.LeaderNodeId {
			followers = append(followers, m)
		}
	}
	return followers
}

// listRoutes returns the system shard's route, then the others in key order.
func (c *Cluster) listRoutes() []*pb.Route {
	table := c.Routes()
	routes := table.List(keys.Range{})
	if system := table.Get(ids.SystemShard); system != nil {
		return append([]*pb.Route{system}, routes...)
	}
	return routes
}

// SendCommand sends command through m. done is not called if the process dies first.
func (m *Machine) SendCommand(command *peerpb.Command, done func(*peerpb.CommandResult)) {
	receiver := m.running
	m.Call(func(n *node.Node) {
		n.ExecuteCommand(command.CloneVT(), func(result *peerpb.CommandResult) {
			if command.GetGetStatus() == nil {
				m.cluster.Logf("command {%v}: %v %s", command, codes.Code(result.Code), result.Message)
			}
			if split := result.GetSplit().GetSplit(); split != nil {
				m.cluster.splitIDs = append(m.cluster.splitIDs, split.Id)
			}
			if !receiver.isDead {
				done(result.CloneVT())
			}
		})
	})
}

// ExecuteCommand sends command through m and runs the cluster until it is answered.
func (m *Machine) ExecuteCommand(command *peerpb.Command) (result *peerpb.CommandResult, err error) {
	m.SendCommand(command, func(answer *peerpb.CommandResult) { result = answer })
	if !m.cluster.RunUntil(func() bool { return result != nil }, commandTimeout) {
		return nil, fmt.Errorf("command {%v} through %s: %w", command, m.Name, errNoAnswer)
	}
	if result.Code != 0 {
		return result, fmt.Errorf("command {%v} through %s: %v: %s", command, m.Name, codes.Code(result.Code), result.Message)
	}
	return result, nil
}

// ExecuteCommand is Machine.ExecuteCommand on a random machine.
func (c *Cluster) ExecuteCommand(command *peerpb.Command) (*peerpb.CommandResult, error) {
	return c.waitForRunningMachine().ExecuteCommand(command)
}

func (c *Cluster) waitForRunningMachine() *Machine {
	c.WaitUntil("a node runs", func() bool { return slices.ContainsFunc(c.Machines, (*Machine).IsRunning) })
	return c.drawRunningMachine()
}

// GetStatus returns the leader's view of a shard.
func (c *Cluster) GetStatus(shardID uint64) (*pb.ShardStatus, error) {
	result, err := c.ExecuteCommand(&peerpb.Command{
		ShardId: shardID, Action: &peerpb.Command_GetStatus{GetStatus: &peerpb.GetStatus{}},
	})
	return result.GetStatus(), err
}

// NewSplitCommand returns a command to split key's shard at key, with verification.
func (c *Cluster) NewSplitCommand(key string, cut pb.Cut) *peerpb.Command {
	shardID := c.FindRoute(key).GetShard().GetId()
	request := &pb.SplitShardRequest{ShardId: shardID, Key: []byte(key), Cut: cut, Verify: true}
	return &peerpb.Command{ShardId: shardID, Action: &peerpb.Command_Split{Split: request}}
}

// Split runs the cluster until a split at key has begun.
func (c *Cluster) Split(key string, cut pb.Cut) (split *pb.Split) {
	c.waitForSuccess("the split begins", func() error {
		result, err := c.ExecuteCommand(c.NewSplitCommand(key, cut))
		split = result.GetSplit().GetSplit()
		return err
	})
	return split
}

// SetAutomation turns automatic splits, placement and repair on or off.
func (c *Cluster) SetAutomation(isOn bool) {
	c.waitForSuccess("automation is set", func() error {
		result := errNoAnswer
		c.waitForRunningMachine().Call(func(n *node.Node) {
			n.Directory().SetAutomation(&pb.SetAutomationRequest{Frozen: !isOn}, func(_ *pb.SetAutomationResponse, err error) {
				result = err
			})
		})
		c.RunUntil(func() bool { return !errors.Is(result, errNoAnswer) }, commandTimeout)
		return result
	})
}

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
