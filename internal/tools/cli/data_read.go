package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"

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
			reportDividedPartitions(command, records)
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
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(arguments) > 0 {
			if selection.prefix != "" {
				return newUsageError("give PREFIX or --prefix, not both")
			}
			selection.prefix = arguments[0]
		}
		span, err := selection.parseRange()
		if err != nil {
			return err
		}
		return options.withClient(command.Context(), client.Config{}, func(store *client.Client) error {
			output, scanner := bufio.NewWriter(command.OutOrStdout()), reportingScanner{store, command}
			for start, remaining := string(span.Start), int(*limit); ; {
				scanPage := scanner.ScanPage
				if *limit > 0 && remaining < pb.MaxScanLimit {
					scanPage = store.ScanPage // reads no record past --limit
				}
				page, err := scanPage(command.Context(), start, string(span.End), min(max(remaining, 0), pb.MaxScanLimit))
				if *limit > 0 {
					page.Records = page.Records[:min(len(page.Records), remaining)]
				}
				for _, record := range page.Records {
					err = cmp.Or(err, options.printRecord(output, record))
				}
				start, remaining = page.NextStart, remaining-len(page.Records)
				if err = cmp.Or(err, output.Flush()); err != nil || start == "" || *limit > 0 && remaining == 0 {
					return err
				}
			}
		})
	}
	return command
}

// reportingScanner is a client whose scans join the pages of a large partition, so that
// a page can exceed limit, and call reportDividedPartitions.
type reportingScanner struct {
	*client.Client
	command *cobra.Command
}

func (s reportingScanner) ScanPage(ctx context.Context, start, end string, limit int) (client.Page, error) {
	records, nextStart, err := partitionread.JoinPages(start, func(start string) ([]client.Record, string, error) {
		page, err := s.Client.ScanPage(ctx, start, end, limit)
		return page.Records, page.NextStart, err
	})
	// An export outlasts overload, so it must keep the pages that it has read.
	rejected, isRejected := errors.AsType[*client.RejectedError](err)
	if keepsPages := isRejected && rejected.Reason == client.ReasonOverloaded && nextStart != start; err != nil && !keepsPages {
		return client.Page{}, err
	}
	reportDividedPartitions(s.command, records)
	return client.Page{Records: records, NextStart: nextStart}, nil
}

func reportDividedPartitions(command *cobra.Command, records []client.Record) {
	for _, record := range records {
		if record.DividesPartition {
			command.PrintErrf("Warning: the snapshot of a partition ends after key %.100q, so the output may hold part of a transaction\n", record.Key)
		}
	}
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
