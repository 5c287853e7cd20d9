package simulation

import (
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

// countContradictedPartitions follows Cluster.Check. It counts the partitions whose order of events fits no serial order.
func (w *Watcher) countContradictedPartitions() (count int) {
	graph, nodes, orders := w.cluster.TxnHistory.graph, map[string]*serialNode{}, map[string][]*serialNode{}
	for _, node := range graph.nodes {
		if operation, isOperation := node.description.(serialOperation); isOperation {
			for _, key := range operation.markerKeys {
				nodes[key] = node
			}
		}
	}
	for _, event := range w.Events {
		if node, partition := nodes[string(event.Record.Key)], string(keys.Partition(event.Record.Key)); node != nil {
			orders[partition] = append(orders[partition], node)
		}
	}
	for _, order := range orders {
		for index, node := range order[1:] {
			order[index].successors = append(order[index].successors, node)
		}
		for _, node := range graph.nodes {
			node.isOnPath, node.isVisited = false, false
		}
		if findCycle(order[0], nil) != nil {
			count++
		}
		for _, node := range order[:len(order)-1] {
			node.successors = node.successors[:len(node.successors)-1]
		}
	}
	return count
}

func TestWatchFollowsSerialOrder(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, seed uint64) {
		options := drawOptions(seed)
		options.InitialVersion, options.SplitKeys = ids.MaxClusterVersion, [][]byte{[]byte(formatPartition(4)), []byte(formatPartition(10))}
		c := newWatchedCluster(t, options)
		watcher := c.NewWatcher(&pb.WatchRequest{})
		watcher.MayMeetLocks = true
		watcher.Connect()
		c.WaitUntil("the watch is established", func() bool { return watcher.IsEstablished })
		c.StartTxnWorkload()
		checkWatchersUnderFaults(t, c, []*Watcher{watcher}, func(c *Cluster) { c.RunFor(3 * time.Second) }, func() { healAndCheckTransactions(t, c) })
		if count := watcher.countContradictedPartitions(); count > 0 {
			t.Errorf("the events of %d partitions contradict the serial order", count)
		}
	})
}
