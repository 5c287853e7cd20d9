package backup

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
)

const (
	// maxArchiveLag bounds the wait for the archive to reach the latest links.
	maxArchiveLag = 10 * time.Second
	// homeLinksTimeout bounds the wait for shards outside the ranges, which the restore does not need.
	homeLinksTimeout = 10 * time.Second
	// The links of more than maxHomeRangeCount ranges are read with one request for each shard between them.
	maxHomeRangeCount = 256
)

// checkTransactions refuses, or with Force warns, if a transaction since the backup may have written keys both inside and outside the ranges.
func (r *Replacement) checkTransactions(ctx context.Context, links []*pb.TxnLink) error {
	var lines strings.Builder
	for _, outside := range r.findLinkedPartitions(ctx, links) {
		lines.WriteString("\n  " + describePartitions(outside))
	}
	for _, partition := range r.listDividedPartitions() {
		fmt.Fprintf(&lines, "\n  the rest of partition %q", partition)
	}
	const message = "the restore may undo part of transactions that also wrote to:"
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case lines.Len() == 0:
	case r.Force:
		r.Notify("Warning: " + message + lines.String())
	default:
		return fmt.Errorf("%s%s\n%w", message, &lines, ErrNeedsForce)
	}
	return nil
}

// findLinkedPartitions covers the outside partitions of the transactions that have written to the ranges since the source's state.
// An archive names them exactly. Links, which may cover more, stand for the part of the log that it lacks.
func (r *Replacement) findLinkedPartitions(ctx context.Context, links []*pb.TxnLink) (linked []keys.Range) {
	if r.isForeign {
		return r.addLinksOfHomes(ctx, r.listLaterLinks(links, []Piece{{}}), []Piece{{}})
	} else if r.laterTxns == nil {
		return r.addLinksOfHomes(ctx, r.listLaterLinks(links, r.source.Manifest.Pieces), r.source.Manifest.Pieces)
	}
	listUnarchived := func() keys.RangeSet { return r.listLaterLinks(links, r.laterTxns.Ends) }
	if len(listUnarchived()) > 0 {
		deadline := time.Now().Add(maxArchiveLag)
		if err := adminclient.Poll(ctx, func() (bool, error) {
			isLast, err := time.Now().After(deadline), r.laterTxns.ReadLog(ctx)
			return isLast || err != nil || len(listUnarchived()) == 0 && !r.laterTxns.LacksDecisions(), err
		}); err != nil {
			r.Notify(fmt.Sprintf("Warning: the later transactions cannot be named exactly: %v", err))
		}
	}
	for _, partition := range slices.Sorted(maps.Keys(r.laterTxns.OutsidePartitions)) {
		linked = append(linked, keys.Range{Start: []byte(partition), End: keys.Successor([]byte(partition))})
	}
	var inexact []keys.Range
	if r.laterTxns.LacksDecisions() {
		inexact, linked = linked, nil
	}
	// An earlier restore may have undone any transaction between its ranges.
	everLinked := r.listLaterLinks(links, []Piece{{}})
	for _, replaced := range keys.NewRangeSet(r.laterTxns.ReplacedTogether) {
		inexact = append(inexact, everLinked.Intersect(replaced)...)
	}
	return append(linked, r.addLinksOfHomes(ctx, keys.NewRangeSet(append(inexact, listUnarchived()...)), []Piece{{}})...)
}

// addLinksOfHomes adds the later links of linked, because a participant links only to its home, and only that to the other participants.
func (r *Replacement) addLinksOfHomes(ctx context.Context, linked keys.RangeSet, pieces []Piece) keys.RangeSet {
	if len(linked) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, homeLinksTimeout)
	defer cancel()
	homes := keys.RangeSet{{Start: linked[0].Start, End: linked[len(linked)-1].End}}
	if len(linked) <= maxHomeRangeCount {
		homes = linked
	}
	status, err := runRestoreStep(ctx, r.store, &pb.RestoreStep{Action: pb.RestoreStep_ACTION_READ, Fence: r.fence}, homes)
	if err != nil {
		r.Notify(fmt.Sprintf("Warning: the later transactions may have written keys that cannot be named: %v", err))
	}
	return keys.NewRangeSet(slices.Concat(linked, r.listLaterLinksOf(linked, status.Links, pieces)))
}

// listLaterLinks returns the other ends of those links that are later than the last versions of pieces, as far as they lie outside the ranges.
func (r *Replacement) listLaterLinks(links []*pb.TxnLink, pieces []Piece) keys.RangeSet {
	return r.listLaterLinksOf(r.Ranges, links, pieces)
}

// listLaterLinksOf is listLaterLinks for the links that begin in sources.
func (r *Replacement) listLaterLinksOf(sources keys.RangeSet, links []*pb.TxnLink, pieces []Piece) keys.RangeSet {
	var linked []keys.Range
	for _, link := range links {
		// The version counter of a key only rises, whichever shard owns it.
		backupVersion := uint64(math.MaxUint64)
		for _, piece := range pieces {
			if part := piece.GetRange().Intersect(link.Range()); !part.IsEmpty() && slices.ContainsFunc(sources, part.Overlaps) {
				backupVersion = min(backupVersion, uint64(piece.LastVersion))
			}
		}
		for _, other := range link.Others {
			if other.Version > backupVersion {
				linked = append(linked, r.Ranges.ListGaps(other.Range())...)
			}
		}
	}
	return keys.NewRangeSet(linked)
}

// listDividedPartitions returns those that lie only partly in the ranges. A transaction within one leaves no link.
func (r *Replacement) listDividedPartitions() (partitions []string) {
	for _, replaced := range r.Ranges {
		for _, bound := range [][]byte{replaced.Start, replaced.End} {
			if !keys.IsPartitionBoundary(bound) {
				partitions = append(partitions, string(keys.Partition(bound)))
			}
		}
	}
	return slices.Compact(partitions)
}

func describePartitions(partitions keys.Range) string {
	switch last, isInclusive := bytes.CutSuffix(partitions.End, []byte{0}); {
	case !isInclusive:
		return "some of " + partitions.String()
	case bytes.Equal(partitions.Start, last):
		return fmt.Sprintf("%q", last)
	default:
		return fmt.Sprintf("some of %q to %q", partitions.Start, last)
	}
}
