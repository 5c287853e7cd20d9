package backup

import (
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
)

// chunkSeparator is a blank line that puts the lines around it into different chunks.
var chunkSeparator = strings.Repeat(" ", chunkBytes) + "\n"

func formatLine(key, value string) string {
	return fmt.Sprintf(`{"key":%q,"value":%q}`+"\n", key, value)
}

// hasValue reports whether part is a load of value, rather than a probe or another line.
func hasValue(part []client.Record, value string) bool { return string(part[0].Value) == value }

func TestImportKeepsWriteBetweenLinesOfOneKey(t *testing.T) {
	input := formatLine("stock", "500") + formatLine("stock", "499") + chunkSeparator + formatLine("stock", "498")
	for _, value := range []string{"500", "499", ""} {
		cluster := newFakeCluster()
		write := sync.OnceFunc(func() { cluster.putValue("stock", value) })
		expectedValues, expected := map[string]string{"stock": value}, Omissions{ConflictCount: 1, ConflictingKey: []byte("stock")}
		if value == "" {
			write, expectedValues, expected = sync.OnceFunc(func() { cluster.deleteKey("stock") }), map[string]string{}, Omissions{MissingCount: 1}
		}
		cluster.injectFault = func(part []client.Record) (bool, error) {
			if hasValue(part, "498") {
				write()
			}
			return true, nil
		}
		omissions, err := Import(t.Context(), cluster, strings.NewReader(input), ImportOptions{}, new(Progress))
		require.NoError(t, err)
		require.Equal(t, expectedValues, cluster.getValues())
		require.Equal(t, expected, omissions)
	}
}

func TestImportWritesLineAfterItsEarlierRecordExpired(t *testing.T) {
	cluster := newFakeCluster()
	expiry := cluster.logTime.Add(time.Minute)
	input := fmt.Sprintf(`{"key":"seat","value":"held","expires_at":%q}`+"\n", expiry.Format(time.RFC3339)) + chunkSeparator + formatLine("seat", "free")
	cluster.injectFault = func(part []client.Record) (bool, error) {
		if hasValue(part, "free") {
			cluster.logTime = expiry
		}
		return true, nil
	}
	require.NoError(t, runImport(t, cluster, strings.NewReader(input), "", new(Progress)))
	require.Equal(t, map[string]string{"seat": "free"}, cluster.getValues())
}

func TestImportRepeatsOnlyUnwrittenLines(t *testing.T) {
	for _, fault := range []error{&client.RejectedError{Reason: client.ReasonOverloaded}, &client.UnknownError{}} {
		for _, overwrite := range []bool{false, true} {
			cluster, hasFailed := newFakeCluster("m"), false
			cluster.injectFault = func(part []client.Record) (bool, error) {
				if _, isHeld := cluster.records["hold"]; !hasValue(part, "paid") || hasFailed {
					return true, nil
				} else if isHeld {
					cluster.deleteKey("hold")
					hasFailed = true
				}
				return false, fault
			}
			input, expectedValues := formatLine("hold", "cart"), map[string]string{}
			for index := range 20 {
				key := fmt.Sprint("order", index)
				input, expectedValues[key] = input+formatLine(key, "paid"), "paid"
			}
			omissions, err := Import(t.Context(), cluster, strings.NewReader(input), ImportOptions{Overwrite: overwrite}, new(Progress))
			require.NoError(t, err)
			require.Zero(t, omissions)
			require.Equal(t, expectedValues, cluster.getValues())
		}
	}
}

// interruptAt cancels the returned context during the load of value, whose outcome stays unknown, as after a kill.
func interruptAt(t *testing.T, cluster *fakeCluster, value string, isApplied bool) context.Context {
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	cluster.injectFault = func(part []client.Record) (bool, error) {
		if !hasValue(part, value) || ctx.Err() != nil {
			return true, nil
		}
		cancel()
		return isApplied, &client.UnknownError{}
	}
	return ctx
}

