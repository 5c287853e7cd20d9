package backup

import (
	"bufio"
	"context"
	"io"

	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/partitionread"
	"github.com/finchline/splitkv/internal/tools/recordjson"
)

// Export writes the records of span to output as JSON Lines, in key order. Like
// any scan, it is not one snapshot.
func Export(ctx context.Context, store Store, span keys.Range, output io.Writer, progress *Progress) error {
	return exportPages(ctx, output, progress, func(ctx context.Context, pages chan<- []client.Record) error {
		readPage := func(position partitionread.Position, _ int) ([]client.Record, partitionread.Position, error) {
			var page client.Page
			err := repeatWhileOverloaded(ctx, func() (err error) {
				page, err = store.ScanSnapshotPage(ctx, position.Start, string(span.End), position.Cursor, pb.MaxScanLimit)
				return err
			})
			return page.Records, partitionread.Position{Start: page.NextStart, Cursor: page.Cursor}, err
		}
		for position := (partitionread.Position{Start: string(span.Start)}); ; {
			records, next, err := partitionread.JoinPages(position, 0, readPage)
			if err == nil {
				err = sendValue(ctx, pages, records)
			}
			if position = next; err != nil || next.Start == "" {
				return err
			}
		}
	})
}

// exportPages encodes one page while readPages reads the next.
func exportPages(ctx context.Context, output io.Writer, progress *Progress, readPages func(context.Context, chan<- []client.Record) error) error {
	group, ctx := errgroup.WithContext(ctx)
	pages := make(chan []client.Record, 1)
	group.Go(func() error {
		defer close(pages)
		return readPages(ctx, pages)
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
