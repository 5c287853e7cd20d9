package pointintime

import (
	"bytes"
	"cmp"
	"context"

	"github.com/cockroachdb/pebble/v2"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/piece"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

// ReadPart is piece.Read for one of Parts. The blocks are the same in every call, and byteCount counts those of the base.
// Only a part whose bounds divide no partition has idempotency results.
func (s *State) ReadPart(ctx context.Context, part *Part, visit func(content *pb.LoadRequest, byteCount int) error) error {
	changes, err := s.changes.newIterator(part.RecordSpan())
	if err != nil {
		return err
	}
	changes.First()
	m := &merger{state: s, part: part, changes: changes, visit: visit, block: &pb.LoadRequest{}, lastVersion: s.loggedVersion}
	s.intents.table.VisitLocks(part.Start, func(lock txntable.HeldLock) bool {
		if part.Contains(lock.Key) {
			m.locks = append(m.locks, lock)
		}
		return part.Contains(lock.Key)
	})
	return cmp.Or(m.mergePiece(ctx), changes.Close())
}

// merger combines a piece, the later changes and the committed intents, in key order.
type merger struct {
	state       *State
	part        *Part
	changes     *pebble.Iterator
	locks       []txntable.HeldLock
	lastVersion ids.Version

	visit                 func(*pb.LoadRequest, int) error
	block                 *pb.LoadRequest
	blockBytes, readBytes int
	// err is the first failure, after which nothing is visited.
	err error
}

func (m *merger) mergePiece(ctx context.Context) error {
	hasResults := keys.IsPartitionBoundary(m.part.Start) && keys.IsPartitionBoundary(m.part.End)
	if err := piece.Read(ctx, m.state.reader.Store, &m.part.Piece, func(content *pb.LoadRequest, byteCount int) error {
		m.readBytes += byteCount
		for _, record := range content.Records {
			if m.part.Contains(record.Key) && !m.addChangesThrough(record.Key) && !m.part.deleted.Contains(record.Key) {
				m.addStoredRecord(record)
			}
		}
		for index := 0; hasResults && index < len(content.IdempotencyResults); index++ {
			m.addBaseResult(content.IdempotencyResults[index])
		}
		return cmp.Or(m.err, ctx.Err())
	}); err != nil {
		return err
	}
	if m.finishRecords(); hasResults {
		changed := &kv.ShardReader{Shard: &pb.Shard{End: m.part.End}, Reader: kv.Reader{Source: m.state.changes, LogTime: m.state.Time, Locks: &m.state.undone}}
		changed.CommitResults(&m.state.intents.table, m.state.intents.commits)
		m.recordError(changed.ScanIdempotencyResults(m.part.Start, m.addResult))
	}
	m.visitBlock()
	return m.err
}

func (m *merger) recordError(err error) { m.err = cmp.Or(m.err, err) }

// compareWithLimit takes a nil limit to follow every key.
func compareWithLimit(key, limit []byte) int {
	if limit == nil {
		return -1
	}
	return bytes.Compare(key, limit)
}

// addChangesThrough reports whether limit itself has changed.
func (m *merger) addChangesThrough(limit []byte) (isChanged bool) {
	for ; !isChanged && m.err == nil && m.changes.Valid(); m.changes.Next() {
		key := keys.UserKey(m.changes.Key())
		order := compareWithLimit(key, limit)
		if order > 0 {
			break
		}
		record, err := kv.DecodeRow(key, m.changes.Value())
		if m.recordError(err); record != nil {
			m.addStoredRecord(record)
		}
		isChanged = order == 0
	}
	m.recordError(m.changes.Error())
	return isChanged
}

func (m *merger) addStoredRecord(record *pb.Record) {
	m.addLockedKeysBefore(record.Key)
	m.addResolvedRecord(record.Key, record)
}

func (m *merger) addLockedKeysBefore(limit []byte) {
	for len(m.locks) > 0 && compareWithLimit(m.locks[0].Key, limit) < 0 {
		m.addResolvedRecord(m.locks[0].Key, nil)
	}
}

// addResolvedRecord takes nil for a key that is not stored.
func (m *merger) addResolvedRecord(key []byte, record *pb.Record) {
	for ; len(m.locks) > 0 && bytes.Equal(m.locks[0].Key, key); m.locks = m.locks[1:] {
		record = kv.ResolveLock(m.locks[0], record, m.state.intents.commits[m.locks[0].Intent.Attempt.ID()], &m.lastVersion)
	}
	if record != nil && (record.ExpiresAtMicros == 0 || record.ExpiresAtMicros > int64(m.state.Time)) {
		m.block.Records = append(m.block.Records, record)
		m.countBytes(record.SizeVT())
	}
}

func (m *merger) finishRecords() {
	m.addChangesThrough(nil)
	m.addLockedKeysBefore(nil)
}

func (m *merger) addBaseResult(result *pb.IdempotencyResult) {
	if m.finishRecords(); m.part.Contains(result.Partition) && result.ExpiresAtMicros > int64(m.state.Time) {
		replacement, err := m.state.changes.Get(keys.AppendIdempotencyKey(nil, result.Partition, result.IdempotencyKey))
		if m.recordError(err); len(replacement) == 0 {
			m.addResult(result)
		}
	}
}

func (m *merger) addResult(result *pb.IdempotencyResult) (more bool) {
	// The base's results and the later ones each ascend, as those of a block must.
	if results := m.block.IdempotencyResults; len(results) > 0 && pb.CompareIdempotencyResults(results[len(results)-1], result) >= 0 {
		m.visitBlock()
	}
	m.block.IdempotencyResults = append(m.block.IdempotencyResults, result)
	m.countBytes(result.SizeVT())
	return m.err == nil
}

func (m *merger) countBytes(byteCount int) {
	if m.blockBytes += byteCount; m.blockBytes >= piece.BlockBytes {
		m.visitBlock()
	}
}

func (m *merger) visitBlock() {
	if m.err == nil {
		m.err = m.visit(m.block, m.readBytes)
	}
	m.block, m.blockBytes, m.readBytes = &pb.LoadRequest{}, 0, 0
}
