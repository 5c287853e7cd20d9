package kv

import (
	"bytes"
	"maps"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// ShardReader streams one snapshot of a whole shard, for a backup.
type ShardReader struct {
	Shard *pb.Shard
	Index ids.Index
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

	// committed replaces stored records, by user key.
	committed map[string]record
}

// CommitIntents makes Scan include the writes of the attempts in commitVersions, as their releases would.
func (s *ShardReader) CommitIntents(commitVersions map[pb.TxnAttemptID]uint64) (err error) {
	s.committed = map[string]record{}
	f := fetcher{source: s.Reader.Source}
	for intent := range s.Reader.Locks.Intents {
		version := commitVersions[intent.Attempt.ID()]
		for _, lock := range intent.Locks {
			if lock.Mode == statepb.TxnLock_MODE_SHARED || !isCommitted(intent, version) {
				continue
			}
			current, isReplaced := s.committed[string(lock.Key)]
			if !isReplaced && lock.Mode == statepb.TxnLock_MODE_RESERVED {
				if current, err = f.readRecord(keys.AppendRecordKey(nil, lock.Key)); err != nil {
					return err
				}
			}
			s.committed[string(lock.Key)] = commitLock(lock, current.asOf(s.Reader.LogTime), ids.Version(version), &s.LastVersion)
		}
	}
	return nil
}

// Scan visits, in order, the records from start to the end of the shard.
func (s *ShardReader) Scan(start []byte, visit func(*pb.Record) (more bool)) error {
	committedKeys := slices.Sorted(maps.Keys(s.committed))
	first, _ := slices.BinarySearch(committedKeys, string(start))
	committedKeys = committedKeys[first:]
	more := true
	visitRecord := func(key []byte, stored record) {
		more = more && (!stored.isPresent() || visit(copyRecord(key, stored)))
	}
	visitCommitted := func() (key []byte) {
		key, committedKeys = []byte(committedKeys[0]), committedKeys[1:]
		visitRecord(key, s.committed[string(key)].asOf(s.Reader.LogTime))
		return key
	}
	err := s.Reader.scanRecords(s.Shard.Range().Intersect(keys.Range{Start: start}), func(key []byte, stored record) bool {
		for len(committedKeys) > 0 && committedKeys[0] <= string(key) {
			if bytes.Equal(visitCommitted(), key) {
				return more
			}
		}
		visitRecord(key, stored)
		return more
	})
	for err == nil && len(committedKeys) > 0 {
		visitCommitted()
	}
	return err
}
