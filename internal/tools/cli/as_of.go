package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/tools/backup"
	"github.com/finchline/splitkv/internal/tools/recordjson"
)

const latestTime = "latest"

func addAsOfFlags(command *cobra.Command) {
	command.Flags().String("as-of", "", `read an archive as of this time, such as 2030-01-02T14:02:59Z, or "latest"`)
	command.Flags().String("spool-dir", "", "where --as-of keeps the rows that changed after their base (default: the temporary directory)")
}

func parseReadOptions(command *cobra.Command) (options backup.ReadOptions, _ error) {
	text, _ := command.Flags().GetString("as-of")
	isResumed, _ := command.Flags().GetBool("resume")
	options.SpoolDirectory, _ = command.Flags().GetString("spool-dir")
	var asOf recordjson.Time
	switch {
	case !command.Flags().Changed("as-of"):
		return options, nil
	case text == latestTime && isResumed:
		return options, newUsageError("--resume needs the time that the first run printed, in place of --as-of latest")
	case text != latestTime && (asOf.UnmarshalText([]byte(text)) != nil || time.Time(asOf).IsZero()):
		return options, newUsageError(`--as-of is %.100q; expected a time with its zone, such as 2030-01-02T14:02:59Z, or "latest"`, text)
	}
	options.AsOf = (*time.Time)(&asOf)
	return options, nil
}

// openBackup is backup.Open, and tells the user what it has found.
func openBackup(
	command *cobra.Command, location string, options backup.ReadOptions, ranges keys.RangeSet, progress *backup.Progress,
) (*backup.Verified, error) {
	source, err := backup.Open(command.Context(), location, options, ranges, progress)
	switch {
	case err != nil:
	case !source.Manifest.IsConsistent:
		newProgressPrinter(command).printNotice(perShardWarning)
	case options.AsOf != nil && options.AsOf.IsZero():
		newProgressPrinter(command).printNotice("The latest time is " + source.Manifest.StartedAt.Format(time.RFC3339Nano))
	}
	return source, err
}

func (o *globalOptions) exportFromBackup(command *cobra.Command, location string, span keys.Range, path string, isPartial bool) error {
	readOptions, err := parseReadOptions(command)
	if err == nil && path != "-" {
		err = classifyTransferError(backup.CheckFileAbsent(path))
	}
	if err != nil {
		return err
	}
	readOptions.AcceptsPartial = isPartial
	var locks lockSummary
	var missing keys.RangeSet
	summary, err := runTransfer(command, "exported", func(progress *backup.Progress) error {
		source, err := openBackup(command, location, readOptions, keys.RangeSet{span}, progress)
		if errors.Is(err, backup.ErrPartial) {
			return fmt.Errorf("%w; --partial accepts that", err)
		} else if err != nil {
			return err
		}
		defer source.Close()
		locks, missing = newLockSummary(source.Manifest, span), keys.NewRangeSet(source.Manifest.ListMissingRanges()).Intersect(span)
		if err := source.VerifyPieces(command.Context(), progress); err != nil {
			return err
		} else if path == "-" {
			return source.Export(command.Context(), span, command.OutOrStdout(), progress)
		}
		return source.ExportFile(command.Context(), span, path, progress)
	})
	if err != nil {
		return err
	}
	summary = summary.addMissingRanges(missing)
	if summary.lockSummary = locks; path == "-" {
		summary.printMissingRanges(command.ErrOrStderr())
		return nil
	}
	return o.printSummary(command, summary)
}