func TestResumedImportAppliesNoLineTwice(t *testing.T) {
	input := formatLine("deleted", "1") + formatLine("repeated", "1") + chunkSeparator +
		formatLine("changed", "2") + formatLine("deleted", "2") + formatLine("repeated", "2") + chunkSeparator + formatLine("repeated", "3")
	for _, overwrite := range []bool{false, true} {
		for _, isApplied := range []bool{false, true} {
			var notices string
			cluster, options := newFakeCluster(), ImportOptions{
				CheckpointPath: filepath.Join(t.TempDir(), "checkpoint"), Overwrite: overwrite, Notify: func(notice string) { notices += notice },
			}
			_, err := Import(interruptAt(t, cluster, "2", isApplied), cluster, strings.NewReader(input), options, new(Progress))
			require.Error(t, err)
			expectedValues, expected := map[string]string{"changed": "2", "deleted": "2", "repeated": "3"}, Omissions{}
			if isApplied {
				cluster.deleteKey("deleted")
				cluster.putValue("changed", "sold")
				expectedValues = map[string]string{"changed": "sold", "repeated": "3"}
				expected = Omissions{ConflictCount: 1, ConflictingKey: []byte("changed"), MissingCount: 1}
			}
			// A script that repeats the command until it succeeds must not undo the delete either.
			for range 2 {
				omissions, err := Import(t.Context(), cluster, strings.NewReader(input), options, new(Progress))
				require.NoError(t, err)
				require.Equal(t, expectedValues, cluster.getValues())
				require.Equal(t, expected, omissions)
				require.Equal(t, isApplied, strings.Contains(notices, `"deleted"`))
			}
		}
	}
}

func TestImportResumesOnlyWithIntactJournalAndStartedLines(t *testing.T) {
	prefix, started := formatLine("a", "1")+chunkSeparator, formatLine("b", "2")
	cluster, path := newFakeCluster(), filepath.Join(t.TempDir(), "checkpoint")
	_, err := Import(interruptAt(t, cluster, "2", true), cluster, strings.NewReader(prefix+started), ImportOptions{CheckpointPath: path}, new(Progress))
	require.ErrorContains(t, err, `from "b" to "b"`)
	require.ErrorIs(t, runImport(t, cluster, strings.NewReader(prefix+formatLine("b", "3")), path, new(Progress)), ErrResumeMismatch)

	journal, err := os.ReadFile(path + keyJournalSuffix)
	require.NoError(t, err)
	require.NoError(t, os.Remove(path+keyJournalSuffix))
	require.ErrorIs(t, runImport(t, cluster, strings.NewReader(prefix+started), path, new(Progress)), ErrResumeMismatch)

	require.NoError(t, os.WriteFile(path+keyJournalSuffix, journal[:len(journal)-1], fileMode))
	require.NoError(t, runImport(t, cluster, strings.NewReader(prefix+started), path, new(Progress)))
	require.NoFileExists(t, path+keyJournalSuffix)
}

func TestSecondImportWithOneCheckpointIsRefused(t *testing.T) {
	cluster, path := newFakeCluster(), filepath.Join(t.TempDir(), "checkpoint")
	cluster.beforeLoad = func() error {
		assert.ErrorIs(t, runImport(t, newFakeCluster(), strings.NewReader(firstLine), path, new(Progress)), ErrInUse)
		return nil
	}
	require.NoError(t, runImport(t, cluster, strings.NewReader(firstLine), path, new(Progress)))
}

func TestReimportReportsOnlyKeysThatDifferFromTheirLastLine(t *testing.T) {
	cluster, path := newFakeCluster(), filepath.Join(t.TempDir(), "checkpoint")
	cluster.putValue("cart", "paid")
	cluster.putValue("seat", "sold")
	prefix := formatLine("cart", "open") + formatLine("seat", "free")
	require.Error(t, runImport(t, cluster, strings.NewReader(prefix+"{\n"), path, new(Progress)))
	omissions, err := Import(t.Context(), cluster, strings.NewReader(prefix+formatLine("cart", "paid")), ImportOptions{CheckpointPath: path}, new(Progress))
	require.NoError(t, err)
	require.Equal(t, Omissions{ConflictCount: 1, ConflictingKey: []byte("seat")}, omissions)
}

