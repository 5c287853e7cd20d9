package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/finchline/splitkv/client"
)

const (
	// A hold's value is its number of tickets. All three are in one partition, so one transaction can change them.
	holdPrefix, counterKey, cursorKey = "floor#hold/", "floor#available", "floor#cursor"
	// clockTolerance is the error of a correct clock. No hold expires that soon after its write.
	clockTolerance = 100 * time.Millisecond
)

var errNeedsRecount = errors.New("the counter no longer follows from the holds' expiries")

// checkpoint is the value of cursorKey.
type checkpoint struct {
	cursor string
	// The counter already includes the holds that expired by recountMicros, which a new watch may report too.
	recountMicros int64
}

func (c checkpoint) encode() []byte { return fmt.Appendf(nil, "%s %d", c.cursor, c.recountMicros) }

func getUpperTimeBound(store *client.Client) time.Time {
	return store.GetClusterTime().Add(clockTolerance)
}

func getTicketCount(hold client.Record) int64 {
	count, _ := strconv.ParseInt(string(hold.Value), 10, 64) // Any other value counts as zero.
	return count
}

// getIfUnchanged returns the record of key, which may be absent, and the condition that it is still that.
func getIfUnchanged(ctx context.Context, store *client.Client, key string) (client.Record, client.Option, error) {
	record, err := store.Get(ctx, key)
	if errors.Is(err, client.ErrNotFound) {
		return record, client.IfAbsent(), nil
	}
	return record, client.IfVersion(record.Version), err
}

// getPresentCursor starts a watch. Each hold that a later scan finds expires after its cursor.
func getPresentCursor(ctx context.Context, store *client.Client) (cursor string, err error) {
	for changes, err := range store.Watch(ctx, holdPrefix, client.PrefixEnd(holdPrefix), client.WatchOptions{}) {
		if err != nil || changes.Established {
			return changes.Cursor, err
		}
	}
	return "", ctx.Err()
}

// recount sets the counter to unsoldCount less the tickets that are held. A new hold meanwhile makes it end with a conflict.
func recount(ctx context.Context, store *client.Client, unsoldCount int64) error {
	cursor, err := getPresentCursor(ctx, store)
	if err != nil {
		return err
	}
	_, isUnchanged, err := getIfUnchanged(ctx, store, counterKey)
	if err != nil {
		return err
	}
	var holds []client.Record
	for hold, err := range store.Scan(ctx, holdPrefix, client.PrefixEnd(holdPrefix)) {
		if err != nil {
			return err
		}
		holds = append(holds, hold)
	}
	saved := checkpoint{cursor, getUpperTimeBound(store).UnixMicro()}
	for _, hold := range holds {
		if hold.ExpiresAt.IsZero() || hold.ExpiresAt.UnixMicro() > saved.recountMicros {
			unsoldCount -= getTicketCount(hold)
		}
	}
	_, err = store.Txn(ctx, []client.Op{client.OpPut(counterKey, strconv.AppendInt(nil, unsoldCount, 10), isUnchanged), client.OpPut(cursorKey, saved.encode())})
	return err
}

// returnExpiredHolds stores the watch's cursor in the transaction that returns the tickets. After a crash,
// or beside a second copy of this program, each expiry therefore still counts once.
// Without a stored cursor, it takes the counter to be right at present.
func returnExpiredHolds(ctx context.Context, store *client.Client) error {
	stored, isUnchanged, err := getIfUnchanged(ctx, store, cursorKey)
	if err != nil {
		return err
	}
	var saved checkpoint
	var ticketCount int64
	resumeTime := getUpperTimeBound(store)
	if _, _ = fmt.Sscan(string(stored.Value), &saved.cursor, &saved.recountMicros); saved.cursor == "" {
		saved.recountMicros, resumeTime = resumeTime.UnixMicro(), time.Time{}
	}
	for changes, err := range store.Watch(ctx, holdPrefix, client.PrefixEnd(holdPrefix), client.WatchOptions{Cursor: saved.cursor}) {
		if rejected := new(client.RejectedError); errors.As(err, &rejected) && rejected.Reason == client.ReasonInvalid {
			return fmt.Errorf("%w: %w", errNeedsRecount, err)
		} else if err != nil {
			return err
		}
		for _, event := range changes.Events {
			if event.Kind == client.EventDeleteRange {
				return fmt.Errorf("%w: they were deleted or restored", errNeedsRecount)
			} else if event.Kind == client.EventExpire && event.ExpiresAt.UnixMicro() > saved.recountMicros {
				ticketCount += getTicketCount(event.Record)
			}
		}
		// A restore brings back an old cursor, and its range delete comes only after the expiries that it has undone.
		if changes.CompleteBefore.Before(resumeTime) {
			continue
		}
		saved.cursor = changes.Cursor
		result, err := store.Txn(ctx, []client.Op{client.OpPut(cursorKey, saved.encode(), isUnchanged), client.OpIncrement(counterKey, ticketCount)})
		if err != nil {
			return err
		}
		isUnchanged, ticketCount = client.IfVersion(result.Version), 0
	}
	return nil
}
