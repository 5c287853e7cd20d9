// Package merge makes the child of a merge from two frozen parents on one node.
//
// Package reshard decides whether a merge commits. Unlike a split's children, this child inherits nothing in
// memory: each parent flushes its last rows, and the child is durable before it starts, like a snapshot.
package merge

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/changefeed"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/statemachine"
	"github.com/finchline/splitkv/internal/shard/txntable"
	"github.com/finchline/splitkv/internal/storage"
)

// Parent is a replica as of its commit entry. State is immutable, and Store is durable through the entry before.
type Parent struct {
	Store *storage.Store
	State *statemachine.State
}

// CombineStates returns the child's state. It only reads its arguments.
func CombineStates(left, right *statemachine.State) *statemachine.State {
	record, logTime := left.Split.CloneVT(), max(left.LogTime, right.LogTime)
	record.ChildIndex = max(record.ChildIndex, right.Split.ChildIndex)
	record.EndIndex = record.ChildIndex
	entry := ids.EntryID{Term: 1, Index: ids.Index(record.ChildIndex)}
	return &statemachine.State{
		Applied: statemachine.Applied{
			Entry: entry, Shard: left.ListChildren()[0], Split: record, LogTime: logTime,
			LastVersion:  max(left.LastVersion, right.LastVersion),
			LatestExpiry: max(left.LatestExpiry, right.LatestExpiry),
			Txns:         txntable.Merge(left.Txns, right.Txns, right.Shard.Start),
			WatchLease:   changefeed.MergeLeases(entry.Index, &left.Applied, &right.Applied),
		},
		Retries: kv.MergeRetryTables(logTime, left.Retries, right.Retries),
	}
}

// BuildChild replaces directory with the child's durable store. It blocks on I/O. After an error, it leaves no file.
func BuildChild(engine *storage.Engine, fs vfs.FS, directory string, left, right Parent) (*storage.Store, *statemachine.State, error) {
	if err := fs.RemoveAll(directory); err != nil {
		return nil, nil, err
	}
	state := CombineStates(left.State, right.State)
	store, err := engine.Merge(directory, storage.Mark{Index: state.Entry.Index, LogTime: state.LogTime}, state.Encode(state.Retries.Encode()),
		storage.MergeSource{Store: left.Store, Spans: left.State.Shard.Range().Spans()},
		storage.MergeSource{Store: right.Store, Spans: right.State.Shard.Range().Spans()})
	if err != nil {
		return nil, nil, errors.Join(err, fs.RemoveAll(directory))
	}
	store.ResumeCompactions()
	return store, state, nil
}
