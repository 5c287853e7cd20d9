package backup

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/client"
)

func TestDelayedLoadWithoutCheckpointRecreatesNoKeyOnEarlierRelease(t *testing.T) {
	defer func(original func(context.Context, time.Time) error) { waitUntil = original }(waitUntil)
	for _, hasSessions := range []bool{false, true} {
		cluster := newFakeCluster()
		store := &delayingStore{fakeCluster: cluster}
		require.ErrorIs(t, runImport(t, sessionlessStore{store}, strings.NewReader(exportedSeat), "", new(Progress)), errInterrupted)
		// The load applies as late as its deadline allows.
		settledAt, applyLoad := time.Now().Add(maxLoadTimeout+client.SettleDelay), sync.OnceFunc(store.applyDelayedLoad)
		waitUntil = func(_ context.Context, instant time.Time) error {
			if !instant.Before(settledAt) {
				applyLoad()
			}
			return nil
		}
		second := map[bool]LineStore{false: sessionlessStore{cluster}, true: cluster}[hasSessions]
		require.NoError(t, runImport(t, second, strings.NewReader(exportedSeat), "", new(Progress)))
		cluster.deleteKey("seat")
		applyLoad()
		require.NotContains(t, cluster.records, "seat")
		markers := cluster.listRecords("", "")
		require.Len(t, markers, 1)
		require.Greater(t, markers[0].ExpiresAt.Sub(cluster.logTime), maxLoadTimeout+client.SettleDelay)
	}
}

func TestImportOnEarlierReleaseDoesNotWaitAfterSettledImports(t *testing.T) {
	cluster, waitDuration := newFakeCluster(), recordWaits(t)
	stopAtBadLine(t, sessionlessStore{cluster}, "", heldSeat)
	for range 2 {
		require.NoError(t, runImport(t, sessionlessStore{cluster}, strings.NewReader(heldSeat), "", new(Progress)))
	}
	require.Zero(t, *waitDuration)
	require.Equal(t, map[string]string{"seat": "held"}, cluster.getValues())
}
