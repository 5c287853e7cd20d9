package node

import "github.com/finchline/splitkv/internal/shard/snapshot"

func (n *Node) measureForeground() snapshot.Foreground {
	resources := n.shared.Host.GetResourceSignals()
	return snapshot.Foreground{
		Delay:          resources.RunQueueDelay + resources.DiskWait + resources.NetworkWait,
		OperationCount: n.shared.Log.Stats().SyncDurations.Count + uint64(n.shared.Counters.Reads.Load()),
	}
}
