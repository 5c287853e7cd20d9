package database

import (
	"bytes"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/finchline/splitkv/internal/base/keys"
)

// CompactUnattendedBacklog compacts a level 0 that is due, if Pebble does not. The caller must keep d open.
//
// Pebble scores level 0 by the tables over one key. Tables that each overlap only their
// predecessor, as those of ascending keys do, add sublevels and so pressure, but no score.
func (d *DB) CompactUnattendedBacklog(ctx context.Context) error {
	for d.Compactions.IsBacklogUnattended() {
		levels, err := d.pebble.SSTables()
		if err != nil || len(levels[0]) == 0 {
			return err
		}
		// A compaction of one key takes every table of level 0 that overlaps it transitively, but little of the other levels.
		key := findDeepestTable(levels[0]).Smallest.UserKey
		d.Compactions.ForceReclaim()
		err = d.pebble.Compact(ctx, key, keys.Successor(key), false)
		if d.Compactions.EndReclaim(); err != nil {
			return err
		}
		d.UpdateStats()
	}
	return nil
}

// findDeepestTable returns a table of the highest sublevel. levelZero is ordered oldest first.
func findDeepestTable(levelZero []pebble.SSTableInfo) *pebble.SSTableInfo {
	sublevels := make([]int, len(levelZero))
	for index := range levelZero {
		table := &levelZero[index]
		for olderIndex := range index {
			if older := &levelZero[olderIndex]; bytes.Compare(older.Smallest.UserKey, table.Largest.UserKey) <= 0 &&
				bytes.Compare(table.Smallest.UserKey, older.Largest.UserKey) <= 0 {
				sublevels[index] = max(sublevels[index], sublevels[olderIndex]+1)
			}
		}
	}
	return &levelZero[slices.Index(sublevels, slices.Max(sublevels))]
}
