package kv

import (
	"bytes"
	"maps"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

// ShardReader streams one snapshot of a whole shard, for a backup.
type ShardReader struct {
	Shard *pb.Shard
	Index ids.Index
	// HybridTime is zero unless the shard is archived.
	HybridTime ids.Timestamp
	// LastVersion is at least the version of every record that the shard has held.
	LastVersion ids.Version
	// MissingResultsExpiry is that of the retry table.
	MissingResultsExpiry ids.Timestamp
	// Reader.Locks has the intents of the snapshot. Scan takes them as aborted, except those of CommitIntents.
	Reader Reader
	// Close releases the snapshot.
	Close func()
	// Revoked is closed once the node waits for Close, to replace or delete the files.
	Revoked <-chan struct{}

	// locked replaces the stored records of the locked user keys.
	locked map[string]record
	// lockedResults ascend.
	lockedResults []lockedResult
}

// HasEarlierIntent reports whether the snapshot still has one of the intents of earlier, other than those that lostShards decide.
func (s *ShardReader) HasEarlierIntent(earlier *txntable.Table, lostShards []*pb.Shard) bool {
	for intent := range earlier.Intents {
		if s.Reader.Locks.FindIntent(intent.Locks[0].Key, intent.Attempt.ID()) != nil && !hasHomeIn(intent, lostShards) {
			return true
		}
	}
	return false
}

func hasHomeIn(intent *statepb.TxnIntent, shards []*pb.Shard) bool {
	return slices.ContainsFunc(shards, func(shard *pb.Shard) bool { return shard.Range().Contains(intent.Attempt.Home) })
}

// ListUndecidedKeys returns, in order, the shard's keys from start on that have a write which only lostShards can decide.
func (s *ShardReader) ListUndecidedKeys(start []byte, lostShards []*pb.Shard) (undecided [][]byte) {
	if len(lostShards) == 0 {
		return nil
	}
	s.Reader.Locks.VisitLocks(start, func(lock txntable.HeldLock) bool {
		if lock.Mode != statepb.TxnLock_MODE_SHARED && s.Shard.Range().Contains(lock.Key) && hasHomeIn(lock.Intent, lostShards) {
			undecided = append(undecided, bytes.Clone(lock.Key))
		}
		return true
	})
	return slices.CompactFunc(undecided, bytes.Equal)
}

// CommitIntents makes Scan include the writes of the attempts in commits, as their releases
// would. A record under another lock stays as its prepare saw it, because its expiry waits for the release.
func (s *ShardReader) CommitIntents(commits map[pb.TxnAttemptID]pb.TxnCommit) (err error) {
	s.locked = map[string]record{}
	s.CommitResults(s.Reader.Locks, commits)
	// LastVersion stays the shard's own counter, because the link of each later transaction must exceed it.
	f, lastVersion := fetcher{source: s.Reader.Source}, s.LastVersion
	for intent := range s.Reader.Locks.Intents {
		commit := commits[intent.Attempt.ID()]
		for _, lock := range intent.Locks {
			current, isReplaced := s.locked[string(lock.Key)]
			if !isReplaced {
				if current, err = f.readRecord(keys.AppendRecordKey(nil, lock.Key)); err != nil {
					return err
				}
			}
			s.locked[string(lock.Key)] = resolveLock(txntable.HeldLock{TxnLock: lock, Intent: intent}, current, commit, &lastVersion)
		}
	}
	return nil
}

func resolveLock(lock txntable.HeldLock, current record, commit pb.TxnCommit, lastVersion *ids.Version) record {
	current = current.asOf(ids.Timestamp(lock.Intent.LogTimeMicros))
	if lock.Mode != statepb.TxnLock_MODE_SHARED && isCommitted(lock.Intent, commit.Version) {
		return commitLock(lock.TxnLock, current, boundUnreleasedCommit(lock.Intent, commit), lastVersion)
	}
	return current
}

// ResolveLock returns what the release of lock makes of the stored record, and raises lastVersion. An absent record is nil.
func ResolveLock(lock txntable.HeldLock, stored *pb.Record, commit pb.TxnCommit, lastVersion *ids.Version) *pb.Record {
	current := record{ids.Version(stored.GetVersion()), ids.Timestamp(stored.GetExpiresAtMicros()), stored.GetValue()}
	if current = resolveLock(lock, current, commit, lastVersion); !current.isPresent() {
		return nil
	}
	return current.toProto(lock.Key)
}

// DecodeRow returns a copy of a user key's stored record, or nil if row is empty.
func DecodeRow(key, row []byte) (*pb.Record, error) {
	stored, err := decodeRecord(row)
	if err != nil || !stored.isPresent() {
		return nil, err
	}
	return copyRecord(key, stored), nil
}

// Scan visits, in order, the records from start to the end of the shard. It returns a FencedError if some are half restored.
func (s *ShardReader) Scan(start []byte, visit func(*pb.Record) (more bool)) error {
	return s.scanRecords(start, func(key []byte, stored record) bool { return visit(copyRecord(key, stored)) })
}

// ScanInPlace is Scan with a record that is valid only during the call of visit.
func (s *ShardReader) ScanInPlace(start []byte, visit func(*pb.Record) (more bool)) error {
	visited := &pb.Record{}
	return s.scanRecords(start, func(key []byte, stored record) bool {
		visited.Key, visited.Value, visited.Version, visited.ExpiresAtMicros = key, stored.value, uint64(stored.version), int64(stored.expiry)
		return visit(visited)
	})
}

// LacksIdempotencyResults reports whether the shard was restored without results that would not have expired yet.
func (s *ShardReader) LacksIdempotencyResults() bool {
	return s.MissingResultsExpiry > s.Reader.LogTime
}

func (s *ShardReader) scanRecords(start []byte, visit func(key []byte, stored record) (more bool)) error {
	if err := CheckRestored(s.Reader.Locks, keys.Range{Start: start}); err != nil {
		return err
	}
	lockedKeys := slices.Sorted(maps.Keys(s.locked))
	first, _ := slices.BinarySearch(lockedKeys, string(start))
	lockedKeys = lockedKeys[first:]
	more := true
	visitRecord := func(key []byte, stored record) {
		more = more && (!stored.isPresent() || visit(key, stored))
	}
	visitLocked := func() (key []byte) {
		key, lockedKeys = []byte(lockedKeys[0]), lockedKeys[1:]
		visitRecord(key, s.locked[string(key)])
		return key
	}
	err := s.Reader.scanRecords(s.Shard.Range().Intersect(keys.Range{Start: start}), func(key []byte, stored record) bool {
		for len(lockedKeys) > 0 && lockedKeys[0] <= string(key) {
			if bytes.Equal(visitLocked(), key) {
				return more
			}
		}
		visitRecord(key, stored)
		return more
	})
	for err == nil && len(lockedKeys) > 0 && s.Shard.Range().Contains([]byte(lockedKeys[0])) {
		visitLocked()
	}
	return err
}
