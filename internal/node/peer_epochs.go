package node

import (
	"maps"
	"slices"
	"sync"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

// peerEpochs holds the highest disk epoch that each other node is known to have announced.
//
// A disk that starts on another machine begins a higher epoch, and its replicas
// recover. Each needs replies from a majority of the other voters, and a node
// replies only once the epoch is durable here. So every majority that an older
// copy could join has a node that refuses its messages, and tells the others (member_epochs.go).
type peerEpochs struct {
	mu                         sync.RWMutex
	highest, appended, durable map[ids.NodeID]diskEpoch
}

// newPeerEpochs resets an epoch that may be too high, unless its node is in shardMembers, whose
// pings have corrected it. The members of a shard that this node joins later relay the right one.
func newPeerEpochs(stored []*statepb.PeerEpoch, shardMembers map[ids.NodeID]bool) *peerEpochs {
	p := &peerEpochs{durable: make(map[ids.NodeID]diskEpoch)}
	p.markStored(p.durable, stored)
	for _, entry := range stored {
		if peer := ids.NodeID(entry.NodeId); !entry.IsMonotonic && !shardMembers[peer] {
			p.durable[peer] = 0 // The key remains a sign of the node.
		}
	}
	p.highest, p.appended = maps.Clone(p.durable), maps.Clone(p.durable)
	return p
}

// raiseEpoch returns the highest epoch of peer before the call, or zero.
func (p *peerEpochs) raiseEpoch(peer ids.NodeID, epoch diskEpoch) diskEpoch {
	if previous := p.getHighest(peer); epoch <= previous {
		return previous
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	previous := p.highest[peer]
	p.highest[peer] = max(previous, epoch)
	return previous
}

func (p *peerEpochs) getHighest(peer ids.NodeID) diskEpoch {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.highest[peer]
}

func (p *peerEpochs) isDurable(peer ids.NodeID, epoch diskEpoch) bool {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.durable[peer] >= epoch
}

func (p *peerEpochs) isAppended(peer ids.NodeID, epoch diskEpoch) bool {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.appended[peer] >= epoch
}

// markStored adds stored to stage, which is p.appended or p.durable.
func (p *peerEpochs) markStored(stage map[ids.NodeID]diskEpoch, stored []*statepb.PeerEpoch) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, entry := range stored {
		stage[ids.NodeID(entry.NodeId)] = diskEpoch(entry.DiskEpoch)
	}
}

// retainPeers deletes the epochs of the nodes that are not in peers.
func (p *peerEpochs) retainPeers(peers map[ids.NodeID]bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	isOther := func(peer ids.NodeID, _ diskEpoch) bool { return !peers[peer] }
	maps.DeleteFunc(p.highest, isOther)
	maps.DeleteFunc(p.appended, isOther)
	maps.DeleteFunc(p.durable, isOther)
}

// encode returns the highest epochs, in the order of their nodes.
func (p *peerEpochs) encode() (entries []*statepb.PeerEpoch) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, peer := range slices.Sorted(maps.Keys(p.highest)) {
		entries = append(entries, &statepb.PeerEpoch{NodeId: uint64(peer), DiskEpoch: uint64(p.highest[peer]), IsMonotonic: true})
	}
	return entries
}

// sendWithEpoch sends a message that the receiver must refuse from an old copy of the disk.
// It drops the message until the epoch is durable: after a crash, the next one could be lower.
func (n *Node) sendWithEpoch(to ids.NodeID, message *peerpb.Message) {
	if message.DiskEpoch = n.diskCheck.announcedEpoch.Load(); message.DiskEpoch != 0 {
		n.setPositions(to, message)
		n.fragmentSender.Send(to, message)
	}
}

// checkPeerEpoch reports whether message may be handled now. It refuses that of
// an old copy, and passes a recovery query to Receive again once its epoch is durable.
func (n *Node) checkPeerEpoch(from ids.NodeID, message *peerpb.Message) bool {
	epoch := diskEpoch(message.DiskEpoch)
	if epoch == 0 {
		return message.Replica == nil && message.Ping == nil
	}
	n.diskCheck.storePeer(from)
	if !n.checkPositions(from, message) {
		return false
	}
	switch previous := n.peerEpochs.raiseEpoch(from, epoch); {
	case previous > epoch:
		n.options.Network.Send(from, &peerpb.Message{NewerDiskEpoch: uint64(previous)})
		return false
	case previous < epoch:
		n.checkPeerIsRegistered(from)
	}
	if message.Replica.GetRecoveryQuery() != nil && !n.peerEpochs.isDurable(from, epoch) {
		n.storePeerEpochs(func() { n.options.Runtime.Go(func() { n.Receive(from, []*peerpb.Message{message}) }) })
		return false
	}
	// The log is ordered, so whatever message makes this node store, such as the end of its own recovery, follows the epoch.
	if !n.peerEpochs.isAppended(from, epoch) {
		n.storePeerEpochs(func() {})
	}
	return true
}

// storePeerEpochs appends the highest epochs to the log, and runs done once they are durable.
func (n *Node) storePeerEpochs(done func()) {
	var entries []*statepb.PeerEpoch
	n.shared.Catalog.Update(func() {
		n.peerEpochs.markStored(n.peerEpochs.durable, entries)
		done()
	}, func(batch *catalog.Batch) {
		// All of a node's replicas ask at once, and the identity can be large.
		if entries = n.peerEpochs.encode(); !slices.EqualFunc(entries, batch.GetIdentity().PeerEpochs, (*statepb.PeerEpoch).EqualVT) {
			batch.EditIdentity(func(identity *statepb.Identity) { identity.PeerEpochs = entries })
		}
	})
	n.peerEpochs.markStored(n.peerEpochs.appended, entries)
}
