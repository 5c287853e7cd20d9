// Package merge makes the child of a merge from two frozen parents on one node.
//
// Package reshard decides whether a merge commits. Unlike a split's children, this child inherits nothing in
// memory: it gets a copy of each parent's last rows, and is durable before it starts, like a snapshot.
package merge

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/changefeed"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/statemachine"
	"github.com/finchline/splitkv/internal/shard/txntable"
	"github.com/finchline/splitkv/internal/storage"
)

// Parent is a replica as of its commit entry. State is immutable.
type Parent struct {
	Store *storage.Store
	State *statemachine.State
}

// combineStates returns the child's state. It only reads its arguments.
func combineStates(left, right *statemachine.State) *statemachine.State {
	record, logTime := left.Split.CloneVT(), max(left.LogTime, right.LogTime)
	record.ChildIndex = max(record.ChildIndex, right.Split.ChildIndex)
	record.EndIndex = record.ChildIndex
	entry := ids.EntryID{Term: 1, Index: ids.Index(record.ChildIndex)}
	return &statemachine.State{
		Applied: statemachine.Applied{
			Entry: entry, Shard: left.ListChildren()[0], Split: record, LogTime: logTime,
			LastVersion:      max(left.LastVersion, right.LastVersion),
			LatestExpiry:     max(left.LatestExpiry, right.LatestExpiry),
			Txns:             txntable.Merge(left.Txns, right.Txns, right.Shard.Start),
			WatchLease:       changefeed.MergeLeases(entry.Index, &left.Applied, &right.Applied),
			Archive:          pb.MergeArchivePositions(entry.Index, getFinalPosition(left), getFinalPosition(right)),
			StartIsAutomatic: left.StartIsAutomatic,
			HybridTime:       max(left.HybridTime, right.HybridTime),
		},
		Retries: kv.MergeRetryTables(logTime, left.Retries, right.Retries),
	}
}

func getFinalPosition(parent *statemachine.State) *pb.ArchivePosition {
	return parent.Archive.SkipThrough(parent.Shard.ShardID(), parent.Entry.Index)
}

// listReceiptStarts adds the boundary to those of both parents, if a load session has left a receipt there.
func listReceiptStarts(left, right Parent) ([][]byte, error) {
	snapshot, err := right.Store.Snapshot()
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	var boundary [][]byte
	hasReceipt, err := kv.HasReceipt(snapshot, right.State.Shard.Start)
	if hasReceipt {
		boundary = [][]byte{right.State.Shard.Start}
	}
	return slices.Concat(left.State.ListReceiptStarts(), boundary, right.State.ListReceiptStarts()), err
}

// BuildChild replaces directory with the child's durable store. It blocks on I/O. After an error, it leaves no file.
func BuildChild(engine *storage.Engine, fs vfs.FS, directory string, left, right Parent) (*storage.Store, *statemachine.State, error) {
	receiptStarts, err := listReceiptStarts(left, right)
	if err := errors.Join(err, fs.RemoveAll(directory)); err != nil {
		return nil, nil, err
	}
	state := combineStates(left.State, right.State)
	state.ReceiptStarts = receiptStarts
	store, err := engine.Merge(directory, storage.Mark{Index: state.Entry.Index, LogTime: state.LogTime}, state.Encode(state.Retries.Encode()),
		storage.MergeSource{Store: left.Store, Spans: left.State.Shard.Range().Spans()},
		storage.MergeSource{Store: right.Store, Spans: right.State.Shard.Range().Spans()})
	if err != nil {
		return nil, nil, errors.Join(err, fs.RemoveAll(directory))
	}
	store.ResumeCompactions()
	return store, state, nil
}
