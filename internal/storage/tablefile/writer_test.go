package tablefile

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestTablesAreCompressedWhileTheDiskIsContendedAndValuesShrink(t *testing.T) {
	const rowCount, valueBytes = 200, 256
	isContended, random := false, rand.NewChaCha8([32]byte{})
	factory := NewFactory(func() bool { return isContended })
	writeTable := func(isRandom bool) (hasShrunk bool) {
		writer, err := factory.Create(vfs.NewMem(), "table")
		require.NoError(t, err)
		value := make([]byte, valueBytes)
		for index := range rowCount {
			if isRandom {
				_, _ = random.Read(value)
			}
			require.NoError(t, writer.Add(fmt.Appendf(nil, "key%04d", index), value))
		}
		require.NoError(t, writer.Close())
		return writer.ByteCount() < rowCount*valueBytes/2
	}
	require.False(t, writeTable(false))
	isContended = true
	require.True(t, writeTable(false))
	require.True(t, writeTable(false))
	require.False(t, writeTable(true))
	for range skippedTableCount {
		require.False(t, writeTable(false))
	}
	require.True(t, writeTable(false))
}
