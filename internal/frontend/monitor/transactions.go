package monitor

import "github.com/finchline/splitkv/internal/node"

func collectTransactions(out emitter, stats node.TxnStats) {
	counters := stats.Counters
	out.emitCounter("txn_commits_total", "Applied transactions that this node coordinated.", float64(counters.Commits.Load()))
	out.emitCounter("txn_restarts_total", "Attempts of this node's transactions that others aborted.", float64(counters.Restarts.Load()))
	out.emitCounter("txn_lock_waits_total", "Requests that waited for a lock.", float64(counters.LockWaits.Load()))
	out.emitCounter("txn_forced_resolutions_total", "Intents that this node resolved without their coordinators.",
		float64(counters.ForcedResolutions.Load()))
	out.emitGauge("txn_locks", "Locks in the shards that this node leads.", float64(stats.LockCount))
	out.emitGauge("txn_decisions", "Commits and aborts that the shards which this node leads still keep.", float64(stats.DecisionCount))
	out.emitGauge("txn_table_bytes", "Memory of those locks and decisions.", float64(stats.ByteCount))
}
