package storage

import (
	"encoding/binary"
	"fmt"
)

// Effects are a list of blind writes. Each is the key length and the value
// length as uvarints, then the key and the value. They are stored inside Raft
// entries, whose format version covers this encoding.

// AppendEffect appends a write of key to effects. The value is valueHeader
// followed by valueBody, and an empty value deletes the key.
func AppendEffect(effects, key, valueHeader, valueBody []byte) []byte {
	effects = binary.AppendUvarint(effects, uint64(len(key)))
	effects = binary.AppendUvarint(effects, uint64(len(valueHeader)+len(valueBody)))
	return append(append(append(effects, key...), valueHeader...), valueBody...)
}

// RangeEffects calls visit for each write in order, with a nil value for a
// deletion. It stops with an error at the first malformed write.
func RangeEffects(effects []byte, visit func(key, value []byte)) error {
	for rest := effects; len(rest) > 0; {
		keyLength, keyWidth := binary.Uvarint(rest)
		valueLength, valueWidth := binary.Uvarint(rest[max(keyWidth, 0):])
		if keyWidth <= 0 || valueWidth <= 0 {
			return fmt.Errorf("effect at offset %d has a malformed length", len(effects)-len(rest))
		}
		body := rest[keyWidth+valueWidth:]
		if keyLength == 0 || keyLength > uint64(len(body)) || valueLength > uint64(len(body))-keyLength {
			return fmt.Errorf("effect at offset %d has key length %d and value length %d, with %d bytes remaining",
				len(effects)-len(rest), keyLength, valueLength, len(body))
		}
		end := keyLength + valueLength
		visit(body[:keyLength:keyLength], nilIfEmpty(body[keyLength:end:end]))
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
