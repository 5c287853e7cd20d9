package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/protocol/enumname"
	"github.com/finchline/splitkv/internal/tools/recordjson"
)

func newWatchCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "watch [PREFIX]",
		Short: "Print each change of a range until interrupted",
		Long: `Print each put, deletion and expiry of a range, one a line, in order for each
partition. With --output json, a line with a cursor follows each group of events.
The last cursor is printed to standard error at the end.`,
		Args: cobra.MaximumNArgs(1),
	}
	selection, watch := addRangeFlags(command), client.WatchOptions{}
	command.Flags().BoolVar(&watch.IncludeExisting, "include-existing", false, "begin with the current records")
	command.Flags().StringVar(&watch.Cursor, "cursor", "", "resume a watch that had the same other arguments")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		span, err := selection.parseRangeWithPrefix(arguments)
		if err != nil {
			return err
		}
		if command.Flags().Changed("cursor") && watch.Cursor == "" {
			return newUsageError("--cursor is empty; omit it to start a new watch")
		}
		return options.withClient(command.Context(), client.Config{}, func(store *client.Client) error {
			output, cursor := bufio.NewWriter(command.OutOrStdout()), ""
			for changes, err := range store.Watch(command.Context(), string(span.Start), string(span.End), watch) {
				if err == nil {
					err = cmp.Or(options.printChanges(output, changes), output.Flush())
				}
				switch {
				case err == nil:
					cursor = changes.Cursor
					continue
				case errors.Is(err, client.ErrCursorTooOld):
					return withExitCode(exitConflict, errors.New(err.Error())) // withClient would take it for a usage error.
				case cursor != "":
					fmt.Fprintf(command.ErrOrStderr(), "Resume with --cursor %s\n", cursor)
				}
				if errors.Is(err, context.Canceled) {
					return errStoppedBySignal
				}
				return err
			}
			return nil
		})
	}
	return command
}

func (o *globalOptions) printChanges(output *bufio.Writer, changes client.Changes) (err error) {
	for _, event := range changes.Events {
		name := strings.ReplaceAll(enumname.Format(event.Kind), " ", "_")
		if o.output == outputJSON {
			if event.Kind == client.EventDeleteRange {
				err = cmp.Or(err, recordjson.WriteRangeEventLine(output, name, event.Key, event.RangeEnd))
			} else {
				err = cmp.Or(err, recordjson.WriteEventLine(output, name, event.Record))
			}
			continue
		}
		line := appendQuoted(append(append(output.AvailableBuffer(), name...), '\t'), []byte(event.Key))
		if event.Kind == client.EventDeleteRange {
			line = appendQuoted(append(line, '\t'), []byte(event.RangeEnd))
		} else if event.Kind != client.EventDelete {
			line = appendQuoted(append(line, '\t'), event.Value)
		}
		_, _ = output.Write(append(line, '\n')) // Flush reports the error.
	}
	if o.output == outputJSON {
		return cmp.Or(err, recordjson.WriteCursorLine(output, changes))
	}
	return nil
}
