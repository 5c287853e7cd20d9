package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/tools/recordsort"
)

// LineStore is the part of client.Client that import and export use.
type LineStore interface {
	Store
	ClusterID() string
}

// ImportOptions configures Import.
type ImportOptions struct {
	// CheckpointPath, unless empty, names the import until it has finished. A run that finds
	// this file trusts the work of the earlier runs. Any other compares it with the cluster.
	CheckpointPath string
	// SpoolDirectory is as in recordsort.Options.
	SpoolDirectory string
	// Overwrite replaces existing records that differ from the input's.
	Overwrite bool
	// Restart abandons an unfinished import of the same input, even one that the checkpoint names.
	Restart bool
	// AllowedKeys is nil unless the store's certificate has prefixes.
	AllowedKeys keys.RangeSet
	// Notify, if set, receives a message if the run continues another, and for each key of Omissions.MissingCount.
	Notify func(message string)
}

// Omissions counts the keys of an input whose last line was not imported.
type Omissions struct {
	ExpiredCount int64 `json:"expired_count"`
	// ConflictCount counts those that have a different record, which was kept.
	ConflictCount int64 `json:"conflict_count"`
	// ConflictingKey is the lowest of those keys.
	ConflictingKey []byte `json:"conflicting_key_base64,omitempty"`
	// MissingCount counts those that stay absent, because a client may have deleted them after an earlier run.
	MissingCount int64 `json:"missing_count"`
}

func (o *Omissions) addCounts(other Omissions) {
	if other.ConflictCount > 0 && (o.ConflictCount == 0 || bytes.Compare(other.ConflictingKey, o.ConflictingKey) < 0) {
		o.ConflictingKey = bytes.Clone(other.ConflictingKey)
	}
	o.ExpiredCount += other.ExpiredCount
	o.ConflictCount += other.ConflictCount
	o.MissingCount += other.MissingCount
}

// Import validates the JSON Lines of source, and then writes the last line of each key at most once.
// If an import of the same lines is unfinished, it continues that one, and its result covers all of their runs.
func Import(ctx context.Context, store LineStore, source io.Reader, options ImportOptions, progress *Progress) (Omissions, error) {
	if options.Notify == nil {
		options.Notify = func(string) {}
	}
	checkpoint, err := openCheckpoint(options.CheckpointPath, store.ClusterID(), options.Overwrite)
	if err != nil {
		return Omissions{}, err
	}
	defer checkpoint.close()
	progress.startPhase("validated", progress.TotalBytes.Load())
	input, err := recordsort.Sort(ctx, source, recordsort.Options{SpoolDirectory: options.SpoolDirectory, ReportProgress: progress.add})
	if err != nil {
		return Omissions{}, err
	}
	defer input.Close()
	if err := checkpoint.checkInput(input.Digest); err != nil {
		return Omissions{}, err
	}
	if err := checkAllowedKeys(input, options.AllowedKeys); err != nil {
		return Omissions{}, err
	}
	progress.startPhase("imported", input.ByteCount)
	run := newImportRun(store, input, options, progress)
	if input.RecordCount > 0 {
		if err := run.finishImport(ctx, checkpoint); err != nil {
			return Omissions{}, err
		}
	}
	omissions := run.omissions
	progress.RecordCount.Store(input.RecordCount - omissions.ExpiredCount - omissions.ConflictCount - omissions.MissingCount)
	progress.ByteCount.Store(input.ByteCount)
	if run.hasKeptLaterChanges() {
		return omissions, nil
	}
	return omissions, checkpoint.removeFile()
}

// checkAllowedKeys refuses beforehand an input that the nodes would accept only in part.
func checkAllowedKeys(input *recordsort.Input, allowed keys.RangeSet) error {
	if allowed == nil {
		return nil
	}
	for _, forbidden := range allowed.ListGaps(keys.Range{}) {
		cursor, err := input.NewCursor(forbidden)
		if err != nil {
			return err
		}
		if !cursor.HasNext() {
			continue
		}
		records, err := cursor.ReadBatch(1)
		if err != nil {
			return err
		}
		return &client.RejectedError{Reason: client.ReasonPermissionDenied, Message: fmt.Sprintf(
			"key %.100q is outside the certificate's prefixes (nothing was imported)", records[0].Key)}
	}
	return nil
}

func (r *importRun) finishImport(ctx context.Context, checkpoint *checkpointFile) error {
	err := r.openRoot(ctx, checkpoint)
	if err == nil {
		err = r.loadInput(ctx)
	}
	if errors.Is(err, errImportFinished) {
		if err := r.recovery.checkRoutes(ctx); err != nil {
			return err
		}
		if err := r.adoptEpochMarks(ctx); err != nil {
			return err
		}
		r.options.Notify("another run has finished this import; comparing the input with the cluster")
		r.omissions = Omissions{}
		r.progress.startPhase("compared", r.input.ByteCount)
		err = r.compareRange(ctx, keys.Range{})
	}
	if err = r.recovery.checkResult(ctx, err); err != nil || r.hasKeptLaterChanges() {
		return err
	}
	return r.deleteImport(ctx, checkpoint)
}

