package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
)

const (
	maxParallelMerges = 8
	// maxMergeMoveCount lets each replica's move fail twice.
	maxMergeMoveCount = 3 * pb.MaxReplicaCount
	// maxFailedRoundCount rounds of merges in a row may abort, or find that their shards have changed.
	maxFailedRoundCount = 3
)

func newShardMergeCommand(options *globalOptions) *cobra.Command {
	var selector *rangeFlags
	command := &cobra.Command{
		Use:   "merge (SHARD_ID SHARD_ID | --prefix PREFIX | --start KEY --end KEY)",
		Short: "Merge adjacent shards while they serve",
		Long: `Merge two adjacent shards, after moving the smaller one to the nodes of the other.

With a range, remove every boundary inside it, and then those at its two ends.
That undoes "shard prepare" and the splits of a sale. It can be repeated.`,
		Example: "  splitkv shard merge 7 8\n  splitkv shard merge --prefix seat/e42/",
		Args:    cobra.MaximumNArgs(2),
		RunE: options.withAdmin(func(command *cobra.Command, admin *adminclient.Client, arguments []string) error {
			span, err := selector.parseRange()
			if err != nil {
				return err
			}
			m := &shardMerger{admin: admin, progress: newProgressPrinter(command)}
			switch hasRange := len(span.Start)+len(span.End) > 0; {
			case len(arguments) == 2 && !hasRange:
				return m.runForPair(command, options, arguments)
			case len(arguments) == 0 && hasRange:
				return m.runForRange(command, options, span)
			}
			return newUsageError("give either two shard IDs, or a range that is not the whole key space")
		}),
	}
	selector = addRangeFlags(command)
	return command
}

// shardMerger is one run of `shard merge`.
type shardMerger struct {
	admin    *adminclient.Client
	progress *progressPrinter
}

func (m *shardMerger) runForPair(command *cobra.Command, options *globalOptions, arguments []string) error {
	var shards []*pb.Shard
	for _, argument := range arguments {
		id, err := parseID("SHARD_ID", argument)
		if err != nil {
			return err
		}
		found, err := getShard(command.Context(), m.admin, &pb.ListShardsRequest{ShardId: id})
		if err != nil {
			return err
		}
		shards = append(shards, found.Route.Shard)
	}
	slices.SortFunc(shards, func(a, b *pb.Shard) int { return bytes.Compare(a.Start, b.Start) })
	response, err := m.mergePair(command.Context(), &pb.MergeShardsRequest{PreviousShardId: shards[0].Id, ShardId: shards[1].Id}, m.progress.print)
	if m.progress.clear(); err != nil {
		return err
	}
	if err := printSplit(command, options, response); err != nil {
		return err
	}
	return checkSplitOutcome(response)
}

func (m *shardMerger) runForRange(command *cobra.Command, options *globalOptions, span keys.Range) error {
	listing, err := m.mergeRange(command.Context(), span)
	if m.progress.clear(); err != nil {
		return err
	}
	return options.printResult(command, listing, func(output io.Writer) { printShardTable(output, listing.Shards...) })
}

// mergeRange returns the shard that owns span in the end. Each round merges disjoint pairs side by side.
func (m *shardMerger) mergeRange(ctx context.Context, span keys.Range) (listing *pb.ListShardsResponse, err error) {
	closed := span.IncludeEnd()
	for failedCount, hasMerged := 0, false; ; {
		if err := adminclient.Poll(ctx, func() (_ bool, err error) {
			listing, err = m.admin.ListShards(ctx, &pb.ListShardsRequest{Start: closed.Start, End: closed.End})
			return true, err
		}); err != nil {
			return nil, err
		}
		shards := selectMergeRound(listing.Shards, span)
		if len(shards) == 0 {
			return listing, nil
		}
		m.progress.print(fmt.Sprintf("merging: the range and its ends touch %d shards", len(listing.Shards)))
		var group errgroup.Group
		group.SetLimit(maxParallelMerges)
		isMerged := make([]bool, len(shards))
		for index, shard := range shards {
			group.Go(func() error {
				response, err := m.mergePair(ctx, &pb.MergeShardsRequest{ShardId: shard.Id}, func(string) {})
				if err == nil {
					err = checkSplitOutcome(response)
				}
				if isMerged[index] = err == nil; err != nil {
					return fmt.Errorf("remove the boundary %s: %w", quoteKey(shard.Start), err)
				}
				return nil
			})
		}
		err := group.Wait()
		if failedCount++; slices.Contains(isMerged, true) {
			failedCount, hasMerged = 0, true
		}
		mayPass := status.Code(err) == codes.NotFound || getExitCode(err, exitFailure) == exitSplitAborted
		switch {
		case failedCount == 0, mayPass && failedCount < maxFailedRoundCount:
		case hasMerged: // The exit code of a refusal means that nothing has changed.
			return nil, withExitCode(exitUnavailable, fmt.Errorf("the range is partly merged: %w", err))
		default:
			return nil, err
		}
	}
}

// selectMergeRound returns the right parents of disjoint pairs. The ends of span come last, because their outer shards may be large.
func selectMergeRound(listed []*pb.ShardStatus, span keys.Range) (selected []*pb.Shard) {
	var inner, ends []*pb.Shard
	for _, status := range listed {
		switch shard := status.Route.Shard; {
		case len(shard.Start) == 0:
		case bytes.Equal(shard.Start, span.Start) || bytes.Equal(shard.Start, span.End):
			ends = append(ends, shard)
		case span.Contains(shard.Start):
			inner = append(inner, shard)
		}
	}
	for pair := range slices.Chunk(inner, 2) {
		selected = append(selected, pair[0])
	}
	if len(selected) == 0 {
		return ends[:min(len(ends), 1)]
	}
	return selected
}

// mergePair returns once the merge has aborted, or its child serves.
func (m *shardMerger) mergePair(ctx context.Context, request *pb.MergeShardsRequest, report func(string)) (*pb.GetSplitResponse, error) {
	for moveCount := 0; ; moveCount++ {
		var step *pb.MergeShardsResponse
		if err := adminclient.Poll(ctx, func() (_ bool, err error) {
			step, err = m.admin.MergeShards(ctx, request)
			return true, err
		}); err != nil {
			return nil, err
		}
		if step.Merge != nil {
			return m.admin.WaitForSplit(ctx, step.Merge.Id, func(response *pb.GetSplitResponse) { report(describeSplitProgress(response)) })
		}
		moved, err := pollUntilMoved(ctx, m.admin, step.MovingShard.Route.Shard.Id, report)
		if err != nil {
			return nil, err
		}
		if moveCount == maxMergeMoveCount {
			return nil, fmt.Errorf("%d moves have not brought shard %d to its neighbor's nodes; last failure: %q", moveCount, moved.Route.Shard.Id, moved.MoveFailureReason)
		}
	}
}
