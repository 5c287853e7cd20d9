package statemachine

import (
	"fmt"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/raftgroup"
	"github.com/finchline/splitkv/internal/shard/reshard"
	"github.com/finchline/splitkv/internal/shard/split"
	"github.com/finchline/splitkv/internal/shard/txntable"
	"github.com/finchline/splitkv/internal/storage"
)

const stateFormatVersion = 1

// Applied is a shard's replicated state at one log entry, apart from its rows
// and its retry table. The messages that it points to are immutable.
type Applied struct {
	Entry        ids.EntryID
	LogTime      ids.Timestamp
	LastVersion  ids.Version
	LatestExpiry ids.Timestamp
	Shard        *pb.Shard
	// EntryChecksum is that of Entry's data, for when the log has dropped it. It is zero if unknown.
	EntryChecksum uint32
	// Split is the running split, else the last one of the shard or its parent.
	Split *pb.Split
	// Txns is immutable too, and may be nil.
	Txns *txntable.Table
	// WatchLease is nil unless a watch of the shard may resume.
	WatchLease *statepb.WatchLease
	// ExpiryMark is that of the last entry, and is not stored. It falls when a release writes a record that has already expired.
	ExpiryMark ids.Timestamp
	// Archive is nil, and HybridTime zero, unless the shard is archived. HybridTime is that of the last entry with one.
	Archive    *pb.ArchivePosition
	HybridTime ids.Timestamp
	// ReceiptStarts is that of statepb.Applied. Some may lie outside the shard's range.
	ReceiptStarts [][]byte
	// StartIsAutomatic lets placement merge the shard with the one before it.
	StartIsAutomatic bool
}

// ListReceiptStarts returns those of ReceiptStarts that lie strictly inside the shard's range.
func (a *Applied) ListReceiptStarts() [][]byte {
	return slices.DeleteFunc(slices.Clone(a.ReceiptStarts), func(start []byte) bool { return reshard.CheckKeys(a.Shard.Range(), start) != nil })
}

// IsFrozen reports whether the shard has cut over to its children.
func (a *Applied) IsFrozen() bool { return reshard.IsFrozen(a.Shard, a.Split) }

// GetLastEffectiveIndex returns the index of Entry, or of the cutover. The children's logs have other entries with the later indexes.
func (a *Applied) GetLastEffectiveIndex() ids.Index {
	if a.IsFrozen() {
		return ids.Index(a.Split.EndIndex)
	}
	return a.Entry.Index
}

// ListChildren returns nil unless the shard is frozen.
func (a *Applied) ListChildren() []*pb.Shard {
	if !a.IsFrozen() {
		return nil
	}
	return reshard.DescribeChildren(a.Split, a.Shard)
}

// GetChildIndex returns the index after which the child's log begins, if the shard has frozen for a merge, and otherwise zero.
func (a *Applied) GetChildIndex() ids.Index {
	if !a.IsFrozen() {
		return 0
	}
	return ids.Index(a.Split.ChildIndex)
}

// State is what a store keeps beside its rows.
type State struct {
	Applied
	Retries *kv.RetryTable
}

// EncodeInitialState returns the state of a new cluster's shard, whose
// preloaded rows, if any, have versions up to lastVersion.
func EncodeInitialState(shard *pb.Shard, entry ids.EntryID, lastVersion ids.Version) []byte {
	return (&Applied{Entry: entry, Shard: shard, LastVersion: lastVersion}).Encode(nil)
}

// Encode returns the stored form of the state, given the encoded retry table.
func (a *Applied) Encode(retryTable []byte) []byte {
	data, _ := (&statepb.Applied{
		FormatVersion:      stateFormatVersion,
		Shard:              a.Shard,
		Term:               uint64(a.Entry.Term),
		EntryChecksum:      a.EntryChecksum,
		LastVersion:        uint64(a.LastVersion),
		LatestExpiryMicros: int64(a.LatestExpiry),
		Split:              a.Split,
		RetryTable:         retryTable,
		WatchLease:         a.WatchLease,
		Archive:            a.Archive,
		HybridTimeMicros:   int64(a.HybridTime),
		ReceiptStarts:      a.ListReceiptStarts(),
		StartIsAutomatic:   a.StartIsAutomatic,
		TxnTable:           a.Txns.Encode(),
	}).MarshalVT() // cannot fail
	return data
}

// NewEncoder returns a function that encodes the state as it is now, from any task.
func (s *State) NewEncoder() split.StateEncoder {
	applied, encodeRetries := s.Applied, s.Retries.NewEncoder()
	return func() []byte { return applied.Encode(encodeRetries()) }
}

// LoadState returns the durable state of store.
func LoadState(store *storage.Store) (state *State, err error) {
	err = store.ReadDurableState(func(mark storage.Mark, data []byte) (err error) {
		state, err = decodeState(mark, data)
		return err
	})
	return state, err
}

// unmarshalApplied copies every field but RetryTable, which can be large, and aliases data.
func unmarshalApplied(data []byte, stored *statepb.Applied) error {
	var aliased statepb.Applied
	if err := aliased.UnmarshalVTUnsafe(data); err != nil {
		return err
	}
	stored.RetryTable, aliased.RetryTable = aliased.RetryTable, nil
	// A clone would still alias the strings.
	otherFields, _ := aliased.MarshalVT() // cannot fail
	return stored.UnmarshalVT(otherFields)
}

// decodeState does not retain data.
func decodeState(mark storage.Mark, data []byte) (*State, error) {
	var stored statepb.Applied
	if err := unmarshalApplied(data, &stored); err != nil {
		return nil, fmt.Errorf("decode applied state: %w", err)
	}
	if stored.FormatVersion != stateFormatVersion {
		return nil, fmt.Errorf("applied state has format version %d; this release reads version %d",
			stored.FormatVersion, stateFormatVersion)
	}
	if err := statepb.CheckKnown(&stored); err != nil {
		return nil, fmt.Errorf("decode applied state: %w", err)
	}
	retries, err := kv.DecodeRetryTable(stored.RetryTable)
	if err != nil {
		return nil, fmt.Errorf("decode retry table: %w", err)
	}
	txns, err := txntable.Decode(stored.TxnTable)
	if err != nil {
		return nil, fmt.Errorf("decode applied state: %w", err)
	}
	return &State{
		Applied: Applied{
			Entry:        ids.EntryID{Term: ids.Term(stored.Term), Index: mark.Index},
			LogTime:      mark.LogTime,
			LastVersion:  ids.Version(stored.LastVersion),
			LatestExpiry: ids.Timestamp(stored.LatestExpiryMicros),
			Shard:        stored.Shard,
			Split:        stored.Split,
			WatchLease:   stored.WatchLease,
			Archive:      stored.Archive,
			HybridTime:   ids.Timestamp(stored.HybridTimeMicros),
			Txns:         txns,

			EntryChecksum:    stored.EntryChecksum,
			ReceiptStarts:    stored.ReceiptStarts,
			StartIsAutomatic: stored.StartIsAutomatic,
		},
		Retries: retries,
	}, nil
}

// DescribeForRaft returns the part of the state that Raft needs.
func (a *Applied) DescribeForRaft() raftgroup.Applied {
	return raftgroup.Applied{Entry: a.Entry, Shard: a.Shard}
}
