package splitkvv1

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/finchline/splitkv/internal/base/keys"
)

// ReservedIdempotencyKeyPrefix starts the keys of the rows in which a shard stores the values of conflicts.
const ReservedIdempotencyKeyPrefix = "\x00conflict-value/"

// Limits on one request.
const (
	MaxKeyBytes            = 4 << 10
	MaxValueBytes          = 1 << 20
	MaxTxnOperations       = 128
	MaxIdempotencyKeyBytes = 256
	MaxBatchGetKeys        = 10_000
	MaxScanLimit           = 10_000
	DefaultScanLimit       = 1000
	// MaxLoadRecords bounds the records or idempotency results of a load. A node applies it before
	// decoding. Validate does not, because it also checks the blocks of backups.
	MaxLoadRecords = 250_000
	// MaxRequestBytes bounds the sum of a request's keys and values.
	MaxRequestBytes = 4 << 20
	MaxTTL          = 100 * 365 * 24 * time.Hour
	// MaxWriteDeadline bounds how long a shard keeps a result for retries.
	MaxWriteDeadline = 2 * time.Minute
	// IdempotencyWindow is how long an idempotency key keeps its result.
	IdempotencyWindow = 10 * time.Minute
	// MaxExpiryMicros is the end of the year 9999 in UTC, the last time that RFC 3339 can express.
	MaxExpiryMicros = 253_402_300_799_999_999
)

// Validate returns the first rule or limit that the request breaks. The answer
// does not depend on how keys are sharded. No shard takes a transaction that NeedsCoordinator.
func (r *Request) Validate() error {
	if err := r.validateEnvelope(); err != nil {
		return err
	}
	return r.Kind().validate(r)
}

// ValidateFromClient is Validate, but accepts a transaction that NeedsCoordinator.
func (r *Request) ValidateFromClient() error {
	if r.Kind() != KindTxn {
		return r.Validate()
	}
	return cmp.Or(r.validateEnvelope(), r.Txn.validate(true))
}

func (r *Request) validateEnvelope() error {
	if len(r.unknownFields) > 0 {
		return validateNoUnknownField("Request", r.unknownFields)
	}
	id := r.WriteID()
	if id != nil && len(id.unknownFields) > 0 {
		return validateNoUnknownField("WriteID", id.unknownFields)
	}
	if id != nil && (id.ClientHigh|id.ClientLow == 0 || id.Sequence == 0 || id.Watermark > id.Sequence) {
		return errors.New("write_id needs a non-zero client, and a sequence of at least 1 and at least the watermark")
	}
	return r.validateOperationCount()
}

func (r *GetRoutesRequest) validate() error {
	return (&ScanRequest{Start: r.Start, End: r.End}).validate()
}

func (r *TxnRequest) validate(isCoordinated bool) error {
	if len(r.Mutations) == 0 && (r.Phase == nil || len(r.Conditions) == 0) {
		return errors.New("transaction has no mutation")
	}
	if count := len(r.Conditions) + len(r.Mutations); count > MaxTxnOperations {
		return fmt.Errorf("transaction has %d conditions and mutations; the limit is %d", count, MaxTxnOperations)
	}
	if err := validateIdempotencyKey(r.IdempotencyKey); err != nil {
		return err
	}
	partition := keys.Partition(r.GetFirstKey())
	size := 0
	validateOperand := func(key, value []byte) error {
		size += len(key) + len(value)
		if err := ValidateRecord(key, value); err != nil {
			return err
		}
		if other := keys.Partition(key); !bytes.Equal(other, partition) && !isCoordinated {
			return fmt.Errorf("transaction spans partitions %.100q and %.100q; all keys must share the prefix through the first '#'",
				partition, other)
		}
		return nil
	}
	for _, mutation := range r.Mutations {
		if err := validateOperand(mutation.GetKey(), mutation.GetValue()); err != nil {
			return err
		}
		if err := mutation.validate(isCoordinated || r.Phase != nil); err != nil {
			return err
		}
	}
	for _, condition := range r.Conditions {
		if err := validateOperand(condition.GetKey(), condition.GetValue()); err != nil {
			return err
		}
		if err := condition.validate(); err != nil {
			return err
		}
	}
	return cmp.Or(validateSize(size), validateNoUnknownField("TxnRequest", r.unknownFields))
}

