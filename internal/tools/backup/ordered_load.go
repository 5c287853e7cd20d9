package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
)

// An absent key does not tell whether its load never applied, or a client has deleted it since.
// The shard's version counter does: a load raises it above the Version of each record that it
// handles, atomically, and it never falls. So a counter at or below a record's Version proves
// that the record was not written. Only with that proof, or a rejection, is a record sent again.
//
// A restore keeps the proof available by sending each shard one request at a time, with
// Versions that ascend in steps larger than the count of other writes expected meanwhile.

const (
	// maxLoadTimeout suits large requests, which can queue behind a disk.
	maxLoadTimeout = time.Minute
	// cancelGracePeriod lets a load in flight return its results after an interruption.
	cancelGracePeriod = 3 * time.Second
)

// waitUntil is replaced in tests.
var waitUntil = func(ctx context.Context, instant time.Time) error {
	select {
	case <-time.After(time.Until(instant)):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// waitForEarlierLoads returns once no load that began before the call, with loadTimeout, can apply.
func waitForEarlierLoads(ctx context.Context, loadTimeout time.Duration) error {
	return waitUntil(ctx, time.Now().Add(loadTimeout+client.SettleDelay))
}

// withCancelGracePeriod returns a context that ends cancelGracePeriod after ctx.
func withCancelGracePeriod(ctx context.Context) (context.Context, context.CancelFunc) {
	graceContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() { time.AfterFunc(cancelGracePeriod, cancel) })
	return graceContext, func() {
		stop()
		cancel()
	}
}

// repeatUnderLease calls send until it succeeds, while its failures are due to overload or to the
// timeout. After an unknown outcome has settled, it calls resolve first.
func repeatUnderLease(ctx context.Context, lease *restoreMarker, send, resolve func(context.Context) error) error {
	graceContext, cancel := withCancelGracePeriod(ctx)
	defer cancel()
	return adminclient.Poll(ctx, func() (bool, error) {
		if err := ctx.Err(); err != nil {
			return true, err
		}
		// The deadline is fixed before the check, so it also holds if the process is suspended after the check.
		timeout := lease.getLoadTimeout()
		attemptContext, cancel := context.WithTimeout(graceContext, timeout)
		defer cancel()
		err := lease.checkOwnership(attemptContext)
		if err == nil {
			err = send(attemptContext)
		}
		unknown, isUnknown := errors.AsType[*client.UnknownError](err)
		isTimeoutShort := timeout < maxLoadTimeout
		isRepeatable := isUnknown || isRejected(err, client.ReasonOverloaded) ||
			isTimeoutShort && isRejected(err, client.ReasonUnavailable, client.ReasonDeadlinePassed)
		if !isRepeatable || ctx.Err() != nil {
			return true, err
		}
		if isUnknown && (waitUntil(ctx, unknown.SettledAt) != nil || resolve(ctx) != nil) {
			return true, err
		}
		if isTimeoutShort {
			return false, lease.extendLoadTimeout(ctx)
		}
		return false, nil
	})
}

// loadAtMostOnce is client.LoadEach of absent keys, repeated for the records that are proved unwritten. After a nil
// error, no result is a rejection, and an unknown one is settled. The results also hold after an error.
func loadAtMostOnce(ctx context.Context, store Store, lease *restoreMarker, records []client.Record) ([]client.LoadResult, error) {
	results := slices.Repeat([]client.LoadResult{{Outcome: pb.Outcome_OUTCOME_REJECTED}}, len(records))
	if len(records) == 0 {
		return results, nil
	}
	listIndexes := func(outcome pb.Outcome) (indexes []int) {
		for index, result := range results {
			if result.Outcome == outcome {
				indexes = append(indexes, index)
			}
		}
		return indexes
	}
	err := repeatUnderLease(ctx, lease, func(ctx context.Context) error {
		indexes := listIndexes(pb.Outcome_OUTCOME_REJECTED)
		sentResults, err := store.LoadEach(ctx, selectElements(records, indexes), make([]uint64, len(indexes)))
		for position, result := range sentResults {
			results[indexes[position]] = result
		}
		return err
	}, func(ctx context.Context) error {
		indexes := listIndexes(pb.Outcome_OUTCOME_UNKNOWN)
		isUnwritten, err := proveUnwritten(ctx, store, selectElements(records, indexes))
		for position := range isUnwritten {
			if isUnwritten[position] {
				results[indexes[position]].Outcome = pb.Outcome_OUTCOME_REJECTED
			}
		}
		return err
	})
	if isRejected(err, client.ReasonInvalid) {
		err = fmt.Errorf("%w; %w", err, ErrPartlyWritten)
	}
	return results, err
}

// proveUnwritten reports, for each of records, whether its shard's counter is still at or below its Version.
func proveUnwritten(ctx context.Context, store Store, records []client.Record) ([]bool, error) {
	probes := make([]client.Record, len(records))
	for index, record := range records {
		probes[index].Key = record.Key
	}
	// No key has this expected version, so the load only takes each shard's next version.
	expectedVersions := slices.Repeat([]uint64{math.MaxUint64}, len(records))
	var results []client.LoadResult
	if err := repeatWhileOverloaded(ctx, func() (err error) {
		results, err = store.LoadEach(ctx, probes, expectedVersions)
		return err
	}); err != nil {
		return nil, err
	}
	isUnwritten := make([]bool, len(records))
	for index, result := range results {
		isUnwritten[index] = result.Version <= records[index].Version
	}
	return isUnwritten, nil
}

// selectElements returns nil if values is nil.
func selectElements[T any](values []T, indexes []int) []T {
	if values == nil {
		return nil
	}
	selected := make([]T, len(indexes))
	for position, index := range indexes {
		selected[position] = values[index]
	}
	return selected
}
