// Package replay checks the promises on real processes, with enough data and
// load for flushes, compactions, cache evictions and refusals.
//
// Each transaction also increments its partition's counter and writes a marker.
// The markers' versions give the exact order of the writes that applied, so the
// checker replays them without a search, and can check millions of operations.
//
//	go test ./test/replay -v -timeout 0 -duration 2m
//
// As root, -power-loss makes each reboot discard the node's unsynced writes.
package replay
