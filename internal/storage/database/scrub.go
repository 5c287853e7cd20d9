package database

import (
	"errors"
	"time"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/storage/health"
	"github.com/finchline/splitkv/internal/storage/tablefile"
)

// A damaged table is read again after minRecheckDelay, which doubles up to maxRecheckDelay.
const (
	minRecheckDelay = time.Second
	maxRecheckDelay = time.Hour
)

// ListScrubTables returns the names of the tables for ScrubTable. While one is known to be damaged, there are none.
func (d *DB) ListScrubTables() ([]string, error) {
	if d.Health.GetFailure(health.Scrub) != nil {
		return nil, nil
	}
	return d.listLiveTables()
}

// ScrubTable verifies the disk's copy of a table, and returns its size. If isDamaged, d has a failure
// of health.Scrub until the table verifies or is replaced. d keeps serving, because no read has needed that block.
func (d *DB) ScrubTable(name string, spans []keys.Span) (byteCount int64, isDamaged bool, err error) {
	path := d.FS.PathJoin(d.directory, name)
	if info, err := d.FS.Stat(path); err == nil { // The read reports the error.
		byteCount = info.Size()
	}
	readFile := func() error {
		return d.ignoreObsoleteTable(path, tablefile.Verify(diskio.ScrubFS{FS: d.FS}, d.Logger, path, spans))
	}
	if err = readFile(); errors.Is(err, health.ErrClosed) {
		return byteCount, false, nil
	}
	if isDamaged = isEvidenceOfDamage(err); isDamaged {
		d.Health.RecordResult(health.Scrub, &health.LatentDamage{Cause: err})
		d.scheduleRecheck(readFile, minRecheckDelay)
	}
	return byteCount, isDamaged, err
}

func isEvidenceOfDamage(err error) bool { return health.IsCorruption(err) || health.IsMediaError(err) }

func (d *DB) scheduleRecheck(readFile func() error, delay time.Duration) {
	d.Runtime.After(delay, func() {
		if err := readFile(); err == nil || errors.Is(err, health.ErrClosed) {
			d.Health.RecordResult(health.Scrub, nil)
		} else {
			d.scheduleRecheck(readFile, min(2*delay, maxRecheckDelay))
		}
	})
}
