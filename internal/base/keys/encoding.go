package keys

import "bytes"

// The first byte of a store key selects its key space. These values are part
// of the stored format.
const (
	recordPrefix      = 'd'
	idempotencyPrefix = 'i'
	statePrefix       = 's'
	statePartPrefix   = 't'
)

// StateKey returns the store key of the replica's applied state. It sorts
// after every span of every Range.
func StateKey() []byte { return []byte{statePrefix} }

// StatePartKey returns the store key of the part of an applied state that has digest. It sorts after StateKey.
func StatePartKey(digest []byte) []byte { return append([]byte{statePartPrefix}, digest...) }

// Span is the half-open interval [Start, End) of store keys. Both bounds are set.
type Span struct {
	Start, End []byte
}

// Contains reports whether storeKey is in s.
func (s Span) Contains(storeKey []byte) bool {
	return bytes.Compare(storeKey, s.Start) >= 0 && bytes.Compare(storeKey, s.End) < 0
}

// IsEmpty reports whether s contains no key.
func (s Span) IsEmpty() bool { return bytes.Compare(s.Start, s.End) >= 0 }

// Intersect returns the keys in both s and other, which may be none.
func (s Span) Intersect(other Span) Span {
	if bytes.Compare(other.Start, s.Start) > 0 {
		s.Start = other.Start
	}
	if bytes.Compare(other.End, s.End) < 0 {
		s.End = other.End
	}
	return s
}

// AppendRecordKey appends the store key of the record with userKey to buffer.
func AppendRecordKey(buffer, userKey []byte) []byte {
	return append(append(buffer, recordPrefix), userKey...)
}

// UserKey is the inverse of AppendRecordKey. The result aliases storeKey.
func UserKey(storeKey []byte) []byte { return storeKey[1:] }

// AppendIdempotencyKey appends the store key of an idempotency key's result to
// buffer. These keys sort by partition, so a split divides them like records.
func AppendIdempotencyKey(buffer, partition, idempotencyKey []byte) []byte {
	buffer = appendEscaped(append(buffer, idempotencyPrefix), partition)
	return append(append(buffer, 0x00, 0x01), idempotencyKey...)
}

// DecodeIdempotencyKey is the inverse of AppendIdempotencyKey. The results are copies.
func DecodeIdempotencyKey(storeKey []byte) (partition, idempotencyKey []byte) {
	escaped, idempotencyKey, _ := bytes.Cut(storeKey[1:], []byte{0x00, 0x01})
	return bytes.ReplaceAll(escaped, []byte{0x00, 0xff}, []byte{0x00}), bytes.Clone(idempotencyKey)
}

// appendEscaped preserves order while reserving 0x00 0x01 as a terminator.
func appendEscaped(buffer, key []byte) []byte {
	for _, b := range key {
		buffer = append(buffer, b)
		if b == 0x00 {
			buffer = append(buffer, 0xff)
		}
	}
	return buffer
}

// RecordSpan returns the store keys of the records in r.
func (r Range) RecordSpan() Span {
	span := Span{Start: AppendRecordKey(nil, r.Start), End: []byte{recordPrefix + 1}}
	if len(r.End) > 0 {
		span.End = AppendRecordKey(nil, r.End)
	}
	return span
}

// UserRange is the inverse of RecordSpan. The result aliases s.
func (s Span) UserRange() Range { return Range{UserKey(s.Start), UserKey(s.End)} }

// IdempotencySpan returns the store keys of the idempotency results in r, whose
// bounds must be partition boundaries.
func (r Range) IdempotencySpan() Span {
	span := Span{Start: appendEscaped([]byte{idempotencyPrefix}, r.Start), End: []byte{idempotencyPrefix + 1}}
	if len(r.End) > 0 {
		span.End = appendEscaped([]byte{idempotencyPrefix}, r.End)
	}
	return span
}

// Spans returns, in order, all store keys that belong to r, whose bounds must
// be partition boundaries.
func (r Range) Spans() []Span { return []Span{r.RecordSpan(), r.IdempotencySpan()} }
