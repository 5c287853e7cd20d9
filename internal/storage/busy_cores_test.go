package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/keys"
)

func TestBusyCoresDelayTheFirstFlushOfAChildForSeconds(t *testing.T) {
	for busyDuration, expectedDelay := range map[time.Duration]time.Duration{0: 0, 2 * time.Second: 2 * time.Second, time.Hour: 4 * time.Second} {
		f := createFixture(t, 1)
		f.apply(3)
		parent := f.store
		f.WaitForCallback(t, func(done func()) {
			parent.PostIO(func() {
				var err error
				f.store, err = parent.CutByLink("/node/child", keys.Range{}.Spans())
				require.NoError(t, err)
				done()
			})
		})
		f.Engine.SetCoresBusy(true)
		f.Process.After(busyDuration, func() { f.Engine.SetCoresBusy(false) })
		start := f.Process.Elapsed()
		f.store.Inherit(parent.Freeze(1), keys.Range{}.Spans(), func() []byte { return formatState(f.applied) })
		f.WaitForDurable(t, f.store, f.applied)
		require.InDelta(t, expectedDelay+400*time.Millisecond, f.Process.Elapsed()-start, float64(400*time.Millisecond), "busy for %v", busyDuration)
		f.WaitForCallback(t, parent.Close)
		f.close()
	}
}
