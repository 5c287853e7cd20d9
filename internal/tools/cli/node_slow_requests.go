package cli

import (
	"fmt"
	"io"
	"math"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/latency"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
)

func newSlowRequestsCommand(options *globalOptions) *cobra.Command {
	var request pb.ListSlowRequestsRequest
	var maxAge time.Duration
	command := &cobra.Command{
		Use:   "slow-requests [NODE_ID]",
		Short: "List the slowest recent requests (default: of all nodes), with their time in each stage",
		Args:  cobra.MaximumNArgs(1),
		RunE: options.withAdmin(func(command *cobra.Command, admin *adminclient.Client, arguments []string) error {
			if maxAge <= 0 || maxAge > latency.Retention {
				return newUsageError("--since is %v; it must be positive and at most %v", maxAge, latency.Retention)
			}
			request.MaxAgeSeconds = uint32(math.Ceil(maxAge.Seconds()))
			if len(arguments) > 0 {
				node, err := findNode(command.Context(), admin, arguments[0])
				if err != nil {
					return err
				}
				request.NodeId = node.Id
			}
			listing, err := admin.ListSlowRequests(command.Context(), &request)
			if err != nil {
				return err
			}
			if missing := listing.MissingNodeIds; len(missing) > 0 && request.NodeId != 0 {
				return withExitCode(exitUnavailable, fmt.Errorf("node %d did not answer", request.NodeId))
			} else if len(missing) > 0 {
				command.PrintErrf("Note: nodes %v did not answer, so their requests are missing.\n", missing)
			}
			return options.printResult(command, listing, func(output io.Writer) { printSlowRequests(output, listing.Requests) })
		}),
	}
	command.Flags().Uint32Var(&request.Limit, "limit", 20, "how many requests to show, at most 1000")
	command.Flags().DurationVar(&maxAge, "since", latency.Retention, "only requests that ended this recently")
	command.Flags().StringVar(&request.Operation, "operation", "", "only this operation, such as get, scan or txn, which is any single write")
	completeFlag(command, "operation", latency.ListOperationNames()...)
	return command
}

func printSlowRequests(output io.Writer, requests []*pb.SlowRequest) {
	if len(requests) == 0 {
		fmt.Fprintf(output, "No such request took %v or more.\n", latency.MinSlowDuration)
		return
	}
	printRow(output, "ENDED (UTC)", "NODE", "SHARD", "OPERATION", "TOTAL ms", "GATEWAY", "FORWARD", "QUEUE", "TIME", "REPLICATION", "READING", "KEY", "OUTCOME")
	for _, request := range requests {
		cells := []any{time.UnixMicro(request.EndTimeMicros).UTC().Format(time.TimeOnly + ".000"), request.NodeId, request.ShardId, request.Operation}
		for _, seconds := range []float64{
			request.TotalSeconds, request.GatewaySeconds, request.ForwardSeconds, request.QueueSeconds,
			request.TimeConfirmationSeconds, request.ReplicationSeconds, request.ReadingSeconds,
		} {
			cells = append(cells, fmt.Sprintf("%.1f", 1000*seconds))
		}
		outcome := "served"
		if request.Failure != "" {
			outcome = "failed: " + replaceControlCharacters(request.Failure)
		}
		if request.ForwardedToNodeId != 0 {
			outcome = fmt.Sprintf("forwarded to node %d, %s", request.ForwardedToNodeId, outcome)
		}
		printRow(output, append(cells, quoteKey(request.Key), outcome)...)
	}
}
