package node

import (
	"fmt"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/node/transactions"
	"github.com/finchline/splitkv/internal/shard/replica"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

const txnSweepInterval = time.Second

// TxnStats describes a node's part in transactions across partitions.
type TxnStats struct {
	// Counters is live; read its fields with Load.
	Counters *transactions.Counters
	// Stats has the sums over the shards that the node leads.
	txntable.Stats
}

func (n *Node) newTransactionService() *transactions.Service {
	findShard := func(key []byte) ids.ShardID { return n.routes.Lookup(key).GetShard().ShardID() }
	return transactions.New(transactions.Options{
		Runtime: n.shared.Runtime, Queues: n.options.Budget.Queues, Execute: n.gateway.Execute, GetClusterTime: n.shared.Peers.ClusterTime,
		CheckEnabled: n.checkTransactionsEnabled, FindShard: findShard, CountWithheld: n.gateway.CountWithheld,
		GetClusterVersion: n.shared.Host.GetClusterVersion,
		FindRecoveryEpoch: func(key []byte) uint64 { return n.routes.Lookup(key).GetShard().GetRecoveryEpoch() },
		FindTable: func(key []byte) *txntable.Applied {
			if local := n.replicas.get(findShard(key)); local != nil && isServingLeader(local.View()) {
				return local.GetTxnTable()
			}
			return nil
		},
	})
}

func isServingLeader(view *replica.View) bool { return view.IsLeader && !view.IsFrozen }

func (n *Node) checkTransactionsEnabled() *pb.Failure {
	return n.checkFeature(ids.FeatureTransactions, "transaction spans partitions or has a get")
}

// checkFeature returns nil if the cluster allows feature. description says why a request needs it.
func (n *Node) checkFeature(feature ids.Feature, description string) *pb.Failure {
	if n.directory.GetClusterVersion().Allows(feature) {
		return nil
	}
	failure := &pb.Failure{Reason: pb.Failure_REASON_INVALID, Message: fmt.Sprintf(
		"%s, which needs cluster version %d; finish the upgrade of all nodes", description, feature)}
	if n.GetDiskVersion().Allows(feature) { // The version is about to rise, or this node has yet to learn that it has.
		failure.Reason, failure.RetryDelayMs = pb.Failure_REASON_UNAVAILABLE, admission.RetryDelayMs
	}
	return failure
}

func (n *Node) visitLedTxnTables(visit func(*txntable.Table)) {
	for _, r := range n.replicas.list() {
		if isServingLeader(r.View()) {
			visit(r.GetTxnTable().GetTable())
		}
	}
}

func (n *Node) sweepTxnTables() { n.visitLedTxnTables(n.gateway.Transactions.Sweeper.SweepTable) }

// GetTxnStats returns the node's current TxnStats.
func (n *Node) GetTxnStats() TxnStats {
	sum := TxnStats{Counters: &n.gateway.Transactions.Counters}
	n.visitLedTxnTables(func(table *txntable.Table) {
		stats := table.GetStats()
		sum.LockCount += stats.LockCount
		sum.DecisionCount += stats.DecisionCount
		sum.ByteCount += stats.ByteCount
	})
	return sum
}
