package shardrecovery

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/shardrecovery/recoverypb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// A survey and the report must each fit one message, or the damage that they describe would block the recovery.
// So each has these budgets. Ranges that exceed theirs become wider, and transactions lose their values, and are then counted.
const (
	maxTxnBytes   = 8 << 20
	maxRangeBytes = 4 << 20
	// rangeOverheadBytes covers the tags and lengths of one range.
	rangeOverheadBytes = 12
)

func getStartTime(change *statepb.TxnChange) int64 {
	return int64(cmp.Or(change.Intent.GetAttempt(), change.Decision.GetAttempt()).StartTime())
}

func sumValueBytes(change *statepb.TxnChange) (byteCount int) {
	for _, lock := range change.Intent.GetLocks() {
		byteCount += len(lock.Value)
	}
	return byteCount
}

// findTxnLimits returns the limits that fit the oldest of changes into maxTxnBytes. It sorts changes.
func findTxnLimits(changes []*statepb.TxnChange) *recoverypb.TxnLimits {
	slices.SortFunc(changes, func(a, b *statepb.TxnChange) int { return cmp.Compare(getStartTime(a), getStartTime(b)) })
	limits, freeBytes := &recoverypb.TxnLimits{ValuesBeforeMicros: math.MaxInt64, ChangesBeforeMicros: math.MaxInt64}, maxTxnBytes
	for _, change := range changes {
		if freeBytes -= change.SizeVT() - sumValueBytes(change); freeBytes < 0 {
			limits.ChangesBeforeMicros = getStartTime(change)
			break
		}
	}
	for _, change := range changes {
		if freeBytes -= sumValueBytes(change); freeBytes < 0 {
			limits.ValuesBeforeMicros = getStartTime(change)
			break
		}
	}
	return limits
}

// LimitTxnChanges reduces the TxnChanges of one survey's replicas to their budget. It changes no intent, because tables share those.
func LimitTxnChanges(replicas []*recoverypb.ReplicaState) {
	var all []*statepb.TxnChange
	for _, replica := range replicas {
		all = append(all, replica.TxnChanges...)
	}
	limits := findTxnLimits(all)
	for _, replica := range replicas {
		var kept []*statepb.TxnChange
		for _, change := range replica.TxnChanges {
			switch start := getStartTime(change); {
			case start >= limits.ChangesBeforeMicros:
				replica.TxnLimits = limits
				replica.OmittedChangeCount++
				continue
			case start >= limits.ValuesBeforeMicros && sumValueBytes(change) > 0:
				replica.TxnLimits, change = limits, change.CloneVT()
				for _, lock := range change.Intent.Locks {
					lock.Value = nil
				}
			}
			kept = append(kept, change)
		}
		replica.TxnChanges = kept
		replica.UncommittedDecisions = slices.DeleteFunc(replica.UncommittedDecisions, func(attempt *pb.TxnAttempt) bool {
			return int64(attempt.StartTime()) >= limits.ChangesBeforeMicros
		})
	}
}

// coverRanges returns ascending, disjoint ranges that cover spans, which it sorts. It joins neighbors until they fit maxBytes, or one is left.
func coverRanges(spans []keys.Range, maxBytes int) []*pb.KeyRange {
	slices.SortFunc(spans, func(a, b keys.Range) int { return bytes.Compare(a.Start, b.Start) })
	var disjoint []keys.Range
	for _, span := range spans {
		if last := len(disjoint) - 1; last >= 0 && disjoint[last].Overlaps(span) {
			disjoint[last] = disjoint[last].Extend(span)
		} else {
			disjoint = append(disjoint, span)
		}
	}
	for groupSize := 1; ; groupSize *= 2 {
		var ranges []*pb.KeyRange
		byteCount := 0
		for group := range slices.Chunk(disjoint, groupSize) {
			joined := &pb.KeyRange{Start: group[0].Start, End: group[len(group)-1].End}
			ranges, byteCount = append(ranges, joined), byteCount+len(joined.Start)+len(joined.End)+rangeOverheadBytes
		}
		if byteCount <= maxBytes || len(ranges) <= 1 {
			return ranges
		}
	}
}

// limitLinks returns links, or one link that covers them all if they exceed maxBytes.
func limitLinks(links []*pb.TxnLink, maxBytes int) []*pb.TxnLink {
	byteCount := 0
	for _, link := range links {
		byteCount += link.SizeVT()
	}
	if byteCount <= maxBytes {
		return links
	}
	own, other, version := links[0].Range(), links[0].Others[0].Range(), uint64(0)
	for _, link := range links {
		own, version = own.Extend(link.Range()), max(version, link.Version)
		for _, next := range link.Others {
			other = other.Extend(next.Range())
		}
	}
	return []*pb.TxnLink{{Start: own.Start, End: own.End, Version: version, Others: []*pb.TxnLink{{Start: other.Start, End: other.End, Version: version}}}}
}
