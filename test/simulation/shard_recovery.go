package simulation

import (
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/cluster/shardrecovery"
	"github.com/finchline/splitkv/internal/cluster/shardrecovery/recoverypb"
	"github.com/finchline/splitkv/internal/node"
)

// RecoveryNetwork carries the steps of a recovery that Coordinator runs. A call fails if either process ends.
type RecoveryNetwork struct {
	Coordinator *Machine
	// BeforeCalls, if set, may run the cluster.
	BeforeCalls func([]*shardrecovery.Call)

	process *incarnation
}

// RecoverShards runs the cluster until the recovery has ended. If request has nil
// LostNodeIds, it takes those of a dry run, as the manual tells an operator to.
func (r RecoveryNetwork) RecoverShards(request *pb.RecoverShardsRequest) (*pb.RecoverShardsResponse, error) {
	if request.LostNodeIds == nil && !request.DryRun {
		request = request.CloneVT()
		request.DryRun = true
		planned, err := RecoveryNetwork{Coordinator: r.Coordinator}.RecoverShards(request)
		if err != nil {
			return planned, err
		}
		request.DryRun, request.LostNodeIds = false, planned.LostNodeIds
	}
	m := r.Coordinator
	r.process = m.running
	response, err := shardrecovery.RecoverShards(shardrecovery.Options{
		Network: r, Logger: m.cluster.newLogger(), Self: &pb.Node{Id: uint64(m.ID), Address: m.Name},
	}, request)
	m.cluster.Logf("recovery {%v}: {%v}, error %v", request, response, err)
	return response, err
}

// Sleep implements shardrecovery.Network.
func (r RecoveryNetwork) Sleep(duration time.Duration) error {
	r.Coordinator.cluster.RunFor(duration)
	return nil
}

// Now implements shardrecovery.Network.
func (r RecoveryNetwork) Now() ids.Timestamp { return r.Coordinator.cluster.Now() }

// CallNodes implements shardrecovery.Network.
func (r RecoveryNetwork) CallNodes(calls []*shardrecovery.Call) {
	if r.BeforeCalls != nil {
		r.BeforeCalls(calls)
	}
	c := r.Coordinator.cluster
	receivers, hasReturned := make([]*incarnation, len(calls)), false
	for index, call := range calls {
		c.monitor.observeRecoveryStep(call.Request)
		target := c.FindMachine(call.NodeID)
		call.Err = shardrecovery.ErrNotRunning
		if r.process.isDead || target == nil || !target.IsRunning() || target != r.Coordinator && c.Network.getLink(r.Coordinator, target).isBlocked {
			continue
		}
		receivers[index] = target.running
		target.Call(func(n *node.Node) {
			n.RunRecoveryStep(call.Request.CloneVT(), func(response *recoverypb.StepResponse, err error) {
				if !hasReturned && !receivers[index].isDead {
					call.Response, call.Err, receivers[index] = response.CloneVT(), err, nil
				}
			})
		})
	}
	c.WaitUntil("each node has answered a step", func() bool {
		return r.process.isDead || !slices.ContainsFunc(receivers, func(i *incarnation) bool { return i != nil && !i.isDead })
	})
	hasReturned = true
}

// replaceRetiredDisk does what node.ErrRetired tells the operator to. No shard waits for a retired node, so Check confirms no disk.
func (m *Machine) replaceRetiredDisk() {
	m.RestoreDisk(sim.NewDisk())
	m.ID = 0
	m.cluster.After(restartDelay, m.Start)
}
