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

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/tools/recordjson"
)

const (
	// UnfinishedExportSuffix names the file that exists beside an export until it is complete.
	UnfinishedExportSuffix  = ".unfinished"
	unfinishedExportVersion = 1
	// lineStart begins every exported line.
	lineStart = `{"key`
)

// unfinishedExport holds the arguments with which an export began.
type unfinishedExport struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	Start         []byte `json:"start"`
	End           []byte `json:"end"`
}

// ExportFile exports to a new file. With resume, it continues after the last
// whole line of an existing one, if that holds part of the same export.
func ExportFile(ctx context.Context, store LineStore, span keys.Range, path string, resume bool, progress *Progress) error {
	flags := os.O_RDWR | os.O_CREATE | os.O_APPEND
	if !resume {
		flags |= os.O_EXCL
	}
	file, err := os.OpenFile(path, flags, fileMode)
	if err != nil {
		return err
	}
	defer file.Close()
	arguments := unfinishedExport{unfinishedExportVersion, store.ClusterID(), span.Start, span.End}
	wholeBytes, lastKey, err := findLastLine(file)
	if err == nil && wholeBytes > 0 {
		span.Start = keys.Successor(lastKey)
		err = arguments.checkFile(ctx, store, path, io.NewSectionReader(file, 0, wholeBytes), lastKey)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	markerPath := path + UnfinishedExportSuffix
	if err := replaceFile(markerPath, func(output io.Writer) error { return json.NewEncoder(output).Encode(arguments) }); err != nil {
		return err
	}
	if err := file.Truncate(wholeBytes); err != nil {
		return err
	}
	if err := Export(ctx, store, span, file, progress); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	return os.Remove(markerPath)
}

// findLastLine returns the size of file without a torn last line, and the key of the line before that.
func findLastLine(file *os.File) (wholeBytes int64, lastKey []byte, err error) {
	info, err := file.Stat()
	if err != nil {
		return 0, nil, err
	}
	tail := make([]byte, min(info.Size(), 2*maxLineBytes))
	if _, err := file.ReadAt(tail, info.Size()-int64(len(tail))); err != nil {
		return 0, nil, err
	}
	end := bytes.LastIndexByte(tail, '\n')
	torn := tail[end+1:]
	if !bytes.HasPrefix([]byte(lineStart), torn[:min(len(torn), len(lineStart))]) {
		return 0, nil, fmt.Errorf("%w: it ends with %.40q, which is not part of an export", ErrResumeMismatch, torn)
	}
	if end < 0 {
		return 0, nil, nil
	}
	record, err := recordjson.ParseRecord(tail[bytes.LastIndexByte(tail[:end], '\n')+1 : end])
	if err != nil {
		return 0, nil, fmt.Errorf("%w: last line: %w", ErrResumeMismatch, err)
	}
	return info.Size() - int64(len(torn)), []byte(record.Key), nil
}

// checkFile returns an error unless the export that e describes wrote lines, which end at lastKey.
func (e unfinishedExport) checkFile(ctx context.Context, store Store, path string, lines io.Reader, lastKey []byte) error {
	span := keys.Range{Start: e.Start, End: e.End}
	if !span.Contains(lastKey) {
		return fmt.Errorf("%w: its last key %.100q is outside the range %v", ErrResumeMismatch, lastKey, span)
	}
	data, err := os.ReadFile(path + UnfinishedExportSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return compareExport(ctx, store, keys.Range{Start: e.Start, End: keys.Successor(lastKey)}, lines)
	} else if err != nil {
		return err
	}
	var saved unfinishedExport
	switch err := json.Unmarshal(data, &saved); {
	case err != nil || saved.FormatVersion != unfinishedExportVersion:
		return fmt.Errorf("%s%s is not of format version %d", path, UnfinishedExportSuffix, unfinishedExportVersion)
	case saved.ClusterID != e.ClusterID:
		return fmt.Errorf("%w: it is an export of cluster %q, but this is cluster %q", ErrResumeMismatch, saved.ClusterID, e.ClusterID)
	case !bytes.Equal(saved.Start, e.Start) || !bytes.Equal(saved.End, e.End):
		return fmt.Errorf("%w: it is an export of the range %v, not %v",
			ErrResumeMismatch, keys.Range{Start: saved.Start, End: saved.End}, span)
	}
	return nil
}

// compareExport accepts lines, whose origin is not recorded, only if an export of span equals them now.
func compareExport(ctx context.Context, store Store, span keys.Range, lines io.Reader) error {
	expected, actual := sha256.New(), sha256.New()
	if _, err := io.Copy(actual, lines); err != nil {
		return err
	}
	if err := Export(ctx, store, span, expected, new(Progress)); err != nil {
		return err
	}
	if !bytes.Equal(expected.Sum(nil), actual.Sum(nil)) {
		return fmt.Errorf("%w: it is not an unfinished export, and its lines differ from this cluster's records in %v",
			ErrResumeMismatch, span)
	}
	return nil
}
