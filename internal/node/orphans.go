package node

import (
	"errors"
	"slices"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/replica"
	"github.com/finchline/splitkv/internal/shard/reshard"
	"github.com/finchline/splitkv/internal/shard/split"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

// removeOrphans deletes every directory that neither the catalog nor a running
// split claims.
func (n *Node) removeOrphans(opened []replica.Options) error {
	layout, records := n.shared.Layout, n.shared.Catalog
	claimed := make(map[string]bool)
	for _, shard := range records.Shards() {
		if record := records.Get(shard); !isTombstone(record) {
			claimed[layout.Store(record.Directory)] = true
		}
	}
	for _, options := range opened {
		record := options.State.Split
		children := record.ListChildIDs()
		hasRecord := func(child ids.ShardID) bool { return records.Get(child) != nil }
		// Once a child has a record, the parent resumes no staging.
		if reshard.IsRunning(record) && !record.IsMerge() && !slices.ContainsFunc(children, hasRecord) {
			claimed[layout.Split(ids.SplitID(record.Id))] = true
			for _, child := range children {
				claimed[layout.Store(catalog.NameStore(child, 0))] = true
			}
		}
	}
	// The manifests go first, so that a partial deletion is never resumed.
	names, err := n.options.FS.List(layout.Splits())
	slices.Sort(names)
	for _, name := range names {
		if directory := n.options.FS.PathJoin(layout.Splits(), name); !claimed[directory] {
			err = errors.Join(err, split.RemoveManifest(n.options.FS, directory))
		}
	}
	if err != nil {
		return err
	}
	return errors.Join(n.removeUnclaimed(layout.Stores(), claimed), n.removeUnclaimed(layout.Splits(), claimed),
		n.removeUnclaimed(layout.Snapshots(), nil))
}

func (n *Node) removeUnclaimed(parent string, claimed map[string]bool) error {
	fs := n.options.FS
	names, err := fs.List(parent)
	slices.Sort(names)
	for _, name := range names {
		if path := fs.PathJoin(parent, name); !claimed[path] {
			n.options.Logger.Info("deleting unclaimed directory", "directory", path)
			// A store may have been replaced because its directory is faulty. Nothing opens an unclaimed one.
			if removeErr := fs.RemoveAll(path); parent != n.shared.Layout.Stores() {
				err = errors.Join(err, removeErr)
			} else if removeErr != nil {
				n.options.Logger.Warn("cannot delete unclaimed directory", "directory", path, "error", removeErr)
			}
		}
	}
	return err
}
