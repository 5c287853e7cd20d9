package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

const (
	// confirmDelay is how long the operator waits before confirming the disks
	// of replicas that wait for a wiped or corrupt voter.
	confirmDelay = 20 * time.Second
	// maxExpiryDelay is the promised bound on a late expiry.
	maxExpiryDelay = time.Second
)

// Report counts what a run exercised.
type Report struct {
	WriteCount, ReadCount                  int
	CompletedSplitCount, AbortedSplitCount int
	CompletedMergeCount, AbortedMergeCount int
	// VerificationCount is the number of replicas that compared children with their parent.
	VerificationCount int
	BackupCount       int
	RangeDeleteCount  int
}

// Check ends the workload and all faults, and fails the test unless the cluster
// recovers, keeps its data through a power loss of every machine, and has kept
// every promise throughout.
func (c *Cluster) Check() Report {
	var report Report
	report.WriteCount, report.ReadCount = c.History.CountApplied()
	c.Heal()
	c.isQuiescing = true
	c.Logf("check")
	c.recoverCluster()
	c.WaitUntil("all requests end", func() bool { return c.openRequestCount == 0 })
	c.waitForSuccess("no orphan file remains", c.checkFiles)
	c.collectVerifications()
	c.waitForSuccess("replicas are compared", c.compareReplicas)

	for _, m := range c.Machines {
		m.LosePower(false)
	}
	c.Heal()
	c.recoverCluster()
	c.waitForSuccess("no orphan file remains after a restart", c.checkFiles)
	c.TxnHistory.waitUntilResolved()
	c.probeShards()
	final := c.readAllRecords()
	summary := c.monitor.summarizeLogs()
	c.History.checkMarkers(final)
	c.TxnHistory.checkOperations(final)
	c.checkBackups(final)
	c.History.checkLinearizability(final)
	c.monitor.checkOwners(summary, final)
	var err error
	report.RangeDeleteCount, err = c.rangeHistory.Check()
	c.requireNoError(err, "check range deletes")
	c.RunFor(0)

	for _, split := range summary.splits {
		completedCount, abortedCount := &report.CompletedSplitCount, &report.AbortedSplitCount
		if split.IsMerge() {
			completedCount, abortedCount = &report.CompletedMergeCount, &report.AbortedMergeCount
		}
		switch split.State {
		case pb.Split_STATE_COMPLETED:
			*completedCount++
		case pb.Split_STATE_ABORTED:
			*abortedCount++
		}
	}
	report.VerificationCount, report.BackupCount = len(c.verified), len(c.backups)
	return report
}

// Heal ends every fault, filter and trigger, and starts every machine that is down.
func (c *Cluster) Heal() {
	n := c.Network
	c.isHealed = true
	n.Heal()
	n.LossRate, n.DuplicationRate, n.ReorderRate, c.triggers = 0, 0, 0, nil
	for len(n.filters) > 0 {
		n.filters[0].Release()
	}
	for _, m := range c.Machines {
		m.stalls, m.syncsUntilFailure, m.isDiskFull = nil, 0, false
		m.slowdown = Slowdown{}
		m.Disk.SetFreeBytes(sim.DiskBytes)
		if m.clockOffset != 0 {
			m.SetClockOffset(0)
		}
		if m.Start(); m.running != nil {
			m.running.process.Resume()
		}
	}
}

// recoverCluster helps only where the manual tells an operator to: a rebooted
// replica whose fellow voter is wiped or corrupt needs its disk confirmed.
func (c *Cluster) recoverCluster() {
	isDone := false
	var confirmDisks func()
	confirmDisks = func() {
		if isDone || !c.hasLostStore {
			return
		}
		for _, m := range c.Machines {
			m.Call(func(n *node.Node) { c.Logf("%s: confirmed %d disks", m.Name, n.ConfirmDisk()) })
		}
		c.After(confirmDelay, confirmDisks)
	}
	c.After(confirmDelay, confirmDisks)
	if c.hasLostStore {
		c.SetAutomation(true)
	}
	c.waitUntilHealthy()
	isDone = true
}

func (c *Cluster) waitUntilHealthy() {
	c.waitForSuccess("the cluster is healthy", func() error {
		statuses, err := c.listRedundantShards()
		for _, status := range statuses {
			if status.Moving || status.Split.GetState() == pb.Split_STATE_RUNNING {
				return fmt.Errorf("a shard is still changing: {%v}", status)
			}
		}
		return err
	})
}

