package backup

import (
	"cmp"
	"context"
	"io"
	"io/fs"
	"os"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
)

// Export writes the records of span to output as JSON Lines, in key order.
func (b *Verified) Export(ctx context.Context, span keys.Range, output io.Writer, progress *Progress) error {
	progress.startPhase("exported", 0)
	return exportPages(ctx, output, progress, func(ctx context.Context, pages chan<- []client.Record) error {
		return b.ReadRecords(ctx, span, func(records []*pb.Record) error {
			page := convertRecords(records)
			for index, record := range records {
				page[index].Version = record.Version
			}
			return sendValue(ctx, pages, page)
		})
	})
}

// ExportFile is Export into a file, which appears only once it is complete.
func (b *Verified) ExportFile(ctx context.Context, span keys.Range, path string, progress *Progress) error {
	return replaceUserFile(path, func(output io.Writer) error {
		return cmp.Or(b.Export(ctx, span, output, progress), CheckFileAbsent(path))
	})
}

// CheckFileAbsent returns fs.ErrExist if path exists.
func CheckFileAbsent(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return &fs.PathError{Op: "create", Path: path, Err: fs.ErrExist}
	}
	return nil
}
