package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"sort"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
)

const (
	maxPreparedParts = 1000
	// maxSampledRows bounds the memory of the scan that chooses keys.
	maxSampledRows = 64 * maxPreparedParts
	// busyTimeout is how long to retry a split of a shard that is splitting or moving.
	busyTimeout = 2 * time.Minute
)

func newShardPrepareCommand(options *globalOptions) *cobra.Command {
	var (
		selector  *rangeFlags
		texts     []string
		partCount int
	)
	command := &cobra.Command{
		Use:   "prepare (--prefix PREFIX | --start KEY --end KEY) [--parts N | --at KEYS]",
		Short: "Pre-split a range and scatter it over the nodes, before an on-sale",
		Long: `Give a range shards of its own, and spread their replicas and leaders over the nodes.

--parts scans the range and divides its rows evenly. If a prefix has no rows
yet, it divides the keys that continue with digits and lower-case letters.
An existing boundary within half a part of a chosen key replaces that key, so the
command can be repeated. Other boundaries stay, and add to the count of shards.
It fails if a voter of the range stays down for a minute without a repair.`,
		Example: "  splitkv shard prepare --prefix seat/e42/ --parts 8",
		Args:    cobra.NoArgs,
		RunE: options.withAdmin(func(command *cobra.Command, admin *adminclient.Client, _ []string) error {
			span, err := selector.parseRange()
			if err != nil {
				return err
			}
			if partCount < 1 || partCount > maxPreparedParts {
				return newUsageError("--parts is %d; expected 1 to %d", partCount, maxPreparedParts)
			}
			if err := selector.encoding.decodeList(texts); err != nil {
				return err
			}
			splitKeys, err := parseBoundaries(span, texts)
			if err != nil {
				return err
			}
			preparation := &rangePreparation{admin: admin, span: span, progress: newProgressPrinter(command)}
			if err := preparation.run(command.Context(), splitKeys, partCount); err != nil {
				return preparation.classifyError(err)
			}
			listing, err := admin.ListShards(command.Context(), &pb.ListShardsRequest{Start: span.Start, End: span.End})
			if err != nil {
				return err
			}
			return options.printResult(command, listing, func(output io.Writer) { printShardTable(output, listing.Shards...) })
		}),
	}
	selector = addRangeFlags(command)
	command.Flags().StringSliceVar(&texts, "at", nil, "keys at which to split the range")
	command.Flags().IntVar(&partCount, "parts", 1, "number of shards into which to split the range")
	command.MarkFlagsMutuallyExclusive("at", "parts")
	command.MarkFlagsOneRequired("prefix", "start", "end")
	return command
}

// parseBoundaries returns the bounds of span and the keys of texts, which must be inside it.
func parseBoundaries(span keys.Range, texts []string) ([][]byte, error) {
	for _, text := range texts {
		if !span.Contains([]byte(text)) {
			return nil, newUsageError("--at key %q is outside the range %v", text, span)
		}
	}
	for _, bound := range [][]byte{span.Start, span.End} {
		if len(bound) > 0 {
			texts = append(texts, string(bound))
		}
	}
	return parseSplitKeys(texts)
}

// rangePreparation is one run of `shard prepare`.
type rangePreparation struct {
	admin    *adminclient.Client
	span     keys.Range
	progress *progressPrinter
	// mayHaveSplit is set once a request for a split has not been refused.
	mayHaveSplit bool
}

// classifyError replaces an exit code that means "nothing changed" once that is false.
func (p *rangePreparation) classifyError(err error) error {
	if code := getExitCode(err, exitFailure); p.mayHaveSplit && (code == exitConflict || code == exitUsage) {
		return withExitCode(exitUnavailable, fmt.Errorf("the range is partly split; repeat the command to finish: %w", err))
	}
	return err
}

