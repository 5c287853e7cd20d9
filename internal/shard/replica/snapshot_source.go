package replica

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/storage"
)

var errStoreReplaced = errors.New("a snapshot has replaced the store that was being sent")

// snapshotSource implements snapshot.Source. The rounds of a transfer share
// files by name, so all of them must come from the same store. Its checkpoint
// has every applied entry, so that it lists the receiver as a member.
type snapshotSource struct {
	applier    *applier
	store      *storage.Store
	startIndex ids.Index
}

func (r *Replica) newSnapshotSource() *snapshotSource {
	return &snapshotSource{applier: r.applier, store: r.applied.store, startIndex: r.applied.Entry.Index}
}

func (s *snapshotSource) WriteDraft(directory string, done func(ids.Index, error)) {
	s.applier.shared.Runtime.Go(func() {
		_, err := s.store.WriteCheckpoint(directory)
		done(s.startIndex, err)
	})
}

func (s *snapshotSource) WriteCheckpoint(directory string, memory vfs.FS, done func(ids.Index, error)) {
	a := s.applier
	a.queue.Post(func() {
		if a.store != s.store {
			done(0, errStoreReplaced)
			return
		}
		// An export costs memory, and CPU for rows that are flushed later anyway.
		// A frozen parent sends only its files, so that the receiver applies the cutover.
		var export *storage.Export
		if memory != nil && !a.isFrozen() && (s.store.Pressure() > 0 || a.shared.isDiskContended()) {
			export = s.store.Export(a.encode(a.retries.Encode()))
		}
		index := a.Entry.Index
		if export == nil {
			// The index is below the applied one if the store is frozen, or the flush fails.
			a.flush()
			s.store.Checkpoint(directory, done)
			return
		}
		a.shared.Runtime.Go(func() {
			if err := export.Write(directory, memory); errors.Is(err, storage.ErrExportOvertaken) {
				s.WriteCheckpoint(directory, nil, done)
			} else {
				done(index, err)
			}
		})
	})
}
