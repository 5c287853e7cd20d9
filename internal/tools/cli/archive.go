package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/tools/backup"
)

const (
	defaultRetention, defaultBaseInterval = 7 * 24 * time.Hour, 24 * time.Hour
	minArchivePeriod, maxArchivePeriod    = 10 * time.Second, 100 * 365 * 24 * time.Hour
	// leaderChangeTimeout outlasts the moment in which no node reports a shard, after a split or an election.
	leaderChangeTimeout = 2 * time.Second
)

func newArchiveCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "archive", Short: "Back up continuously, for a restore to any point in time"}
	command.AddCommand(newArchiveStartCommand(options), newArchiveStatusCommand(options), newArchiveStopCommand(options))
	return command
}

func newArchiveStartCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "start DIRECTORY",
		Short: "Start the continuous backup, or change its settings",
		Long: `Make the nodes write a full copy of each shard, its base, and then every change,
to DIRECTORY, which may be s3://BUCKET/PREFIX. It must be new, empty or an earlier
archive of this cluster, and all nodes and this command must share it.
The command waits until every shard can be restored; the archive runs on without it.`,
		Args: cobra.ExactArgs(1),
	}
	command.Flags().Duration("retention", defaultRetention, "how far back a restore can reach")
	command.Flags().Duration("base-interval", defaultBaseInterval, "the time between a shard's bases, and so the most log that a restore replays")
	isDetached := command.Flags().Bool("detach", false, "do not wait for the first bases")
	command.RunE = options.withAdmin(func(command *cobra.Command, admin *adminclient.Client, arguments []string) error {
		ctx := command.Context()
		cluster, err := admin.GetCluster(ctx, &pb.GetClusterRequest{})
		if err != nil {
			return err
		}
		config := &pb.ArchiveConfig{Location: arguments[0]}
		if config.RetentionSeconds, err = getPeriodSeconds(command, "retention", cluster.Archive.GetRetentionSeconds()); err != nil {
			return err
		}
		if config.BaseIntervalSeconds, err = getPeriodSeconds(command, "base-interval", cluster.Archive.GetBaseIntervalSeconds()); err != nil {
			return err
		}
		if err := backup.StartArchive(ctx, admin, config); err != nil {
			return classifyTransferError(err)
		}
		return options.printArchiveStatus(command, admin, func() bool { return !*isDetached })
	})
	return command
}

// getPeriodSeconds keeps the cluster's last setting unless the flag is given, so that no default shortens a retention.
func getPeriodSeconds(command *cobra.Command, flagName string, currentSeconds uint32) (uint32, error) {
	period, _ := command.Flags().GetDuration(flagName)
	switch {
	case currentSeconds != 0 && !command.Flags().Changed(flagName):
		return currentSeconds, nil
	case period < minArchivePeriod || period > maxArchivePeriod:
		return 0, newUsageError("--%s is %v; it must be between %v and %.0fh", flagName, period, minArchivePeriod, maxArchivePeriod.Hours())
	}
	return uint32(period.Seconds()), nil
}

func newArchiveStatusCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Show the latest time that can be restored, and the nodes' errors",
		Args:  cobra.NoArgs,
		RunE: options.withAdmin(func(command *cobra.Command, admin *adminclient.Client, _ []string) error {
			deadline := time.Now().Add(leaderChangeTimeout)
			return options.printArchiveStatus(command, admin, func() bool { return time.Now().Before(deadline) })
		}),
	}
}

func newArchiveStopCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "stop",
		Short: "Stop the continuous backup, and keep its files",
		Args:  cobra.NoArgs,
		RunE: options.withAdmin(func(command *cobra.Command, admin *adminclient.Client, _ []string) error {
			through, err := backup.StopArchive(command.Context(), admin)
			if err != nil {
				return err
			}
			return options.printResult(command, map[string]any{"running": false, "restorable_through": through}, func(output io.Writer) {
				if fmt.Fprintln(output, "The archive is stopped. Its files stay."); through != nil {
					printRow(output, "Restorable through:", through.Format(time.RFC3339Nano))
				}
			})
		}),
	}
}

// printArchiveStatus first waits, while mayWait, until every shard can be restored.
func (o *globalOptions) printArchiveStatus(command *cobra.Command, admin *adminclient.Client, mayWait func() bool) error {
	var status *backup.ArchiveStatus
	printer := newProgressPrinter(command)
	err := adminclient.Poll(command.Context(), func() (isDone bool, err error) {
		if status, err = backup.GetArchiveStatus(command.Context(), admin); err != nil || !status.IsRunning || status.RestorableThrough != nil || !mayWait() {
			return true, err
		}
		printer.print(strings.Join(append([]string{formatRestorableShards(status)}, status.Errors[:min(len(status.Errors), 1)]...), "; "))
		return false, nil
	})
	if printer.clear(); err != nil {
		return err
	}
	return o.printResult(command, status, func(output io.Writer) {
		if !status.IsRunning {
			fmt.Fprintln(output, "No archive is running.")
			return
		}
		printRow(output, "Archive:", status.Location)
		if status.RestorableThrough != nil {
			printRow(output, "Restorable through:", fmt.Sprintf("%s (%.1f s ago)", status.RestorableThrough.Format(time.RFC3339Nano), *status.LagSeconds))
		}
		printRow(output, "Shards:", formatRestorableShards(status))
		printRow(output, "Retention:", time.Duration(status.RetentionSeconds)*time.Second)
		printRow(output, "Base interval:", time.Duration(status.BaseIntervalSeconds)*time.Second)
		for _, message := range status.Errors {
			printRow(output, "Error:", message)
		}
	})
}

func formatRestorableShards(status *backup.ArchiveStatus) string {
	return fmt.Sprintf("%d of %d shards have a base and a leader", status.RestorableShardCount, status.ShardCount)
}