func (p *rangePreparation) run(ctx context.Context, splitKeys [][]byte, partCount int) error {
	defer p.progress.clear()
	if err := p.keepBoundaries(ctx); err != nil {
		return err
	}
	if partCount > 1 {
		chosen, err := p.chooseMissingKeys(ctx, partCount)
		if err != nil {
			return err
		}
		splitKeys = append(splitKeys, chosen...)
	}
	version, err := getClusterVersion(ctx, p.admin)
	if err != nil {
		return err
	}
	slices.SortFunc(splitKeys, bytes.Compare)
	for splitKeys = slices.CompactFunc(splitKeys, bytes.Equal); len(splitKeys) > 0; {
		p.progress.print(fmt.Sprintf("splitting at %s; %d keys left", quoteKey(splitKeys[0]), len(splitKeys)))
		boundaries, err := p.splitFirstOwner(ctx, splitKeys, pb.GetMaxSplitChildren(version))
		if err != nil {
			return fmt.Errorf("split at %s: %w", quoteKey(splitKeys[0]), err)
		}
		splitKeys = slices.DeleteFunc(splitKeys, func(key []byte) bool {
			_, isBoundary := slices.BinarySearchFunc(boundaries, key, bytes.Compare)
			return isBoundary
		})
	}
	if err := p.keepBoundaries(ctx); err != nil { // An automatic split may have made one of splitKeys meanwhile.
		return err
	}
	return adminclient.Poll(ctx, func() (bool, error) {
		response, err := p.admin.Scatter(ctx, &pb.ScatterRequest{Start: p.span.Start, End: p.span.End})
		if err != nil {
			p.progress.print("waiting to scatter: " + describeError(err))
			return false, err
		}
		p.progress.print(fmt.Sprintf("scattering: %d moves and leader transfers pending", response.PendingCount))
		return response.PendingCount == 0, nil
	})
}

// keepBoundaries keeps placement from removing the existing boundaries on which the preparation relies.
func (p *rangePreparation) keepBoundaries(ctx context.Context) error {
	return adminclient.Poll(ctx, func() (bool, error) {
		_, err := p.admin.KeepBoundaries(ctx, &pb.KeepBoundariesRequest{Start: p.span.Start, End: p.span.End})
		if status.Code(err) == codes.Unimplemented { // That release merges nothing.
			return true, nil
		}
		return true, err
	})
}

// chooseMissingKeys returns the keys that, with the existing boundaries, divide the range into partCount parts.
func (p *rangePreparation) chooseMissingKeys(ctx context.Context, partCount int) ([][]byte, error) {
	listing, err := p.admin.ListShards(ctx, &pb.ListShardsRequest{Start: p.span.Start, End: p.span.End})
	if err != nil {
		return nil, err
	}
	var boundaries [][]byte
	for _, shard := range listing.Shards[1:] {
		boundaries = append(boundaries, shard.Route.Shard.Start)
	}
	return p.chooseKeys(ctx, boundaries, partCount)
}

// omitSurplusKeys returns those of the ascending chosen keys that, with the existing boundaries,
// make at most partCount parts. A boundary that was not chosen replaces a key next to it.
func omitSurplusKeys(chosen, boundaries [][]byte, partCount int) [][]byte {
	var unmatched [][]byte
	for _, boundary := range boundaries {
		if index, isChosen := slices.BinarySearchFunc(chosen, boundary, bytes.Compare); isChosen {
			chosen = slices.Delete(chosen, index, index+1)
		} else {
			unmatched = append(unmatched, boundary)
		}
	}
	for _, boundary := range unmatched {
		if len(chosen) > 0 && len(chosen)+len(boundaries) >= partCount {
			index, _ := slices.BinarySearchFunc(chosen[:len(chosen)-1], boundary, bytes.Compare)
			chosen = slices.Delete(chosen, index, index+1)
		}
	}
	return chosen
}

// chooseKeys returns at most partCount-1 partition boundaries that, with the existing boundaries, divide the range's rows evenly.
func (p *rangePreparation) chooseKeys(ctx context.Context, boundaries [][]byte, partCount int) ([][]byte, error) {
	var sample partitionSample
	for request := (&pb.ScanRequest{Start: p.span.Start, End: p.span.End, Limit: pb.MaxScanLimit}); ; {
		page, err := pb.NewKVClient(p.admin).Scan(ctx, request)
		if err != nil {
			return nil, fmt.Errorf("scan the range: %w", err)
		}
		for _, record := range page.Records {
			sample.addRow(record.Key)
		}
		p.progress.print(fmt.Sprintf("choosing keys: %d rows scanned", sample.rowCount))
		if request.Start = page.NextStart; len(request.Start) == 0 {
			break
		}
	}
	if sample.rowCount > 0 {
		if len(sample.findQuantiles(partCount, nil)) == 0 {
			return nil, withExitCode(exitConflict,
				fmt.Errorf("partition %s holds nearly all rows of the range and cannot be divided; give keys with --at",
					quoteKey(sample.partitions[0])))
		}
		return sample.findQuantiles(partCount, boundaries), nil
	}
	if len(boundaries)+1 >= partCount {
		return nil, nil
	}
	generated := generateEvenKeys(p.span.Start, partCount)
	if last := generated[len(generated)-1]; !p.span.Contains(last) || !keys.IsPartitionBoundary(last) {
		return nil, newUsageError("the range %v has no rows from which to choose keys; give them with --at", p.span)
	}
	return omitSurplusKeys(generated, boundaries, partCount), nil
}

