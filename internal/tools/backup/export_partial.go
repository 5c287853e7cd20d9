package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/partitionread"
)

// lockedPageTimeout suffices for a node to report a lock as unresolvable.
const lockedPageTimeout = 3 * time.Second

// oldLockTimeoutMessage is all that a node of v0.5.0 says of a stuck lock.
const oldLockTimeoutMessage = "a key stayed locked by unfinished transactions"

// PartialStore is the source of one export. Its snapshot pages omit the shards that do
// not serve, and the partitions whose locks cannot be resolved without such a shard.
type PartialStore struct {
	LineStore
	// MissingRanges has what the pages have omitted so far.
	MissingRanges keys.RangeSet

	skipped keys.RangeSet
	notify  func(message string)
	// hasOldNode means that a node has rejected ScanRequest.fail_at_stuck_lock.
	hasOldNode bool
	// hasMetLock means that a scan has timed out at a lock whose partition its node did not name.
	hasMetLock bool
	// saveMissingRanges, if set, is called after each change of MissingRanges.
	saveMissingRanges func() error
}

// NewPartialStore probes the shards of span. notify receives a message for each gap.
func NewPartialStore(ctx context.Context, store LineStore, span keys.Range, notify func(message string)) (*PartialStore, error) {
	unserved, err := listUnservedRanges(ctx, store, keys.RangeSet{span})
	for _, part := range unserved {
		notify(fmt.Sprintf("keys %v are not served", part))
	}
	return &PartialStore{LineStore: store, skipped: keys.NewRangeSet(unserved), notify: notify}, err
}

// ScanSnapshotPage is not safe for concurrent use.
func (s *PartialStore) ScanSnapshotPage(ctx context.Context, start, end, cursor string, limit int) (client.Page, error) {
	span := keys.Range{Start: []byte(start), End: []byte(end)}
	index := slices.IndexFunc(s.skipped, span.Overlaps)
	if index >= 0 && bytes.Compare(s.skipped[index].Start, span.Start) <= 0 {
		return s.skipRange(s.skipped[index], span)
	} else if index >= 0 {
		end = string(s.skipped[index].Start)
	}
	page, err := s.scanUnlessLocked(ctx, start, end, cursor, limit)
	if partition := getLockedPartition(err); partition != "" && ctx.Err() == nil {
		if locked := keys.GetPartitionRange([]byte(partition)); locked.Overlaps(keys.Range{Start: span.Start, End: []byte(end)}) {
			s.notify(fmt.Sprintf("partition %.100q is locked by a transaction whose home shard does not answer", partition))
			s.skipped = s.skipped.Add(locked)
			return s.ScanSnapshotPage(ctx, start, string(span.End), cursor, limit)
		}
	}
	if err == nil && index >= 0 && page.NextStart == "" {
		page.NextStart = end
	}
	return page, err
}

// scanUnlessLocked waits for a lock for minOutageDuration, or less once an outage is known, because that may have left many.
func (s *PartialStore) scanUnlessLocked(ctx context.Context, start, end, cursor string, limit int) (client.Page, error) {
	timeout := minOutageDuration
	if len(s.skipped) > 0 {
		timeout = lockedPageTimeout
	}
	promptContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	failsAtStuckLock := (len(s.skipped) > 0 || s.hasMetLock) && cursor == "" && !s.hasOldNode
	if failsAtStuckLock {
		promptContext = partitionread.WithFailAtStuckLock(promptContext)
	}
	page, err := s.LineStore.ScanSnapshotPage(promptContext, start, end, cursor, limit)
	if failsAtStuckLock && isRejected(err, client.ReasonInvalid) {
		s.hasOldNode = true
		return s.scanUnlessLocked(ctx, start, end, cursor, limit)
	}
	if rejected, isRejection := errors.AsType[*client.RejectedError](err); isRejection && rejected.LockedPartition == "" && strings.HasSuffix(rejected.Message, oldLockTimeoutMessage) {
		if s.hasMetLock = true; s.hasOldNode {
			// A page ends before a locked partition, so a scan waits only for the one in which it starts.
			rejected.LockedPartition = string(keys.Partition([]byte(start)))
		}
		return page, err
	}
	if getLockedPartition(err) == "" && errors.Is(err, context.DeadlineExceeded) {
		return s.LineStore.ScanSnapshotPage(ctx, start, end, cursor, limit)
	}
	return page, err
}

func (s *PartialStore) skipRange(skipped, span keys.Range) (page client.Page, _ error) {
	if len(skipped.End) > 0 && span.Contains(skipped.End) {
		page.NextStart = string(skipped.End)
	}
	if s.MissingRanges = s.MissingRanges.Add(skipped.Intersect(span)); s.saveMissingRanges != nil {
		return page, s.saveMissingRanges()
	}
	return page, nil
}
