package database

import (
	"slices"
	"strings"
)

// FindUnlistedTable returns a table file among names that the MANIFEST does not list, or "".
func (d *DB) FindUnlistedTable(names []string) (string, error) {
	liveNames, err := d.listLiveTables()
	if err != nil {
		return "", err
	}
	for _, name := range names {
		if _, isLive := slices.BinarySearch(liveNames, name); !isLive && strings.HasSuffix(name, ".sst") {
			return name, nil
		}
	}
	return "", nil
}
