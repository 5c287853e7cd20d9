package database

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/finchline/splitkv/internal/storage/health"
	"github.com/finchline/splitkv/internal/storage/tablefile"
)

// A store counts as damaged once confirmationCount reads in a row, diagnosisInterval apart, have found it so.
const (
	confirmationCount = 4
	diagnosisInterval = 500 * time.Millisecond
)

// Diagnose finds out in the background whether cause, an error that proves no damage
// by itself, comes from damage. It repeats readFiles, which must only read d's own
// files, until that succeeds or confirms damage. Meanwhile, d has a failure of health.Read.
//
// It does nothing unless d is in service, or while another diagnosis runs: a lasting error recurs.
func (d *DB) Diagnose(cause error, readFiles func() error) {
	if d.Health.HasHook() && !d.isDiagnosing.Swap(true) {
		d.Logger.Warn("checking a store's files after an error", "directory", d.directory, "error", cause)
		d.Runtime.Go(func() { d.continueDiagnosis(readFiles, 1) })
	}
}

func (d *DB) continueDiagnosis(readFiles func() error, attemptCount int) {
	err := d.Use(readFiles)
	if errors.Is(err, health.ErrClosed) {
		return
	}
	d.Health.RecordResult(health.Read, err)
	switch {
	case err == nil:
		d.isDiagnosing.Store(false)
		return
	case !isEvidenceOfDamage(err):
		attemptCount = 0
	case attemptCount == confirmationCount:
		d.Health.ReportCorruption(fmt.Errorf("%d reads in a row failed: %w", attemptCount, err))
		return
	}
	d.Runtime.After(diagnosisInterval, func() { d.continueDiagnosis(readFiles, attemptCount+1) })
}

// handleReadError runs inside Pebble, which may hold its locks.
func (d *DB) handleReadError(extent tablefile.Extent, err error) {
	if !strings.HasSuffix(extent.Path, ".sst") {
		return
	}
	if health.IsMediaError(err) {
		d.reportSharedTable(extent.Path)
	}
	d.readError.Store(&err)
	d.Diagnose(err, func() error {
		// Pebble's open file may keep failing although a new one works.
		if recentErr := d.readError.Swap(nil); recentErr != nil {
			return *recentErr
		}
		return d.ignoreObsoleteTable(extent.Path, tablefile.RepeatRead(d.FS, extent))
	})
}

// reportSharedTable passes on the damage found by a checkpoint or a staging store, which has no replica to stop.
func (d *DB) reportSharedTable(path string) {
	if onDamagedLink := d.OnDamagedLink.Load(); onDamagedLink != nil && !d.Health.HasHook() {
		d.Runtime.Go(func() { (*onDamagedLink)(path) })
	}
}
