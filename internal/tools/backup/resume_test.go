package backup

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/client"
)

var errInterrupted = errors.New("interrupted")

// failAfter returns a hook that succeeds successCount times, and then always fails.
func failAfter(successCount int) func() error {
	return func() error {
		if successCount--; successCount < 0 {
			return errInterrupted
		}
		return nil
	}
}

func TestResumedBackupHoldsOneCapture(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		source, directory := newFilledCluster(t, random, 200), t.TempDir()
		expected := source.listContents()
		source.beforeRead = failAfter(1 + random.IntN(2))
		_, err := Create(t.Context(), source, directory, CreateOptions{}, new(Progress))
		require.ErrorIs(t, err, errInterrupted)
		_, err = Create(t.Context(), source, directory, CreateOptions{Resume: true, PerShard: true}, new(Progress))
		require.ErrorContains(t, err, "--per-shard=false")

		source.records = newFilledCluster(t, random, 100).records
		source.split(newRandomKey(random))
		isCaptureLost := seed%2 == 0
		if isCaptureLost {
			clear(source.captures)
			expected = source.listContents()
		}
		readCount, noticeCount := 0, 0
		source.beforeRead = func() error { readCount++; return nil }
		var progress Progress
		manifest, err := Create(t.Context(), source, directory, CreateOptions{Resume: true, Notify: func(string) { noticeCount++ }}, &progress)
		require.NoError(t, err)
		require.True(t, manifest.IsConsistent)
		require.Equal(t, isCaptureLost, readCount >= len(manifest.Pieces))
		require.Equal(t, isCaptureLost, noticeCount > 0)
		require.EqualValues(t, len(expected), progress.RecordCount.Load())
		require.Empty(t, source.captures)

		verified, err := Verify(t.Context(), directory, new(Progress))
		require.NoError(t, err)
		target := newFakeCluster()
		require.NoError(t, verified.Restore(t.Context(), target, new(Progress)))
		require.Equal(t, expected, target.listContents())
	}
}

func TestPerShardBackupResumesWithFinishedPieces(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		source, directory := newFilledCluster(t, random, 200), t.TempDir()
		source.beforeRead = failAfter(1 + random.IntN(2))
		_, err := Create(t.Context(), source, directory, CreateOptions{Resume: true, PerShard: true}, new(Progress))
		require.ErrorIs(t, err, errInterrupted)
		_, err = Create(t.Context(), source, directory, CreateOptions{PerShard: true}, new(Progress))
		require.ErrorContains(t, err, "--resume")
		_, err = Create(t.Context(), source, directory, CreateOptions{Resume: true}, new(Progress))
		require.ErrorContains(t, err, "--per-shard=true")
		_, err = Create(t.Context(), &fakeCluster{id: "other"}, directory, CreateOptions{Resume: true, PerShard: true}, new(Progress))
		require.ErrorContains(t, err, "not of cluster other")

		file, err := os.OpenFile(filepath.Join(directory, progressFileName), os.O_WRONLY|os.O_APPEND, fileMode)
		require.NoError(t, err)
		_, err = file.WriteString(`{"file": "a torn li`)
		require.NoError(t, errors.Join(err, file.Close()))
		// Finished and unfinished shards split meanwhile.
		for range 4 {
			source.split(newRandomKey(random))
		}
		source.listedStarts = slices.Sorted(maps.Keys(source.lastVersions))
		readCount := 0
		source.beforeRead = func() error { readCount++; return nil }
		var progress Progress
		manifest, err := Create(t.Context(), source, directory, CreateOptions{Resume: true, PerShard: true}, &progress)
		require.NoError(t, err)
		require.Less(t, readCount, len(manifest.Pieces))
		require.EqualValues(t, len(source.records), progress.RecordCount.Load())
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Len(t, entries, len(manifest.Pieces)+1, "only the pieces and the manifest remain")

		verified, err := Verify(t.Context(), directory, new(Progress))
		require.NoError(t, err)
		target := newFakeCluster()
		require.NoError(t, verified.Restore(t.Context(), target, new(Progress)))
		require.Equal(t, source.listContents(), target.listContents())
	}
}

