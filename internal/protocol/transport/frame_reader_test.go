package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

func TestOnlyFramesOfSnapshotChunksAreReused(t *testing.T) {
	first, second := startPair(t, nil)
	newData := func(value byte) []byte { return bytes.Repeat([]byte{value}, 100_000) }
	sendChunk := func() *byte {
		first.Send(2, &peerpb.Message{Snapshot: &peerpb.SnapshotMessage{Chunk: &peerpb.SnapshotChunk{Data: newData(1)}}})
		return &second.receiveMessage(t).Snapshot.Chunk.Data[0]
	}
	require.Same(t, sendChunk(), sendChunk())

	first.Send(2, &peerpb.Message{Directory: newData(2)})
	retained := second.receiveMessage(t)
	sendChunk()
	require.Equal(t, newData(2), retained.Directory)
}
