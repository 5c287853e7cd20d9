package backup

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
)

// chunkSeparator is a blank line that puts the lines around it into different chunks.
var chunkSeparator = strings.Repeat(" ", 1<<20) + "\n"

func formatLine(key, value string) string {
	return fmt.Sprintf(`{"key":%q,"value":%q}`+"\n", key, value)
}

// hasValue reports whether part is a load of value, rather than a probe or another line.
func hasValue(part []client.Record, value string) bool { return string(part[0].Value) == value }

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

// suspendedStore calls beforeRequest before it sends each request with a mark.
type suspendedStore struct {
	*fakeCluster
	beforeRequest func()
}

func (s suspendedStore) Submit(request *pb.Request, timeout time.Duration, done func(*pb.Response)) {
	if request.Load.GetMark() != nil {
		s.beforeRequest()
	}
	s.fakeCluster.Submit(request, timeout, done)
}

func TestSuspendedRestoreStopsAfterAnotherTookOver(t *testing.T) {
	source, verified := createVerifiedBackup(t)
	for requestIndex := 0; ; requestIndex++ {
		target, remainingCount := newFakeCluster("e"), requestIndex
		err := verified.Restore(t.Context(), suspendedStore{target, func() {
			if target.records[verified.getMarkerKey()].Version == 0 {
				return
			}
			if remainingCount--; remainingCount == -1 {
				assert.NoError(t, verified.Resume(t.Context(), target, new(Progress)))
				assert.Equal(t, source.getValues(), target.getValues())
				assert.Empty(t, target.marks)
				clear(target.records)
			}
		}}, new(Progress))
		if remainingCount >= 0 {
			require.NoError(t, err)
			require.Greater(t, requestIndex, 5)
			return
		}
		require.Empty(t, target.records, "suspended before request %d", requestIndex)
		require.ErrorIs(t, err, ErrInUse)
	}
}

func TestResumeOutwaitsOnlyLoadsOfIdempotencyResults(t *testing.T) {
	_, verified := createVerifiedBackup(t)
	var waitedUntil time.Time
	defer func(original func(context.Context, time.Time) error) { waitUntil = original }(waitUntil)
	target := newFakeCluster()
	waitUntil = func(_ context.Context, instant time.Time) error {
		assert.Empty(t, target.results)
		waitedUntil = instant
		return nil
	}
	require.NoError(t, verified.newRestoreRun(target, new(Progress)).takeOwnership(t.Context()))
	settledAt := time.Now().Add(minRestoreLoadTimeout + client.SettleDelay)
	require.Error(t, verified.Resume(interruptAt(t, target, "d", true), target, new(Progress)))
	require.True(t, waitedUntil.After(settledAt), "the second run must outwait a load that passed its ownership check")
	require.NoError(t, verified.Resume(t.Context(), target, new(Progress)))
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

func TestResumeDoesNotRefillEmptiedCluster(t *testing.T) {
	_, verified := createVerifiedBackup(t)
	target := newFakeCluster()
	require.NoError(t, verified.Resume(t.Context(), target, new(Progress)))
	clear(target.records)
	require.ErrorIs(t, verified.Resume(t.Context(), target, new(Progress)), ErrResumeMismatch)
	require.Empty(t, target.records)
}