// splitFirstOwner splits the shard that owns the first of the ascending splitKeys,
// and returns those of them that it has found or made to be the start of a shard.
func (p *rangePreparation) splitFirstOwner(ctx context.Context, splitKeys [][]byte, maxChildCount int) (boundaries [][]byte, err error) {
	key, deadline := splitKeys[0], time.Now().Add(busyTimeout)
	err = adminclient.Poll(ctx, func() (bool, error) {
		owner, err := getShard(ctx, p.admin, &pb.ListShardsRequest{Start: key, End: keys.Successor(key)})
		if boundaries = [][]byte{key}; err != nil || bytes.Equal(owner.Route.Shard.Start, key) {
			return true, err
		}
		// Each refused request would add an event to the cluster's log.
		if owner.Split.GetState() == pb.Split_STATE_RUNNING && time.Now().Before(deadline) {
			p.progress.print(fmt.Sprintf("waiting to split at %s: shard %d is in %s %d", quoteKey(key), owner.Route.Shard.Id, owner.Split.GetNoun(), owner.Split.Id))
			return false, nil
		}
		ownedCount := sort.Search(len(splitKeys), func(index int) bool { return !owner.Route.Shard.Range().Contains(splitKeys[index]) })
		boundaries = selectRoundKeys(splitKeys[:ownedCount], maxChildCount)
		request := &pb.SplitShardRequest{ShardId: owner.Route.Shard.Id}
		request.SetKeys(boundaries)
		begun, err := p.admin.SplitShard(ctx, request)
		p.mayHaveSplit = p.mayHaveSplit || err == nil || adminclient.IsTransient(err)
		if code := status.Code(err); (code == codes.FailedPrecondition || code == codes.NotFound) && time.Now().Before(deadline) {
			p.progress.print(fmt.Sprintf("waiting to split at %s: %s", quoteKey(key), describeError(err)))
			return false, nil
		} else if err != nil {
			return false, err
		}
		outcome, err := p.admin.WaitForSplit(ctx, begun.Split.Id, func(*pb.GetSplitResponse) {})
		if err != nil {
			return false, err
		}
		return true, checkSplitOutcome(outcome)
	})
	return boundaries, err
}

// selectRoundKeys returns all of splitKeys if one split can take them. Otherwise it
// returns evenly spaced ones, as few as let each child take the rest in one more split.
func selectRoundKeys(splitKeys [][]byte, maxChildCount int) (selected [][]byte) {
	longest := slices.MaxFunc(splitKeys, func(a, b []byte) int { return len(a) - len(b) })
	maxChildCount = min(maxChildCount, pb.MaxSplitKeyBytes/len(longest)+1)
	partCount := len(splitKeys) + 1
	childCount := partCount
	if partCount > maxChildCount {
		childCount = min((partCount+maxChildCount-1)/maxChildCount, maxChildCount)
	}
	for child := 1; child < childCount; child++ {
		selected = append(selected, splitKeys[child*partCount/childCount-1])
	}
	return selected
}

// partitionSample keeps the partition of every 2^strideLog-th row of an ordered scan.
type partitionSample struct {
	partitions [][]byte
	strideLog  int
	rowCount   int
}

func (s *partitionSample) addRow(key []byte) {
	if len(s.partitions) == maxSampledRows {
		for index := range maxSampledRows / 2 {
			s.partitions[index] = s.partitions[2*index]
		}
		s.partitions, s.strideLog = s.partitions[:maxSampledRows/2], s.strideLog+1
	}
	if s.rowCount%(1<<s.strideLog) == 0 {
		s.partitions = append(s.partitions, bytes.Clone(keys.Partition(key)))
	}
	s.rowCount++
}

// findQuantiles returns the distinct partitions, but the first, at which each of partCount equal parts starts.
// It omits a part's start if one of boundaries is within half a part's rows of it.
func (s *partitionSample) findQuantiles(partCount int, boundaries [][]byte) [][]byte {
	sampleCount, hasBoundary := len(s.partitions), make([]bool, partCount+1)
	for _, boundary := range boundaries {
		index, _ := slices.BinarySearchFunc(s.partitions, boundary, bytes.Compare)
		hasBoundary[(index*partCount+sampleCount/2)/sampleCount] = true
	}
	quantiles := [][]byte{s.partitions[0]}
	for part := 1; part < partCount; part++ {
		if !hasBoundary[part] {
			quantiles = append(quantiles, s.partitions[part*sampleCount/partCount])
		}
	}
	return slices.CompactFunc(quantiles, bytes.Equal)[1:]
}
