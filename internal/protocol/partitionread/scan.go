package partitionread

import (
	"context"
	"errors"
	"fmt"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

// maxJoinedPageCount pages hold about 64 MiB of keys and values, or 320,000 records.
const maxJoinedPageCount = 32

// Position is where a scan continues. Start is empty after the last page, and Cursor if the next page is a new read.
type Position struct{ Start, Cursor string }

// NewLostResponse rejects a read that continues a lost snapshot of key's partition.
func NewLostResponse(key []byte) *pb.Response {
	return &pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: &pb.Failure{
		Reason: pb.Failure_REASON_INVALID, SnapshotLost: true,
		Message: fmt.Sprintf("the snapshot of partition %.100q was lost to a change of leader, a split or the node's limits; "+
			"discard the partition's records and read it again from its start", keys.Partition(key)),
	}}
}

// JoinPages reads the page at start and, while it gets a cursor, the next ones too. So the snapshot
// of a partition of up to maxJoinedPageCount pages does not wait for a slow consumer, and its loss is no error.
// It reads at most limit records, unless limit is zero.
func JoinPages[Record any](
	start Position, limit int, readPage func(_ Position, pageLimit int) (_ []Record, next Position, _ error),
) (joined []Record, next Position, _ error) {
	next = start
	for pageCount, restartCount := 0, 0; ; {
		records, position, err := readPage(next, min(max(limit-len(joined), 0), pb.MaxScanLimit))
		switch {
		case errors.Is(err, ErrSnapshotLost) && start.Cursor == "" && restartCount < maxRestartCount:
			joined, next, pageCount, restartCount = nil, start, 0, restartCount+1
			continue
		case err != nil:
			return nil, Position{}, err
		case pageCount == 0:
			joined = records
		default:
			joined = append(joined, records...)
		}
		next, pageCount = position, pageCount+1
		if next.Cursor == "" || pageCount == maxJoinedPageCount || limit > 0 && len(joined) >= limit {
			return joined, next, nil
		}
	}
}

type failAtStuckLockKey struct{}

// WithFailAtStuckLock makes the Go client set ScanRequest.fail_at_stuck_lock, and retry no rejection that names a locked partition.
func WithFailAtStuckLock(ctx context.Context) context.Context {
	return context.WithValue(ctx, failAtStuckLockKey{}, true)
}

// FailsAtStuckLock reports whether ctx derives from WithFailAtStuckLock.
func FailsAtStuckLock(ctx context.Context) bool { return ctx.Value(failAtStuckLockKey{}) != nil }
