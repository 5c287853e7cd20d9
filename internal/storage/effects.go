package storage

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/finchline/splitkv/internal/base/keys"
)

// Effects are a list of blind writes. Each is the key length and the value
// length as uvarints, then the key and the value. They are stored inside Raft
// entries, whose format version covers this encoding.
//
// A write with an empty key deletes the earlier rows of a span. Its value is the
// length of the span's start as a uvarint, then the start and the end.

// AppendEffect appends a write of key to effects. The value is valueHeader
// followed by valueBody, and an empty value deletes the key.
func AppendEffect(effects, key, valueHeader, valueBody []byte) []byte {
	effects = binary.AppendUvarint(effects, uint64(len(key)))
	effects = binary.AppendUvarint(effects, uint64(len(valueHeader)+len(valueBody)))
	return append(append(append(effects, key...), valueHeader...), valueBody...)
}

// AppendSpanDeletion appends the deletion of span, which must not be empty, to effects.
func AppendSpanDeletion(effects []byte, span keys.Span) []byte {
	return AppendEffect(effects, nil, protowire.AppendBytes(nil, span.Start), span.End)
}

// RangeEffects calls, for each write in order, visitRow, with a nil value for a
// deletion, or visitDeletedSpan. It stops with an error at the first malformed write.
func RangeEffects(effects []byte, visitRow func(key, value []byte), visitDeletedSpan func(keys.Span)) error {
	for rest := effects; len(rest) > 0; {
		keyLength, keyWidth := binary.Uvarint(rest)
		valueLength, valueWidth := binary.Uvarint(rest[max(keyWidth, 0):])
		if keyWidth <= 0 || valueWidth <= 0 {
			return fmt.Errorf("effect at offset %d has a malformed length", len(effects)-len(rest))
		}
		body := rest[keyWidth+valueWidth:]
		if keyLength > uint64(len(body)) || valueLength > uint64(len(body))-keyLength {
			return fmt.Errorf("effect at offset %d has key length %d and value length %d, with %d bytes remaining",
				len(effects)-len(rest), keyLength, valueLength, len(body))
		}
		end := keyLength + valueLength
		if keyLength > 0 {
			visitRow(body[:keyLength:keyLength], nilIfEmpty(body[keyLength:end:end]))
		} else if start, size := protowire.ConsumeBytes(body[:end]); len(start) > 0 && bytes.Compare(start, body[size:end]) < 0 {
			visitDeletedSpan(keys.Span{Start: start, End: body[size:end]})
		} else {
			return fmt.Errorf("effect at offset %d has a malformed or empty span", len(effects)-len(rest))
		}
		rest = body[end:]
	}
	return nil
}

func nilIfEmpty(value []byte) []byte {
	if len(value) == 0 {
		return nil
	}
	return value
}
