package node

import (
	"errors"

	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

// checkUninitialized refuses stores that have lost their log, and would
// otherwise be deleted as garbage. An interrupted Initialize leaves a log.
func (n *Node) checkUninitialized() error {
	names, err := n.options.FS.List(n.shared.Layout.Stores())
	if _, id := n.Identity(); err != nil || id != 0 || len(names) == 0 || n.shared.Log.SyncedPosition() > 0 {
		return err
	}
	return errors.New("it holds stores but no log; restore the log, or start with an empty directory")
}

// checkDisk starts a new epoch, in which every replica is recovering, unless
// the rollback detector confirms that the log holds all that the node has acknowledged.
// The record precedes every later vote and acknowledgement in the log.
func (n *Node) checkDisk(isDiskCurrent bool) {
	records := n.shared.Catalog
	if isDiskCurrent {
		n.diskEpoch.Store(records.Identity().DiskEpoch)
		return
	}
	epoch, shards := n.options.Runtime.Uint64(), records.Shards()
	n.diskEpoch.Store(epoch)
	if len(shards) > 0 {
		n.options.Logger.Warn("the machine restarted or the disk is an old copy; replicas will consult their peers before they vote")
	}
	records.Update(nil, func(batch *catalog.Batch) {
		batch.EditIdentity(func(identity *statepb.Identity) { identity.DiskEpoch = epoch })
		for _, shard := range shards {
			if !isTombstone(batch.Get(shard)) {
				batch.Edit(shard, func(record *statepb.Catalog) { record.Recovering = true })
			}
		}
	})
}