func TestRestoreResumesAndKeepsRestoredRecords(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		source := newFilledCluster(t, random, 200)
		directory, _ := createBackup(t, source)
		verified, err := Verify(t.Context(), directory, new(Progress))
		require.NoError(t, err)
		target := newFakeCluster("\x10", "\xc0")
		target.beforeLoad = failAfter(random.IntN(60))
		require.ErrorContains(t, verified.Restore(t.Context(), target, new(Progress)), errInterrupted.Error())

		restored := slices.DeleteFunc(target.listRecords("", ""), func(r client.Record) bool { return r.Key == verified.getMarkerKey() })
		target.beforeLoad = failAfter(1000)
		require.NoError(t, verified.Resume(t.Context(), target, new(Progress)))
		require.Equal(t, source.listContents(), target.listContents())
		for _, record := range restored {
			require.Equal(t, record.Version, target.records[record.Key].Version)
		}
	}
}

func TestResumeOfFinishedRestoreRecreatesNoDeletedKey(t *testing.T) {
	source, target := newFakeCluster(), newFakeCluster()
	require.NoError(t, source.Load(t.Context(), []client.Record{{Key: "hold"}, {Key: "order"}}))
	directory, _ := createBackup(t, source)
	verified, err := Verify(t.Context(), directory, new(Progress))
	require.NoError(t, err)
	require.NoError(t, verified.Restore(t.Context(), target, new(Progress)))
	require.NoError(t, verified.Resume(t.Context(), target, new(Progress)))

	delete(target.records, "hold")
	require.ErrorContains(t, verified.Resume(t.Context(), target, new(Progress)), "no unfinished restore")
	require.NotContains(t, target.records, "hold")
}

func TestResumeRefusesClusterWithOtherRecord(t *testing.T) {
	source := newFilledCluster(t, rand.New(rand.NewPCG(1, 0)), 50)
	directory, _ := createBackup(t, source)
	verified, err := Verify(t.Context(), directory, new(Progress))
	require.NoError(t, err)
	changed := source.listContents()[49]
	changed.Value = []byte("changed")
	for _, record := range []client.Record{{Key: "\x00"}, {Key: "\x80 other"}, {Key: "\xff\xff\xff"}, changed} {
		target := newFakeCluster()
		require.NoError(t, target.Load(t.Context(), []client.Record{record}))
		target.beforeLoad = failAfter(0)
		require.ErrorIs(t, verified.Resume(t.Context(), target, new(Progress)), ErrNotEmpty)
	}
}

func TestRestoreKeepsRecordThatAnotherClientWritesMeanwhile(t *testing.T) {
	source := newFilledCluster(t, rand.New(rand.NewPCG(1, 0)), 200)
	directory, _ := createBackup(t, source)
	verified, err := Verify(t.Context(), directory, new(Progress))
	require.NoError(t, err)
	target := newFakeCluster()
	var sale client.Record
	target.beforeLoad = func() error {
		if records := source.listRecords("", ""); len(target.records) > 0 && sale.Key == "" {
			sale = client.Record{Key: records[len(records)-1].Key, Value: []byte("sold"), Version: 1}
			target.records[sale.Key] = sale
		}
		return nil
	}
	require.ErrorContains(t, verified.Restore(t.Context(), target, new(Progress)), "another client wrote")
	require.Equal(t, sale, target.records[sale.Key])
}

func TestOnlyEarlierAndOwnMarkersAreResumed(t *testing.T) {
	directory, _ := createBackup(t, newFilledCluster(t, rand.New(rand.NewPCG(1, 0)), 50))
	verified, err := Verify(t.Context(), directory, new(Progress))
	require.NoError(t, err)
	for version, expected := range map[int]error{1: ErrResumeMismatch, 2: nil, 3: nil, 4: ErrResumeMismatch} {
		target := newFakeCluster()
		marker := client.Record{Key: verified.getMarkerKey(), Value: fmt.Appendf(nil, `{"format_version":%d,"load_id":"load"}`, version)}
		require.NoError(t, target.Load(t.Context(), []client.Record{marker}))
		require.ErrorIs(t, verified.Resume(t.Context(), target, new(Progress)), expected, version)
	}
	run := verified.newRestoreRun(newFakeCluster(), new(Progress))
	require.NoError(t, run.takeOwnership(t.Context()))
	require.Greater(t, run.marker.getValue().FormatVersion, 2, "v0.5.0 would resume with other marks")
}
