package kv

import (
	"bytes"
	"slices"
	"sync"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

// A fetch ends with the write that takes its rows to maxFetchBytes.
const maxFetchBytes = 1 << 20

// RowSource is a consistent view of a store's rows.
type RowSource interface {
	// Get returns nil if storeKey is absent.
	Get(storeKey []byte) ([]byte, error)
	// Prefetch makes a Get of each of storeKeys that follows shortly faster.
	Prefetch(storeKeys [][]byte)
	Scan(span keys.Span, visit func(storeKey, row []byte) (more bool)) error
}

// FetchSource is the RowSource of a leader's writes.
type FetchSource interface {
	RowSource
	// IsSpanEmpty may report false for a span with more than maxDeletionCount deleted rows.
	IsSpanEmpty(span keys.Span, maxDeletionCount int) (bool, error)
}

// Write is a write with the stored rows that its evaluation reads.
type Write struct {
	*PreparedWrite
	// RequestTime, if later than the entry's TimeBounds, is the time from which the write's TTLs count.
	RequestTime ids.Timestamp
	// RangeExpiries must be set before FetchWatched if the write deletes a range that is watched.
	RangeExpiries *RangeExpiries
	// operands holds the record of each condition, and then of each mutation that reads one.
	// A load has that of each conditional record. They end early if their unexpired values pass pb.MaxStoredOperandBytes.
	operands []record
	// droppedBytes is nil unless a transaction's fetch passed that limit. It has the size of
	// each value that was dropped, by its index in operands.
	droppedBytes map[int]int
	// idempotency is the row of an idempotency key, the receipt of a load session, or nil.
	idempotency *idempotencyRow
	// readRow is nil unless the write's result can have the records of gets.
	readRow *idempotencyRow
	// watched has the records in watched ranges that the write may replace or test.
	watched []watchedRecord
	// storedConflict is nil unless prepareConflict has set it.
	storedConflict *pb.Record
	// isPartitionWatched is set for a prepare, or the release of a commit, if any key of its partition is watched.
	isPartitionWatched bool
	// copiesValue spares EstimateCopiedBytes the cache misses of a look at the mutations.
	copiesValue bool
	// hasOnlyAbsentOperands stands for the operands of a load with a mark, whose range has no row.
	hasOnlyAbsentOperands bool
}

// idempotencyRow holds a transaction's result, after the fingerprint of its request.
type idempotencyRow struct {
	hashedKey
	fingerprint []byte
	// normalizedFingerprint is nil unless it differs from fingerprint.
	normalizedFingerprint []byte
	stored                record
	// valueRow is nil unless the stored result or the expected conflict needs one.
	valueRow *idempotencyRow
}

// Fetch reads the rows of writes from source. It is the part of evaluation
// that may touch the disk, and it runs in parallel, before the ordered step.
// A small request can name large rows, so Fetch may cover only a prefix of writes.
// It returns the length of that prefix, at least 1, and the size of its rows.
func Fetch(source FetchSource, cached CachedVersions, writes []Write) (writeCount, rowBytes int, err error) {
	f := fetchers.Get().(*fetcher)
	defer f.release()
	for index := range writes {
		prefetchTargets(writes[index:])
		if err := writes[index].checkLoadedRange(source); err != nil {
			return 0, 0, err
		}
		f.addTargets(&writes[index])
	}
	operands := make([]record, len(f.targets))
	cached.resolveTargets(f.targets, operands)
	for index := range f.targets {
		if target := &f.targets[index]; !target.isResolved {
			f.unresolvedKeys = append(f.unresolvedKeys, target.storeKey)
		}
	}
	f.source = source
	source.Prefetch(f.unresolvedKeys)
	for start := 0; err == nil && writeCount < len(writes) && f.rowBytes < maxFetchBytes; writeCount++ {
		end := f.targetEnds[writeCount]
		writes[writeCount].operands = operands[start:end]
		start, err = end, f.readRows(&writes[writeCount], f.targets[start:end], cached.LogTime)
	}
	if err != nil {
		return 0, 0, err
	}
	return writeCount, f.rowBytes, nil
}

// fetchTarget is one operand to read.
type fetchTarget struct {
	storeKey []byte
	// condition is nil unless the row is only tested.
	condition *condition
	// isResolved says that the version cache has supplied the operand.
	isResolved bool
}

// fetcher is the scratch space of one fetch.
type fetcher struct {
	source RowSource
	// The keys of targets alias keyBuffer. targetEnds has, for each write, the index after its last target.
	targets        []fetchTarget
	targetEnds     []int
	keyBuffer      []byte
	unresolvedKeys [][]byte
	rowBytes       int
}

var fetchers = sync.Pool{New: func() any { return new(fetcher) }}

func (f *fetcher) release() {
	clear(f.targets)
	*f = fetcher{targets: f.targets[:0], targetEnds: f.targetEnds[:0], keyBuffer: f.keyBuffer[:0], unresolvedKeys: f.unresolvedKeys[:0]}
	fetchers.Put(f)
}

func (f *fetcher) addTargets(write *Write) {
	if !write.hasOnlyAbsentOperands {
		for _, loaded := range write.request.GetLoad().GetConditionalRecords() {
			f.addTarget(loaded.Key, nil)
		}
	}
	for _, key := range write.request.GetResolution().GetParticipant().GetCounterKeys() {
		f.addTarget(key, nil)
	}
	for index := range write.conditions {
		f.addTarget(write.conditions[index].key, &write.conditions[index])
	}
	for index := range write.mutations {
		if m := &write.mutations[index]; m.readsRecord() {
			f.addTarget(m.key, nil)
			write.copiesValue = write.copiesValue || m.copiesValue()
		}
	}
	f.targetEnds = append(f.targetEnds, len(f.targets))
}

func (f *fetcher) addTarget(userKey []byte, tested *condition) {
	start := len(f.keyBuffer)
	f.keyBuffer = keys.AppendRecordKey(f.keyBuffer, userKey)
	f.targets = append(f.targets, fetchTarget{storeKey: f.keyBuffer[start:], condition: tested})
}

func (f *fetcher) readRows(write *Write, targets []fetchTarget, logTime ids.Timestamp) (err error) {
	operandBytes := 0
	for index := range targets {
		if !targets[index].isResolved {
			if write.operands[index], err = f.readRecord(targets[index].storeKey); err != nil {
				return err
			}
		}
		// A load tests only versions. Its sender cannot read expired values, so those must not end it early.
		if operand := &write.operands[index]; write.request.GetLoad() != nil && !operand.asOf(logTime).isPresent() {
			f.rowBytes, operand.value = f.rowBytes-len(operand.value), nil
		}
		if operand := &write.operands[index]; len(operand.value) > maxCounterBytes && write.request.GetResolution() != nil {
			f.rowBytes -= operand.trimCounter() // A release cannot be refused, so its operands must never pass the limit.
		}
		if operandBytes += len(write.operands[index].value); operandBytes > pb.MaxStoredOperandBytes && write.request.GetLoad() == nil {
			retainedBytes := write.dropExpiringValues(index+1, operandBytes)
			f.rowBytes, operandBytes = f.rowBytes-operandBytes+retainedBytes, retainedBytes
		}
		if operandBytes > pb.MaxStoredOperandBytes {
			write.operands = write.operands[:index+1]
			break
		}
	}
	write.prepareConflict(logTime)
	if err := f.fetchReadRow(write); err != nil {
		return err
	}
	// An oversized transaction may still have a stored result to replay.
	if txn := write.request.GetTxn(); txn != nil {
		write.idempotency = newIdempotencyRow(txn)
	} else if idempotencyKey := write.phase.GetResultLock().GetIdempotencyKey(); len(idempotencyKey) > 0 {
		write.idempotency = &idempotencyRow{hashedKey: getIdempotencyRowKey(write.getFirstKey(), idempotencyKey)}
	} else if session := write.request.GetLoad().GetSession(); session != nil {
		write.idempotency = newReceiptRow(session)
	} else if mark := write.request.GetLoad().GetMark(); mark != nil {
		write.idempotency = newMarkRow(mark)
	} else if deletion := write.request.GetDeleteRange(); deletion != nil {
		write.idempotency = newDeleteRangeRow(deletion)
	}
	if write.idempotency != nil {
		write.idempotency.stored, err = f.readRecord(write.idempotency.key)
	}
	if err != nil || write.request.GetTxn() == nil {
		return err
	}
	return f.readValueRow(write, logTime)
}

func (f *fetcher) readRecord(storeKey []byte) (record, error) {
	row, err := f.source.Get(storeKey)
	if err != nil {
		return record{}, err
	}
	f.rowBytes += len(row)
	return decodeRecord(row)
}

func (m *mutation) readsRecord() bool {
	return m.kind != pb.Mutation_KIND_PUT && m.kind != pb.Mutation_KIND_DELETE
}

func newIdempotencyRow(txn *pb.TxnRequest) *idempotencyRow {
	fingerprint, normalized := slices.Clip(txn.Phase.GetFingerprint()), slices.Clip(txn.Phase.GetNormalizedFingerprint())
	if txn.Phase == nil {
		fingerprint, normalized = txn.ComputeFingerprint(), txn.ComputeNormalizedFingerprint()
	}
	return &idempotencyRow{
		hashedKey:   getIdempotencyRowKey(txn.Mutations[0].Key, txn.IdempotencyKey),
		fingerprint: fingerprint, normalizedFingerprint: normalized,
	}
}

func getIdempotencyRowKey(firstKey, idempotencyKey []byte) hashedKey {
	return hashKey(keys.AppendIdempotencyKey(nil, keys.Partition(firstKey), idempotencyKey))
}

// matchesFingerprint reports whether the same request has stored value. Earlier releases do not normalize.
func (r *idempotencyRow) matchesFingerprint(value []byte) bool {
	return bytes.HasPrefix(value, r.fingerprint) || len(r.normalizedFingerprint) > 0 && bytes.HasPrefix(value, r.normalizedFingerprint)
}

// selectFingerprint returns the one to store.
func (r *idempotencyRow) selectFingerprint(version ids.ClusterVersion) []byte {
	if len(r.normalizedFingerprint) > 0 && version.Allows(ids.FeatureNormalizedFingerprints) {
		return r.normalizedFingerprint
	}
	return r.fingerprint
}
