package backup

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/finchline/splitkv/client"
)

// LineError reports the first bad line of an import. All lines before it have
// been imported, and none after it.
type LineError struct {
	// Number counts from 1.
	Number int
	Err    error
	// HasSentRecords is false if this run has changed no record.
	HasSentRecords bool
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Number, e.Err) }
func (e *LineError) Unwrap() error { return e.Err }

// ImportOptions configures Import.
type ImportOptions struct {
	// CheckpointPath, unless empty, is where Import records its position and resumes from.
	// The file is deleted once the input has ended, unless a new import could undo a delete.
	CheckpointPath string
	// HistoryDirectory, unless empty, is where an unfinished import leaves the proof of which records are its own.
	HistoryDirectory string
	// Overwrite replaces existing records that differ from the input's.
	Overwrite bool
	// Notify, if set, receives a message for each key of Omissions.MissingCount,
	// and with Overwrite also for each key of Omissions.ConflictCount.
	Notify func(message string)
}

// Omissions counts the records of an input that were not imported.
type Omissions struct {
	ExpiredCount int64 `json:"expired_count"`
	// ConflictCount counts those whose key has a different record, which was kept.
	ConflictCount int64 `json:"conflict_count"`
	// ConflictingKey is the lowest of those keys.
	ConflictingKey []byte `json:"conflicting_key_base64,omitempty"`
	// MissingCount counts those whose key stays absent, because a client may have deleted it during the import.
	MissingCount int64 `json:"missing_count"`
}

// Import loads the JSON Lines of input, which may be compressed with gzip. It applies
// no line twice. Its result includes the runs that the checkpoint records.
func Import(ctx context.Context, store LineStore, input io.Reader, options ImportOptions, progress *Progress) (Omissions, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	state, err := openImportState(ctx, store.ClusterID(), options)
	if err != nil {
		return Omissions{}, err
	}
	defer state.close()
	if input, err = decompressInput(ctx, input, progress); err != nil {
		return Omissions{}, err
	}
	loader := &lineLoader{
		store: store, state: state, expiry: expiryChecker{store: store}, overwrite: options.Overwrite, notify: options.Notify,
		offset: drawEpochOffset(minImportOffset), session: &client.LoadSession{ID: state.SessionID},
	}
	defer loader.endSession(ctx)
	if err := importLines(ctx, loader, input, progress); err != nil {
		return Omissions{}, err
	}
	if err := state.history.finishRuns(); err != nil {
		return Omissions{}, err
	}
	omissions, err := reportOmissions(ctx, state, options)
	if err != nil || options.CheckpointPath == "" || omissions.MissingCount > 0 || options.Overwrite && omissions.ConflictCount > 0 {
		return omissions, err
	}
	return omissions, state.removeCheckpoint()
}

func importLines(ctx context.Context, loader *lineLoader, input io.Reader, progress *Progress) error {
	state := loader.state
	var position chunkPosition
	startedLines, err := state.skipPrefix(input, io.MultiWriter(state.history, &position))
	if err != nil {
		return err
	}
	_, _ = position.Write(startedLines)
	progress.TotalBytes.Add(-min(state.ByteCount, progress.TotalBytes.Load()))
	chunks := make(chan *chunk, maxChunksInFlight)
	chunks <- startParsing(startedLines)
	var readErr error
	go func() {
		defer close(chunks)
		readErr = readChunks(ctx, input, position, chunks)
	}()
	for next := range chunks {
		<-next.parsed
		importedCount, err := loader.loadChunk(ctx, next)
		if err != nil {
			return err
		}
		progress.add(importedCount, len(next.data))
		if next.lineErr != nil {
			loader.deleteMarker(ctx)
			return cmp.Or[error](state.save(state.checkpointPath), &LineError{Number: state.LineCount + 1, Err: next.lineErr, HasSentRecords: loader.hasSentRecords})
		}
	}
	loader.deleteMarker(ctx)
	return readErr
}

func reportOmissions(ctx context.Context, state *importState, options ImportOptions) (Omissions, error) {
	omissions := Omissions{ExpiredCount: state.ExpiredCount}
	err := state.index.visitOmitted(ctx, func(key string, status keyStatus) {
		if status == keyMissing {
			omissions.MissingCount++
			notifyMissingKey(options.Notify, key)
			return
		}
		if omissions.ConflictCount++; omissions.ConflictingKey == nil {
			omissions.ConflictingKey = []byte(key)
		}
		if options.Overwrite && options.Notify != nil {
			options.Notify(fmt.Sprintf("key %q keeps its record, which another client may have written after the import's", key))
		}
	})
	return omissions, err
}
