package health

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOnlyRepeatedFailuresAreReportedAsCorruption(t *testing.T) {
	var monitor Monitor
	var counter FailureCounter
	observeResults := func(err error, count int) {
		for range count {
			require.False(t, IsCorruption(monitor.ObserveResult(&counter, err)))
		}
	}
	observeResults(syscall.EIO, maxFailureCount-1)
	observeResults(nil, 1)
	observeResults(syscall.EIO, maxFailureCount-1)
	observeResults(syscall.ENOSPC, maxFailureCount)
	require.True(t, IsCorruption(monitor.ObserveResult(&counter, syscall.EIO)))

	var reported []error
	monitor.SetHook(func(err error) { reported = append(reported, err) })
	monitor.ReportCorruption(ErrCorruption)
	require.Len(t, reported, 1)
	require.ErrorIs(t, reported[0], syscall.EIO)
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
