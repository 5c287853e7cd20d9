package node

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

const (
	positionSaveInterval = time.Second
	// positionSaveBytesPerSecond spaces out the saves of a large identity.
	positionSaveBytesPerSecond = 32 << 10
	// minPositionAdvance keeps idle nodes from saving each other's saves.
	minPositionAdvance = 16
)

// peerPositions holds the highest log position that each other node has announced.
//
// A machine that is restored with its memory keeps its epoch, because the rollback
// detector confirms the disk. But within an epoch, a log's position never falls. So a
// peer that has heard from the node since the machine's snapshot holds proof of the restore.
type peerPositions struct {
	mu     sync.Mutex
	latest map[ids.NodeID]*statepb.PeerPosition
	// unsavedAdvances holds how far each peer's position has moved since takeChanges returned it.
	unsavedAdvances map[ids.NodeID]uint64
}

func newPeerPositions(stored []*statepb.PeerPosition) *peerPositions {
	p := &peerPositions{latest: make(map[ids.NodeID]*statepb.PeerPosition), unsavedAdvances: make(map[ids.NodeID]uint64)}
	for _, entry := range stored {
		p.latest[ids.NodeID(entry.NodeId)] = entry.CloneVT()
	}
	return p
}

// recordPosition returns false if no single history of peer's disk explains both message and an earlier one.
func (p *peerPositions) recordPosition(peer ids.NodeID, message *peerpb.Message) (isConsistent bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	known := p.latest[peer]
	switch {
	case message.BootId == 0 || message.DiskEpoch < known.GetDiskEpoch(): // 729ebc2 sends no position.
	case message.DiskEpoch > known.GetDiskEpoch(), message.BootId != known.BootId && message.StartPosition >= known.LogPosition:
		p.latest[peer] = &statepb.PeerPosition{
			NodeId: uint64(peer), DiskEpoch: message.DiskEpoch, BootId: message.BootId,
			StartPosition: message.StartPosition, LogPosition: message.LogPosition,
		}
		p.unsavedAdvances[peer] = minPositionAdvance
	case message.BootId != known.BootId:
		return message.LogPosition <= known.StartPosition // a delayed message of an earlier process
	case message.LogPosition > known.LogPosition:
		p.unsavedAdvances[peer] += message.LogPosition - known.LogPosition
		known.LogPosition = message.LogPosition
	}
	return true
}

func (p *peerPositions) getLatest(peer ids.NodeID) (epoch, position uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	known := p.latest[peer]
	return known.GetDiskEpoch(), known.GetLogPosition()
}

// takeChanges returns all entries in the order of their nodes, or nil unless one has moved by minAdvance.
func (p *peerPositions) takeChanges(minAdvance uint64) (entries []*statepb.PeerPosition) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if slices.Max(slices.AppendSeq([]uint64{0}, maps.Values(p.unsavedAdvances))) < minAdvance {
		return nil
	}
	clear(p.unsavedAdvances)
	for _, peer := range slices.Sorted(maps.Keys(p.latest)) {
		entries = append(entries, p.latest[peer].CloneVT())
	}
	return entries
}

func (n *Node) setPositions(to ids.NodeID, message *peerpb.Message) {
	message.BootId = n.shared.Peers.GetBootID()
	message.StartPosition, message.LogPosition = n.diskCheck.startPosition, n.diskCheck.announcedPosition.Load()
	message.ReceiverDiskEpoch, message.ReceiverLogPosition = n.peerPositions.getLatest(to)
}

// checkPositions returns false if message shows that this node was restored. If
// its sender was, it outdates the sender's epoch, so that checkPeerEpoch refuses the message.
func (n *Node) checkPositions(from ids.NodeID, message *peerpb.Message) bool {
	c := &n.diskCheck
	if message.ReceiverLogPosition > c.announcedPosition.Load() && message.ReceiverDiskEpoch == c.announcedEpoch.Load() {
		n.handleNewerEpoch(from, diskEpoch(message.ReceiverDiskEpoch+1))
		return false
	}
	if next := diskEpoch(message.DiskEpoch + 1); !n.peerPositions.recordPosition(from, message) && n.peerEpochs.raiseEpoch(from, next) < next {
		n.storePeerEpochs(func() {})
	}
	return true
}

func (n *Node) savePeerPositions(minAdvance uint64) {
	if n.diskFreeBytes.Load() < n.shared.Config.DiskReserveBytes {
		return
	}
	if entries := n.peerPositions.takeChanges(minAdvance); entries != nil {
		n.shared.Catalog.Update(nil, func(batch *catalog.Batch) {
			batch.EditIdentity(func(identity *statepb.Identity) { identity.PeerPositions = entries })
		})
	}
}

func (n *Node) schedulePositionSave() {
	delay := time.Duration(n.shared.Catalog.Identity().SizeVT()) * time.Second / positionSaveBytesPerSecond
	n.shared.Runtime.After(max(delay, positionSaveInterval), func() {
		if !n.isStopped.Load() {
			n.savePeerPositions(minPositionAdvance)
			n.schedulePositionSave()
		}
	})
}
