package split

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/storagetest"
)

func TestResumedStagingWithABadFileYieldsNoWrongChild(t *testing.T) {
	for name, test := range map[string]struct {
		isCopy  bool
		advance func(*stagingFixture)
	}{
		"link cut": {false, func(f *stagingFixture) { f.waitForStage(StageReady) }},
		"link cut with replayed runs": {false, func(f *stagingFixture) {
			f.applyThrough(f.applied+20, 30*time.Millisecond)
			require.Positive(f.t, f.staging.ingestedCount)
		}},
		"unfinished copy with runs": {true, func(f *stagingFixture) {
			f.applyThrough(f.applied+20, 20*time.Millisecond)
			require.NotEmpty(f.t, f.staging.backlog)
			require.Positive(f.t, f.staging.manifest.FileCounts[0])
		}},
		"finished copy": {true, func(f *stagingFixture) { f.waitForStage(StageReady) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stopped := createStagingFixture(t, 2, test.isCopy)
			stopped.WaitForDurable(t, stopped.parent, stopped.applied)
			require.NoError(t, stopped.Disk.MkdirAll("/children", 0o700))
			stopped.start()
			test.advance(stopped)
			stopped.close()
			for _, fault := range slices.Concat(storagetest.ListFileFaults(t, stopped.Disk, "/splits"),
				storagetest.ListFileFaults(t, stopped.Disk, "/children")) {
				t.Run(fault.Description, func(t *testing.T) {
					disk := stopped.Disk.Clone()
					fault.Apply(t, disk)
					f := stopped.restart(disk)
					f.t = t
					f.start()
					f.Scheduler.RunFor(10 * time.Second)
					// As in any store, a block's checksum reports its damage when it is read.
					for _, child := range f.staging.children {
						if err := storagetest.ReadAllRows(child); err != nil {
							require.True(t, storage.IsCorruption(err), err)
							require.Contains(t, fault.Description, "damaged")
							f.close()
							return
						}
					}
					f.finish()
				})
			}
		})
	}
}

// A failed sync drops the file's unsynced data, so a later successful sync of that file proves nothing.
func TestFullDiskAtEachFileSyncLosesNoRow(t *testing.T) {
	runWithBothCuts(t, func(t *testing.T, isCopy bool) {
		for failedIndex, syncCount := 1, 1; failedIndex <= syncCount; failedIndex++ {
			f := createStagingFixture(t, 1, isCopy)
			syncCount = 0
			f.Disk.OnSync = func(path string) error {
				// The sync of a store's directory or MANIFEST ends the process at any error.
				if info, err := f.Disk.Stat(path); err == nil && !info.IsDir() && !strings.Contains(path, "MANIFEST-") {
					if syncCount++; syncCount == failedIndex {
						return syscall.ENOSPC
					}
				}
				return nil
			}
			f.start()
			f.applyThrough(stagingBeginIndex+20, 50*time.Millisecond)
			f.WaitUntil(t, func() bool { return f.staging.Progress().Stage >= StageReady })
			f.finish()
			require.Greater(t, syncCount, 10)
		}
	})
}
