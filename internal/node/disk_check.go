package node

import (
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/recovery"
	"github.com/finchline/splitkv/internal/storage/catalog"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

// An old copy of a disk has forgotten votes and acknowledgements, and looks
// healthy. So a disk is checked against three things that are not on it:
//
//   - The machine's rollback detector knows how far the last copy that ran on
//     this machine got. Unless it confirms the disk, a new epoch begins, in
//     which every replica first recovers.
//   - Other nodes know the highest epoch of any copy, wherever it ran (peer_epochs.go),
//     and how far its log got (peer_positions.go).
//   - A replica that lists no other voter has nobody to recover from, and asks
//     every node of which there is any sign (other_members.go).

// diskEpoch orders the histories of a node's disk. It grows by a random step,
// so that two copies of one disk do not reach the same value.
type diskEpoch uint64

const maxEpochStep = 1 << 32

// diskCheck holds the node's own epoch.
type diskCheck struct {
	// announcedEpoch is what messages carry. It follows epoch once that is durable, and no
	// replica can send anything that it decided in an earlier one. It starts as zero.
	announcedEpoch atomic.Uint64
	// announcedPosition is what messages carry, and startPosition its first value. The detector has each, unless it is zero.
	announcedPosition atomic.Uint64
	startPosition     uint64
	// highestPeerID is the highest node ID that storePeer has stored or found stored.
	highestPeerID atomic.Uint64
	// contactDeadline is the Runtime.Elapsed until which a node that knows no other waits for one.
	contactDeadline time.Duration
	// isOldCopy means that the detector or a peer has shown that a newer copy has run.
	isOldCopy atomic.Bool

	mu       sync.Mutex
	epoch    diskEpoch
	detector diskio.RollbackDetector // nil before the log is open and after it has closed
}

// correctAdvice replaces the advice to confirm the disk in reason, if the disk is known to be old.
func (c *diskCheck) correctAdvice(reason string) string {
	if cause, hasAdvice := recovery.CutAdvice(reason); hasAdvice && c.isOldCopy.Load() {
		return cause + "; a newer copy of this data directory has run, or still runs, so confirm-disk can lose acknowledged writes"
	}
	return reason
}

func (c *diskCheck) storePosition(position raftlog.Position) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.detector != nil {
		c.detector.Store(uint64(c.epoch), uint64(position))
		// The records of a new epoch must not make the position in the old one look current.
		if uint64(c.epoch) == c.announcedEpoch.Load() {
			c.announcedPosition.Store(uint64(position))
		}
	}
}

// storePeer makes the detector name the peer with the highest ID. IDs rise, so
// if a copy's registry lacks any node that this machine has heard from, it lacks that one.
func (c *diskCheck) storePeer(peer ids.NodeID) {
	if uint64(peer) <= c.highestPeerID.Load() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.detector != nil {
		peer = max(peer, c.detector.LoadPeer())
		c.detector.StorePeer(peer)
		c.highestPeerID.Store(uint64(peer))
	}
}

func (c *diskCheck) close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	detector := c.detector
	c.detector = nil
	return detector.Close()
}

// isNewDirectory reports whether no process has used the data directory.
func isNewDirectory(files vfs.FS, layout catalog.Layout) bool {
	_, lockErr := files.Stat(layout.LockFile())
	_, logErr := files.Stat(layout.Log())
	return errors.Is(lockErr, fs.ErrNotExist) && errors.Is(logErr, fs.ErrNotExist)
}

// checkUninitialized refuses stores that have lost their log, and would
// otherwise be deleted as garbage. An interrupted Initialize leaves a log.
func (n *Node) checkUninitialized() error {
	names, err := n.options.FS.List(n.shared.Layout.Stores())
	if _, id := n.Identity(); err != nil || id != 0 || len(names) == 0 || n.shared.Log.SyncedPosition() > 0 {
		return err
	}
	return errors.New("it holds stores but no log; restore the log, or start with an empty directory")
}

