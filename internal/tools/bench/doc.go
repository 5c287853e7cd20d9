// Package bench runs a ticket on-sale against a cluster, splits the hot shard
// under that load, and reports latency, throughput and any wrong answer.
//
// A figure means nothing if the store lost writes to reach it, so there is no
// unchecked mode. Package workload makes the requests, driver schedules and
// times them, and checker judges the answers. This package adds what happens
// around them: the cluster, the preload, splits, faults and the result.
package bench
