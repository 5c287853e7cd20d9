package directory

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/cluster/placement"
	"github.com/finchline/splitkv/internal/cluster/reportpath"
	"github.com/finchline/splitkv/internal/protocol/routing"
)

// testCluster runs production Services over modelled shards, in simulated time.
type testCluster struct {
	clusterOptions
	t         testing.TB
	scheduler *sim.Scheduler
	nodes     []*testNode // indexed by ID - 1; nil for an ID whose Join answer was lost
	shards    sortedMap[ids.ShardID, modelShard]
	hotShards []*modelShard
	system    systemShard

	// faultRate is the probability of each kind of message fault and unknown outcome.
	faultRate               float64
	commandCount, moveCount int
}

type clusterOptions struct {
	seed                       uint64
	nodeCount, shardCount      int
	nodesPerMachine, zoneCount int
	config                     Config
	// backgroundRate is the mean of every shard's reads per second, which fluctuate by 30%.
	backgroundRate float64
	// sharesMemory makes nodes share decoded messages, and each relay group one route cache.
	sharesMemory  bool
	hasPacketCost bool
}

func newTestCluster(t testing.TB, options clusterOptions) *testCluster {
	c := &testCluster{
		clusterOptions: options, t: t, scheduler: sim.NewScheduler(options.seed),
		system: systemShard{values: map[string][]byte{}},
	}
	var records []*pb.Node
	for index := range options.nodeCount {
		records = append(records, c.newRecord(index))
	}
	var splitKeys [][]byte
	for index := 1; index < options.shardCount; index++ {
		splitKeys = append(splitKeys, fmt.Appendf(nil, "seat/e%06d", index))
	}
	plan, err := NewPlan(records, splitKeys, 0)
	require.NoError(t, err)

	state, encodedState := newInitialState(plan), EncodeInitialState(plan)
	sharedRoutes := map[reportpath.Group]*routing.Table{}
	for _, record := range plan.Nodes {
		n := &testNode{cluster: c, record: record, state: encodedState}
		c.nodes = append(c.nodes, n)
		if !options.sharesMemory {
			c.start(n)
			continue
		}
		group := reportpath.GetGroup(record)
		sharedRoutes[group] = cmp.Or(sharedRoutes[group], routing.NewTable())
		n.service = newService(n.newOptions(sharedRoutes[group]), state)
		n.service.send = n.sendShared
		n.service.Start()
	}
	for _, descriptor := range plan.Shards {
		s := c.shards.getOrCreate(descriptor.ShardID())
		*s = modelShard{cluster: c, descriptor: descriptor}
		s.setLeader(c.getNode(descriptor.Replicas[0].NodeID()))
	}
	c.scheduler.RunFor(2 * time.Second)
	return c
}

func (c *testCluster) newRecord(index int) *pb.Node {
	machine := index / max(c.nodesPerMachine, 1)
	record := &pb.Node{
		Address: fmt.Sprintf("node-%d.test:7400", index), Machine: fmt.Sprint("machine-", machine),
		MaxClusterVersion: uint32(ids.MaxClusterVersion),
	}
	if c.zoneCount > 0 {
		record.Zone = fmt.Sprint("zone-", machine%c.zoneCount)
	}
	return record
}

func (c *testCluster) getNode(id ids.NodeID) *testNode {
	if id == 0 || int(id) > len(c.nodes) {
		return nil
	}
	return c.nodes[id-1]
}

func (c *testCluster) listUpNodes() []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return n == nil || !n.isUp() })
}

func (c *testCluster) getSystemLeader() *testNode { return c.shards.get(ids.SystemShard).leader }

func (c *testCluster) draw(probability float64) bool {
	return probability > 0 && c.scheduler.Rand().Float64() < probability
}

func (c *testCluster) drawDelay() time.Duration {
	if c.draw(c.faultRate) {
		return c.scheduler.DrawDuration(0, 2*time.Second)
	}
	return c.scheduler.DrawDuration(500*time.Microsecond, 2*time.Millisecond)
}

// start runs a node from its saved state.
func (c *testCluster) start(n *testNode) {
	var err error
	n.service, err = New(n.newOptions(routing.NewTable()))
	require.NoError(c.t, err)
	n.service.Start()
	c.scheduleElections()
}

func (c *testCluster) kill(nodes ...*testNode) {
	for _, n := range nodes {
		n.process.Kill()
		n.faultTime = c.scheduler.Elapsed()
		for _, s := range slices.Clone(n.leaders.values) {
			(*s).setLeader(nil)
		}
	}
	c.scheduleElections()
}

// partition puts nodes on one side and the rest on the other. With no nodes, it heals.
func (c *testCluster) partition(nodes ...*testNode) {
	for _, n := range c.nodes {
		side := 0
		if slices.Contains(nodes, n) {
			side = 1
		}
		if n != nil && n.side != side {
			n.side, n.faultTime = side, c.scheduler.Elapsed()
		}
	}
	c.scheduleElections()
}

func (c *testCluster) scheduleElections() {
	c.scheduler.After(modelElectionTimeout, func() {
		for _, s := range c.shards.values {
			s.elect()
			if s.leader != nil && s.descriptor.ShardID() == ids.SystemShard {
				s.announce() // As a restarted member learns from Raft.
			}
		}
	})
}

