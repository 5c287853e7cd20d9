package kv

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

// An expiry usually leaves no trace in the log. In a watched range, the leader logs each
// one with the record that expired, before any write that replaces or tests its key, and never under a lock that readers wait for.

// maxExpiryBytes bounds the records with a TTL that one write or one DueRecords keeps, and so what they add to an entry.
const maxExpiryBytes = 512 << 10

var staleExpiries = &pb.Failure{
	Reason: pb.Failure_REASON_OVERLOADED, Transient: true,
	Message: "the write may replace many expired records, whose expiries are still being logged for a watch",
}

// watchedRecord is a fetched record of a watched key. Without a TTL, it may be left absent.
type watchedRecord struct {
	hashedKey
	record
	// isOverLimit means that the record exceeded maxExpiryBytes, and has no value.
	isOverLimit bool
}

// watchedReader reads the watchedRecords of one write or one DueRecords.
type watchedReader struct {
	source    RowSource
	cached    CachedVersions
	storeKey  []byte
	byteCount int
}

func (r *watchedReader) readRecord(key hashedKey) (watchedRecord, error) {
	read := watchedRecord{hashedKey: key}
	r.storeKey = keys.AppendRecordKey(r.storeKey[:0], key.key)
	if r.cached.Namespace.IsOpen() {
		cacheKey := r.cached.Namespace.PrepareKey(r.storeKey)
		if header, found := cacheKey.Get(); found && header.Expiry == 0 {
			return read, nil
		}
	}
	row, err := r.source.Get(r.storeKey)
	if err != nil {
		return read, err
	}
	stored, err := decodeRecord(row)
	if stored.expiry == 0 {
		return read, err
	}
	if read.record, read.isOverLimit = stored, r.byteCount >= maxExpiryBytes; read.isOverLimit {
		read.value = nil
	} else {
		r.byteCount += maxEffectOverheadBytes + len(key.key) + len(row)
	}
	return read, err
}

// FetchWatched follows Fetch, and reads the records in watched that writes may replace or test. Its results are those of Fetch.
func FetchWatched(source RowSource, cached CachedVersions, watched keys.RangeSet, writes []Write) (writeCount, rowBytes int, _ error) {
	reader := watchedReader{source: source, cached: cached}
	for ; writeCount < len(writes) && rowBytes < maxFetchBytes; writeCount++ {
		write := &writes[writeCount]
		if release := write.request.GetResolution(); release.GetCommitVersion() != 0 {
			write.isPartitionWatched = slices.ContainsFunc(watched, keys.GetPartitionRange(release.Participant.GetKey()).Overlaps)
		} else if write.phase.GetKind() == pb.TxnPhase_KIND_PREPARE {
			write.isPartitionWatched = slices.ContainsFunc(watched, keys.GetPartitionRange(write.getFirstKey()).Overlaps)
		}
		if err := write.RangeExpiries.scanIfIncomplete(source); err != nil {
			return 0, 0, err
		}
		for key := range write.iterateKeys {
			if !watched.Contains(key.key) {
				continue
			}
			read, err := watchedRecord{hashedKey: key}, error(nil)
			if !write.hasOperandWithoutTTL(key) {
				if read, err = reader.readRecord(key); err != nil {
					return 0, 0, err
				}
			}
			write.watched = append(write.watched, read)
		}
		rowBytes, reader.byteCount = rowBytes+reader.byteCount, 0
	}
	return writeCount, rowBytes, nil
}

// iterateKeys may repeat a key.
func (w *Write) iterateKeys(yield func(hashedKey) bool) {
	for index := range w.mutations {
		if !yield(w.mutations[index].hashedKey) {
			return
		}
	}
	for index := range w.conditions {
		key := w.conditions[index].hashedKey
		if isMutated := index < len(w.mutations) && w.mutations[index].equals(key); !isMutated && !yield(key) {
			return
		}
	}
	if w.RangeExpiries != nil {
		for _, key := range w.RangeExpiries.Keys {
			if !yield(hashKey(key)) {
				return
			}
		}
	}
	for _, loaded := range w.listLoadedRecords() {
		if !yield(hashKey(loaded.Key)) {
			return
		}
	}
}

// listLoadedRecords returns the records of a load or of a restore's step.
func (w *Write) listLoadedRecords() []*pb.Record {
	if load := w.request.GetLoad(); load != nil {
		return load.ListRecords()
	}
	return w.request.GetRestoreStep().GetRecords()
}

// hasOperandWithoutTTL spares the usual conditional write a second lookup.
func (w *Write) hasOperandWithoutTTL(key hashedKey) bool {
	for index := range min(len(w.conditions), len(w.operands)) {
		if w.conditions[index].equals(key) {
			return w.operands[index].expiry == 0
		}
	}
	return false
}

// isExpiryLocked reports whether the record must stay stored even if it has expired.
func (e *Evaluator) isExpiryLocked(userKey []byte) bool {
	return e.txns.BlocksRead(userKey, e.entry.LogTime)
}

// logReplacedExpiries reports whether it has logged every expiry that write would hide or depend on.
func (e *Evaluator) logReplacedExpiries(write *Write) bool {
	maxEntryBytes := e.entry.byteCount + maxExpiryBytes
	for index := range write.watched {
		fetched := &write.watched[index]
		switch current := e.records.get(fetched.hashedKey, &fetched.record); {
		case !current.isExpired(e.entry.LogTime) || e.isExpiryLocked(fetched.key):
		case fetched.isOverLimit && current.version == fetched.version || e.entry.byteCount >= maxEntryBytes:
			return false
		default:
			e.logExpiry(fetched.hashedKey, current)
		}
	}
	return true
}

