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
	group, ctx := errgroup.WithContext(ctx)
	pages := make(chan []client.Record, 1) // One page is read while another is encoded.
	readPage := func(position partitionread.Position, _ int) ([]client.Record, partitionread.Position, error) {
		var page client.Page
		err := repeatWhileOverloaded(ctx, func() (err error) {
			page, err = store.ScanSnapshotPage(ctx, position.Start, string(span.End), position.Cursor, pb.MaxScanLimit)
			return err
		})
		return page.Records, partitionread.Position{Start: page.NextStart, Cursor: page.Cursor}, err
	}
	group.Go(func() error {
		defer close(pages)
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
