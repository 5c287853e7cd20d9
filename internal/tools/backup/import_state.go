package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/platform/diskio"
)

// minImportLoadTimeout is the first load timeout of an import with a checkpoint.
const minImportLoadTimeout = 10 * time.Second

// importState is an import's position and its knowledge of each key. With a checkpoint, both
// are durable before any load that depends on them is sent. It is the import's loadLease.
type importState struct {
	checkpoint
	checkpointPath string
	index          *keyIndex
	history        *importHistory
	journal        *keyJournal // nil without a checkpoint
	// resumedStates holds what an earlier run recorded about the keys of the started chunk.
	resumedStates map[string]keyState
}

func openImportState(ctx context.Context, clusterID string, options ImportOptions) (_ *importState, err error) {
	s := &importState{checkpointPath: options.CheckpointPath, resumedStates: map[string]keyState{}}
	s.history = openImportHistory(options.HistoryDirectory, clusterID)
	if s.index, err = newKeyIndex(); err != nil {
		return nil, err
	}
	if s.checkpointPath == "" {
		s.HasMaxLoadTimeout = true
	} else if err := s.loadCheckpoint(ctx, clusterID, options.Overwrite); err != nil {
		s.close()
		return nil, err
	}
	s.SessionID = cmp.Or(s.SessionID, rand.Text()) // startChunk saves it before the first load.
	return s, nil
}

func (s *importState) loadCheckpoint(ctx context.Context, clusterID string, overwrite bool) error {
	journal, err := openKeyJournal(s.checkpointPath)
	if err != nil {
		return err
	}
	s.journal = journal
	if s.checkpoint, err = readCheckpoint(s.checkpointPath, clusterID, overwrite); err != nil {
		return err
	}
	if s.isEmpty() {
		return errors.Join(journal.file.Truncate(0), journal.file.Sync(), s.save(s.checkpointPath))
	}
	return journal.replayBatches(s.JournalByteCount, func(batch *pebble.Batch, offset int64) error {
		if offset < s.JournalByteCount {
			return s.index.applyBatch(ctx, batch)
		}
		for reader := batch.Reader(); ; {
			_, key, value, ok, err := reader.Next()
			if !ok {
				return err
			}
			if s.resumedStates[string(key)], err = decodeKeyState(value); err != nil {
				return err
			}
		}
	})
}

func (s *importState) isResumable() bool {
	_, err := os.Stat(s.checkpointPath)
	return !errors.Is(err, fs.ErrNotExist)
}

// removeCheckpoint is durable, because a checkpoint must not outlast its session's receipts.
func (s *importState) removeCheckpoint() error {
	if err := os.Remove(s.checkpointPath); err != nil {
		return err
	}
	return diskio.SyncDirectory(vfs.Default, filepath.Dir(s.checkpointPath))
}

func (s *importState) close() {
	s.index.close()
	s.history.close()
	if s.journal != nil {
		if !s.isResumable() {
			os.Remove(s.journal.file.Name())
		}
		s.journal.file.Close()
	}
}

func encodeStates(lines []*importLine) *pebble.Batch {
	batch := new(pebble.Batch)
	var buffer [keyStateBytes]byte
	for _, line := range lines {
		_ = batch.Set([]byte(line.Key), line.state.appendTo(buffer[:0]), nil) // Only an indexed batch can fail.
	}
	return batch
}

// journalStates makes the states of lines, which belong to the started chunk, known to a later run.
func (s *importState) journalStates(lines []*importLine) error {
	if s.journal == nil || len(lines) == 0 {
		return nil
	}
	return s.journal.appendBatch(encodeStates(lines))
}

func (s *importState) startChunk(next *chunk) error {
	s.Started = inputSpan{}
	s.Started.addLines(next.data, next.lineCount)
	return s.save(s.checkpointPath)
}

// finishChunk needs no save: until the next one, the journal shows that each of lines is handled.
func (s *importState) finishChunk(ctx context.Context, finished *chunk, lines []*importLine) error {
	if err := s.index.applyBatch(ctx, encodeStates(lines)); err != nil {
		return err
	}
	s.addLines(finished.data, finished.lineCount)
	s.Started, s.resumedStates = inputSpan{}, nil
	if s.journal != nil {
		s.JournalByteCount = s.journal.byteCount
	}
	return nil
}

func (s *importState) getLoadTimeout() time.Duration {
	if s.HasMaxLoadTimeout {
		return maxLoadTimeout
	}
	return minImportLoadTimeout
}

func (s *importState) extendLoadTimeout(context.Context) error {
	s.HasMaxLoadTimeout = true
	return s.save(s.checkpointPath)
}

// checkOwnership always succeeds, because the journal's lock excludes a successor while this process exists.
func (*importState) checkOwnership(context.Context) error { return nil }