func (e *Evaluator) logExpiry(key hashedKey, expired record) {
	e.storeKey = keys.AppendRecordKey(e.storeKey[:0], key.key)
	if e.postponed != nil {
		e.postponeEvent(key.key, expired).IsExpiry = true
		e.postponed.EarliestMicros = min(e.postponed.EarliestMicros, int64(expired.expiry))
	}
	e.entry.addExpiry(e.storeKey, expired)
	e.records.put(e.index, key, record{})
}

// ExcludeWatched removes the records in watched from storeKeys, because a purge would hide their expiries.
func ExcludeWatched(storeKeys [][]byte, watched keys.RangeSet) [][]byte {
	return slices.DeleteFunc(storeKeys, func(key []byte) bool { return recordSpan.Contains(key) && watched.Contains(keys.UserKey(key)) })
}

// DueRecords holds the records of keys that were expected to expire by a time.
type DueRecords struct {
	records []watchedRecord
	dueTime ids.Timestamp
}

// Len returns the number of keys.
func (d *DueRecords) Len() int { return len(d.records) }

// FetchDue reads a prefix of userKeys, which must never change, and returns the size of its rows.
func FetchDue(source RowSource, cached CachedVersions, userKeys [][]byte, dueTime ids.Timestamp) (_ DueRecords, rowBytes int, _ error) {
	due, reader := DueRecords{dueTime: dueTime}, watchedReader{source: source, cached: cached}
	for due.Len() < len(userKeys) && reader.byteCount < maxExpiryBytes {
		read, err := reader.readRecord(hashKey(userKeys[due.Len()]))
		if err != nil {
			return DueRecords{}, 0, err
		}
		due.records = append(due.records, read)
	}
	return due, reader.byteCount, nil
}

// LogExpiries logs those of due that have expired. One that must wait goes to Base.OnExpiringRecord again.
func (e *Evaluator) LogExpiries(due DueRecords) {
	maxEntryBytes := e.entry.byteCount + maxExpiryBytes
	for index := range due.records {
		fetched := &due.records[index]
		switch current := e.records.get(fetched.hashedKey, &fetched.record); {
		case !current.isExpired(due.dueTime): // A later write has replaced the record.
		case !current.isExpired(e.entry.LogTime) || e.isExpiryLocked(fetched.key) || e.entry.byteCount >= maxEntryBytes,
			e.hasIntentBefore(fetched.key, current.expiry), e.hasPostponedWrites(fetched.key):
			e.onExpiringRecord(fetched.key, current.expiry, due.dueTime+1)
		default:
			e.logExpiry(fetched.hashedKey, current)
		}
	}
}

// addExpiry logs a deletion that carries the expired record. It requires EntryFormatCompact.
func (b *entryBuilder) addExpiry(storeKey []byte, expired record) {
	flagsOffset := len(b.effects)
	b.addEffect(storeKey, expired)
	b.effects[flagsOffset] |= effectIsExpiry
}

// VisitEvents visits the entry's changes to the records of within. An event is valid only during the call.
func (e *Entry) VisitEvents(within keys.Range, visit func(*pb.WatchEvent)) error {
	event := &pb.WatchEvent{Record: &pb.Record{}}
	addEvent := func(storeKey []byte, r record, isExpiry bool) {
		if !recordSpan.Contains(storeKey) || !within.Contains(keys.UserKey(storeKey)) {
			return
		}
		event.Kind, event.Record.Key, event.Record.Value = pb.WatchEvent_KIND_PUT, keys.UserKey(storeKey), r.value
		event.Record.Version, event.Record.ExpiresAtMicros = uint64(r.version), int64(r.expiry)
		if isExpiry {
			event.Kind = pb.WatchEvent_KIND_EXPIRE
		} else if !r.isPresent() {
			event.Kind = pb.WatchEvent_KIND_DELETE
		}
		visit(event)
	}
	if len(e.effects) == 0 {
		return nil
	}
	if e.Format < EntryFormatCompact {
		return fmt.Errorf("a watched entry has format %d", e.Format)
	}
	buffers := codingBufferPool.Get().(*codingBuffers)
	defer codingBufferPool.Put(buffers)
	compact, err := decompressEffects(&buffers.compact, e.effects)
	d, coder := decoder{data: compact}, effectCoder{}
	for err == nil && len(d.data) > 0 {
		r, flags := coder.readEffect(&d)
		if coder.scope == scopeStore {
			continue
		}
		if flags != effectIsSpanDeletion {
			addEvent(coder.key, r, flags&effectIsExpiry != 0)
		} else if deleted := (keys.Span{Start: coder.key, End: r.value}).UserRange().Intersect(within); !deleted.IsEmpty() {
			visit(pb.NewDeleteRangeEvent(deleted))
		}
	}
	return cmp.Or(err, d.err)
}

// VisitExpiringKeys reads about byteLimit bytes of within, and visits each record that has
// a TTL. The key is valid only during the call. It returns the rest of within, or nil at its end.
func VisitExpiringKeys(source RowSource, within keys.Range, byteLimit int, visit func(key []byte, expiry ids.Timestamp)) (rest *keys.Range, _ error) {
	var decodeErr error
	err := source.Scan(within.RecordSpan(), func(storeKey, row []byte) bool {
		if byteLimit <= 0 {
			rest = &keys.Range{Start: bytes.Clone(keys.UserKey(storeKey)), End: within.End}
			return false
		}
		byteLimit -= len(storeKey) + len(row)
		var stored record
		if stored, decodeErr = decodeRecord(row); stored.expiry != 0 {
			visit(keys.UserKey(storeKey), stored.expiry)
		}
		return decodeErr == nil
	})
	return rest, cmp.Or(err, decodeErr)
}
