package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
)

// ErrNotEmpty means that a restore found records in its target.
var ErrNotEmpty = errors.New("the cluster is not empty")

// CheckEmpty returns ErrNotEmpty if store holds a record.
func CheckEmpty(ctx context.Context, store Store) error {
	for start := ""; ; {
		page, err := scanPage(ctx, store, start, "", 1)
		if err != nil {
			return err
		}
		if len(page.Records) > 0 {
			return fmt.Errorf("%w: it holds key %.100q", ErrNotEmpty, page.Records[0].Key)
		}
		if start = page.NextStart; start == "" {
			return nil
		}
	}
}

// Restore writes the backup into store, which must be empty,
// and may be sharded in any way. Records and idempotency results keep their
// expiry times. Versions start a new epoch; see drawEpochStart.
func (b *Verified) Restore(ctx context.Context, store Store, progress *Progress) error {
	if err := CheckEmpty(ctx, store); err != nil {
		return err
	}
	epochStart := b.drawEpochStart()
	if err := raiseVersions(ctx, store, epochStart); err != nil {
		return err
	}
	if err := loadRecords(ctx, store, []client.Record{{Key: b.getMarkerKey()}}); err != nil {
		return err
	}
	return b.restoreBlocks(ctx, store, progress, func(ctx context.Context, next block) error {
		return next.restore(ctx, store, epochStart)
	})
}

// getMarkerKey returns the key that exists while a restore of this backup is unfinished.
func (b *Verified) getMarkerKey() string { return "\x00unfinished-restore/" + b.Manifest.SHA256 }

// restoreBlocks calls restore for each block, and then deletes the marker.
func (b *Verified) restoreBlocks(
	ctx context.Context, store Store, progress *Progress, restore func(context.Context, block) error,
) error {
	if err := b.visitBlocks(ctx, progress, restore); err != nil {
		return err
	}
	return loadRecords(ctx, store, []client.Record{{Key: b.getMarkerKey(), ExpiresAt: pastExpiry}})
}

// drawEpochStart returns the version above which a restored cluster continues.
// Clients may hold versions that no backup knows: those assigned after it, and
// after any other restore of it. A shard takes a year at its peak rate to assign
// minRestoreOffset versions. An import can raise its counter at once, but cannot
// aim at a random start.
func (b *Verified) drawEpochStart() uint64 {
	var lastVersion uint64
	for _, piece := range b.Manifest.Pieces {
		lastVersion = max(lastVersion, uint64(piece.LastVersion))
	}
	return drawEpochOffset(minRestoreOffset).raiseVersion(lastVersion, time.Now())
}

// getExpiry limits the expiry, because a backup of format version 1 may hold a later one than a load accepts.
func getExpiry(record *pb.Record) time.Time {
	if record.ExpiresAtMicros == 0 {
		return time.Time{}
	}
	return time.UnixMicro(min(record.ExpiresAtMicros, pb.MaxExpiryMicros))
}

func convertRecords(records []*pb.Record, version uint64) []client.Record {
	converted := make([]client.Record, len(records))
	for index, record := range records {
		converted[index] = client.Record{Key: string(record.Key), Value: record.Value, Version: version, ExpiresAt: getExpiry(record)}
	}
	return converted
}

func (b block) restore(ctx context.Context, store Store, epochStart uint64) error {
	if len(b.records) == 0 {
		return loadIdempotencyResults(ctx, store, b.results)
	}
	converted := convertRecords(b.records, epochStart)
	conflictingKeys, err := loadRecordsIf(ctx, store, converted, nil)
	if err != nil {
		return err
	}
	// A load that was repeated meets its own records.
	return visitRecords(ctx, store, conflictingKeys, func(current client.Record) error {
		index, _ := slices.BinarySearchFunc(converted, current, func(a, b client.Record) int { return cmp.Compare(a.Key, b.Key) })
		if expected := converted[index]; current.Version == 0 && !expected.ExpiresAt.IsZero() ||
			current.Version != 0 && hashRecord(current) == hashRecord(expected) {
			return nil
		}
		return fmt.Errorf("%w: another client wrote key %.100q during the restore", ErrNotEmpty, current.Key)
	})
}

func loadIdempotencyResults(ctx context.Context, store Store, results []*pb.IdempotencyResult) error {
	loadPrefix := func() error {
		responses := make(chan *pb.Response, 1)
		request := &pb.Request{Load: &pb.LoadRequest{IdempotencyResults: results}}
		store.Submit(request, time.Minute, func(response *pb.Response) { responses <- response })
		select {
		case <-ctx.Done():
			return ctx.Err()
		case response := <-responses:
			if response.Outcome == pb.Outcome_OUTCOME_UNKNOWN {
				return &client.UnknownError{Message: response.Failure.GetMessage()}
			} else if response.LoadedCount == 0 {
				return &client.RejectedError{Reason: response.Failure.GetReason(), Message: response.Failure.GetMessage()}
			}
			results = results[response.LoadedCount:]
			return nil
		}
	}
	for len(results) > 0 {
		if err := repeatWhileOverloaded(ctx, loadPrefix); err != nil {
			return fmt.Errorf("restore idempotency keys, which nodes of cluster version 1 refuse: %w", err)
		}
	}
	return nil
}
