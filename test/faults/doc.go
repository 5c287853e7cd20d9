// Package faults audits the product's promises on real node processes.
//
// Go clients and plain gRPC clients send a mixed workload to a shard while it
// splits and its nodes fail. Every request and response is recorded. After the
// last fault has healed, the history is checked against a sequential model
// with porcupine, and the cluster is checked for unfinished splits, unequal
// replicas and orphan directories. The model is written from the documentation
// and shares no code with the product or with the benchmark's checker.
//
// A plain "go test" runs each fault briefly. Flags select the long runs:
//
//	go test ./test/faults -v -timeout 0 -run TestConsecutiveSplits -splits 1000
//	go test ./test/faults -v -timeout 0 -run TestCutoverPause -pause-trials 20
//	go test ./test/faults -v -timeout 0 -run TestEachFault/wipe -hits 50
//	go test ./test/faults -v -timeout 0 -run TestTransactionHistory -txn-faults 40 -txn-disk-faults
//	go test ./test/faults -v -timeout 0 -run ThroughMerges -txn-merge-duration 5m -power-loss
//
// A failed run keeps its node logs and the offending histories, and prints
// their directory.
package faults
