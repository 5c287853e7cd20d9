package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// Result describes an applied write.
type Result struct {
	// Version is the new version of every record written, or 0 if there is none.
	Version uint64
	// Counters holds the new value of each increment, in order.
	Counters []int64
	// Records holds the record of each OpGet, in order, with Version 0 if it is absent.
	Records []Record
	// Replayed says that an earlier attempt with the same idempotency key applied
	// the write. Nothing ran now, and the records may have changed or expired since.
	Replayed bool
}

// Put sets the key's value and returns its new version. The record does not
// expire unless WithTTL is given.
func (c *Client) Put(ctx context.Context, key string, value []byte, options ...Option) (version uint64, err error) {
	result, err := c.Txn(ctx, []Op{OpPut(key, value, options...)})
	return result.Version, err
}

// Delete removes the key. Without a condition, an absent key is no error.
func (c *Client) Delete(ctx context.Context, key string, options ...Option) error {
	_, err := c.Txn(ctx, []Op{OpDelete(key, options...)})
	return err
}

// Increment adds delta to the key's decimal value, where an absent key counts
// as 0, and returns the sum. A sum outside WithMin and WithMax, or a value that
// is no 64-bit integer, is a conflict.
func (c *Client) Increment(ctx context.Context, key string, delta int64, options ...Option) (int64, error) {
	result, err := c.Txn(ctx, []Op{OpIncrement(key, delta, options...)})
	if err != nil {
		return 0, err
	}
	return result.Counters[0], nil
}

// SetTTL makes the record expire ttl from now, or never if ttl is zero, and
// returns its new version. An absent key is a conflict.
func (c *Client) SetTTL(ctx context.Context, key string, ttl time.Duration, options ...Option) (version uint64, err error) {
	result, err := c.Txn(ctx, []Op{OpSetTTL(key, ttl, options...)})
	return result.Version, err
}

// Txn tests the conditions of all ops, then applies all their mutations in
// order, or none. It takes up to 128 conditions and mutations, with any keys. It is
// fastest if they share a partition: the prefix through the first '#'. The only
// option that applies to the whole transaction is WithIdempotencyKey.
func (c *Client) Txn(ctx context.Context, ops []Op, options ...Option) (Result, error) {
	builder := txnBuilder{txn: &pb.TxnRequest{}}
	builder.applyOptions(options)
	for _, op := range ops {
		builder.addOp(op)
	}
	if builder.err != nil {
		return Result{}, newInvalidError(builder.err)
	}
	response, err := c.execute(ctx, &pb.Request{Txn: builder.txn})
	if response.Outcome == pb.Outcome_OUTCOME_UNKNOWN && builder.txn.IsReadOnly() {
		return Result{}, convertOutcome(ctx, &pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: response.Failure})
	}
	result := Result{Version: response.Version, Counters: response.Counters, Replayed: response.Replayed}
	for _, record := range response.Records {
		result.Records = append(result.Records, convertRecord(record))
	}
	return result, err
}

// Op is one key's part of a transaction: a mutation, conditions, or both.
type Op struct {
	kind    pb.Mutation_Kind
	key     string
	value   []byte
	delta   int64
	ttl     time.Duration
	options []Option
}

// OpPut is the transactional form of Client.Put.
func OpPut(key string, value []byte, options ...Option) Op {
	return Op{kind: pb.Mutation_KIND_PUT, key: key, value: value, options: options}
}

// OpDelete is the transactional form of Client.Delete.
func OpDelete(key string, options ...Option) Op {
	return Op{kind: pb.Mutation_KIND_DELETE, key: key, options: options}
}

// OpIncrement is the transactional form of Client.Increment.
//
// Give a hot counter a bound, with WithMin or WithMax. A transaction across partitions then
// takes no lock on it, so it serves thousands a second. That holds for one partition of each transaction.
func OpIncrement(key string, delta int64, options ...Option) Op {
	return Op{kind: pb.Mutation_KIND_INCREMENT, key: key, delta: delta, options: options}
}

// OpSetTTL is the transactional form of Client.SetTTL.
func OpSetTTL(key string, ttl time.Duration, options ...Option) Op {
	return Op{kind: pb.Mutation_KIND_SET_TTL, key: key, ttl: ttl, options: options}
}

// OpGet adds the key's record, as the earlier ops have left it, to Result.Records.
// The keys and values that one transaction returns may take about 1 MiB.
func OpGet(key string, conditions ...Option) Op {
	return Op{kind: pb.Mutation_KIND_GET, key: key, options: conditions}
}

// OpCheck tests conditions on a key that the transaction does not write.
func OpCheck(key string, conditions ...Option) Op { return Op{key: key, options: conditions} }