// getCleanupMarkName names the mark that exists from before the root's deletion until the command is about to exit.
func (r *importRun) getCleanupMarkName() markName {
	id := sha256.Sum256(fmt.Appendf(nil, "%x cleanup", r.root.id))
	return markName{start: r.root.start, id: id[:markIDBytes], parentGeneration: r.root.generation}
}

// checkEarlierCleanup returns errImportFinished if an earlier run has deleted its root, but has not ended. A restart abandons that run.
func (r *importRun) checkEarlierCleanup(ctx context.Context) error {
	mark, err := readMark(ctx, r.store, r.getCleanupMarkName())
	switch {
	case errors.Is(err, errImportFinished):
		return nil
	case err != nil:
		return explainFirstMarkError(err)
	case r.options.Restart:
		return deleteMark(ctx, r.store, mark.markName)
	}
	return r.checkUnfinished(ctx)
}

// deleteImport finishes an import whose keys have all been handled. Without a checkpoint, the repeat of a failed command
// would be a new import once the cleanup mark is gone, and undo later writes. So after that may be so, only a recovery fails the run.
func (r *importRun) deleteImport(ctx context.Context, checkpoint *checkpointFile) error {
	cleanupContext, cancel := withCancelGracePeriod(ctx)
	defer cancel()
	cleanupMark, err := createMark(ctx, r.store, r.getCleanupMarkName())
	if err != nil {
		return err
	}
	if r.root.generation != 0 {
		err = deleteMark(ctx, r.store, r.root)
	}
	if err == nil {
		// After a recovery, a remaining epoch mark stands for an unfinished import. So the cleanup mark stays, and the repeat deletes them.
		if err := deleteEachMark(cleanupContext, r.store, r.childMarks); err != nil {
			return fmt.Errorf("every key is handled, but the import is unfinished until a repeat deletes its marks: %w", err)
		}
		err = deleteMark(cleanupContext, r.store, cleanupMark.markName)
	}
	if _, isUnknown := errors.AsType[*client.UnknownError](err); isUnknown && checkpoint.file == nil {
		r.options.Notify("the import has finished, but the cluster may not have recorded that; to write the same input again, pass --restart")
	} else if err != nil {
		return err
	}
	if err := r.recovery.checkRoutes(cleanupContext); errors.Is(err, ErrShardRecovered) || checkpoint.file != nil && ctx.Err() == nil {
		return err
	}
	return nil
}

// hasKeptLaterChanges reports whether the run fails because of changes that a new import would undo.
// The import then stays unfinished, so that a script which repeats it until it succeeds undoes none.
func (r *importRun) hasKeptLaterChanges() bool {
	return r.omissions.MissingCount > 0 || r.options.Overwrite && r.omissions.ConflictCount > 0
}

// openRoot finds or begins the import. The checkpoint names it before any record is sent.
func (r *importRun) openRoot(ctx context.Context, checkpoint *checkpointFile) error {
	id := sha256.Sum256(fmt.Appendf(nil, "%x overwrite=%t", r.input.Digest, r.options.Overwrite))
	if r.options.Restart {
		if err := checkpoint.clearImport(); err != nil {
			return err
		}
	}
	r.root = markName{start: r.input.GetFirstKey(), id: id[:markIDBytes], generation: checkpoint.Generation}
	if r.root.generation != 0 {
		r.comparesEarlierRuns, r.recovery.startEpoch = checkpoint.ComparesEarlierRuns, checkpoint.RecoveryEpoch
		return r.recovery.checkResult(ctx, r.checkUnfinished(ctx))
	}
	if err := r.recovery.readStartEpoch(ctx); err != nil {
		return err
	}
	currentEpoch := r.recovery.startEpoch
	if err := r.findStartEpoch(ctx); err != nil {
		return explainFirstMarkError(err)
	}
	if !r.options.Restart {
		if err := r.recovery.checkRoutes(ctx); err != nil {
			return err
		}
	}
	if err := r.checkEarlierCleanup(ctx); err != nil {
		return err
	}
	root, err := createMark(ctx, r.store, r.root)
	if err == nil && r.options.Restart {
		root, err = r.restartImport(ctx, root)
		r.recovery.startEpoch = currentEpoch
	}
	if err != nil {
		return explainFirstMarkError(err)
	}
	r.root = root.markName
	if r.comparesEarlierRuns = root.isStarted(); r.comparesEarlierRuns {
		r.options.Notify("continuing an unfinished import of the same input; the keys that it has handled are only compared")
	}
	return checkpoint.saveImport(r.input.Digest, r.root.generation, r.recovery.startEpoch, r.comparesEarlierRuns)
}

// restartImport deletes root with its descendants and their epoch marks, and returns a new root.
func (r *importRun) restartImport(ctx context.Context, root *loadMark) (*loadMark, error) {
	descendants, err := listDescendants(ctx, root)
	if err != nil {
		return nil, err
	}
	if err := deleteMark(ctx, r.store, root.markName); err != nil {
		return nil, err
	}
	for _, name := range descendants {
		r.childMarks = append(r.childMarks, name)
		if _, err := r.findEpochMark(ctx, name.start, r.recovery.startEpoch); err != nil {
			return nil, err
		}
	}
	// An epoch mark that remained would fail the next run.
	if err := deleteEachMark(ctx, r.store, r.childMarks); err != nil {
		return nil, err
	}
	r.childMarks = nil
	return createMark(ctx, r.store, r.root)
}
