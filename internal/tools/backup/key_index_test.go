package backup

import (
	"fmt"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

func TestKeyIndexFailsWhenItCannotFlush(t *testing.T) {
	index, err := newKeyIndex()
	require.NoError(t, err)
	defer index.close()
	require.NoError(t, os.RemoveAll(index.directory))
	for count := 0; err == nil; count++ {
		batch := new(pebble.Batch)
		require.NoError(t, batch.Set(fmt.Append(nil, count), make([]byte, 1<<20), nil))
		err = index.applyBatch(t.Context(), batch)
	}
	require.ErrorIs(t, err, os.ErrNotExist)
	// This ends Pebble's retries.
	require.NoError(t, os.Mkdir(index.directory, 0o700))
	require.NoError(t, index.database.Flush())
	index.writers.Wait()
	require.NoError(t, index.database.Close())
}