func validateIdempotencyKey(key []byte) error {
	if len(key) > MaxIdempotencyKeyBytes {
		return fmt.Errorf("idempotency key is %d bytes; the limit is %d", len(key), MaxIdempotencyKeyBytes)
	}
	if bytes.HasPrefix(key, []byte(ReservedIdempotencyKeyPrefix)) {
		return fmt.Errorf("idempotency key starts with %q, which is reserved", ReservedIdempotencyKeyPrefix)
	}
	return nil
}

func (c *Condition) validate() error {
	unusedField := ""
	switch {
	case c.Kind < Condition_KIND_ABSENT || c.Kind > Condition_KIND_VALUE_EQUALS:
		return fmt.Errorf("condition on key %.100q has unknown kind %v", c.Key, c.Kind)
	case c.Version != 0 && c.Kind != Condition_KIND_VERSION_EQUALS:
		unusedField = "version"
	case len(c.Value) > 0 && c.Kind != Condition_KIND_VALUE_EQUALS:
		unusedField = "value"
	default:
		return validateNoUnknownField("Condition", c.unknownFields)
	}
	return fmt.Errorf("condition on key %.100q sets %s, which %v does not use", c.Key, unusedField, c.Kind)
}

func (m *Mutation) validate(allowsGet bool) error {
	unusedField := ""
	switch {
	case m.Kind < Mutation_KIND_PUT || m.Kind > Mutation_KIND_SET_TTL && (m.Kind != Mutation_KIND_GET || !allowsGet):
		return fmt.Errorf("mutation of key %.100q has unknown kind %v", m.Key, m.Kind)
	case m.TtlMs > uint64(MaxTTL.Milliseconds()):
		return fmt.Errorf("TTL is %d ms; the limit is %d ms", m.TtlMs, MaxTTL.Milliseconds())
	case m.Min != nil && m.Max != nil && *m.Min > *m.Max:
		return fmt.Errorf("increment has min %d above max %d", *m.Min, *m.Max)
	case len(m.Value) > 0 && m.Kind != Mutation_KIND_PUT:
		unusedField = "value"
	case m.TtlMs != 0 && (m.Kind == Mutation_KIND_DELETE || m.Kind == Mutation_KIND_GET):
		unusedField = "ttl_ms"
	case (m.Delta != 0 || m.Min != nil || m.Max != nil) && m.Kind != Mutation_KIND_INCREMENT:
		unusedField = "delta, min or max"
	default:
		return validateNoUnknownField("Mutation", m.unknownFields)
	}
	return fmt.Errorf("mutation of key %.100q sets %s, which %v does not use", m.Key, unusedField, m.Kind)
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
	return cmp.Or(validateSize(size), validateNoUnknownField("BatchGetRequest", r.unknownFields))
}

func (r *ScanRequest) validate() error {
	switch cursor, isCursor := keys.DecodeCursor(r.Cursor, r.Start); {
	// A resume key is one byte longer than the last key of its page.
	case max(len(r.Start), len(r.End)) > MaxKeyBytes+1:
		return fmt.Errorf("scan bound is %d bytes; the limit is %d", max(len(r.Start), len(r.End)), MaxKeyBytes+1)
	case len(r.End) > 0 && bytes.Compare(r.Start, r.End) > 0:
		return fmt.Errorf("scan start %.100q is after end %.100q", r.Start, r.End)
	case len(r.Cursor) > 0 && (!isCursor || len(cursor.Start) > MaxKeyBytes+1):
		return fmt.Errorf("scan cursor is not that of a page whose next_start is %.100q", r.Start)
	case r.Limit > MaxScanLimit:
		return fmt.Errorf("scan limit is %d; the maximum is %d", r.Limit, MaxScanLimit)
	}
	return validateNoUnknownField("ScanRequest", r.unknownFields)
}

