package cli

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/tools/backup"
)

// addPrefixRestore makes the restore command replace prefixes of a running cluster, if it has --prefix.
func addPrefixRestore(options *globalOptions, command *cobra.Command) *cobra.Command {
	command.Short = "Restore a backup into an empty cluster, or prefixes into a running one"
	command.Long += `

With --prefix and --replace, it instead returns those prefixes of a running
cluster to their state in the backup. They reject all requests meanwhile.`
	flags, encoding := command.Flags(), addEncodingFlag(command)
	prefixes := flags.StringArray("prefix", nil, "restore only keys that start with this; may be repeated")
	isReplacing := flags.Bool("replace", false, "discard the current records of each --prefix")
	isForced := flags.Bool("force", false, "replace them even if that may undo part of a transaction, or if the backup is another cluster's")
	backupClusterID := flags.String("backup-cluster-id", "", "the cluster of a backup by v0.4.0 or earlier, which names none")
	command.MarkFlagsMutuallyExclusive("prefix", "verify-only")
	command.MarkFlagsMutuallyExclusive("prefix", "partial")
	restoreCluster := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		switch err := encoding.decodeList(*prefixes); {
		case err != nil:
			return err
		case len(*prefixes) == 0 && !*isReplacing && !*isForced && *backupClusterID == "":
			return restoreCluster(command, arguments)
		case len(*prefixes) == 0:
			return newUsageError("--replace, --force and --backup-cluster-id need --prefix")
		case !*isReplacing:
			return newUsageError("--prefix needs --replace, because it discards the current records")
		case slices.Contains(*prefixes, ""):
			return newUsageError("--prefix is empty; restore a whole backup into a new cluster")
		}
		replace := backup.ReplaceOptions{Force: *isForced, BackupClusterID: *backupClusterID, Notify: newProgressPrinter(command).printNotice}
		replace.Resume, _ = flags.GetBool("resume")
		for _, prefix := range *prefixes {
			replace.Ranges = replace.Ranges.Add(keys.Range{Start: []byte(prefix), End: keys.PrefixEnd([]byte(prefix))})
		}
		return options.withClient(command.Context(), bulkClientConfig, func(store *client.Client) error {
			return options.replaceRanges(command, store, arguments[0], replace)
		})
	}
	return command
}

func (o *globalOptions) replaceRanges(command *cobra.Command, store *client.Client, location string, options backup.ReplaceOptions) error {
	ctx := command.Context()
	read, err := parseReadOptions(command)
	if err != nil {
		return err
	}
	options.SpoolDirectory, read.AcceptsLockedKeys = read.SpoolDirectory, options.Force
	replacement, err := backup.NewReplacement(ctx, store, options)
	if err != nil {
		return classifyTransferError(err)
	}
	defer replacement.Close()
	var locks lockSummary
	if _, err := runTransfer(command, "verified", func(progress *backup.Progress) error {
		source, err := openBackup(command, location, read, options.Ranges, progress)
		if errors.Is(err, backup.ErrLockedKeys) {
			return fmt.Errorf("%w; --force accepts that", err)
		} else if err != nil {
			return err
		}
		defer source.Close()
		locks = newLockSummary(source.Manifest, options.Ranges...)
		return replacement.ReadBackup(ctx, source, store.ClusterID(), progress)
	}); err != nil {
		return err
	}
	summary, err := runTransfer(command, "restored", func(progress *backup.Progress) error { return replacement.Run(ctx, progress) })
	if err != nil {
		return err
	}
	summary.lockSummary = locks
	return o.printSummary(command, summary)
}
