package archiver

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/platform/objectstore/objectstoretest"
	"github.com/finchline/splitkv/test/knownbugs"
)

// boundedStore refuses each new object while it has maxObjectCount.
type boundedStore struct {
	objectstoretest.MemoryStore
	maxObjectCount atomic.Int64
}

func (s *boundedStore) Put(ctx context.Context, name string, content io.Reader, byteCount int64) error {
	if int64(len(s.ListObjects(""))) >= s.maxObjectCount.Load() {
		return syscall.ENOSPC
	}
	return s.MemoryStore.Put(ctx, name, content, byteCount)
}

func TestKnownBugFullArchiveWithOneBaseIgnoresShorterRetention(t *testing.T) {
	var lag time.Duration
	synctest.Test(t, func(t *testing.T) {
		store := &boundedStore{}
		store.maxObjectCount.Store(8)
		node := newFakeNode(t, store)
		measureLag := func() time.Duration {
			for range 8 {
				node.appendEntries(500) // No later segment replaces this one.
				node.runFor(20 * time.Second)
			}
			return node.Runtime.Now().Sub(node.getRestorableTime())
		}
		require.Greater(t, measureLag(), time.Minute)
		require.Contains(t, node.GetStatus().Error, syscall.ENOSPC.Error())

		node.retentionSeconds, node.baseIntervalSeconds = 10, 10
		lag = measureLag()

		store.maxObjectCount.Store(1000)
		require.Less(t, measureLag(), time.Minute)
		require.Less(t, len(store.ListObjects("")), 8, "the new retention must fit the original volume")
	})
	knownbugs.ExpectFailure(t, "TOOL-42", lag > time.Minute, fmt.Sprintf("160 s after the retention was shortened, the archive lags by %v", lag))
}
