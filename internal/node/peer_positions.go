package node

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/platform/diskio"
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
	// messageCountMask selects the bits of a round that count messages, up to that value. The higher bits count round trips.
	messageCountMask = 1<<16 - 1
)

// peerPositions holds the highest log position that each other node has announced.
//
// A machine that is restored with its memory keeps its epoch, because the rollback
// detector confirms the disk. But within an epoch, a log's position never falls. So a
// peer that has heard from the node since the machine's snapshot holds proof of the restore.
//
// A resumed leader can log past that position on its own. So messages also carry a round, whose count of round trips
// rises only when the receiver echoes it. Neither a resumed process nor its successors can reach the count that a peer holds.
//
// The local detector gets each position before its message is handled. A process that starts
// without the detector has only those in the identity, but then its replicas recover.
type peerPositions struct {
	mu     sync.Mutex
	latest map[ids.NodeID]*statepb.PeerPosition
	// unsavedAdvances holds how far each peer's position has moved since takeChanges returned it.
	unsavedAdvances map[ids.NodeID]uint64
	// sentRounds holds the round of the last message to each peer.
	sentRounds map[ids.NodeID]uint64
	// nextRounds holds the round that follows each peer's last echo. It takes effect once the detector has it.
	nextRounds map[ids.NodeID]uint64
	// minRounds holds the round of each entry of latest when the last connection to its peer ended.
	minRounds map[ids.NodeID]uint64
}

func newPeerPositions(stored []*statepb.PeerPosition) *peerPositions {
	p := &peerPositions{
		latest: make(map[ids.NodeID]*statepb.PeerPosition), unsavedAdvances: make(map[ids.NodeID]uint64),
		sentRounds: make(map[ids.NodeID]uint64), nextRounds: make(map[ids.NodeID]uint64), minRounds: make(map[ids.NodeID]uint64),
	}
	for _, entry := range stored {
		p.latest[ids.NodeID(entry.NodeId)], p.minRounds[ids.NodeID(entry.NodeId)] = entry.CloneVT(), entry.Round
	}
	return p
}

// mergePositions adopts each of the detector's positions that is later than the identity's.
// The node's own rounds continue at the highest value that the last process can have sent.
func (p *peerPositions) mergePositions(positions []diskio.PeerPosition) {
	for _, position := range positions {
		p.nextRounds[position.Peer], p.sentRounds[position.Peer] = position.LocalRound, position.LocalRound|messageCountMask
		known := p.latest[position.Peer]
		if cmp.Or(cmp.Compare(position.DiskEpoch, known.GetDiskEpoch()), cmp.Compare(position.LogPosition, known.GetLogPosition()),
			cmp.Compare(position.StartPosition, known.GetStartPosition()), cmp.Compare(position.Round, known.GetRound())) > 0 {
			p.latest[position.Peer] = &statepb.PeerPosition{
				NodeId: uint64(position.Peer), DiskEpoch: position.DiskEpoch, BootId: position.BootID,
				StartPosition: position.StartPosition, LogPosition: position.LogPosition, Round: position.Round,
			}
			p.unsavedAdvances[position.Peer], p.minRounds[position.Peer] = minPositionAdvance, position.Round
		}
	}
}

// recordPosition returns false if no single history of peer's disk explains both message and an earlier one.
func (p *peerPositions) recordPosition(peer ids.NodeID, message *peerpb.Message) (isConsistent bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	known := p.latest[peer]
	switch {
	case message.DiskEpoch < known.GetDiskEpoch():
	case message.DiskEpoch == known.GetDiskEpoch() && message.StartPosition > known.StartPosition &&
		message.Round&messageCountMask == messageCountMask && message.Round < known.Round:
		return false // A later process continues from a round that an earlier one had passed.
	case message.DiskEpoch > known.GetDiskEpoch(), message.BootId != known.BootId && message.StartPosition >= known.LogPosition:
		p.latest[peer] = &statepb.PeerPosition{
			NodeId: uint64(peer), DiskEpoch: message.DiskEpoch, BootId: message.BootId,
			StartPosition: message.StartPosition, LogPosition: message.LogPosition,
		}
		p.unsavedAdvances[peer], p.minRounds[peer] = minPositionAdvance, 0
	case message.BootId != known.BootId:
		return message.LogPosition <= known.StartPosition // a delayed message of an earlier process
	case message.LogPosition > known.LogPosition:
		p.unsavedAdvances[peer] += message.LogPosition - known.LogPosition
		known.LogPosition = message.LogPosition
	}
	return true
}

