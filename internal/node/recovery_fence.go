package node

import (
	"errors"
	"math"
	"slices"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

// ErrRetired ends the process of a node that was given up as lost, and refuses its later starts.
var ErrRetired = errors.New("'splitkv shard recover' has retired this node, so its data directory can never run again; " +
	"move the directory aside, and start the node with an empty one and --join")

func (n *Node) loadFence() error {
	identity := n.shared.Catalog.Identity()
	if n.fence.Store(identity.RecoveryFence); identity.RecoveryFence.ExcludesNode(ids.NodeID(identity.NodeId)) {
		return ErrRetired
	}
	return nil
}

// extendFence takes effect at once, and runs done when that is durable.
func (n *Node) extendFence(added *statepb.RecoveryFence, done func()) {
	n.shared.Catalog.Update(func() { n.shared.Runtime.Go(done) }, func(batch *catalog.Batch) {
		batch.EditIdentity(func(identity *statepb.Identity) {
			identity.RecoveryFence = identity.RecoveryFence.MergeWith(added)
			n.fence.Store(identity.RecoveryFence)
		})
	})
}

func (n *Node) recordRetirement(id ids.NodeID) {
	if n.fence.Load().ExcludesNode(id) {
		return
	}
	n.extendFence(&statepb.RecoveryFence{RetiredNodeIds: []uint64{uint64(id)}}, func() {
		if id == n.shared.NodeID {
			n.options.OnFailure(ErrRetired)
		}
	})
}

// checkRetirement reports whether messages may be handled, which requires that neither end is retired.
// It tells a retired sender so, because retired nodes can form a majority among themselves.
func (n *Node) checkRetirement(from ids.NodeID, messages []*peerpb.Message) bool {
	fence, hasNotice := n.fence.Load(), slices.ContainsFunc(messages, (*peerpb.Message).GetIsReceiverRetired)
	switch isSenderRetired := fence.ExcludesNode(from); {
	case !isSenderRetired && !hasNotice:
		return !fence.ExcludesNode(n.shared.NodeID)
	case !isSenderRetired:
		n.recordRetirement(n.shared.NodeID)
	case !hasNotice:
		n.options.Network.Send(from, newRetirementNotice(fence))
	}
	return false
}

// newRetirementNotice also gives each retired node a disk epoch that it can never reach. Release 7502f6a
// does not know IsReceiverRetired, but then durably refuses those nodes as old copies, so they form no majority.
func newRetirementNotice(fence *statepb.RecoveryFence) *peerpb.Message {
	notice := &peerpb.Message{IsReceiverRetired: true}
	for _, id := range fence.RetiredNodeIds {
		notice.MemberEpochs = append(notice.MemberEpochs, &peerpb.MemberEpoch{NodeId: id, DiskEpoch: math.MaxUint64})
	}
	return notice
}

// GetRequiredVersion implements transport.Handler. A retired node may connect after an upgrade too, to get its notice.
func (n *Node) GetRequiredVersion(peer ids.NodeID) ids.ClusterVersion {
	if n.fence.Load().ExcludesNode(peer) {
		return 0
	}
	return n.GetDiskVersion()
}

// isKnownToBeUnused reports whether address is that of a retired node, and this disk cannot have forgotten a replacement there.
func (n *Node) isKnownToBeUnused(address string) bool {
	identity := n.shared.Catalog.Identity()
	return (identity.FencedDiskEpoch == identity.DiskEpoch || n.isDiskConfirmed()) &&
		slices.ContainsFunc(n.fence.Load().GetRetiredNodeIds(), func(id uint64) bool { return n.directory.GetAddress(ids.NodeID(id)) == address })
}

// GetRecoveryEpoch returns the epoch of the last recovery that the node knows of. A retired node never learns of its own.
func (n *Node) GetRecoveryEpoch() uint64 {
	return max(n.fence.Load().GetEpoch(), n.routes.GetRecoveryEpoch())
}

// storeRecoveryEpoch lets a node that joined after a recovery know of it after a restart, even while the system shard is down.
func (n *Node) storeRecoveryEpoch() {
	if epoch := n.routes.GetRecoveryEpoch(); epoch > n.fence.Load().GetEpoch() {
		n.extendFence(&statepb.RecoveryFence{Epoch: epoch}, func() {})
	}
}

func (s *replicaSet) isFenced(record *statepb.Catalog) bool {
	return s.node.fence.Load().ExcludesReplica(record.Shard.ShardID(), ids.ReplicaID(record.ReplicaId))
}
