package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/tools/recordjson"
)

const (
	// UnfinishedExportSuffix names the file that exists beside an export until it is complete.
	UnfinishedExportSuffix  = ".unfinished"
	unfinishedExportVersion = 1
	// partialExportVersion is that of a marker with missing ranges, which an earlier release would ignore.
	partialExportVersion = 2
	// lineStart begins every exported line.
	lineStart = `{"key`
)

// unfinishedExport holds the arguments with which an export began.
type unfinishedExport struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	Start         []byte `json:"start"`
	End           []byte `json:"end"`
	// MissingRanges has each gap before any line that follows it is written.
	MissingRanges keys.RangeSet `json:"missing_ranges,omitempty"`
}

// ExportFile exports to a new file. With resume, it continues at the last
// partition of an existing one, if that holds part of the same export. store may be a PartialStore.
func ExportFile(ctx context.Context, store LineStore, span keys.Range, path string, resume bool, progress *Progress) error {
	markerPath := path + UnfinishedExportSuffix
	// An unfinished file never exists without its marker, whose content is written under the file's lock.
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		if err := createMarker(markerPath); err != nil {
			return err
		}
	}
	flags := os.O_APPEND
	if !resume {
		flags |= os.O_EXCL
	}
	file, err := openLockedFile(path, flags)
	if err != nil {
		return err
	}
	defer file.Close()
	arguments := unfinishedExport{FormatVersion: unfinishedExportVersion, ClusterID: store.ClusterID(), Start: span.Start, End: span.End}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	content := io.NewSectionReader(file, 0, info.Size())
	keptBytes, lastKey, nextKey, err := findResumePoint(content)
	if err == nil && content.Size() > 0 {
		arguments.MissingRanges, err = arguments.checkFile(ctx, store, path, content, lastKey)
	}
	partial, isPartial := store.(*PartialStore)
	if isPartial { // These come from a comparison.
		arguments.MissingRanges = keys.NewRangeSet(slices.Concat(arguments.MissingRanges, partial.MissingRanges))
	}
	arguments.MissingRanges = arguments.MissingRanges.Remove(keys.Range{Start: nextKey})
	if err == nil && !isPartial && len(arguments.MissingRanges) > 0 {
		err = fmt.Errorf("%w: it lacks keys %v; pass --partial to accept that, or export to a new file", ErrResumeMismatch, arguments.MissingRanges)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	span = span.Intersect(keys.Range{Start: nextKey})
	if err := createMarker(markerPath); err != nil {
		return err
	}
	// The marker may omit a gap only once the lines after it are gone.
	if err := errors.Join(file.Truncate(keptBytes), file.Sync()); err != nil {
		return err
	}
	if err := arguments.saveMarker(markerPath); err != nil {
		return err
	}
	if isPartial {
		partial.MissingRanges, partial.saveMissingRanges = arguments.MissingRanges, func() error {
			arguments.MissingRanges = partial.MissingRanges
			return arguments.saveMarker(markerPath)
		}
	}
	if err := Export(ctx, store, span, file, progress); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	return os.Remove(markerPath)
}

func (e unfinishedExport) saveMarker(path string) error {
	if len(e.MissingRanges) > 0 {
		e.FormatVersion = partialExportVersion
	}
	return replaceUserFile(path, func(output io.Writer) error { return json.NewEncoder(output).Encode(e) })
}

func createMarker(path string) error {
	marker, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, fileMode)
	if err != nil {
		return err
	}
	return errors.Join(marker.Close(), diskio.SyncDirectory(vfs.Default, filepath.Dir(path)))
}

