package storage_test

import (
	"fmt"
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

func (f *fixture) isPinned(id uint64) bool { return f.continuePin(id, "") }

func (f *fixture) continuePin(id uint64, key string) bool {
	snapshot := f.Engine.Pins.Open(id, []byte(key))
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

func TestNoRequestsKeepPinIndefinitely(t *testing.T) {
	getNoKey := func(int) string { return "" }
	getSameKey := func(int) string { return "p#a" }
	getNextKey := func(index int) string { return fmt.Sprintf("p#%05d", index) }
	for name, test := range map[string]struct {
		getKey                func(int) string
		isDiskLow, isFinished bool
		lifetime              time.Duration
	}{
		"unused":    {getNoKey, false, false, 30 * time.Second},
		"repeated":  {getSameKey, false, false, 5 * time.Minute},
		"advancing": {getNextKey, false, false, time.Hour},
		"low disk":  {getNextKey, true, false, 10 * time.Second},
		"finished":  {getNextKey, false, true, 10 * time.Second},
	} {
		f := createFixture(t, 1)
		id := f.pinSnapshot()
		if test.isFinished {
			f.Engine.Pins.MarkFinished(id)
		}
		seconds := 0
		for ; seconds < 4000 && f.continuePin(id, test.getKey(seconds)); seconds++ {
			f.Scheduler.RunFor(time.Second)
			f.Engine.Pins.Trim(test.isDiskLow)
		}
		require.InDelta(t, test.lifetime.Seconds(), seconds, 1, name)
		f.close()
	}
}

func TestUnusedPinsDoNotEvictContinuedPin(t *testing.T) {
	f := createFixture(t, 1)
	defer f.close()
	id := f.pinSnapshot()
	require.True(t, f.continuePin(id, "p#a"))
	for range 5000 {
		f.pinSnapshot()
	}
	f.Engine.Pins.Trim(false)
	require.True(t, f.isPinned(id))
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