// await runs the simulation until the callback that start registers is called.
func await[T any](c *testCluster, start func(done func(T, error))) (result T, err error) {
	c.t.Helper()
	isDone := false
	start(func(value T, valueErr error) { result, err, isDone = value, valueErr, true })
	require.True(c.t, c.scheduler.RunUntil(func() bool { return isDone }, time.Minute), "the call was never answered")
	return result, err
}

func (c *testCluster) waitUntil(description string, timeout time.Duration, condition func() bool) time.Duration {
	c.t.Helper()
	start := c.scheduler.Elapsed()
	for !condition() {
		require.Less(c.t, c.scheduler.Elapsed()-start, timeout, "timed out until %s", description)
		c.scheduler.RunFor(tickInterval)
	}
	return c.scheduler.Elapsed() - start
}

// join adds an empty node through contact.
func (c *testCluster) join(contact *testNode, record *pb.Node, token uint64) (*testNode, error) {
	return await(c, func(done func(*testNode, error)) {
		contact.service.Join(record, token, nil, func(id ids.NodeID, state []byte, err error) {
			if err == nil && c.getNode(id) == nil {
				c.nodes = append(c.nodes, make([]*testNode, max(0, int(id)-len(c.nodes)))...)
				c.nodes[id-1] = &testNode{cluster: c, record: newNodeRecord(id, record, pb.Node_STATE_ACTIVE), state: state}
				c.start(c.nodes[id-1])
			}
			done(c.getNode(id), err)
		})
	})
}

func (c *testCluster) addNode() *testNode {
	n, err := c.join(c.listUpNodes()[0], c.newRecord(len(c.nodes)), c.scheduler.Rand().Uint64())
	require.NoError(c.t, err)
	return n
}

func (c *testCluster) allocateSplit(n *testNode, parent *modelShard, automatic bool) (*pb.Split, error) {
	return await(c, func(done func(*pb.Split, error)) {
		n.service.AllocateSplit(parent.descriptor.ShardID(), parent.term, 2, automatic, func(id ids.SplitID, left ids.ShardID, err error) {
			// A key just after the start is inside every range that the tests create.
			key := fmt.Appendf(slices.Clone(parent.descriptor.Start), "/%06d", 999_999-id)
			done(&pb.Split{Id: uint64(id), ParentId: parent.descriptor.Id, LeftId: uint64(left),
				RightId: uint64(left + 1), Key: key, Automatic: automatic}, err)
		})
	})
}

func (c *testCluster) beginSplit(parent *modelShard, automatic bool) *pb.Split {
	split, err := c.allocateSplit(parent.leader, parent, automatic)
	require.NoError(c.t, err)
	require.True(c.t, parent.beginSplit(split))
	return split
}

func (c *testCluster) setNodeState(n *testNode, state pb.Node_State) error {
	_, err := await(c, func(done func(*pb.SetNodeStateResponse, error)) {
		c.listUpNodes()[0].service.SetNodeState(&pb.SetNodeStateRequest{NodeId: n.record.Id, State: state}, done)
	})
	return err
}

func (c *testCluster) setFrozen(frozen bool) {
	_, err := await(c, func(done func(*pb.SetAutomationResponse, error)) {
		c.listUpNodes()[0].service.SetAutomation(&pb.SetAutomationRequest{Frozen: frozen}, done)
	})
	require.NoError(c.t, err)
}

func (c *testCluster) getCluster(n *testNode) *pb.GetClusterResponse {
	response, err := await(c, n.service.GetCluster)
	require.NoError(c.t, err)
	return response
}

// listIndexedShards returns the user shards as the directory's leader knows them, in ID order.
func (c *testCluster) listIndexedShards() []placement.Shard {
	service := c.getSystemLeader().service
	return service.leader.buildCluster(service.getElapsed()).Shards[1:]
}

func (c *testCluster) countReplicas(n *testNode) int {
	count := 0
	for _, s := range c.shards.values {
		if s.descriptor.FindReplicaOnNode(n.getID()) != nil {
			count++
		}
	}
	return count
}

// isRepaired reports whether every shard has three running voters and no move.
func (c *testCluster) isRepaired() bool {
	return !slices.ContainsFunc(c.shards.values, func(s *modelShard) bool {
		voters := s.listVoters()
		return s.cancelMove != nil || len(voters) != 3 || slices.ContainsFunc(voters, func(n *testNode) bool { return !n.isUp() })
	})
}

// isCurrent reports whether n knows every shard's descriptor and every running node's address.
func (c *testCluster) isCurrent(n *testNode) bool {
	return !slices.ContainsFunc(c.shards.values, func(s *modelShard) bool {
		return !n.routes.Get(s.descriptor.ShardID()).GetShard().EqualVT(s.descriptor)
	}) && !slices.ContainsFunc(c.listUpNodes(), func(other *testNode) bool {
		return n.service.GetAddress(other.getID()) != other.record.Address
	})
}

func (c *testCluster) waitUntilCurrent(timeout time.Duration) {
	c.t.Helper()
	c.waitUntil("every cache is current", timeout, func() bool {
		return !slices.ContainsFunc(c.listUpNodes(), func(n *testNode) bool { return !c.isCurrent(n) })
	})
}

// waitUntilQuiet waits for a minute without a command.
func (c *testCluster) waitUntilQuiet(timeout time.Duration) {
	c.t.Helper()
	c.waitUntil("placement is quiet", timeout, func() bool {
		count := c.commandCount
		c.scheduler.RunFor(time.Minute)
		return c.commandCount == count
	})
}
