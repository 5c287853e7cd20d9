package splitkvv1

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/finchline/splitkv/internal/base/keys"
)

// Limits on one request.
const (
	MaxKeyBytes            = 4 << 10
	MaxValueBytes          = 1 << 20
	MaxTxnOperations       = 128
	MaxIdempotencyKeyBytes = 256
	MaxBatchGetKeys        = 10_000
	MaxScanLimit           = 10_000
	DefaultScanLimit       = 1000
	// MaxRequestBytes bounds the sum of a request's keys and values.
	MaxRequestBytes = 4 << 20
	MaxTTL          = 100 * 365 * 24 * time.Hour
	// MaxWriteDeadline bounds how long a shard keeps a result for retries.
	MaxWriteDeadline = 2 * time.Minute
	// IdempotencyWindow is how long an idempotency key keeps its result.
	IdempotencyWindow = 10 * time.Minute
	// MaxLoadedVersion leaves room for a shard's version counter to grow.
	MaxLoadedVersion = 1 << 62
)

// Validate returns the first rule or limit that the request breaks. The answer
// does not depend on how keys are sharded.
func (r *Request) Validate() error {
	if id := r.WriteID(); id != nil && (id.ClientHigh|id.ClientLow == 0 || id.Sequence == 0 || id.Watermark > id.Sequence) {
		return errors.New("write_id needs a non-zero client, and a sequence of at least 1 and at least the watermark")
	}
	switch {
	case r.Txn != nil && r.Get == nil && r.Scan == nil && r.Load == nil:
		return r.Txn.validate()
	case r.Get != nil && r.Txn == nil && r.Scan == nil && r.Load == nil:
		return r.Get.validate()
	case r.Scan != nil && r.Txn == nil && r.Get == nil && r.Load == nil:
		return r.Scan.validate()
	case r.Load != nil && r.Txn == nil && r.Get == nil && r.Scan == nil:
		return r.Load.validate()
	default:
		return errors.New("request must set exactly one of txn, get, scan and load")
	}
}

func (r *TxnRequest) validate() error {
	if len(r.Mutations) == 0 {
		return errors.New("transaction has no mutation")
	}
	if count := len(r.Conditions) + len(r.Mutations); count > MaxTxnOperations {
		return fmt.Errorf("transaction has %d conditions and mutations; the limit is %d", count, MaxTxnOperations)
	}
	if len(r.IdempotencyKey) > MaxIdempotencyKeyBytes {
		return fmt.Errorf("idempotency key is %d bytes; the limit is %d", len(r.IdempotencyKey), MaxIdempotencyKeyBytes)
	}
	partition := keys.Partition(r.Mutations[0].GetKey())
	size := 0
	validateOperand := func(key, value []byte) error {
		size += len(key) + len(value)
		if err := ValidateRecord(key, value); err != nil {
			return err
		}
		if other := keys.Partition(key); !bytes.Equal(other, partition) {
			return fmt.Errorf("transaction spans partitions %.100q and %.100q; all keys must share the prefix through the first '#'",
				partition, other)
		}
		return nil
	}
	for _, mutation := range r.Mutations {
		if err := validateOperand(mutation.GetKey(), mutation.GetValue()); err != nil {
			return err
		}
		if err := mutation.validate(); err != nil {
			return err
		}
	}
	for _, condition := range r.Conditions {
		if err := validateOperand(condition.GetKey(), condition.GetValue()); err != nil {
			return err
		}
		if condition.Kind < Condition_KIND_ABSENT || condition.Kind > Condition_KIND_VALUE_EQUALS {
			return fmt.Errorf("condition on key %.100q has unknown kind %v", condition.Key, condition.Kind)
		}
	}
	return validateSize(size)
}

func (m *Mutation) validate() error {
	switch {
	case m.Kind < Mutation_KIND_PUT || m.Kind > Mutation_KIND_SET_TTL:
		return fmt.Errorf("mutation of key %.100q has unknown kind %v", m.Key, m.Kind)
	case m.TtlMs > uint64(MaxTTL.Milliseconds()):
		return fmt.Errorf("TTL is %d ms; the limit is %d ms", m.TtlMs, MaxTTL.Milliseconds())
	case m.Min != nil && m.Max != nil && *m.Min > *m.Max:
		return fmt.Errorf("increment has min %d above max %d", *m.Min, *m.Max)
	}
	return nil
}

func (r *BatchGetRequest) validate() error {
	if len(r.Keys) == 0 || len(r.Keys) > MaxBatchGetKeys {
		return fmt.Errorf("batch has %d keys; it needs 1 to %d", len(r.Keys), MaxBatchGetKeys)
	}
	size := 0
	for _, key := range r.Keys {
		if err := ValidateRecord(key, nil); err != nil {
			return err
		}
		size += len(key)
	}
	return validateSize(size)
}

func (r *ScanRequest) validate() error {
	switch {
	// A resume key is one byte longer than the last key of its page.
	case max(len(r.Start), len(r.End)) > MaxKeyBytes+1:
		return fmt.Errorf("scan bound is %d bytes; the limit is %d", max(len(r.Start), len(r.End)), MaxKeyBytes+1)
	case len(r.End) > 0 && bytes.Compare(r.Start, r.End) > 0:
		return fmt.Errorf("scan start %.100q is after end %.100q", r.Start, r.End)
	case r.Limit > MaxScanLimit:
		return fmt.Errorf("scan limit is %d; the maximum is %d", r.Limit, MaxScanLimit)
	}
	return nil
}

func (r *LoadRequest) validate() error {
	if len(r.Records) == 0 {
		return errors.New("load has no record")
	}
	size := 0
	for index, record := range r.Records {
		if err := ValidateRecord(record.GetKey(), record.GetValue()); err != nil {
			return err
		}
		if index > 0 && bytes.Compare(r.Records[index-1].Key, record.Key) >= 0 {
			return fmt.Errorf("load keys must ascend, but %.100q follows %.100q", record.Key, r.Records[index-1].Key)
		}
		if record.Version > MaxLoadedVersion || record.ExpiresAtMicros < 0 {
			return fmt.Errorf("key %.100q has version %d or expiry %d out of range",
				record.Key, record.Version, record.ExpiresAtMicros)
		}
		size += len(record.Key) + len(record.Value)
	}
	return validateSize(size)
}

// ValidateRecord checks the sizes of one key and its value.
func ValidateRecord(key, value []byte) error {
	switch {
	case len(key) == 0:
		return errors.New("key is empty")
	case len(key) > MaxKeyBytes:
		return fmt.Errorf("key is %d bytes; the limit is %d", len(key), MaxKeyBytes)
	case len(value) > MaxValueBytes:
		return fmt.Errorf("value of key %.100q is %d bytes; the limit is %d", key, len(value), MaxValueBytes)
	}
	return nil
}

func validateSize(size int) error {
	if size > MaxRequestBytes {
		return fmt.Errorf("request holds %d bytes of keys and values; the limit is %d", size, MaxRequestBytes)
	}
	return nil
}

// ValidateSplitKey checks that key can be the first key of a shard.
func ValidateSplitKey(key []byte) error {
	if err := ValidateRecord(key, nil); err != nil {
		return fmt.Errorf("split %w", err)
	}
	if !keys.IsPartitionBoundary(key) {
		return fmt.Errorf("split key %.100q is inside partition %.100q; end the key at its first '#'", key, keys.Partition(key))
	}
	return nil
}
