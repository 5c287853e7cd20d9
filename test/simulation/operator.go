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

// NewMergeCommand returns a command to merge the shard that begins at boundary with the one before, or nil if there is no such pair.
func (c *Cluster) NewMergeCommand(boundary string) *peerpb.Command {
	routes := c.Routes().List(keys.Range{End: keys.Successor([]byte(boundary))})
	if len(routes) < 2 || string(routes[len(routes)-1].Shard.Start) != boundary {
		return nil
	}
	left, right := routes[len(routes)-2].Shard, routes[len(routes)-1].Shard
	return &peerpb.Command{ShardId: left.Id, Action: &peerpb.Command_Merge{Merge: &peerpb.Merge{RightShardId: right.Id}}}
}

// Merge runs the cluster until a merge at boundary has begun.
func (c *Cluster) Merge(boundary string) (merge *pb.Split) {
	c.waitForSuccess("the merge begins", func() error {
		result, err := c.ExecuteCommand(c.NewMergeCommand(boundary))
		merge = result.GetSplit().GetSplit()
		return err
	})
	return merge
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
