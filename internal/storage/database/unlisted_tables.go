package database

import (
	"slices"
	"strings"
)

// FindUnlistedTable returns a table file among names that the MANIFEST does not list, or "".
// It allows for the tables that Pebble has dropped since the open.
func (d *DB) FindUnlistedTable(names []string) (string, error) {
	liveNames, err := d.listLiveTables()
	if err != nil {
		return "", err
	}
	droppedCount := d.droppedTableCount.Load()
	for _, name := range names {
		if _, isLive := slices.BinarySearch(liveNames, name); !isLive && strings.HasSuffix(name, ".sst") {
			if droppedCount--; droppedCount < 0 {
				return name, nil
			}
		}
	}
	return "", nil
}
