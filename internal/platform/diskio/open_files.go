package diskio

import "fmt"

// OpenFilesPerReplica covers the 8 files that an empty store keeps open, one table, and connections.
const OpenFilesPerReplica = 10

// CheckOpenFileLimit returns an error if replicaCount replicas do not fit a
// process's limit on open files. A limit of zero means none.
func CheckOpenFileLimit(replicaCount, limit uint64) error {
	if needed := replicaCount * OpenFilesPerReplica; limit != 0 && needed > limit {
		return fmt.Errorf("would hold %d replicas, which need %d open files, but its limit allows %d; "+
			"use more nodes or fewer shards, or raise the hard limit (ulimit -Hn)",
			replicaCount, needed, limit)
	}
	return nil
}
