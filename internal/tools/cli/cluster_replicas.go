package cli

import (
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
)

func newSetReplicasCommand(options *globalOptions) *cobra.Command {
	var prefix string
	command := &cobra.Command{
		Use:   "set-replicas {3 | 5}",
		Short: "Set the number of replicas of all shards, or of a prefix",
		Long: `Set the number of replicas of all shards, or of a prefix.

A shard with five replicas serves with two of them down. A shard has five if the
default is 5, or if its range holds any key of a prefix that is set to 5. The
system shard has five whenever any shard does.

Replicas are added and removed in the background, unless automation is frozen.
'splitkv cluster status --wait' waits until no shard lacks one.`,
		Args: cobra.ExactArgs(1),
	}
	encoding := addEncodingFlag(command)
	command.Flags().StringVar(&prefix, "prefix", "", "change only the keys that start with this, instead of the default")
	command.RunE = options.withAdmin(func(command *cobra.Command, admin *adminclient.Client, arguments []string) error {
		count, err := parseReplicaCount(arguments[0])
		if err != nil {
			return err
		}
		if err := encoding.decodeInPlace(&prefix); err != nil {
			return err
		}
		if prefix == "" && command.Flags().Changed("prefix") {
			return newUsageError("--prefix is empty; omit it to change the default")
		}
		response, err := admin.SetReplicas(command.Context(), &pb.SetReplicasRequest{ReplicaCount: count, Prefix: []byte(prefix)})
		if err != nil {
			return err
		}
		return options.printResult(command, response, func(output io.Writer) {
			fmt.Fprintf(output, "Replicas: %s.\nShards change in the background, unless automation is frozen.\n", formatReplication(response.Policy))
		})
	})
	return command
}

func parseReplicaCount(text string) (uint32, error) {
	count, err := strconv.ParseUint(text, 10, 32)
	if err != nil || count != pb.DefaultReplicaCount && count != pb.MaxReplicaCount {
		return 0, newUsageError("the number of replicas is %q; it must be 3 or 5", text)
	}
	return uint32(count), nil
}

func formatReplication(policy *pb.ReplicationPolicy) string {
	var prefixes []string
	for _, prefix := range policy.GetPrefixes() {
		prefixes = append(prefixes, quoteKey(prefix))
	}
	if len(prefixes) == 0 {
		return fmt.Sprintf("%d of each shard", policy.GetDefaultCount())
	}
	return fmt.Sprintf("%d by default; 5 of the system shard and of %s", policy.GetDefaultCount(), strings.Join(prefixes, ", "))
}