func TestImportAcceptsByteOrderMarkBeforeBlankLine(t *testing.T) {
	for _, input := range []string{"\ufeff", "\ufeff\r\n" + firstLine} {
		require.NoError(t, runImport(t, newFakeCluster(), strings.NewReader(input), "", new(Progress)))
	}
}

func TestCancellationEndsImportThatWaitsForInput(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	input, output := io.Pipe()
	defer output.Close()
	defer time.AfterFunc(20*time.Second, func() { output.CloseWithError(errInterrupted) }).Stop()
	_, err := Import(ctx, newFakeCluster(), input, ImportOptions{}, new(Progress))
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

// createVerifiedBackup backs up the keys "a" to "i", each with itself as its value, in blocks of three.
func createVerifiedBackup(t *testing.T) (*fakeCluster, *Verified) {
	source := newFakeCluster()
	for _, key := range "abcdefghi" {
		source.putValue(string(key), string(key))
	}
	source.results = []*pb.IdempotencyResult{{Partition: []byte("a"), IdempotencyKey: []byte("order"), ExpiresAtMicros: 1}}
	directory, _ := createBackup(t, source)
	verified, err := Verify(t.Context(), directory, new(Progress))
	require.NoError(t, err)
	return source, verified
}

func TestResumedRestoreRecreatesNoDeletedKey(t *testing.T) {
	source, verified := createVerifiedBackup(t)
	for deletedKey, isApplied := range map[string]bool{"c": false, "f": true} {
		target := newFakeCluster()
		require.Error(t, verified.Restore(interruptAt(t, target, "d", isApplied), target, new(Progress)))
		target.deleteKey(deletedKey)
		target.split("e")
		var notices []string
		verified.Notify = func(notice string) { notices = append(notices, notice) }
		err := verified.Resume(t.Context(), target, new(Progress))
		expectedValues := source.getValues()
		delete(expectedValues, deletedKey)
		require.Equal(t, expectedValues, target.getValues())
		require.ErrorIs(t, err, ErrMissingKeys)
		require.Len(t, notices, 1)
		require.Contains(t, notices[0], `"`+deletedKey+`"`)
	}
}

func TestRestoreRepeatsOnlyUnwrittenRecords(t *testing.T) {
	source, verified := createVerifiedBackup(t)
	source.deleteKey("d")
	for _, fault := range []error{&client.RejectedError{Reason: client.ReasonOverloaded}, &client.UnknownError{}} {
		target := newFakeCluster("e")
		target.injectFault = func(part []client.Record) (bool, error) {
			if !hasValue(part, "e") {
				return true, nil
			}
			target.injectFault = nil
			target.deleteKey("d")
			return false, fault
		}
		require.NoError(t, verified.Restore(t.Context(), target, new(Progress)))
		require.Equal(t, source.getValues(), target.getValues())
	}
}

// suspendedStore calls afterLoad between its command's loads.
type suspendedStore struct {
	*fakeCluster
	afterLoad func(records []client.Record)
}

func (s suspendedStore) LoadEach(ctx context.Context, records []client.Record, expectedVersions []uint64) ([]client.LoadResult, error) {
	defer s.afterLoad(records)
	return s.fakeCluster.LoadEach(ctx, records, expectedVersions)
}

func TestSuspendedRestoreStopsAfterAnotherTookOver(t *testing.T) {
	_, verified := createVerifiedBackup(t)
	target := newFakeCluster()
	var waitedUntil time.Time
	defer func(original func(context.Context, time.Time) error) { waitUntil = original }(waitUntil)
	waitUntil = func(_ context.Context, instant time.Time) error {
		assert.NotContains(t, target.records, "d")
		waitedUntil = instant
		return nil
	}
	settledAt := time.Now().Add(minRestoreLoadTimeout + client.SettleDelay)
	err := verified.Restore(t.Context(), suspendedStore{target, func(records []client.Record) {
		if hasValue(records, "a") {
			assert.NoError(t, verified.Resume(t.Context(), target, new(Progress)))
			target.deleteKey("i")
		}
	}}, new(Progress))
	require.NotContains(t, target.records, "i")
	require.ErrorIs(t, err, ErrInUse)
	require.True(t, waitedUntil.After(settledAt), "the second run must outwait a load that passed its ownership check")
}

func TestRestoreWritesIdempotencyResultsBeforeAnyRecord(t *testing.T) {
	_, verified := createVerifiedBackup(t)
	target, resultCount := newFakeCluster(), 0
	target.injectFault = func(part []client.Record) (bool, error) {
		if hasValue(part, "a") {
			resultCount = len(target.results)
		}
		return true, nil
	}
	require.NoError(t, verified.Restore(t.Context(), target, new(Progress)))
	require.Equal(t, 1, resultCount)
}

func TestExpiredLastLineRemovesOnlyTheImportsOwnRecord(t *testing.T) {
	const expiredLines = `{"key":"own","value":"held","expires_at":"2000-01-01T00:00:00Z"}
{"key":"existing","value":"held","expires_at":"2000-01-01T00:00:00Z"}`
	for _, separator := range []string{"", chunkSeparator} {
		for overwrite, expectedValues := range map[bool]map[string]string{false: {"existing": "sold"}, true: {}} {
			cluster := newFakeCluster()
			cluster.putValue("existing", "sold")
			input := formatLine("own", "free") + formatLine("existing", "free") + separator + expiredLines
			omissions, err := Import(t.Context(), cluster, strings.NewReader(input), ImportOptions{Overwrite: overwrite}, new(Progress))
			require.NoError(t, err)
			require.Equal(t, expectedValues, cluster.getValues())
			expected := Omissions{ExpiredCount: 2}
			if !overwrite {
				expected.ConflictCount, expected.ConflictingKey = 1, []byte("existing")
			}
			require.Equal(t, expected, omissions)
		}
	}
}

func TestResumeDoesNotRefillEmptiedCluster(t *testing.T) {
	_, verified := createVerifiedBackup(t)
	target := newFakeCluster()
	require.NoError(t, verified.Resume(t.Context(), target, new(Progress)))
	clear(target.records)
	require.ErrorIs(t, verified.Resume(t.Context(), target, new(Progress)), ErrResumeMismatch)
	require.Empty(t, target.records)
}

// delayingStore holds back its command's first load.
type delayingStore struct {
	*fakeCluster
	applyDelayedLoad func()
}

func (s *delayingStore) LoadEach(_ context.Context, records []client.Record, expectedVersions []uint64) ([]client.LoadResult, error) {
	s.applyDelayedLoad = func() { s.applyLoad(records, expectedVersions) }
	return nil, errInterrupted
}

func (s *delayingStore) LoadInSession(
	_ context.Context, session *client.LoadSession, versionTag uint16, records []client.Record, expectedVersions []uint64,
) ([]client.LoadResult, error) {
	applyLoad := s.newSessionApplier(session, versionTag)
	s.applyDelayedLoad = func() { applyLoad(records, expectedVersions) }
	return nil, errInterrupted
}

func TestDelayedOverwriteReplacesNoLaterRecord(t *testing.T) {
	store := &delayingStore{fakeCluster: newFakeCluster()}
	_, err := Import(t.Context(), sessionlessStore{store}, strings.NewReader(exportedSeat), ImportOptions{Overwrite: true}, new(Progress))
	require.ErrorIs(t, err, errInterrupted)
	importSeat(t, store.fakeCluster, exportedSeat, true)
	store.putValue("seat", "sold")
	store.applyDelayedLoad()
	values := store.getValues()
	maps.DeleteFunc(values, func(key, _ string) bool { return strings.HasPrefix(key, unfencedMarkerPrefix) })
	require.Equal(t, map[string]string{"seat": "sold"}, values)
}
