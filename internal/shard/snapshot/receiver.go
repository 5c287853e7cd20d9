package snapshot

import (
	"errors"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

const (
	// syncBytes spreads a file's write-back, which would otherwise delay the log's syncs.
	syncBytes = 512 << 10
	// burstDuration of the rate may be pulled at once. It also absorbs timer latency.
	burstDuration = 10 * time.Millisecond
	// A sync takes longer than the transfer of a flush's file, so parallelSyncCount overlap.
	parallelSyncCount = 4
	// maxUnverifiedCount bounds the open files, and keeps them in the page cache until they are verified.
	maxUnverifiedCount = 16
)

type receiver struct {
	*Transfer
	isAccepted, acceptsTables, isInstalled, senderAcceptsPullCount bool

	// Chunks below nextWrite are written, and those below nextPull requested.
	nextWrite, nextPull uint64
	// idleIntervals counts the ticks with a pull outstanding since any chunk arrived. Beyond
	// idleLimit, which is twice the longest gap before a chunk that was not lost, a pull is repeated.
	idleIntervals, idleLimit int
	// isProbe holds the missing chunks whose pulls were repeated: true after a timeout, false after a proven loss.
	isProbe      map[uint64]bool
	early        map[uint64]*peerpb.SnapshotChunk
	file         vfs.File
	nextPullTime time.Duration
	isTimerSet   bool
	pacer        pacer
	senderPace   peerpb.SnapshotPace
	waits        waitMeter
	// senderWindowChunks is the offer's max_window_chunks.
	senderWindowChunks uint64
	// intervalBytes were pulled since the last tick.
	intervalBytes uint64
	// intervalStart is nextWrite at the last tick, and lastIntervalChunks were written in the interval before.
	intervalStart, lastIntervalChunks uint64
	// unsynced holds the files that are written, and whose verification has not begun.
	unsynced []vfs.File
	// verifiedCount is the number of files that were written, synced and then verified.
	verifiedCount int
	// digests describes the chunks that were written to each file.
	digests map[string]fileDigest
}

// ListFileNames returns the sorted names of the files that form the store of a transfer's last offer.
func ListFileNames(offer *peerpb.SnapshotOffer) (names []string) {
	for _, file := range offer.Files {
		if !slices.Contains(offer.ObsoleteNames, file.Name) {
			names = append(names, file.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (r *receiver) getName() string      { return catalog.NameStore(r.offer.Shard.ShardID(), r.id) }
func (r *receiver) getDirectory() string { return r.Layout.Store(r.getName()) }

func (r *receiver) repeat() {
	r.updateDiskTurn()
	r.pacer.update(r.senderPace, r.manager.delays.getPace(), float64(r.intervalBytes)/repeatInterval.Seconds())
	r.intervalBytes, r.intervalStart, r.lastIntervalChunks = 0, r.nextWrite, r.nextWrite-r.intervalStart
	if r.isAccepted {
		r.send(&peerpb.SnapshotMessage{
			Accept: true, AcceptsRounds: true, AcceptsTables: r.acceptsTables, SenderWaitMicros: r.GetSenderWait().Microseconds(),
		})
	}
	// Missing chunks may only be queued on a slow link, which copies of all would keep full. So only
	// the last is pulled again. Connections keep their order, so its arrival proves the loss of the rest.
	if missing := r.listMissingChunks(r.nextPull); len(missing) > 0 {
		if r.idleIntervals++; r.idleIntervals > max(r.idleLimit, 1) {
			r.repeatPull(missing[len(missing)-1], true)
		}
	}
}

// listMissingChunks returns the indexes below end that have not arrived.
func (r *receiver) listMissingChunks(end uint64) (missing []uint64) {
	for index := r.nextWrite; index < end; index++ {
		if _, arrived := r.early[index]; !arrived {
			missing = append(missing, index)
		}
	}
	return missing
}

func (r *receiver) repeatPull(index uint64, isProbe bool) {
	r.isProbe[index] = isProbe
	r.sendPull(index, 1)
}

func (r *receiver) sendPull(index, count uint64) {
	r.send(&peerpb.SnapshotMessage{Pull: &peerpb.SnapshotChunk{Index: index}, PullCount: count, WrittenCount: r.nextWrite})
}

// recordArrival takes the index of a chunk that was pulled, and may be a duplicate.
func (r *receiver) recordArrival(index uint64) {
	if isProbe, wasRepeated := r.isProbe[index]; !wasRepeated {
		r.idleLimit = min(max(r.idleLimit, 2*r.idleIntervals), maxSilentIntervals)
	} else if isProbe {
		for _, lost := range r.listMissingChunks(index) {
			r.repeatPull(lost, false)
		}
	}
	delete(r.isProbe, index)
	r.idleIntervals = 0
}

func (r *receiver) handle(message *peerpb.SnapshotMessage) error {
	if message.Offer != nil {
		r.senderWindowChunks = message.MaxWindowChunks
		r.senderPace, r.senderAcceptsPullCount = message.Pace, message.AcceptsPullCount
		r.blocksCommits.Store(message.BlocksCommits)
	}
	switch chunk := message.Chunk; {
	case message.Offer != nil && !r.isAccepted:
		if err := r.CheckOffer(message.Offer); err != nil {
			return err
		}
		r.isAccepted, r.acceptsTables = true, r.HasSpareSpace(int64(message.Offer.TableBytes))
		r.repeat()
	case len(message.Offer.GetFiles()) > 0 && (r.early == nil || r.offer.IsProvisional && message.Offer.Round > r.offer.Round):
		return r.startRound(message.Offer)
	case chunk != nil && chunk.Index < r.nextPull:
		if r.recordArrival(chunk.Index); chunk.Index < r.nextWrite {
			return nil
		}
		if _, _, size := r.locateChunk(chunk.Index); uint64(len(chunk.Data)) != size ||
			crc32.Checksum(chunk.Data, checksumTable) != chunk.Checksum {
			return fmt.Errorf("snapshot chunk %d has the wrong size or checksum", chunk.Index)
		}
		r.early[chunk.Index] = chunk
		return r.writeChunks()
	}
	return nil
}

func (r *receiver) startRound(offer *peerpb.SnapshotOffer) error {
	if offer.Shard.ShardID() != r.offer.Shard.ShardID() {
		return fmt.Errorf("snapshot round %d is of shard %d; expected shard %d", offer.Round, offer.Shard.ShardID(), r.offer.Shard.ShardID())
	}
	for _, file := range offer.Files {
		if !filepath.IsLocal(file.Name) || file.Name != filepath.Base(file.Name) || file.Name == "." {
			return fmt.Errorf("snapshot file name %q is not a base name", file.Name)
		}
	}
	knownCount := len(r.offer.Files)
	if len(offer.Files) < knownCount || !slices.EqualFunc(r.offer.Files, offer.Files[:knownCount], (*peerpb.SnapshotFile).EqualVT) {
		return fmt.Errorf("snapshot round %d does not extend the files of round %d", offer.Round, r.offer.Round)
	}
	if added := offer.CloneVT(); len(offer.Files) > knownCount {
		added.Files = added.Files[knownCount:]
		if err := r.CheckOffer(added); err != nil {
			return err
		}
	}
	r.setFiles(offer)
	if r.early == nil {
		r.early, r.isProbe, r.digests = make(map[uint64]*peerpb.SnapshotChunk), make(map[uint64]bool), make(map[string]fileDigest)
		if err := r.FS.MkdirAll(r.getDirectory(), 0o700); err != nil {
			return err
		}
	}
	return r.writeChunks()
}

// getRate returns the limit on the pulls, in bytes per second.
func (r *receiver) getRate() int64 {
	if r.waits.lacksDiskTurn {
		return min(r.BytesPerSecond, waitingBytesPerSecond)
	}
	if r.getRank().isUrgent {
		return r.BytesPerSecond
	}
	return r.pacer.getRate(r.BytesPerSecond)
}

// getWindow returns how many chunks may be outstanding, and how many one pull requests.
func (r *receiver) getWindow() (windowChunks, pullChunks uint64) {
	const pullsPerWindow = 4
	if !r.senderAcceptsPullCount {
		return minWindowChunks, 1
	}
	recentChunks := max(r.lastIntervalChunks, r.nextWrite-r.intervalStart)
	initialChunks := uint64(pacedWindowChunks)
	if r.getRank().isUrgent || r.pacer.isUnlimited {
		initialChunks = minWindowChunks
	}
	windowChunks = min(initialChunks+recentChunks, max(maxWindowChunks/uint64(r.manager.GetIncomingCount()), minWindowChunks))
	if r.senderWindowChunks > 0 {
		windowChunks = min(windowChunks, r.senderWindowChunks)
	}
	burstChunks := uint64(float64(r.getRate())*burstDuration.Seconds()) / chunkBytes
	return windowChunks, max(min(windowChunks/pullsPerWindow, burstChunks, batchChunks), 1)
}

func (r *receiver) pull() {
	now := r.Runtime.Elapsed()
	windowChunks, pullChunks := r.getWindow()
	end := r.firstChunks[min(r.verifiedCount+maxUnverifiedCount, len(r.offer.Files))]
	for r.nextPull < end && r.nextPull+pullChunks <= r.nextWrite+windowChunks && !r.isTimerSet {
		if now < r.nextPullTime {
			r.isTimerSet = true
			r.Runtime.After(r.nextPullTime-now, func() { r.post(func() { r.isTimerSet = false; r.pull() }) })
			return
		}
		count := min(pullChunks, end-r.nextPull)
		r.sendPull(r.nextPull, count)
		for range count {
			_, _, size := r.locateChunk(r.nextPull)
			r.nextPullTime = max(r.nextPullTime, now-burstDuration) + time.Duration(size)*time.Second/time.Duration(r.getRate())
			r.intervalBytes += size
			r.nextPull++
		}
	}
}

func (r *receiver) writeChunks() error {
	for chunk, arrived := r.early[r.nextWrite]; arrived; chunk, arrived = r.early[r.nextWrite] {
		delete(r.early, r.nextWrite)
		if err := r.writeChunk(chunk); err != nil {
			return err
		}
		r.byteCount.Add(uint64(len(chunk.Data)))
		releaseChunk(chunk)
		r.nextWrite++
	}
	r.pull()
	return r.verifyOrInstall()
}

// verifyOrInstall verifies the complete files, and installs the store after the last.
func (r *receiver) verifyOrInstall() error {
	switch {
	case r.isBusy:
	case r.verifiedCount < len(r.offer.Files):
		if len(r.unsynced) > 0 {
			r.verifyFiles()
		}
	case !r.offer.IsProvisional:
		return r.rereadAndInstall(ListFileNames(r.offer))
	}
	return nil
}

// verifyFiles syncs the complete files while the next arrive, and checks the checksums of their blocks.
// Those are as old as the table, whereas a chunk's covers only the way from the sender's memory.
func (r *receiver) verifyFiles() {
	files, described, directory, spans := r.unsynced, r.offer.Files[r.verifiedCount:], r.getDirectory(), r.offer.Shard.Range().Spans()
	r.unsynced = nil
	r.runStep(func(done func(error)) {
		env.ForEach(r.Runtime, len(files), parallelSyncCount, func(index int) error {
			err := errors.Join(files[index].Sync(), files[index].Close())
			if files[index] = nil; err != nil {
				return err
			}
			return r.VerifyFile(r.FS.PathJoin(directory, described[index].Name), spans)
		}, func(err error) {
			closeFiles(files)
			done(err)
		})
	}, func() error {
		r.verifiedCount += len(files)
		r.pull()
		return r.verifyOrInstall()
	})
}

func (r *receiver) install() error {
	names, err := r.FS.List(r.getDirectory())
	if err != nil {
		return err
	}
	for _, name := range r.offer.ObsoleteNames {
		if !slices.Contains(names, name) {
			return fmt.Errorf("obsolete snapshot file %q was never sent", name)
		}
		if err := r.FS.Remove(r.FS.PathJoin(r.getDirectory(), name)); err != nil {
			return err
		}
	}
	for _, path := range []string{r.getDirectory(), r.Layout.Stores()} {
		if err := diskio.SyncDirectory(r.FS, path); err != nil {
			return err
		}
	}
	// Install opens a store. It runs off the queue, which keeps telling the sender that this end is alive.
	install := func(done func(error)) { r.Runtime.Go(func() { r.Install(r.peer, r.offer, r.getName(), done) }) }
	r.runBusy(install, func(err error) {
		r.isInstalled = err == nil
		r.finish(err)
	})
	return nil
}

func (r *receiver) writeChunk(chunk *peerpb.SnapshotChunk) error {
	position, offset, size := r.locateChunk(r.nextWrite)
	described := r.offer.Files[position]
	digest := r.digests[described.Name]
	if offset == 0 {
		digest = fileDigest{}
		category := vfs.WriteCategoryUnspecified
		if r.getRank().isUrgent {
			category = diskio.UrgentCategory
		} else if r.pacer.isUnlimited {
			category = diskio.IdleCategory
		}
		file, err := r.FS.Create(r.FS.PathJoin(r.getDirectory(), described.Name), category)
		if err != nil {
			return err
		}
		r.file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: syncBytes})
	}
	digest.addChunk(len(chunk.Data), chunk.Checksum)
	_, err := r.file.Write(chunk.Data)
	if r.digests[described.Name] = digest; err != nil || offset+size < described.Size {
		return err
	}
	r.unsynced, r.file = append(r.unsynced, r.file), nil
	return nil
}

// closeFiles skips nil. The others are about to be deleted.
func closeFiles(files []vfs.File) {
	for _, file := range files {
		if file != nil {
			_ = file.Close()
		}
	}
}

func (r *receiver) cleanUp(error) {
	closeFiles(append(r.unsynced, r.file))
	if !r.isInstalled && r.early != nil {
		r.removeDirectory(r.getDirectory())
	}
}
