package kv

import (
	"cmp"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// A release that fails behind an earlier intent of its watched partition comes again two commits later, and each release
// of those commits would fail behind it in turn. So the leader keeps it, and applies it directly after that intent's.
// It is only a hint: its node repeats the release all the same, and then finds no intent.

// maxResumedBytes bounds what the waiting releases add to the entry of another.
const maxResumedBytes = 512 << 10

type waitingRelease struct {
	intent  *statepb.TxnIntent
	request *pb.Request
	// operands has the intent's reserved counters as they were in the entry at index.
	operands    []record
	index       ids.Index
	requestTime ids.Timestamp
}

// addWaitingRelease takes a write that has failed for the order.
func (e *Evaluator) addWaitingRelease(write *Write, intent *statepb.TxnIntent) {
	if intent.SizeVT()+write.request.Resolution.CommitResult.SizeVT() >= admission.MinLargeWriteBytes {
		return
	}
	added := waitingRelease{intent: intent, request: &pb.Request{Resolution: write.request.Resolution.CloneVT(), Order: write.order.CloneVT()}, index: e.index}
	added.requestTime = write.RequestTime
	for index := range write.operands {
		counter := e.getRecord(hashKey(added.request.Resolution.Participant.CounterKeys[index]), &write.operands[index])
		counter.value = slices.Clone(counter.value)
		added.operands = append(added.operands, counter)
	}
	if e.waitingReleases == nil {
		e.waitingReleases = map[string][]waitingRelease{}
	}
	partition := string(keys.Partition(intent.Locks[0].Key))
	waiting := e.waitingReleases[partition]
	index, isFound := slices.BinarySearchFunc(waiting, intent.Version, func(other waitingRelease, version uint64) int { return cmp.Compare(other.intent.Version, version) })
	if isFound {
		waiting[index] = added
	} else {
		e.waitingReleases[partition] = slices.Insert(waiting, index, added)
	}
}

// resumeWaitingReleases follows each release in the partition of key. It applies them in the order of their prepares, until one must wait.
func (e *Evaluator) resumeWaitingReleases(key []byte) {
	partition, maxEntryBytes := keys.Partition(key), e.entry.byteCount+maxResumedBytes
	waiting := e.waitingReleases[string(partition)]
	if len(waiting) == 0 {
		return
	}
	for ; len(waiting) > 0; waiting = waiting[1:] {
		next := waiting[0]
		if e.txns.FindIntent(next.intent.Locks[0].Key, next.intent.Attempt.ID()) != next.intent || !e.hasCurrentOperands(next) {
			continue
		}
		write := &Write{PreparedWrite: &PreparedWrite{request: next.request, order: next.request.Order}, operands: next.operands, isPartitionWatched: true}
		write.RequestTime = next.requestTime
		if e.entry.byteCount >= maxEntryBytes || e.releaseIntent(write, next.intent) != nil {
			e.waitingReleases[string(partition)] = waiting
			return
		}
	}
	delete(e.waitingReleases, string(partition))
}

// hasCurrentOperands reports whether the overlay has each later write of the release's counters, or the last.
func (e *Evaluator) hasCurrentOperands(waiting waitingRelease) bool {
	return waiting.index > e.releasedIndex ||
		!slices.ContainsFunc(waiting.request.Resolution.Participant.CounterKeys, func(key []byte) bool { return !e.records.has(key) })
}
