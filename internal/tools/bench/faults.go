package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/tools/bench/workload"
	"github.com/finchline/splitkv/internal/tools/localcluster"
)

// fault is something that happens to one node of the busiest shard.
type fault struct {
	name     string
	isLeader bool
	inject   injectFunc
}

type injectFunc func(ctx context.Context, c *localcluster.Cluster, index int) (heal func() error, err error)

func listFaults() []fault {
	kill := func(ctx context.Context, c *localcluster.Cluster, index int) (func() error, error) {
		return func() error { return c.Restart(ctx, index) }, c.Kill(index)
	}
	stop := func(ctx context.Context, c *localcluster.Cluster, index int) (func() error, error) {
		return func() error { return c.Restart(ctx, index) }, c.Stop(index)
	}
	pause := func(_ context.Context, c *localcluster.Cluster, index int) (func() error, error) {
		return func() error { return c.Resume(index) }, c.Pause(index)
	}
	isolate := func(_ context.Context, c *localcluster.Cluster, index int) (func() error, error) {
		return c.Heal, c.Isolate(index, false)
	}
	slowDown := func(slowdown localcluster.Slowdown) injectFunc {
		return func(_ context.Context, c *localcluster.Cluster, index int) (func() error, error) {
			return c.SlowDown(index, slowdown)
		}
	}
	return []fault{
		{"kill-leader", true, kill},
		{"kill-follower", false, kill},
		{"stop-leader", true, stop},
		{"pause", true, pause},
		{"pause-follower", false, pause},
		{"pause-followers", true, pauseOthers},
		{"partition", true, isolate},
		{"partition-follower", false, isolate},
		{"slow-network", true, slowDown(localcluster.Slowdown{SendDelay: 150 * time.Millisecond})},
		{"packet-loss", true, slowDown(localcluster.Slowdown{LossRate: 0.05})},
		{"slow-disk", true, slowDown(localcluster.Slowdown{LogSyncDelay: 400 * time.Millisecond})},
		{"slow-cpu", true, slowDown(localcluster.Slowdown{PausedShare: 0.9})},
	}
}

func pauseOthers(_ context.Context, c *localcluster.Cluster, index int) (heal func() error, err error) {
	signalOthers := func(signal func(int) error) (err error) {
		for other := range c.Endpoints() {
			if other != index {
				err = errors.Join(err, signal(other))
			}
		}
		return err
	}
	return func() error { return signalOthers(c.Resume) }, signalOthers(c.Pause)
}

// ListFaultNames returns the names that Options.Faults accepts.
func ListFaultNames() []string {
	var names []string
	for _, fault := range listFaults() {
		names = append(names, fault.name)
	}
	return names
}

func findFault(name string) (fault, error) {
	index := slices.Index(ListFaultNames(), name)
	if index < 0 {
		return fault{}, fmt.Errorf("unknown fault %q; expected one of %s", name, strings.Join(ListFaultNames(), ", "))
	}
	return listFaults()[index], nil
}

// injection is a fault that has happened.
type injection struct {
	name           string
	nodeIndex      int
	start, end     time.Duration
	startTime      time.Time
	wasInsideSplit bool
}

// runFaults injects the faults one after the other into the busiest shard of sale, without a split.
func (r *run) runFaults(ctx context.Context, sale *workload.Sale) error {
	if err := sleepFor(ctx, r.options.SplitAt-r.getTime()); err != nil {
		return err
	}
	for _, name := range r.options.Faults {
		var shard *pb.ShardStatus
		if err := adminclient.Poll(ctx, func() (_ bool, err error) {
			shard, err = r.cluster.findBusiestShard(ctx, sale.GetRange())
			return true, err
		}); err != nil {
			return err
		}
		injected, err := r.runFault(ctx, name, shard.Route)
		if err != nil {
			return err
		}
		r.mutex.Lock()
		r.injections = append(r.injections, injected)
		r.mutex.Unlock()
		if err := sleepFor(ctx, settleDuration); err != nil {
			return err
		}
	}
	return nil
}

// runFault injects the named fault into a node of route, and returns once it has healed.
func (r *run) runFault(ctx context.Context, name string, route *pb.Route) (*injection, error) {
	fault, err := findFault(name)
	if err != nil {
		return nil, err
	}
	replicas := route.Shard.Replicas
	member := slices.IndexFunc(replicas, func(replica *pb.Replica) bool {
		return replica.IsVoter() && (replica.NodeId == route.LeaderNodeId) == fault.isLeader
	})
	if member < 0 {
		return nil, fmt.Errorf("fault %s has no target in route %v", name, route)
	}
	if err := sleepFor(ctx, r.options.FaultDelay); err != nil {
		return nil, err
	}
	local := r.cluster.local
	result := &injection{
		name: name, nodeIndex: local.FindIndex(replicas[member].NodeID()), start: r.getTime(), startTime: time.Now(),
	}
	heal, err := fault.inject(ctx, local, result.nodeIndex)
	if err != nil {
		return nil, fmt.Errorf("inject %s: %w", name, err)
	}
	r.options.reportEvent("Fault %s on node %d", name, result.nodeIndex)
	if err := sleepFor(ctx, r.options.FaultDuration); err != nil {
		return nil, err
	}
	if err := heal(); err != nil {
		return nil, fmt.Errorf("heal %s: %w", name, err)
	}
	r.options.reportEvent("Healed %s on node %d", name, result.nodeIndex)
	result.end = r.getTime()
	return result, nil
}