// listRedundantShards returns the status of every shard, if all their replicas work.
func (c *Cluster) listRedundantShards() (statuses []*pb.ShardStatus, err error) {
	for _, m := range c.Machines {
		if !m.IsRunning() {
			return nil, fmt.Errorf("%s is not running", m.Name)
		}
		if unavailable := m.Node().ListUnavailable(); len(unavailable) > 0 {
			return nil, fmt.Errorf("%s has an unavailable replica: {%v}", m.Name, unavailable[0])
		}
	}
	var end []byte
	for _, route := range c.listRoutes() {
		status, err := c.GetStatus(route.Shard.Id)
		if err != nil {
			return nil, err
		}
		isStale := func(r *pb.ReplicaStatus) bool { return !r.Current || c.FindMachine(ids.NodeID(r.NodeId)) == nil }
		if !route.Shard.EqualVT(status.Route.Shard) || slices.ContainsFunc(status.Replicas, isStale) {
			return nil, fmt.Errorf("shard {%v} has a stale route or replica: {%v}", route.Shard, status)
		}
		if !bytes.Equal(route.Shard.Start, end) {
			return nil, fmt.Errorf("shard {%v} follows a shard that ends at %q", route.Shard, end)
		}
		statuses, end = append(statuses, status), route.Shard.End
	}
	if len(statuses) < 2 || len(end) > 0 {
		return nil, fmt.Errorf("no route from key %q on", end)
	}
	return statuses, nil
}

// checkFiles expects one store for each replica, and nothing else.
func (c *Cluster) checkFiles() error {
	layout, routes := catalog.Layout(dataDirectory), c.listRoutes()
	for _, m := range c.Machines {
		var shardIDs []uint64
		for _, route := range routes {
			if route.Shard.FindReplicaOnNode(m.ID) != nil {
				shardIDs = append(shardIDs, route.Shard.Id)
			}
		}
		for index, directory := range []string{layout.Stores(), layout.Splits(), layout.Snapshots()} {
			// A directory that does not exist holds no orphan.
			if names, _ := m.Disk.List(directory); index == 0 && len(names) != len(shardIDs) || index > 0 && len(names) > 0 {
				return fmt.Errorf("%s holds shards %v, but %s has %v", m.Name, shardIDs, directory, names)
			}
		}
	}
	return nil
}

type verificationKey struct {
	splitID uint64
	nodeID  ids.NodeID
}

// collectVerifications checks the comparisons of children with their parent,
// which a node keeps only in memory.
func (c *Cluster) collectVerifications() {
	for _, m := range c.listRunningMachines() {
		for _, splitID := range c.splitIDs {
			switch result := m.Node().GetVerification(splitID); {
			case !result.GetFinished() || result.Index == 0: // it could not run
			case result.Error != "":
				c.Failf("children of split %d differ from their parent on %s: %s", splitID, m.Name, result.Error)
			default:
				c.verified[verificationKey{splitID, m.ID}] = true
			}
		}
	}
}

// compareReplicas has all replicas of each shard compute a checksum at one index.
func (c *Cluster) compareReplicas() error {
	for _, route := range c.listRoutes() {
		checksumID := c.Rand().Uint64() | 1<<63
		command := &peerpb.Command{ShardId: route.Shard.Id, Action: &peerpb.Command_ChecksumId{ChecksumId: checksumID}}
		if _, err := c.ExecuteCommand(command); err != nil {
			return err
		}
		var first *pb.Verification
		for _, replica := range route.Shard.Replicas {
			m := c.FindMachine(replica.NodeID())
			if m == nil {
				return fmt.Errorf("shard {%v} has a replica on a wiped node", route.Shard)
			}
			var result *pb.Verification
			c.RunUntil(func() bool {
				if m.IsRunning() {
					result = m.Node().GetVerification(checksumID)
				}
				return result.GetFinished()
			}, time.Second)
			switch {
			case !result.GetFinished() || result.Error != "":
				return fmt.Errorf("checksum of shard %d on %s: {%v}", route.Shard.Id, m.Name, result)
			case first == nil:
				first = result
			case result.Index != first.Index || !bytes.Equal(result.Digest, first.Digest):
				c.Failf("replicas of shard %d differ: {%v} and {%v}", route.Shard.Id, first, result)
			}
		}
	}
	return nil
}

// probeShards writes through every node, and to every partition.
func (c *Cluster) probeShards() {
	var probes []*Operation
	for index := range partitionCount {
		client := c.NewClient()
		client.Gateway = c.Machines[index%len(c.Machines)]
		probes = append(probes, client.Submit(NewPut(formatPartition(index)+"probe", "")))
	}
	c.WaitUntil("the probes end", func() bool { return c.openRequestCount == 0 })
	for _, probe := range probes {
		if !probe.IsApplied() {
			c.Failf("a write failed in the healed cluster: %v", probe)
		}
	}
}

func (c *Cluster) readAllRecords() map[string]*pb.Record {
	records, client := map[string]*pb.Record{}, c.NewClient()
	for start, isFirst := []byte(nil), true; isFirst || len(start) > 0; isFirst = false {
		calledAt := c.Now()
		page := client.Execute(&pb.Request{Scan: &pb.ScanRequest{Start: start, Limit: pb.MaxScanLimit}})
		if page.Outcome != pb.Outcome_OUTCOME_APPLIED {
			c.Failf("a scan from %q failed in the healed cluster: {%v}", start, page)
		}
		for _, record := range page.Records {
			if expiry := ids.Timestamp(record.ExpiresAtMicros); expiry != 0 && calledAt.Sub(expiry) > maxExpiryDelay {
				c.Failf("record {%v} is still present %v after its expiry", record, calledAt.Sub(expiry))
			}
			records[string(record.Key)] = record
		}
		start = page.NextStart
	}
	return records
}
