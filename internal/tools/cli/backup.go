package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/tools/backup"
)

const perShardWarning = "Warning: this backup may have read its shards at different moments, so it may hold a write without an earlier one in another shard."

func warnOfMissingResults(command *cobra.Command, manifest *backup.Manifest) {
	if !manifest.HasAllIdempotencyResults() {
		newProgressPrinter(command).printNotice(fmt.Sprintf("Warning: this backup lacks the idempotency keys of its source, at least in part, "+
			"because of an old release, a lost shard or a recent restore. "+
			"A restored cluster rejects new idempotency keys until %v after the backup ended.",
			pb.IdempotencyWindow))
	}
}

func newBackupCommand(options *globalOptions) *cobra.Command {
	var createOptions backup.CreateOptions
	var lostShards []string
	var fillDirectory, fillClusterID string
	var isPartial bool
	command := &cobra.Command{
		Use:   "backup DIRECTORY",
		Short: "Back up a running cluster",
		Long: `Write one state of the whole cluster into a new or empty DIRECTORY, which may
be s3://BUCKET/PREFIX. Nodes that share it write their own shards, and the command
copies the others. Writes pause for at most 50 ms, unless the command reports
otherwise, and shards may split or move meanwhile. It needs the admin role.`,
		Args: cobra.ExactArgs(1),
		RunE: options.withAdmin(func(command *cobra.Command, admin *adminclient.Client, arguments []string) error {
			createOptions.Notify = newProgressPrinter(command).printNotice
			cluster := &backup.ClusterSource{Admin: admin}
			var source backup.Source = cluster
			var err error
			switch {
			case isPartial:
				source, err = backup.OmitLostShards(command.Context(), cluster)
			case command.Flags().Changed("lost-shards"):
				source, err = fillLostShards(command, cluster, lostShards, fillDirectory, fillClusterID)
			}
			if err != nil {
				return classifyTransferError(err)
			}
			if source == cluster {
				createOptions.Nodes = cluster
			} else {
				createOptions.PerShard = true
			}
			var manifest *backup.Manifest
			summary, err := runTransfer(command, "backed up", func(progress *backup.Progress) (err error) {
				if manifest, err = backup.Create(command.Context(), source, arguments[0], createOptions, progress); err == nil {
					warnOfMissingResults(command, manifest)
				}
				return err
			})
			if err != nil {
				return err
			}
			return options.printSummary(command, summary.addOmissions(manifest))
		}),
	}
	command.Flags().BoolVar(&createOptions.Resume, "resume", false, "if DIRECTORY holds an unfinished backup, continue it")
	command.Flags().BoolVar(&createOptions.PerShard, "per-shard", false,
		"pause no writes, and read shards at different moments; the backup may hold a write without an earlier one")
	command.Flags().StringSliceVar(&lostShards, "lost-shards", nil, "IDs of shards that have lost their majority for good; implies --per-shard")
	command.Flags().StringVar(&fillDirectory, "fill-from", "", "an earlier backup, which supplies the keys of --lost-shards")
	command.Flags().StringVar(&fillClusterID, "fill-cluster-id", "", "the cluster of the --fill-from backup, if this one was restored from it")
	command.Flags().BoolVar(&isPartial, "partial", false, "omit and name the shards that do not serve for 10s; if there are any, implies --per-shard")
	command.MarkFlagsRequiredTogether("lost-shards", "fill-from")
	command.MarkFlagsMutuallyExclusive("lost-shards", "partial")
	return command
}

func fillLostShards(command *cobra.Command, cluster backup.Source, lostShards []string, directory, backupClusterID string) (backup.Source, error) {
	if len(lostShards) == 0 || directory == "" {
		return nil, newUsageError("--lost-shards and --fill-from must not be empty")
	}
	var shardIDs []uint64
	for _, text := range lostShards {
		id, err := parseID("--lost-shards", text)
		if err != nil {
			return nil, err
		}
		shardIDs = append(shardIDs, id)
	}
	source, err := backup.FillLostShards(command.Context(), cluster, shardIDs, directory, backupClusterID)
	if err != nil {
		return nil, err
	}
	for _, route := range source.LostRoutes {
		command.PrintErrf("Warning: keys %v of shard %d lose the writes and deletions since %s.\n",
			route.Shard.Range(), route.Shard.Id, source.GetFillTime().Format(time.RFC3339))
	}
	return source, nil
}

func newRestoreCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "restore DIRECTORY",
		Short: "Restore a backup into an empty cluster",
		Long: `Verify the backup in DIRECTORY, then write it into an empty cluster with any
number of nodes and shards. It never replaces a record, or recreates a deleted one.
DIRECTORY may be s3://BUCKET/PREFIX. If it holds an archive, --as-of selects the time.`,
		Args: cobra.ExactArgs(1),
	}
	verifyOnly := command.Flags().Bool("verify-only", false, "check the backup's checksums, without a cluster")
	resume := command.Flags().Bool("resume", false, "accept a cluster that holds part of this backup, and write the rest")
	isPartial := command.Flags().Bool("partial", false, "accept a partial backup, and leave the ranges that it lacks empty")
	addAsOfFlags(command)
	command.MarkFlagsMutuallyExclusive("partial", "as-of")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx := command.Context()
		readOptions, err := parseReadOptions(command)
		if err != nil {
			return err
		}
		var verified *backup.Verified
		defer func() { verified.Close() }()
		readers := &backup.NodeReaders{}
		verify := func(progress *backup.Progress) (err error) {
			if readOptions.AsOf != nil {
				if verified, err = openBackup(command, arguments[0], readOptions, keys.RangeSet{{}}, progress); err != nil {
					return err
				}
				return verified.VerifyPieces(ctx, progress)
			}
			verifyBackup := backup.VerifyWithNodes
			if *isPartial {
				verifyBackup = backup.VerifyPartial
			}
			if verified, err = verifyBackup(ctx, arguments[0], readers, progress); errors.Is(err, backup.ErrPartial) {
				return fmt.Errorf("%w; --partial accepts that", err)
			} else if err != nil {
				return err
			}
			if !verified.Manifest.IsConsistent {
				newProgressPrinter(command).printNotice(perShardWarning)
			}
			warnOfMissingResults(command, verified.Manifest)
			return nil
		}
		if *verifyOnly {
			summary, err := runTransfer(command, "verified", verify)
			if err != nil {
				return err
			}
			return options.printSummary(command, summary.addOmissions(verified.Manifest))
		}
		return options.withClient(ctx, bulkClientConfig, func(store *client.Client) error {
			// Restore checks this too, but verification can take hours.
			if err := backup.CheckEmpty(ctx, store); err != nil && !*resume {
				return classifyTransferError(err)
			}
			if *resume && readOptions.AsOf != nil {
				if err := readOptions.ReadUnfinishedRestores(ctx, store); err != nil {
					return classifyTransferError(err)
				}
			}
			admin, err := options.dialAdmin()
			if err != nil {
				return err
			}
			defer admin.Close()
			readers = backup.NewNodeReaders(ctx, admin, newProgressPrinter(command).printNotice)
			if _, err := runTransfer(command, "verified", verify); err != nil {
				return err
			}
			verified.Notify = newProgressPrinter(command).printNotice
			summary, err := runTransfer(command, "restored", func(progress *backup.Progress) error {
				if *resume {
					return verified.Resume(ctx, store, progress)
				}
				return verified.Restore(ctx, store, progress)
			})
			if err != nil {
				return err
			}
			return options.printSummary(command, summary.addOmissions(verified.Manifest))
		})
	}
	return command
}
