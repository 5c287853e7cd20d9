package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
)

var (
	rangeFlagNames     = []string{"prefix", "start", "end", "all"}
	conditionFlagNames = []string{"if-absent", "if-present", "if-version", "if-value"}
)

func newDeleteCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "delete [KEY]",
		Short: "Delete a key, or all keys with a prefix",
		Long: `Delete a key, or all keys with a prefix or in a range.
The shards of a range delete their parts in key order, each atomically.`,
		Example: `  splitkv delete cart/9
  splitkv delete --prefix seat/e42/ --dry-run
  splitkv delete --prefix seat/e42/`,
		Args: cobra.MaximumNArgs(1),
	}
	flags, selection := command.Flags(), addRangeFlags(command)
	isUnbounded := flags.Bool("all", false, "allow a range without a start or an end; alone, delete every record of the cluster")
	isDryRun := flags.Bool("dry-run", false, "count the range's records, and delete nothing")
	options.setKeyWriteAction(command, selection.encoding, func(key string, _ []string, options []client.Option) (client.Op, error) {
		return client.OpDelete(key, options...), nil
	})
	deleteKey := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		switch hasRange := slices.ContainsFunc(rangeFlagNames, flags.Changed); {
		case hasRange == (len(arguments) > 0):
			return newUsageError("give either KEY, or a range with --prefix, --start and --end")
		case !hasRange && *isDryRun:
			return newUsageError("--dry-run needs a range, not KEY")
		case !hasRange:
			return deleteKey(command, arguments)
		case slices.ContainsFunc(conditionFlagNames, flags.Changed):
			return newUsageError("a condition needs KEY, not a range")
		}
		deleted, err := selection.parseRange()
		if err != nil {
			return err
		}
		if selection.prefix == "" && (selection.start == "" || selection.end == "") && !*isUnbounded {
			return newUsageError("--prefix is empty, and so is --start or --end; to delete every key in %v, add --all", deleted)
		}
		return options.withClient(command.Context(), client.Config{}, func(store *client.Client) error {
			if *isDryRun {
				return options.printRangeCount(command, store, deleted)
			}
			return options.deleteRange(command, store, deleted)
		})
	}
	return command
}

func (o *globalOptions) deleteRange(command *cobra.Command, store *client.Client, deleted keys.Range) error {
	options := []client.Option{client.AllowUnbounded()}
	if flag := command.Flags().Lookup("idempotency-key"); flag.Changed {
		options = append(options, client.WithIdempotencyKey(flag.Value.String()))
	}
	result, err := store.DeleteRange(command.Context(), string(deleted.Start), string(deleted.End), options...)
	if unknown, isUnknown := errors.AsType[*client.UnknownError](err); isUnknown {
		err = fmt.Errorf("%w; to delete only the rest, repeat the command within 10 minutes with --idempotency-key %q", err, unknown.IdempotencyKey)
	}
	if err == nil && o.output == outputText {
		fmt.Fprintf(command.OutOrStdout(), "deleted %v\n", deleted)
	}
	return cmp.Or(err, o.printWrite(command, result, err))
}

func (o *globalOptions) printRangeCount(command *cobra.Command, store *client.Client, counted keys.Range) error {
	var output struct {
		RecordCount int64 `json:"record_count"`
	}
	var firstKey, lastKey string
	for record, err := range store.ScanKeys(command.Context(), string(counted.Start), string(counted.End)) {
		if err != nil {
			return err
		}
		output.RecordCount, firstKey, lastKey = output.RecordCount+1, cmp.Or(firstKey, record.Key), record.Key
	}
	return o.printResult(command, output, func(text io.Writer) {
		if fmt.Fprintf(text, "would delete %d records in %v\n", output.RecordCount, counted); output.RecordCount > 0 {
			fmt.Fprintf(text, "first key: %q\nlast key:  %q\n", firstKey, lastKey)
		}
	})
}