// recordRound follows recordPosition. It returns false if message is older than one on a connection that has
// ended. It is then delayed, or from a resumed process, which must reconnect and has not heard from this node yet.
func (p *peerPositions) recordRound(peer ids.NodeID, message *peerpb.Message) (isCurrent bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	known := p.latest[peer]
	if known == nil || message.DiskEpoch != known.DiskEpoch || message.BootId != known.BootId {
		return true
	}
	known.Round = max(known.Round, message.Round)
	return message.Round >= p.minRounds[peer]
}

// recordDisconnection also makes the next save include the peer's last position and round, however little they have moved.
func (p *peerPositions) recordDisconnection(peer ids.NodeID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if round := p.latest[peer].GetRound(); round != p.minRounds[peer] || p.unsavedAdvances[peer] > 0 {
		p.minRounds[peer], p.unsavedAdvances[peer] = round, minPositionAdvance
	}
}

// recordEcho returns false if this process has not sent round to peer.
func (p *peerPositions) recordEcho(peer ids.NodeID, round uint64) (wasSent bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	sent := p.sentRounds[peer]
	if round != 0 && round <= sent && round|messageCountMask == sent|messageCountMask {
		p.nextRounds[peer] = (sent | messageCountMask) + 1
	}
	return round <= sent
}

// beginRound takes the LocalRound of a position that the detector has stored.
func (p *peerPositions) beginRound(peer ids.NodeID, round uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sentRounds[peer] = max(p.sentRounds[peer], round)
}

// takeRound returns the round of the next message to peer.
func (p *peerPositions) takeRound(peer ids.NodeID) uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	round := p.sentRounds[peer]
	round = min(round+1, round|messageCountMask)
	p.sentRounds[peer] = round
	return round
}

// getPosition returns the zero value if peer has announced no position.
func (p *peerPositions) getPosition(peer ids.NodeID) diskio.PeerPosition {
	p.mu.Lock()
	defer p.mu.Unlock()
	known := p.latest[peer]
	return diskio.PeerPosition{
		Peer: ids.NodeID(known.GetNodeId()), DiskEpoch: known.GetDiskEpoch(), BootID: known.GetBootId(),
		StartPosition: known.GetStartPosition(), LogPosition: known.GetLogPosition(), Round: known.GetRound(), LocalRound: p.nextRounds[peer],
	}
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
	known := n.peerPositions.getPosition(to)
	message.ReceiverDiskEpoch, message.ReceiverLogPosition = known.DiskEpoch, known.LogPosition
	message.Round, message.ReceiverBootId, message.ReceiverRound = n.peerPositions.takeRound(to), known.BootID, known.Round
}

// checkPositions returns false if message shows that this node was restored, or its round is outdated. If
// its sender was restored, it outdates the sender's epoch, so that checkPeerEpoch refuses the message.
func (n *Node) checkPositions(from ids.NodeID, message *peerpb.Message) bool {
	c := &n.diskCheck
	isRoundUnsent := message.ReceiverBootId == n.shared.Peers.GetBootID() && !n.peerPositions.recordEcho(from, message.ReceiverRound)
	if (isRoundUnsent || message.ReceiverLogPosition > c.announcedPosition.Load()) && message.ReceiverDiskEpoch == c.announcedEpoch.Load() {
		n.handleNewerEpoch(from, diskEpoch(message.ReceiverDiskEpoch+1))
		return false
	}
	if next := diskEpoch(message.DiskEpoch + 1); !n.peerPositions.recordPosition(from, message) && n.peerEpochs.raiseEpoch(from, next) < next {
		n.storePeerEpochs(func() {})
	}
	isCurrent := n.peerPositions.recordRound(from, message)
	n.storePeerPosition(from)
	return isCurrent || message.Replica == nil // The reply to its ping tells a resumed process.
}

// storePeerPosition reads the position under diskCheck.mu, so that concurrent calls cannot lower the detector's.
func (n *Node) storePeerPosition(peer ids.NodeID) {
	c := &n.diskCheck
	c.mu.Lock()
	defer c.mu.Unlock()
	if position := n.peerPositions.getPosition(peer); c.detector != nil && position.Peer != 0 {
		if err := c.detector.StorePeerPosition(position); err != nil {
			n.options.Logger.Warn("the rollback detector cannot store a peer's log position; the next start counts as a reboot", "peer", peer, "error", err)
		}
		n.peerPositions.beginRound(peer, position.LocalRound)
	}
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
