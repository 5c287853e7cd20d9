package backup

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"os"

	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/tools/recordjson"
)

// lineStart begins every exported line.
const lineStart = `{"key`

// Export writes the records of span to output as JSON Lines, in key order. Like
// any scan, it is not one snapshot.
func Export(ctx context.Context, store Store, span keys.Range, output io.Writer, progress *Progress) error {
	group, ctx := errgroup.WithContext(ctx)
	pages := make(chan []client.Record, 1) // One page is read while another is encoded.
	group.Go(func() error {
		defer close(pages)
		for start := string(span.Start); ; {
			page, err := scanPage(ctx, store, start, string(span.End), pb.MaxScanLimit)
			if err == nil {
				err = sendValue(ctx, pages, page.Records)
			}
			if start = page.NextStart; err != nil || start == "" {
				return err
			}
		}
	})
	group.Go(func() error {
		buffered := bufio.NewWriterSize(output, 1<<20)
		for records := range pages {
			for _, record := range records {
				byteCount, err := recordjson.WriteLine(buffered, record)
				if err != nil {
					return err
				}
				progress.add(1, byteCount)
			}
		}
		return buffered.Flush()
	})
	return group.Wait()
}

// ExportFile exports to a new file. With resume, it continues after the last
// whole line of an existing one: the file is its own checkpoint.
func ExportFile(ctx context.Context, store Store, span keys.Range, path string, resume bool, progress *Progress) error {
	flags := os.O_RDWR | os.O_CREATE | os.O_APPEND
	if !resume {
		flags |= os.O_EXCL
	}
	file, err := os.OpenFile(path, flags, fileMode)
	if err != nil {
		return err
	}
	defer file.Close()
	if span, err = trimExport(file, span); err != nil {
		return fmt.Errorf("resume %s: %w", path, err)
	}
	if err := Export(ctx, store, span, file, progress); err != nil {
		return err
	}
	return file.Sync()
}

// trimExport cuts off a torn last line, and returns the part of span that follows the file.
func trimExport(file *os.File, span keys.Range) (keys.Range, error) {
	info, err := file.Stat()
	if err != nil {
		return span, err
	}
	tail := make([]byte, min(info.Size(), 2*maxLineBytes))
	if _, err := file.ReadAt(tail, info.Size()-int64(len(tail))); err != nil {
		return span, err
	}
	end := bytes.LastIndexByte(tail, '\n')
	torn := tail[end+1:]
	if !bytes.HasPrefix([]byte(lineStart), torn[:min(len(torn), len(lineStart))]) {
		return span, fmt.Errorf("it ends with %.40q, which is not part of an export", torn)
	}
	if end >= 0 {
		record, err := recordjson.ParseRecord(tail[bytes.LastIndexByte(tail[:end], '\n')+1 : end])
		if err != nil {
			return span, fmt.Errorf("last line: %w", err)
		}
		if !span.Contains([]byte(record.Key)) {
			return span, fmt.Errorf("its last key %.100q is outside the range %v", record.Key, span)
		}
		span.Start = keys.Successor([]byte(record.Key))
	}
	return span, file.Truncate(info.Size() - int64(len(torn)))
}
