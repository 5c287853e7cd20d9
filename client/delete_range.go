package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// DeleteRange removes the records in [start, end), in a time that does not depend on their number.
// For a prefix, end is PrefixEnd(prefix). It takes WithIdempotencyKey and AllowUnbounded.
// Unless ctx has a deadline, each part has its own Config.Timeout, because a repeat visits all parts again.
//
// The shards delete their parts in key order, each atomically. After an UnknownError, a first part of the
// range may be gone. A repeat with the same idempotency key deletes only the rest, and so no record that
// was written after its part was deleted, if an attempt has reached that part in the last 10 minutes.
// The Result has only Replayed, if earlier calls had left no rest.
func (c *Client) DeleteRange(ctx context.Context, start, end string, options ...Option) (Result, error) {
	request := &pb.DeleteRangeRequest{Start: []byte(start), End: []byte(end)}
	builder := txnBuilder{txn: &pb.TxnRequest{}, deleteRange: request}
	if builder.applyOptions(options); builder.err != nil {
		return Result{}, newInvalidError(builder.err)
	}
	request.IdempotencyKey = []byte(cmp.Or(string(builder.txn.IdempotencyKey), rand.Text()))
	request.IsNewKey = len(builder.txn.IdempotencyKey) == 0
	var settledAt time.Time
	response, _ := request.ExecuteParts(func(part *pb.Request) (*pb.Response, error) {
		response, err := c.execute(ctx, part)
		if unknown, ok := errors.AsType[*UnknownError](err); ok {
			settledAt = unknown.SettledAt
		} else {
			settledAt = time.Now()
		}
		return response, nil
	})
	err := convertOutcome(ctx, response)
	if unknown, ok := errors.AsType[*UnknownError](err); ok {
		unknown.SettledAt, unknown.IdempotencyKey = settledAt, string(request.IdempotencyKey)
	}
	return Result{Replayed: response.Replayed}, err
}

// AllowUnbounded lets DeleteRange take an empty end, which means no upper bound.
func AllowUnbounded() Option {
	return func(b *txnBuilder) error {
		if b.deleteRange == nil {
			return errors.New("AllowUnbounded applies only to DeleteRange")
		}
		b.deleteRange.AllowUnbounded = true
		return nil
	}
}
