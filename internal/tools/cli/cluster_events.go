package cli

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
)

func newClusterEventsCommand(options *globalOptions) *cobra.Command {
	var request pb.ListEventsRequest
	command := &cobra.Command{
		Use:   "events",
		Short: "List recent splits, moves, changes of leader and operators' commands, with their reasons",
		Args:  cobra.NoArgs,
		RunE: options.withAdmin(func(command *cobra.Command, admin *adminclient.Client, _ []string) error {
			listing, err := admin.ListEvents(command.Context(), &request)
			if err != nil {
				return err
			}
			return options.printResult(command, listing, func(output io.Writer) { printEvents(output, listing.Events) })
		}),
	}
	command.Flags().Uint64Var(&request.ShardId, "shard", 0, "only this shard's events")
	command.Flags().Uint32Var(&request.Limit, "limit", 100, "how many of the newest events to show; 0 means all")
	return command
}

func printEvents(output io.Writer, events []*pb.Event) {
	printRow(output, "BEGAN (UTC)", "TOOK", "ACTOR", "SHARD", "ACTION", "REASON", "OUTCOME")
	for _, event := range events {
		begin, duration, shard := time.UnixMicro(event.BeginTimeMicros).UTC(), "-", "-"
		if event.EndTimeMicros > event.BeginTimeMicros {
			duration = fmt.Sprintf("%.1fs", time.UnixMicro(event.EndTimeMicros).Sub(begin).Seconds())
		}
		if event.ShardId != 0 {
			shard = fmt.Sprint(event.ShardId)
		}
		printRow(output, begin.Format(time.DateTime+".0"), duration, replaceControlCharacters(event.Actor), shard, event.Action,
			cmp.Or(event.Reason, "-"), replaceControlCharacters(event.Outcome))
	}
}
