package catalog

import (
	"fmt"
	"path/filepath"
	"strconv"

	"github.com/finchline/splitkv/internal/base/ids"
)

// Layout is the path of a node's data directory, and names what it holds.
type Layout string

// LockFile is held by the process that uses the directory.
func (l Layout) LockFile() string { return filepath.Join(string(l), "LOCK") }

// Log holds the Raft log of every replica.
func (l Layout) Log() string { return filepath.Join(string(l), "log") }

// Stores holds a directory for each replica, staging child and incoming snapshot.
func (l Layout) Stores() string { return filepath.Join(string(l), "stores") }

// Splits holds a scratch directory for each running split.
func (l Layout) Splits() string { return filepath.Join(string(l), "splits") }

// Snapshots is emptied at start. Cluster version 1 kept outgoing checkpoints there.
func (l Layout) Snapshots() string { return filepath.Join(string(l), "snapshots") }

// Captures holds the captured shards of each running backup.
func (l Layout) Captures() string { return filepath.Join(string(l), "captures") }

// Store returns the path of the store with the given name.
func (l Layout) Store(name string) string { return filepath.Join(l.Stores(), name) }

// Split returns the path of a split's scratch directory.
func (l Layout) Split(id ids.SplitID) string {
	return filepath.Join(l.Splits(), strconv.FormatUint(uint64(id), 10))
}

// NameStore names a store of shard. transferID is zero unless a snapshot brought it.
func NameStore(shard ids.ShardID, transferID uint64) string {
	return fmt.Sprintf("%d-%x", shard, transferID)
}
