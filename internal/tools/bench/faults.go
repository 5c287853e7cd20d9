package bench

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/tools/localcluster"
)

// fault is something that happens to one node of the splitting shard.
type fault struct {
	name     string
	isLeader bool
	inject   func(cluster *localcluster.Cluster, index int) error
	heal     func(cluster *localcluster.Cluster, ctx context.Context, index int) error
}

func listFaults() []fault {
	type cluster = *localcluster.Cluster
	resume := func(c cluster, _ context.Context, index int) error { return c.Resume(index) }
	isolate := func(c cluster, index int) error { return c.Isolate(index, false) }
	reconnect := func(c cluster, _ context.Context, _ int) error { return c.Heal() }
	return []fault{
		{"kill-leader", true, cluster.Kill, cluster.Restart},
		{"kill-follower", false, cluster.Kill, cluster.Restart},
		{"pause", true, cluster.Pause, resume},
		{"pause-follower", false, cluster.Pause, resume},
		{"partition", true, isolate, reconnect},
		{"partition-follower", false, isolate, reconnect},
	}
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
	if err := fault.inject(local, result.nodeIndex); err != nil {
		return nil, fmt.Errorf("inject %s: %w", name, err)
	}
	r.options.reportEvent("Fault %s on node %d", name, result.nodeIndex)
	if err := sleepFor(ctx, r.options.FaultDuration); err != nil {
		return nil, err
	}
	if err := fault.heal(local, ctx, result.nodeIndex); err != nil {
		return nil, fmt.Errorf("heal %s: %w", name, err)
	}
	r.options.reportEvent("Healed %s on node %d", name, result.nodeIndex)
	result.end = r.getTime()
	return result, nil
}
