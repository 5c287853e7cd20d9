// Package changefeed is a shard's part in watches: it makes the shard's log a complete list of changes, and reads that.
//
// A watch's position for a key is a log index. A child's log continues its parent's numbering,
// after a merge from a higher index, so the index alone also says which shard of a lineage has the next change.
//
// A shard with watches has a lease in its replicated state. While that lasts, its
// leader logs the expiries in the lease's ranges, and every replica holds recent log. A position is
// handed out only under a lease that covers it, and a lease's ranges only grow. So a position
// misses no change exactly if the present lease began at or before it.
package changefeed

import (
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/statemachine"
)

const (
	// maxLeaseRanges bounds a lease. Beyond it, the two closest ranges are joined.
	maxLeaseRanges = 16
	// A lease is renewed once in each renewalDivisor-th of the retention period.
	renewalDivisor = 8
)

// ListRanges returns the ranges of lease, which may be nil, within a shard's range.
func ListRanges(lease *statepb.WatchLease, within keys.Range) (ranges keys.RangeSet) {
	for _, leased := range lease.GetRanges() {
		if part := within.Intersect(keys.Range{Start: leased.Start, End: leased.End}); !part.IsEmpty() {
			ranges = append(ranges, part)
		}
	}
	return ranges
}

// AddRange returns at most maxLeaseRanges ranges that cover ranges and added.
func AddRange(ranges keys.RangeSet, added keys.Range) keys.RangeSet {
	if ranges = ranges.Add(added); len(ranges) <= maxLeaseRanges {
		return ranges
	}
	// The gap whose bounds share the longest prefix probably holds the fewest rows.
	closest, longestPrefix := 0, 0
	for position := range len(ranges) - 1 {
		end, next, length := ranges[position].End, ranges[position+1].Start, 0
		for length < min(len(end), len(next)) && end[length] == next[length] {
			length++
		}
		if length > longestPrefix {
			closest, longestPrefix = position, length
		}
	}
	return ranges.Add(ranges[closest].Extend(ranges[closest+1]))
}

// PlanLease returns the command that makes current, which may be nil, cover requested
// and last for retention from now. It returns nil if no command is needed.
func PlanLease(current *statepb.WatchLease, shard keys.Range, requested keys.RangeSet, now ids.Timestamp, retention time.Duration) *statepb.WatchLease {
	ranges := ListRanges(current, shard)
	isSufficient := ids.Timestamp(current.GetExpiresAtMicros()) >= now.Add(retention)
	for _, added := range requested {
		if len(ranges.ListGaps(added)) > 0 {
			ranges, isSufficient = AddRange(ranges, added), false
		}
	}
	if isSufficient || len(ranges) == 0 {
		return nil
	}
	return &statepb.WatchLease{Ranges: encodeRanges(ranges), ExpiresAtMicros: int64(now.Add(retention + retention/renewalDivisor))}
}

// MergeLeases returns the lease of a merge's child, whose log begins after index, or nil.
func MergeLeases(index ids.Index, parents ...*statemachine.Applied) *statepb.WatchLease {
	var ranges keys.RangeSet
	var expiry int64
	for _, parent := range parents {
		for _, leased := range ListRanges(parent.WatchLease, parent.Shard.Range()) {
			ranges, expiry = AddRange(ranges, leased), max(expiry, parent.WatchLease.ExpiresAtMicros)
		}
	}
	if len(ranges) == 0 {
		return nil
	}
	return &statepb.WatchLease{Ranges: encodeRanges(ranges), SinceIndex: uint64(index), ExpiresAtMicros: expiry}
}

func encodeRanges(ranges keys.RangeSet) (encoded []*statepb.WatchLease_Range) {
	for _, r := range ranges {
		encoded = append(encoded, &statepb.WatchLease_Range{Start: r.Start, End: r.End})
	}
	return encoded
}
