package cli

import (
	"github.com/spf13/cobra"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/backup"
)

func newExportCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "export [FILE]",
		Short: "Write records as JSON Lines",
		Long: `Write records in key order to a new FILE or to standard output, in the format
that import reads. An export of a cluster is not a snapshot. With --from-backup, it
reads a backup, or an archive --as-of a time, and needs no cluster.`,
		Args: cobra.MaximumNArgs(1),
	}
	selection := addRangeFlags(command)
	resume := command.Flags().Bool("resume", false, "if FILE holds part of the same export, continue at its last partition")
	location := command.Flags().String("from-backup", "", "read this backup or archive, a directory or s3://BUCKET/PREFIX, in place of a cluster")
	isPartial := command.Flags().Bool("partial", false, "omit and name the shards that do not serve for 10s, and the partitions that their transactions keep locked; with --from-backup, accept a partial backup")
	addAsOfFlags(command)
	command.MarkFlagsMutuallyExclusive("from-backup", "resume")
	command.MarkFlagsMutuallyExclusive("as-of", "partial")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		path := getPathArgument(arguments)
		if *resume && path == "-" {
			return newUsageError("--resume needs a FILE")
		}
		span, err := selection.parseRange()
		switch {
		case err != nil:
			return err
		case command.Flags().Changed("from-backup"):
			return options.exportFromBackup(command, *location, span, path, *isPartial)
		case command.Flags().Changed("as-of"):
			return newUsageError("--as-of needs --from-backup")
		}
		return options.withClient(command.Context(), bulkClientConfig, func(store *client.Client) error {
			var source backup.LineStore = store
			partial := &backup.PartialStore{}
			if *isPartial {
				if partial, err = backup.NewPartialStore(command.Context(), store, span, newProgressPrinter(command).printNotice); err != nil {
					return err
				}
				source = partial
			}
			summary, err := runTransfer(command, "exported", func(progress *backup.Progress) error {
				if path == "-" {
					return backup.Export(command.Context(), source, span, command.OutOrStdout(), progress)
				}
				return backup.ExportFile(command.Context(), source, span, path, *resume, progress)
			})
			if err != nil {
				return err
			}
			if summary = summary.addMissingRanges(partial.MissingRanges); path == "-" {
				summary.printMissingRanges(command.ErrOrStderr())
				return nil
			}
			return options.printSummary(command, summary)
		})
	}
	return command
}
