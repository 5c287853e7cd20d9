package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/spf13/cobra"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/protocol/partitionread"
	"github.com/finchline/splitkv/internal/tools/recordjson"
)

func newGetCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "get KEY...",
		Short: "Print a key's value",
		Long: `Print a key's value. With several keys, print one quoted key and value a line.
--output json adds the version and the expiry time.`,
		Args: cobra.MinimumNArgs(1),
	}
	encoding := addEncodingFlag(command)
	raw := command.Flags().Bool("raw", false, "print exactly the value's bytes, without a newline")
	command.RunE = func(command *cobra.Command, keys []string) error {
		if *raw && (len(keys) > 1 || options.output != outputText) {
			return newUsageError("--raw needs one key and --output text")
		}
		if err := encoding.decodeList(keys); err != nil {
			return err
		}
		return options.withClient(command.Context(), client.Config{}, func(store *client.Client) error {
			records, err := store.BatchGet(command.Context(), keys...)
			if err != nil {
				return err
			}
			output := bufio.NewWriter(command.OutOrStdout())
			for _, record := range records {
				switch {
				case record.Version == 0:
					err = cmp.Or(err, withExitCode(exitNotFound, fmt.Errorf("key %.100q not found", record.Key)))
				case *raw:
					_, _ = output.Write(record.Value) // Flush reports the error.
				case len(keys) == 1 && options.output == outputText:
					fmt.Fprintf(output, "%s\n", record.Value)
				default:
					err = errors.Join(err, options.printRecord(output, record))
				}
			}
			return cmp.Or(output.Flush(), err)
		})
	}
	return command
}

func newScanCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "scan [PREFIX]",
		Short: "List records in key order",
		Long: `List records in key order, one a line: a quoted key and value, or a JSON object.
Each partition is one snapshot; the whole scan is not.`,
		Args: cobra.MaximumNArgs(1),
	}
	selection := addRangeFlags(command)
	limit := command.Flags().Uint32("limit", 0, "the most records to print; 0 means all")
	keysOnly := command.Flags().Bool("keys-only", false, "read and print no values")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		span, err := selection.parseRangeWithPrefix(arguments)
		if err != nil {
			return err
		}
		return options.withClient(command.Context(), client.Config{}, func(store *client.Client) error {
			output := bufio.NewWriter(command.OutOrStdout())
			if *keysOnly {
				return cmp.Or(options.printKeys(output, store.ScanKeys(command.Context(), string(span.Start), string(span.End)), int(*limit)), output.Flush())
			}
			for position, remaining := (partitionread.Position{Start: string(span.Start)}), int(*limit); ; {
				records, next, err := readRecords(command.Context(), store, position, string(span.End), max(remaining, 0))
				for _, record := range records {
					err = cmp.Or(err, options.printRecord(output, record))
				}
				position, remaining = next, remaining-len(records)
				if err = cmp.Or(err, output.Flush()); err != nil || next.Start == "" || *limit > 0 && remaining == 0 {
					return err
				}
			}
		})
	}
	return command
}

// readRecords returns the next records of a scan that ends after limit more, unless limit is zero.
func readRecords(
	ctx context.Context, store *client.Client, start partitionread.Position, end string, limit int,
) ([]client.Record, partitionread.Position, error) {
	if limit > 0 && limit <= pb.MaxScanLimit && start.Cursor == "" {
		// One page usually completes the scan, and must then leave no pinned snapshot.
		if page, err := store.ScanPage(ctx, start.Start, end, limit); !page.DividesPartition || len(page.Records) == limit {
			return page.Records, partitionread.Position{Start: page.NextStart}, err
		}
	}
	return partitionread.JoinPages(start, limit, func(position partitionread.Position, pageLimit int) ([]client.Record, partitionread.Position, error) {
		page, err := store.ScanSnapshotPage(ctx, position.Start, end, position.Cursor, pageLimit)
		return page.Records, partitionread.Position{Start: page.NextStart, Cursor: page.Cursor}, err
	})
}

func (o *globalOptions) printRecord(output *bufio.Writer, record client.Record) error {
	if o.output == outputJSON {
		_, err := recordjson.WriteLine(output, record)
		return err
	}
	line := append(appendQuoted(output.AvailableBuffer(), []byte(record.Key)), '\t')
	_, err := output.Write(append(appendQuoted(line, record.Value), '\n'))
	return err
}

// printKeys prints at most limit records without their values, or all if limit is zero.
func (o *globalOptions) printKeys(output *bufio.Writer, records iter.Seq2[client.Record, error], limit int) error {
	for record, err := range records {
		switch {
		case err != nil:
		case o.output == outputJSON:
			err = recordjson.WriteKeyLine(output, record)
		default:
			_, err = output.Write(append(appendQuoted(output.AvailableBuffer(), []byte(record.Key)), '\n'))
		}
		if limit--; err != nil || limit == 0 {
			return err
		}
	}
	return nil
}
