package kv

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
)

// releasedCompressedEntry is what the entryBuilder of 7502f6a returned for the effects of the test below.
const releasedCompressedEntry = "02030000000000000004000000000000000700000000000000090000000000000028000000000000000000000000000000" +
	"4028b52ffd60501eed000044013c000573656174310e12c03e68656c6401040132015410023072fe"

func TestCompressedEntriesKeepTheReleasedFormat(t *testing.T) {
	held := record{version: 7, expiry: 9, value: bytes.Repeat([]byte("held"), 2000)}
	data, err := hex.DecodeString(releasedCompressedEntry)
	require.NoError(t, err)
	released, err := DecodeEntry(data)
	require.NoError(t, err)
	require.NoError(t, released.ApplyEffects(func(effects []byte) error {
		require.Equal(t, appendStoredEffect(appendStoredEffect(nil, []byte("seat1"), held), []byte("seat2"), record{}), effects)
		return nil
	}))

	builder := entryBuilder{Entry: Entry{Format: EntryFormatCompact}, compressor: compressor{isEnabled: true}}
	builder.begin()
	builder.addEffect([]byte("seat1"), held)
	require.Equal(t, released.effects[0], builder.finish(nil)[entryHeaderBytes])

	builder.begin()
	builder.addExpiry([]byte("seat1"), record{version: 7, expiry: 9})
	require.NotEqual(t, released.effects[0], builder.finish(nil)[entryHeaderBytes])
}
