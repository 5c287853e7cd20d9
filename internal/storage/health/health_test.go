package health

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/sim"
)

func TestFailuresAreNeverReportedAsCorruption(t *testing.T) {
	var monitor Monitor
	monitor.SetHook(func(err error) { t.Error(err) })
	for range 1000 {
		monitor.RecordResult(Flush, syscall.EIO)
	}
	monitor.RecordResult(Cut, nil)
	require.ErrorIs(t, monitor.GetFailure(Flush), syscall.EIO)
	monitor.RecordResult(Flush, nil)
	require.NoError(t, monitor.GetFailure(Flush))
}

func TestCorruptionThatPrecedesHookIsReportedOnce(t *testing.T) {
	var monitor Monitor
	monitor.ReportCorruption(syscall.EIO)
	var reported []error
	monitor.SetHook(func(err error) { reported = append(reported, err) })
	monitor.ReportCorruption(ErrCorruption)
	require.Equal(t, []error{syscall.EIO}, reported)
}

func TestFullDiskHaltsOnlyInSyncOfDirectory(t *testing.T) {
	disk := sim.NewDisk()
	disk.OnSync = func(string) error { return syscall.ENOSPC }
	fs := NewHaltingFS(disk, func(error) {})
	file, err := fs.Create("/table", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.Error(t, file.Sync())
	require.False(t, fs.IsHalted())
	directory, err := fs.OpenDir("/")
	require.NoError(t, err)
	require.Error(t, directory.Sync())
	require.True(t, fs.IsHalted())
}

func TestHaltedFileSystemKeepsItsFiles(t *testing.T) {
	failureCount := 0
	fs := NewHaltingFS(vfs.NewMem(), func(error) { failureCount++ })
	file, err := fs.Create("table", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	fs.Halt(errors.New("first"))
	fs.Halt(errors.New("second"))
	require.Equal(t, 1, failureCount)
	require.ErrorIs(t, fs.Remove("table"), ErrHalted)
	_, err = fs.Stat("table")
	require.NoError(t, err)
}
