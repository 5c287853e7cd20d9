package node

import (
	"time"

	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/replica"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

// confirmationDelay lets the live voters answer a new replica, whose floor then has their replies.
const confirmationDelay = 2 * time.Second

// ConfirmDisk lets the recovering replicas vote without hearing from every
// other voter, and ends the membership check. It returns the number of replicas that waited.
func (n *Node) ConfirmDisk() (count int) {
	n.shared.Catalog.Update(nil, func(batch *catalog.Batch) {
		batch.EditIdentity(func(identity *statepb.Identity) { identity.ConfirmedDiskEpoch = identity.DiskEpoch })
	})
	n.membership.detectPause()
	wasUnconfirmed := n.membership.confirm()
	for _, r := range n.replicas.list() {
		if wasUnconfirmed || r.View().RecoveryReason != "" {
			r.ConfirmDisk()
			count++
		}
	}
	return count
}

// isDiskConfirmed reports whether an operator has confirmed the disk since it last may have become an old copy.
func (n *Node) isDiskConfirmed() bool {
	identity := n.shared.Catalog.Identity()
	return identity.ConfirmedDiskEpoch != 0 && identity.ConfirmedDiskEpoch == identity.DiskEpoch
}

// inheritConfirmation extends ConfirmDisk to created, the node's first replica of its shard. It may be nil.
// A replica that has lost its log, or has replaced another, may have forgotten something although the disk is current.
func (n *Node) inheritConfirmation(created *replica.Replica) {
	if created != nil && n.isDiskConfirmed() {
		epoch := n.shared.Catalog.Identity().DiskEpoch
		n.shared.Runtime.After(confirmationDelay, func() {
			if n.shared.Catalog.Identity().DiskEpoch == epoch && n.replicas.get(created.ShardID()) == created {
				created.ConfirmDisk()
			}
		})
	}
}
