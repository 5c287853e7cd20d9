package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/storagetest"
)

func (f *fixture) pinSnapshot() uint64 {
	f.Scheduler.RunFor(time.Microsecond)
	snapshot, err := f.store.Snapshot()
	require.NoError(f.t, err)
	defer snapshot.Close()
	return f.Engine.Pins.Add(snapshot, keys.Range{End: []byte("z")})
}

func (f *fixture) isPinned(id uint64) bool {
	snapshot := f.Engine.Pins.Open(id, nil)
	if snapshot != nil {
		snapshot.Close()
	}
	return snapshot != nil
}

func TestPinOutlivesFlushesButNotItsStore(t *testing.T) {
	f := createFixture(t, 1)
	f.apply(20)
	f.flush()
	f.apply(5)
	id := f.pinSnapshot()
	for range 10 {
		f.apply(20)
		f.flush()
		f.requireRows()
		f.Engine.Pins.Trim(false)
		snapshot := f.Engine.Pins.Open(id, nil)
		require.EqualValues(t, 25, snapshot.Mark().Index)
		f.log.RequireRows(t, snapshot, keys.Range{})
		snapshot.Close()
	}
	require.Nil(t, f.Engine.Pins.Open(id, []byte("z")))
	f.close()
	require.False(t, f.isPinned(id))
}

func TestUnusedPinExpires(t *testing.T) {
	for _, test := range []struct {
		isDiskLow, isFinished bool
		timeout               time.Duration
	}{{false, false, 5 * time.Minute}, {true, false, 10 * time.Second}, {false, true, 10 * time.Second}} {
		f := createFixture(t, 1)
		id := f.pinSnapshot()
		if test.isFinished {
			f.Engine.Pins.MarkFinished(id)
		}
		for _, delay := range []time.Duration{test.timeout - time.Second, test.timeout - time.Second, test.timeout + time.Second} {
			f.Scheduler.RunFor(delay)
			f.Engine.Pins.Trim(test.isDiskLow)
			require.Equal(t, delay < test.timeout, f.isPinned(id), "%+v", test)
		}
		f.close()
	}
}

func TestPinsAreBoundedInCountAndMemory(t *testing.T) {
	f := &fixture{Node: storagetest.NewNode(1, sim.NewDisk()), t: t}
	f.Engine.Close()
	f.Engine = storage.NewEngine(storage.Options{FS: f.Disk, Runtime: f.Process, MemoryBytes: 500 << 10, Deterministic: true})
	var err error
	f.store, err = f.Engine.Create(storeDirectory, storagetest.MakeMark(0), formatState(0), nil)
	require.NoError(t, err)
	defer f.close()

	// Each pair of pins shares a table of 100 KiB, and the limit is 250 KiB.
	var pinIDs []uint64
	for range 4 {
		f.applied++
		require.NoError(t, f.store.Apply(storage.AppendEffect(nil, []byte("dkey"), nil, make([]byte, 100<<10)), storagetest.MakeMark(f.applied)))
		pinIDs = append(pinIDs, f.pinSnapshot(), f.pinSnapshot())
		f.flush()
	}
	f.Engine.Pins.Trim(false)
	for index, id := range pinIDs {
		require.Equal(t, index >= 4, f.isPinned(id), index)
	}

	pinIDs = nil
	for range 5000 {
		pinIDs = append(pinIDs, f.pinSnapshot())
	}
	f.Engine.Pins.Trim(false)
	for index, id := range pinIDs {
		require.Equal(t, index >= 5000-4096, f.isPinned(id), index)
	}
}