// checkDisk starts a new epoch, unless the rollback detector confirms that the
// log holds all that the node has acknowledged on this machine.
func (n *Node) checkDisk() error {
	detector, err := n.options.OpenRollbackDetector(n.shared.Log.ID())
	if err != nil {
		return err
	}
	records := n.shared.Catalog
	epoch, position, isKnown := detector.Load()
	// At cluster version 1, 7744f2b may have run on a copy of this disk, and it does not update the detector.
	isDiskCurrent := isKnown && epoch == records.Identity().DiskEpoch && position <= uint64(n.shared.Log.SyncedPosition()) &&
		directory.DecodeSavedVersion(records.Identity().DirectoryState) >= ids.ClusterVersion2
	n.peerEpochs = newPeerEpochs(records.Identity().PeerEpochs, n.collectShardMembers())
	n.peerPositions = newPeerPositions(records.Identity().PeerPositions)
	if isDiskCurrent {
		n.peerPositions.mergePositions(detector.LoadPeerPositions())
	} else { // The last copy may have joined under another node ID, whose rounds this node must not echo.
		for _, position := range detector.LoadPeerPositions() {
			_ = detector.StorePeerPosition(diskio.PeerPosition{Peer: position.Peer}) // Only a new peer can fail.
		}
	}
	n.detectorPeer = detector.LoadPeer()

	c := &n.diskCheck
	c.mu.Lock()
	defer c.mu.Unlock()
	c.isOldCopy.Store(isKnown && position > uint64(n.shared.Log.SyncedPosition()))
	c.detector, c.epoch = detector, diskEpoch(records.Identity().DiskEpoch)
	if isDiskCurrent {
		c.announcedEpoch.Store(uint64(c.epoch))
		c.startPosition = position
		c.announcedPosition.Store(position)
		return nil
	}
	if len(records.Shards()) > 0 {
		n.options.Logger.Warn("the machine restarted or the disk is an old copy; replicas will consult their peers before they vote")
	}
	// This precedes the new epoch in the log, after which a later process finds the disk current.
	records.Update(nil, func(batch *catalog.Batch) {
		batch.EditIdentity(func(identity *statepb.Identity) { identity.IsUnconfirmedSinceReboot = true })
	})
	n.beginEpochLocked(max(c.epoch, diskEpoch(records.Identity().HighestDiskEpoch), diskEpoch(epoch)))
	next := uint64(c.epoch)
	n.shared.Log.Append(func() { c.announcedEpoch.Store(next) })
	return nil
}

// beginEpochLocked starts an epoch above floor, in which every replica is recovering.
// The record precedes every later vote and acknowledgement in the log.
func (n *Node) beginEpochLocked(floor diskEpoch) {
	epoch, shards := floor+1+diskEpoch(n.options.Runtime.Uint64()%maxEpochStep), n.shared.Catalog.Shards()
	n.diskCheck.epoch = epoch
	n.shared.Catalog.Update(nil, func(batch *catalog.Batch) {
		batch.EditIdentity(func(identity *statepb.Identity) {
			identity.DiskEpoch, identity.HighestDiskEpoch = uint64(epoch), uint64(epoch)
		})
		for _, shard := range shards {
			if !isTombstone(batch.Get(shard)) {
				batch.Edit(shard, func(record *statepb.Catalog) { record.Recovering = true })
			}
		}
	})
}

// ReportRestore implements replica.Host.
func (h replicaHost) ReportRestore(peer ids.NodeID) {
	h.handleNewerEpoch(peer, diskEpoch(h.diskCheck.announcedEpoch.Load()+1))
}

// handleNewerEpoch acts on peer's report that a copy of this disk has reached epoch.
func (n *Node) handleNewerEpoch(peer ids.NodeID, epoch diskEpoch) {
	c := &n.diskCheck
	c.mu.Lock()
	defer c.mu.Unlock()
	if epoch <= c.epoch || uint64(c.epoch) != c.announcedEpoch.Load() {
		return
	}
	n.options.Logger.Error("a newer copy of this data directory has run elsewhere, or still runs; "+
		"replicas will consult their peers before they vote", "reported_by_node", peer)
	c.isOldCopy.Store(true)
	n.beginEpochLocked(epoch)
	next := uint64(c.epoch)
	// The first round stops the replicas' decisions. The sync then releases the
	// messages that wait for the log, and the second round follows their sending.
	n.recoverReplicas(func() {
		n.shared.Log.Append(func() { n.recoverReplicas(func() { c.announcedEpoch.Store(next) }) })
	})
}

// recoverReplicas restarts the recovery of every running replica, and then calls done.
func (n *Node) recoverReplicas(done func()) {
	n.options.Runtime.Go(func() {
		replicas := n.replicas.list()
		var remainingCount atomic.Int64
		remainingCount.Store(int64(len(replicas)) + 1)
		finishOne := func() {
			if remainingCount.Add(-1) == 0 {
				done()
			}
		}
		for _, r := range replicas {
			r.RestartRecovery(finishOne)
		}
		finishOne()
	})
}