// findResumePoint returns the key of file's last whole line, and the offset and key at which to continue.
// The last partition is exported again, because its rest, from a later scan, could tear a transaction.
func findResumePoint(file *io.SectionReader) (keptBytes int64, lastKey, nextKey []byte, err error) {
	tail, tailOffset, err := readTail(file, file.Size())
	if err != nil {
		return 0, nil, nil, err
	}
	end := bytes.LastIndexByte(tail, '\n') + 1
	if torn := tail[end:]; !bytes.HasPrefix([]byte(lineStart), torn[:min(len(torn), len(lineStart))]) {
		return 0, nil, nil, fmt.Errorf("%w: it ends with %.40q, which is not part of an export", ErrResumeMismatch, torn)
	}
	for end > 0 {
		start := bytes.LastIndexByte(tail[:end-1], '\n') + 1
		if start == 0 && tailOffset > 0 && end < len(tail) {
			// The line may start before the window.
			if tail, tailOffset, err = readTail(file, tailOffset+int64(end)); err != nil {
				return 0, nil, nil, err
			}
			end = len(tail)
			continue
		}
		record, err := recordjson.ParseRecord(tail[start:end])
		if err != nil {
			return 0, nil, nil, fmt.Errorf("%w: line at byte %d: %w", ErrResumeMismatch, tailOffset+int64(start), err)
		}
		key := []byte(record.Key)
		if lastKey == nil {
			lastKey = key
		} else if !bytes.Equal(keys.Partition(key), keys.Partition(lastKey)) {
			// Not key's successor: a transaction may have added later keys to that partition.
			return tailOffset + int64(end), lastKey, keys.Partition(lastKey), nil
		}
		end = start
	}
	return 0, lastKey, nil, nil
}

// readTail returns a window of file that ends at endOffset, and has room for the longest line.
func readTail(file io.ReaderAt, endOffset int64) (tail []byte, tailOffset int64, err error) {
	tailOffset = max(endOffset-3*recordjson.MaxLineBytes, 0)
	tail = make([]byte, endOffset-tailOffset)
	_, err = io.ReadFull(io.NewSectionReader(file, tailOffset, endOffset-tailOffset), tail)
	return tail, tailOffset, err
}

// checkFile returns an error unless the export that e describes wrote content, and else the gaps that its marker has.
// lastKey is that of its last whole line, or nil.
func (e unfinishedExport) checkFile(ctx context.Context, store Store, path string, content io.Reader, lastKey []byte) (keys.RangeSet, error) {
	span := keys.Range{Start: e.Start, End: e.End}
	if lastKey != nil && !span.Contains(lastKey) {
		return nil, fmt.Errorf("%w: its last key %.100q is outside the range %v", ErrResumeMismatch, lastKey, span)
	}
	data, err := os.ReadFile(path + UnfinishedExportSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, compareExport(ctx, store, span, content)
	} else if err != nil {
		return nil, err
	}
	var saved unfinishedExport
	switch err := json.Unmarshal(data, &saved); {
	case len(data) == 0:
		return nil, compareExport(ctx, store, span, content)
	case err != nil || saved.FormatVersion < unfinishedExportVersion || saved.FormatVersion > partialExportVersion:
		return nil, fmt.Errorf("%s%s is not of format version 1 to %d", path, UnfinishedExportSuffix, partialExportVersion)
	case saved.ClusterID == "":
		return nil, compareExport(ctx, store, span, content)
	case saved.ClusterID != e.ClusterID:
		return nil, fmt.Errorf("%w: it is an export of cluster %q, but this is cluster %q", ErrResumeMismatch, saved.ClusterID, e.ClusterID)
	case !bytes.Equal(saved.Start, e.Start) || !bytes.Equal(saved.End, e.End):
		return nil, fmt.Errorf("%w: it is an export of the range %v, not %v",
			ErrResumeMismatch, keys.Range{Start: saved.Start, End: saved.End}, span)
	}
	return saved.MissingRanges, nil
}

// compareExport accepts content, whose origin is not recorded, only if an export of span starts with it now.
func compareExport(ctx context.Context, store Store, span keys.Range, content io.Reader) error {
	actual, expected := sha256.New(), sha256.New()
	byteCount, err := io.Copy(actual, content)
	if err != nil {
		return err
	}
	reader, writer := io.Pipe()
	var exporter sync.WaitGroup
	exporter.Go(func() { writer.CloseWithError(Export(ctx, store, span, writer, new(Progress))) })
	defer exporter.Wait()
	defer reader.Close()
	if _, err := io.Copy(expected, io.LimitReader(reader, byteCount)); err != nil {
		return err
	}
	if !bytes.Equal(expected.Sum(nil), actual.Sum(nil)) {
		return fmt.Errorf("%w: it is not an unfinished export, and its lines differ from this cluster's records in %v",
			ErrResumeMismatch, span)
	}
	return nil
}
