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

// maxArchiveLag bounds the wait for the archive to reach the latest links.
const maxArchiveLag = 10 * time.Second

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
		return r.listLaterLinks(links, []Piece{{}})
	} else if r.laterTxns == nil {
		return r.listLaterLinks(links, r.source.Manifest.Pieces)
	}
	listUnarchived := func() keys.RangeSet { return r.listLaterLinks(links, r.laterTxns.Ends) }
	if len(listUnarchived()) > 0 {
		deadline := time.Now().Add(maxArchiveLag)
		if err := adminclient.Poll(ctx, func() (bool, error) {
			isLast, err := time.Now().After(deadline), r.laterTxns.ReadLog(ctx)
			return isLast || err != nil || len(listUnarchived()) == 0, err
		}); err != nil {
			r.Notify(fmt.Sprintf("Warning: the later transactions cannot be named exactly: %v", err))
		}
	}
	for _, partition := range slices.Sorted(maps.Keys(r.laterTxns.OutsidePartitions)) {
		linked = append(linked, keys.Range{Start: []byte(partition), End: keys.Successor([]byte(partition))})
	}
	// An earlier restore may have undone any transaction between its ranges.
	everLinked := r.listLaterLinks(links, []Piece{{}})
	for _, replaced := range keys.NewRangeSet(r.laterTxns.ReplacedTogether) {
		linked = append(linked, everLinked.Intersect(replaced)...)
	}
	return append(linked, listUnarchived()...)
}

// listLaterLinks returns the other ends of those links that are later than the last versions of pieces, as far as they lie outside the ranges.
func (r *Replacement) listLaterLinks(links []*pb.TxnLink, pieces []Piece) keys.RangeSet {
	var linked []keys.Range
	for _, link := range links {
		// The version counter of a key only rises, whichever shard owns it.
		backupVersion := uint64(math.MaxUint64)
		for _, piece := range pieces {
			if part := piece.GetRange().Intersect(link.Range()); !part.IsEmpty() && slices.ContainsFunc(r.Ranges, part.Overlaps) {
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
