package storage

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io/fs"
	"slices"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/storage/database"
)

// SetSharedState belongs to the writer. It names byte strings, in order, that the state of the next Seal has in common with
// later ones, or that the states of all children of the next Freeze have. The node then stores each once; see database.DivideState.
// listParts runs on any task. A string that the state lacks is ignored. No earlier release can read such a store.
func (s *Store) SetSharedState(listParts func() [][]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.listSharedState = listParts
}

func (s *Store) takeSharedStateLocked() (listParts func() [][]byte) {
	listParts, s.listSharedState = s.listSharedState, nil
	return listParts
}

// stateFiles are the tables with which a flush replaces the state.
type stateFiles struct {
	rowPath  string
	rowBytes int
	// partPaths has the parts that the store lacks, and unusedParts the keys of those that only earlier states had.
	partPaths   []string
	unusedParts [][]byte
}

func (s *Store) writeStateFiles(attempt *flushAttempt) (files stateFiles, err error) {
	sealed := attempt.tables.Attachment
	if files.unusedParts, err = s.db.ListStateParts(); err != nil {
		return files, err
	}
	files.rowPath = makeTemporaryPath(s.db, "state")
	// The lock also makes siblings wait for the parts that this store writes.
	unlock := s.engine.shared.LockLargeState()
	defer unlock()
	row := stateRecord{sealed.mark, sealed.encodeState()}.encode()
	if len(row) < database.LargeStateBytes {
		unlock()
	}
	var parts []database.StatePart
	// An observer passes the state table alone to other stores.
	if sealed.listSharedState != nil && attempt.observedSpans == nil {
		row, parts = database.DivideState(row, sealed.listSharedState())
	}
	for _, part := range parts {
		if index := slices.IndexFunc(files.unusedParts, func(key []byte) bool { return bytes.Equal(key, part.Key) }); index >= 0 {
			files.unusedParts = slices.Delete(files.unusedParts, index, index+1)
			continue
		}
		path, err := s.providePart(part, sealed.parent)
		if err != nil {
			return files, err
		}
		files.partPaths = append(files.partPaths, path)
	}
	files.rowBytes = len(row)
	return files, s.engine.writeRowFile(s.db.FS, files.rowPath, keys.StateKey(), row, unlock)
}

// providePart returns the path of a synced table with part. Siblings exchange those through temporary files of their parent, which
// may be nil or closed. Its directory outlasts their first flushes, and an error there costs only another copy.
func (s *Store) providePart(part database.StatePart, parent *database.DB) (path string, _ error) {
	files, name := s.db.FS, "part-"+hex.EncodeToString(part.Key)
	path = makeTemporaryPath(s.db, name)
	linkInParent := func(link func(sharedPath string) error) error {
		if parent == nil {
			return ErrClosed
		}
		// The parent's own flush may still be writing to name. Only a synced table gets the shared name.
		return parent.Use(func() error { return link(makeTemporaryPath(parent, "shared-"+name)) })
	}
	// A leftover may be a link to a sibling's table, which a write would damage.
	if err := files.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return path, err
	}
	if linkInParent(func(sharedPath string) error { return files.Link(sharedPath, path) }) == nil {
		return path, nil
	}
	if err := s.engine.writeRowFile(files, path, part.Key, part.Value, func() {}); err != nil {
		return path, err
	}
	_ = linkInParent(func(sharedPath string) error {
		if err := files.Link(path, sharedPath); !errors.Is(err, fs.ErrExist) {
			return err
		}
		// A sibling has written the part meanwhile.
		if err := files.Link(sharedPath, path+"-link"); err != nil {
			return err
		}
		return files.Rename(path+"-link", path)
	})
	return path, nil
}
