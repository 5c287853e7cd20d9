package backup

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/partitionread"
)

// outageStore has one page for each record. Its keys do not serve, are locked, or interrupt the export.
type outageStore struct {
	recoverableStore
	unserved                      keys.RangeSet
	lockedPartition, interruptKey string
}

func (s outageStore) BatchGet(ctx context.Context, readKeys ...string) ([]client.Record, error) {
	if s.unserved.Contains([]byte(readKeys[0])) {
		return nil, context.DeadlineExceeded
	}
	return s.fakeCluster.BatchGet(ctx, readKeys...)
}

func (s outageStore) ScanSnapshotPage(ctx context.Context, start, end, _ string, _ int) (client.Page, error) {
	page, err := s.ScanPage(ctx, start, end, 1)
	switch {
	case s.unserved.Contains([]byte(start)) || len(page.Records) > 0 && page.Records[0].Key == s.interruptKey:
		return client.Page{}, io.ErrUnexpectedEOF
	case len(page.Records) > 0 && string(keys.Partition([]byte(page.Records[0].Key))) == s.lockedPartition:
		return client.Page{}, &client.RejectedError{Reason: client.ReasonOverloaded, LockedPartition: s.lockedPartition}
	}
	return page, err
}

func newOutageStore(recordKeys ...string) outageStore {
	store := outageStore{recoverableStore: newRecoverableStore("m")}
	for _, key := range recordKeys {
		store.putValue(key, "1")
	}
	return store
}

func exportPartially(t *testing.T, store LineStore, path string) (keys.RangeSet, error) {
	partial, err := NewPartialStore(t.Context(), store, keys.Range{}, func(string) {})
	require.NoError(t, err)
	err = ExportFile(t.Context(), partial, keys.Range{}, path, true, new(Progress))
	return partial.MissingRanges, err
}

func countLines(t *testing.T, path string) int {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return strings.Count(string(content), "\n")
}

func TestResumedExportNamesGapsOfEarlierRun(t *testing.T) {
	store, path := newOutageStore("cart", "order", "seat", "zone"), filepath.Join(t.TempDir(), "export")
	store.unserved, store.interruptKey = keys.RangeSet{{End: []byte("m")}}, "zone"
	_, err := exportPartially(t, store, path)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)

	store.unserved, store.interruptKey = nil, ""
	require.ErrorContains(t, ExportFile(t.Context(), store, keys.Range{}, path, true, new(Progress)), "pass --partial")
	missing, err := exportPartially(t, store, path)
	require.NoError(t, err)
	require.Len(t, missing, 1)
	require.Equal(t, keys.Range{End: []byte("m")}.String(), missing[0].String())
	require.Equal(t, 3, countLines(t, path))
}

func TestExportEndsAtStuckLockUnlessItIsPartial(t *testing.T) {
	store, path := newOutageStore("order", "seat#1", "seat#2", "zone"), filepath.Join(t.TempDir(), "export")
	store.lockedPartition = "seat#"
	require.Equal(t, "seat#", getLockedPartition(ExportFile(t.Context(), store, keys.Range{}, path, false, new(Progress))))
	missing, err := exportPartially(t, store, path)
	require.NoError(t, err)
	require.Equal(t, keys.RangeSet{{Start: []byte("seat#1"), End: []byte("seat$")}}, missing)
	require.Equal(t, 2, countLines(t, path))
}

// countingStore counts the scans with fail_at_stuck_lock, which it rejects if isOld.
type countingStore struct {
	outageStore
	isOld     bool
	scanCount int
}

func (s *countingStore) ScanSnapshotPage(ctx context.Context, start, end, cursor string, limit int) (client.Page, error) {
	if partitionread.FailsAtStuckLock(ctx) {
		if s.scanCount++; s.isOld {
			return client.Page{}, &client.RejectedError{Reason: client.ReasonInvalid}
		}
	}
	return s.outageStore.ScanSnapshotPage(ctx, start, end, cursor, limit)
}

func TestPartialExportFailsAtLaterLocksUnlessNodeIsOld(t *testing.T) {
	for _, isOld := range []bool{false, true} {
		store, path := &countingStore{outageStore: newOutageStore("seat#1", "x", "y", "z"), isOld: isOld}, filepath.Join(t.TempDir(), "export")
		store.lockedPartition = "seat#"
		_, err := exportPartially(t, store, path)
		require.NoError(t, err)
		require.Equal(t, 3, countLines(t, path))
		require.Positive(t, store.scanCount)
		require.Equal(t, isOld, store.scanCount == 1)
	}
}

// unnamedLockStore ends a page before the locked partition, and rejects a scan that starts there without naming it.
type unnamedLockStore struct{ *countingStore }

func (s unnamedLockStore) ScanSnapshotPage(ctx context.Context, start, end, cursor string, limit int) (client.Page, error) {
	page, err := s.countingStore.ScanSnapshotPage(ctx, start, end, cursor, limit)
	if partition := getLockedPartition(err); partition > start {
		return client.Page{NextStart: partition}, nil
	} else if partition != "" {
		err = &client.RejectedError{Reason: client.ReasonOverloaded, Message: "deadline exceeded; last failure: a key stayed locked by unfinished transactions"}
	}
	return page, err
}

// A later node names a stuck lock, so its other timeouts are only contention.
func TestPartialExportPassesUnnamedLockOnlyOnOldNode(t *testing.T) {
	for _, isOld := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			store := unnamedLockStore{&countingStore{outageStore: newOutageStore("order", "seat#1", "seat#2", "zone"), isOld: isOld}}
			store.lockedPartition = "seat#"
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
			defer cancel()
			partial, err := NewPartialStore(ctx, store, keys.Range{}, func(string) {})
			require.NoError(t, err)
			path := filepath.Join(t.TempDir(), "export")
			if err = ExportFile(ctx, partial, keys.Range{}, path, false, new(Progress)); !isOld {
				require.Error(t, err)
				require.Empty(t, partial.MissingRanges)
				return
			}
			require.NoError(t, err)
			require.Equal(t, keys.RangeSet{{Start: []byte("seat#1"), End: []byte("seat$")}}, partial.MissingRanges)
			require.Equal(t, 2, countLines(t, path))
		})
	}
}