func (r *LoadRequest) validate() error {
	if r.Mark != nil {
		return cmp.Or(r.validateRecords(), r.validateMark())
	}
	if len(r.IdempotencyResults) > 0 && len(r.ListRecords())+len(r.ExpectedVersions) > 0 {
		return errors.New("load has both records and idempotency results")
	} else if len(r.IdempotencyResults) > 0 {
		return cmp.Or(r.validateSession(), ValidateIdempotencyResults(r.IdempotencyResults))
	}
	if len(r.ListRecords()) == 0 {
		return errors.New("load has no record")
	}
	if err := cmp.Or(r.validateRecords(), r.validateSession()); err != nil {
		return err
	}
	return r.validateSenderRelease()
}

// validateSenderRelease refuses the load with which release 729ebc2, and no other, starts an epoch.
// Its import sends loads that no probe fences, and its restore ignores missing idempotency results.
func (r *LoadRequest) validateSenderRelease() error {
	if first := r.ListRecords()[0]; len(r.ExpectedVersions) == 1 && r.ExpectedVersions[0] == 0 &&
		string(first.Key) == "\x00" && first.ExpiresAtMicros == 1 && first.Version != 0 {
		return errors.New("import, restore and RaiseVersions of release v0.3.0 are unsafe; use a command or client of the cluster's release")
	}
	return nil
}

func (r *LoadRequest) validateRecords() error {
	if len(r.Records) > 0 && len(r.ConditionalRecords) > 0 {
		return errors.New("load has both records and conditional_records")
	}
	records, size := r.ListRecords(), 0
	for index, record := range records {
		if err := ValidateRecord(record.GetKey(), record.GetValue()); err != nil {
			return err
		}
		if index > 0 && bytes.Compare(records[index-1].Key, record.Key) >= 0 {
			return fmt.Errorf("load keys must ascend, but %.100q follows %.100q", record.Key, records[index-1].Key)
		}
		if record.ExpiresAtMicros < 0 || record.ExpiresAtMicros > MaxExpiryMicros {
			return fmt.Errorf("key %.100q has expires_at_micros %d, out of range 0 to %d",
				record.Key, record.ExpiresAtMicros, int64(MaxExpiryMicros))
		}
		if err := validateNoUnknownField("Record", record.unknownFields); err != nil {
			return err
		}
		size += len(record.Key) + len(record.Value)
	}
	return cmp.Or(validateSize(size), validateNoUnknownField("LoadRequest", r.unknownFields))
}

// GetMaxLoadedVersion returns the highest version that a load may give at the time
// now. A loaded record gets a higher version than the given one, so under a fixed
// limit it could not be loaded again. This one grows faster than a shard assigns
// versions, and leaves room for a shard's counter for centuries.
func GetMaxLoadedVersion(now time.Time) uint64 {
	const versionsPerMicrosecond = 1024
	return 1<<62 + versionsPerMicrosecond*uint64(max(now.UnixMicro(), 0))
}

// ValidateLoadedVersion checks version against GetMaxLoadedVersion.
func ValidateLoadedVersion(version uint64, now time.Time) error {
	if limit := GetMaxLoadedVersion(now); version > limit {
		return fmt.Errorf("version is %d; the limit is %d", version, limit)
	}
	return nil
}

// ConvertExpiry returns the Record.ExpiresAtMicros of expiresAt, which is the zero Time if there is no TTL.
func ConvertExpiry(expiresAt time.Time) (int64, error) {
	switch {
	case expiresAt.IsZero():
		return 0, nil
	case !expiresAt.Before(time.UnixMicro(MaxExpiryMicros + 1)):
		return 0, fmt.Errorf("expiry time is in the year %d in UTC; the limit is 9999", expiresAt.UTC().Year())
	case expiresAt.Before(time.UnixMicro(1)):
		return 1, nil // Zero would mean that the record never expires.
	}
	return expiresAt.UnixMicro(), nil
}

// ValidateKnownFields refuses a request with a top-level field of a newer release, which this one would ignore.
func ValidateKnownFields(request proto.Message) error {
	message := request.ProtoReflect()
	return validateNoUnknownField(string(message.Descriptor().Name()), message.GetUnknown())
}

func validateNoUnknownField(messageName string, unknownFields []byte) error {
	if len(unknownFields) == 0 {
		return nil
	}
	number, _, _ := protowire.ConsumeTag(unknownFields)
	return fmt.Errorf("%s has field %d, which this release does not know", messageName, number)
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
