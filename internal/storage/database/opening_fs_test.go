package database

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/storage/health"
)

func TestFailedWriteDuringOpenFailsOnlyThatOpen(t *testing.T) {
	for name, kind := range map[string]errorfs.OpKind{"create": errorfs.OpCreate, "write": errorfs.OpFileWrite} {
		t.Run(name, func(t *testing.T) {
			var remainingCount atomic.Int64
			fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == kind && remainingCount.Add(-1) == 0 {
					return syscall.EDQUOT
				}
				return nil
			}))
			shared := newShared(t, fs)
			shared.FS = health.NewHaltingFS(fs, func(err error) { panic(err) }) // pebble.Open would never return
			shared.Deterministic = false                                        // so that Pebble deletes the files that it takes for obsolete
			db, err := shared.Open("/store", Mode{Create: true})
			require.NoError(t, err)
			ingestRows(t, db, "row", "a")
			for failingNumber := int64(1); ; failingNumber++ {
				db.CloseUnused()
				remainingCount.Store(failingNumber)
				if db, err = shared.Open("/store", Mode{}); remainingCount.Swap(0) > 0 {
					require.NoError(t, err)
					require.Greater(t, failingNumber, int64(2))
					db.CloseUnused()
					return
				}
				require.ErrorIs(t, err, syscall.EDQUOT)
				db, err = shared.Open("/store", Mode{})
				require.NoError(t, err)
				require.Equal(t, []string{"a=row"}, listRowsAndRelease(t, db.NewView()))
			}
		})
	}
}
