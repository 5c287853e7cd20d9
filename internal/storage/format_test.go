package storage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/storage/memtable"
)

func FuzzRangeEffects(f *testing.F) {
	effects := AppendEffect(nil, []byte("dkey"), []byte("header"), []byte("body"))
	effects = AppendEffect(effects, []byte("ddeleted"), nil, nil)
	f.Add(effects)
	f.Add(effects[:len(effects)-1])
	f.Add([]byte("\x01\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01k"))
	f.Fuzz(func(t *testing.T, effects []byte) {
		var encoded []byte
		var visited, decoded [][]byte
		_ = RangeEffects(effects, func(key, value []byte) {
			encoded = AppendEffect(encoded, key, value[:len(value)/2], value[len(value)/2:])
			visited = append(visited, key, value)
		})
		require.NoError(t, RangeEffects(encoded, func(key, value []byte) { decoded = append(decoded, key, value) }))
		require.Equal(t, visited, decoded)
	})
}

func FuzzDecodeStateRecord(f *testing.F) {
	f.Add(stateRecord{Mark{Index: 7, LogTime: -1}, []byte("state")}.encode())
	f.Add([]byte{formatVersion})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if record, err := decodeStateRecord(encoded); err == nil {
			require.Equal(t, encoded, record.encode())
		}
	})
}

func TestNewerFormatIsRefusedAndIsNotCorruption(t *testing.T) {
	_, err := decodeStateRecord([]byte{formatVersion + 1})
	require.ErrorContains(t, err, "version 2 is newer")
	require.False(t, IsCorruption(err))
}

func TestFlushesCutFilesAtTheSameKeys(t *testing.T) {
	scheduler := sim.NewScheduler(1)
	engine := NewEngine(Options{FS: sim.NewDisk(), Runtime: scheduler.NewProcess("node"), Deterministic: true})
	defer engine.Close()
	store, err := engine.Create("/store", Mark{}, nil, nil)
	require.NoError(t, err)
	defer store.CloseUnused()
	var previousBounds [][]byte
	for flush := range 3 {
		table := memtable.New(0)
		for range 200 {
			table.Put(fmt.Appendf(nil, "d%016x", scheduler.Rand().Uint64()), make([]byte, 100<<10))
		}
		tables, err := store.writeRowTables(&flushAttempt{tables: &sealedTables{views: []memtable.View{table.Commit()}}})
		require.NoError(t, err)
		if flush > 0 {
			require.Greater(t, len(tables), 2)
			require.Subset(t, store.flushBounds, previousBounds)
			for index, bound := range previousBounds {
				require.Less(t, string(tables[index].FirstKey), string(bound))
				require.GreaterOrEqual(t, string(tables[index+1].FirstKey), string(bound))
			}
		}
		previousBounds = store.flushBounds
	}
}
