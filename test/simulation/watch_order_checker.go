package simulation

import (
	"bytes"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

// maxLogTimeLead is how far a shard's log time may be ahead of a correct clock.
const maxLogTimeLead = 100 * time.Millisecond

// checkCommitOrder compares the order of each partition's transactions, and the marks, with real time.
// A transaction's marker stands for its events in a partition. It has committed once it has been answered, or seen by any other operation.
func (w *Watcher) checkCommitOrder() {
	c := w.cluster
	operations, commitBounds := map[string]*TxnOperation{}, c.TxnHistory.listCommitBounds()
	for _, operation := range c.TxnHistory.operations {
		for _, key := range operation.markerKeys {
			operations[key] = operation
		}
	}
	// latestCalls has, for each partition, the operation with the latest call among those reported so far.
	latestCalls := map[string]*TxnOperation{}
	for index, event := range w.Events {
		operation, partition := operations[string(event.Record.Key)], string(keys.Partition(event.Record.Key))
		if operation == nil {
			continue
		}
		latest := latestCalls[partition]
		if latest == nil || operation.call.sequence > latest.call.sequence {
			latestCalls[partition] = operation
		}
		bound, isKnown := commitBounds[operation]
		switch {
		case !isKnown || event.Kind == pb.WatchEvent_KIND_EXISTING:
		case latest != nil && bound.sequence < latest.call.sequence:
			c.Failf("in partition %s, the watch reported %v, which had committed at %v, after %v", partition, operation, bound.elapsed, latest)
		case w.marks[index] > c.Now().Add(bound.elapsed-c.Elapsed()+maxLogTimeLead):
			c.Failf("%v, which had committed at %v, followed the mark %d", operation, bound.elapsed, w.marks[index])
		}
	}
}

// listCommitBounds returns the earliest response that showed each transaction to have committed.
func (h *TxnHistory) listCommitBounds() map[*TxnOperation]instant {
	bounds, writers := map[*TxnOperation]instant{}, map[string]*TxnOperation{}
	addBound := func(operation *TxnOperation, result instant) {
		if bound, isKnown := bounds[operation]; !isKnown || result.sequence < bound.sequence {
			bounds[operation] = result
		}
	}
	formatRecord := func(key, value []byte) string { return string(bytes.Join([][]byte{key, value}, []byte{0})) }
	for _, operation := range h.operations {
		for _, mutation := range operation.Request.Txn.GetMutations() {
			if mutation.Kind == pb.Mutation_KIND_PUT {
				writers[formatRecord(mutation.Key, mutation.Value)] = operation
			}
		}
	}
	for _, operation := range h.operations {
		if !operation.IsApplied() {
			continue
		}
		addBound(operation, operation.result)
		for _, record := range operation.Response.Records {
			if writer := writers[formatRecord(record.Key, record.Value)]; writer != nil {
				addBound(writer, operation.result)
			}
		}
	}
	return bounds
}
