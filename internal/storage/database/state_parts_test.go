package database

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/storage/health"
)

var testStatePart = bytes.Repeat([]byte("part"), minStatePartBytes)

func TestMissingStatePartIsCorruptionExceptInEarlierView(t *testing.T) {
	db, record := openDB(t), slices.Concat([]byte("before"), testStatePart, []byte("after"))
	row, parts := DivideState(record, [][]byte{testStatePart})
	ingestRows(t, db, string(parts[0].Value), string(parts[0].Key))
	ingestRows(t, db, string(row), string(keys.StateKey()))
	stored, err := db.ReadState()
	require.NoError(t, err)
	require.Equal(t, record, stored)

	view := db.NewView()
	defer view.ReleaseBlocking()
	ingestRows(t, db, "row", "a")
	require.NoError(t, db.DropStateParts([][]byte{parts[0].Key}))
	_, err = db.ReadState()
	require.True(t, health.IsCorruption(err))
	err = view.VisitState(func([]byte) error { return nil })
	require.Error(t, err)
	require.False(t, health.IsCorruption(err))
}

func FuzzJoinStateParts(f *testing.F) {
	row, _ := DivideState(slices.Concat([]byte("before"), testStatePart), [][]byte{testStatePart})
	f.Add(row)
	f.Add(row[:dividedHeaderBytes])
	f.Fuzz(func(t *testing.T, row []byte) {
		if _, err := joinStateParts(row, func([]byte) ([]byte, error) { return testStatePart, nil }); err != nil {
			require.True(t, health.IsCorruption(err))
		}
	})
}

func TestSampleRowsReadsNoStateTable(t *testing.T) {
	disk := sim.NewDisk()
	db, err := newShared(t, disk).Open("/parent", Mode{Create: true})
	require.NoError(t, err)
	defer db.CloseUnused()
	row, parts := DivideState(testStatePart, [][]byte{testStatePart})
	ingestRows(t, db, string(parts[0].Value), string(parts[0].Key))
	ingestRows(t, db, string(row), string(keys.StateKey()))
	db.UpdateStats()
	readCount := 0
	disk.OnAccess = func(operation, _ string) error {
		if operation == "read" {
			readCount++
		}
		return nil
	}
	require.NoError(t, db.SampleRows(64, func(key, _ []byte, _ int64) { t.Errorf("sampled key %q", key) }))
	require.Zero(t, readCount)
}