// Option adds a condition or a setting to a write. One that does not fit its
// write, such as WithMin on a Put, gets the write rejected as invalid.
type Option func(*txnBuilder) error

// IfAbsent requires that the key has no record.
func IfAbsent() Option { return newCondition(pb.Condition_KIND_ABSENT, 0, nil) }

// IfPresent requires that the key has a record.
func IfPresent() Option { return newCondition(pb.Condition_KIND_PRESENT, 0, nil) }

// IfVersion requires that the key's record has this version; 0 means absent.
func IfVersion(version uint64) Option {
	if version == 0 {
		return IfAbsent()
	}
	return newCondition(pb.Condition_KIND_VERSION_EQUALS, version, nil)
}

// IfValue requires that the key's record has this value.
func IfValue(value []byte) Option { return newCondition(pb.Condition_KIND_VALUE_EQUALS, 0, value) }

func newCondition(kind pb.Condition_Kind, version uint64, value []byte) Option {
	return func(b *txnBuilder) error {
		if b.mutation == nil {
			return errors.New("a condition needs a key: pass it to an Op, not to Txn or DeleteRange")
		}
		b.txn.Conditions = append(b.txn.Conditions, &pb.Condition{
			Kind: kind, Key: b.mutation.Key, Version: version, Value: value,
		})
		return nil
	}
}

// WithTTL makes a put or incremented record expire after ttl, which must be positive.
func WithTTL(ttl time.Duration) Option {
	return func(b *txnBuilder) error {
		if kind := b.mutation.GetKind(); kind != pb.Mutation_KIND_PUT && kind != pb.Mutation_KIND_INCREMENT {
			return errors.New("a TTL applies only to a put or an increment")
		}
		if ttl <= 0 {
			return fmt.Errorf("TTL is %v; it must be positive", ttl)
		}
		if b.mutation.TtlMs != 0 {
			return errors.New("a write takes one TTL")
		}
		b.mutation.TtlMs = convertTTL(ttl)
		return nil
	}
}

// WithMin is the lowest sum that an increment may produce.
func WithMin(bound int64) Option {
	return newBound(bound, func(m *pb.Mutation) **int64 { return &m.Min })
}

// WithMax is the highest sum that an increment may produce.
func WithMax(bound int64) Option {
	return newBound(bound, func(m *pb.Mutation) **int64 { return &m.Max })
}

func newBound(bound int64, getField func(*pb.Mutation) **int64) Option {
	return func(b *txnBuilder) error {
		if b.mutation.GetKind() != pb.Mutation_KIND_INCREMENT {
			return errors.New("min and max apply only to an increment")
		}
		field := getField(b.mutation)
		if *field != nil {
			return errors.New("an increment takes one min and one max")
		}
		*field = &bound
		return nil
	}
}

// WithIdempotencyKey extends exactly-once across client restarts. For 10
// minutes, the same write with the same key, from any client, returns the first
// result, even a conflict, and does not run again. Result.Replayed and
// ConflictError.Replayed mark that; give a new decision a new key.
func WithIdempotencyKey(key string) Option {
	return func(b *txnBuilder) error {
		if key == "" || b.txn.IdempotencyKey != nil {
			return errors.New("a write takes one idempotency key, which must not be empty")
		}
		b.txn.IdempotencyKey = []byte(key)
		return nil
	}
}

// txnBuilder turns ops and options into a request.
type txnBuilder struct {
	txn         *pb.TxnRequest
	mutation    *pb.Mutation           // of the op being added; of unspecified kind for OpCheck
	deleteRange *pb.DeleteRangeRequest // nil for a transaction
	err         error
}

func (b *txnBuilder) addOp(op Op) {
	b.mutation = &pb.Mutation{Kind: op.kind, Key: []byte(op.key), Value: op.value, Delta: op.delta, TtlMs: convertTTL(op.ttl)}
	conditionCount := len(b.txn.Conditions)
	b.applyOptions(op.options)
	switch {
	case op.ttl < 0:
		b.err = fmt.Errorf("TTL is %v; it must not be negative", op.ttl)
	case op.kind != pb.Mutation_KIND_UNSPECIFIED:
		b.txn.Mutations = append(b.txn.Mutations, b.mutation)
	case len(b.txn.Conditions) == conditionCount:
		b.err = fmt.Errorf("check of key %.100q has no condition", op.key)
	}
}

func (b *txnBuilder) applyOptions(options []Option) {
	for _, option := range options {
		if err := option(b); err != nil {
			b.err = err
		}
	}
}

// convertTTL rounds up to milliseconds, because a record must not expire early.
func convertTTL(ttl time.Duration) uint64 {
	return (uint64(ttl) + uint64(time.Millisecond) - 1) / uint64(time.Millisecond)
}
