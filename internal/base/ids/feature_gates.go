package ids

// Feature is the gate of a log command, stored format or message that an older
// release cannot read. Its value is the lowest cluster version that allows it.
//
// A gate guards only writing. A node's knowledge of the version can lag, so readers accept all that they know.
type Feature ClusterVersion

// The gates of finished features. internal/FORMATS.md lists what each version adds.
const (
	// FeatureCompactEntries allows log entries of format 2.
	FeatureCompactEntries = Feature(ClusterVersion2)
	// FeatureMultiwaySplits allows a split's lists of parents and children.
	FeatureMultiwaySplits = Feature(ClusterVersion2)
	// FeatureUnflushedSplits allows the cutover of a child that has not flushed its inherited rows.
	FeatureUnflushedSplits = Feature(ClusterVersion2)
	// FeatureCopyRateChanges allows the command that changes the rate of a copy cut.
	FeatureCopyRateChanges = Feature(ClusterVersion2)
	// FeatureLearnerSources allows several learners, each with the source of its snapshot.
	FeatureLearnerSources = Feature(ClusterVersion2)
	// FeatureStoredEvents allows events in the system shard.
	FeatureStoredEvents = Feature(ClusterVersion2)
)

// The gates of f81485f6.
const (
	// FeatureTransactions allows transactions across partitions.
	FeatureTransactions = Feature(ClusterVersion3)

	// FeatureEntryChecksums allows the checksum in a shard's applied state. Every node then compares checksums.
	FeatureEntryChecksums = Feature(ClusterVersion3)

	// FeatureConditionResults allows a retry result that names a conflict by the index of its condition.
	FeatureConditionResults = Feature(ClusterVersion3)

	// FeatureUrgentMoves allows a descriptor to mark a learner as urgent.
	FeatureUrgentMoves = Feature(ClusterVersion3)

	// FeatureFiveReplicas allows the replication policy, without which a leader of the system shard removes a fourth and fifth voter.
	FeatureFiveReplicas = Feature(ClusterVersion3)

	// FeatureWatch allows watches, and the logged expiries that they need.
	FeatureWatch = Feature(ClusterVersion3)

	// FeatureArchive allows the continuous backup: its setting, the shards' positions and the timestamps of entries.
	FeatureArchive = Feature(ClusterVersion3)

	// FeatureFollowerReads allows a follower to ask its leader for a read index.
	FeatureFollowerReads = Feature(ClusterVersion3)

	// FeatureFragments allows a large append to travel in fragments.
	FeatureFragments = Feature(ClusterVersion3)

	// FeatureSortedImport allows loads with a durable high-water key.
	FeatureSortedImport = Feature(ClusterVersion3)

	// FeatureRangeDelete allows the effect that deletes a range, and range tombstones in tables.
	FeatureRangeDelete = Feature(ClusterVersion3)

	// FeaturePrefixRestore allows the fences of a restore. The links that it checks belong to FeatureTransactions.
	FeaturePrefixRestore = Feature(ClusterVersion3)

	// FeatureMerge allows a split's record to have two parents, and a boundary to be marked as automatic.
	FeatureMerge = Feature(ClusterVersion3)

	// FeatureCompactTombstones allows a node's catalog to hold tombstone pages and successors.
	FeatureCompactTombstones = Feature(ClusterVersion3)
)

// The gates of this release. DevelopmentClusterVersion closes a gate, and ClusterVersion4 opens it.
const (
	// FeatureExpiryMarks allows a log entry to state the time before which watched expiries are logged.
	FeatureExpiryMarks = Feature(ClusterVersion4)
)

// FeatureSharedReadValues allows a retry result that refers to the values of its gets.
const FeatureSharedReadValues = Feature(ClusterVersion4)

// FeatureNormalizedFingerprints allows a commit's normalized_fingerprint, and an idempotency row that stores it.
const FeatureNormalizedFingerprints = Feature(ClusterVersion4)

// FeatureScopedProbes allows a load's fenced_prefixes.
const FeatureScopedProbes = Feature(ClusterVersion4)

// FeatureCommitTimes allows a decision to hold the times of its commit, and a lock to hold a TTL that counts from them.
const FeatureCommitTimes = Feature(ClusterVersion4)

// FeatureExactCounters ends reservations, and allows a home other than the first partition, with the result lock that it needs.
const FeatureExactCounters = Feature(ClusterVersion4)

// FeatureRenewedDeadlines allows a retry result to replace a rejection with an earlier deadline.
const FeatureRenewedDeadlines = Feature(ClusterVersion4)

// FeatureCommitDeadlines allows an intent to end its attempt before the attempt's own deadline.
const FeatureCommitDeadlines = Feature(ClusterVersion4)

// FeaturePostponedEvents allows effects that only the store, or only a watch, sees, and the postponed writes of a transaction table.
const FeaturePostponedEvents = Feature(ClusterVersion4)

// FeatureRestoreHistory allows a restore's write guards, and its record of what it has undone.
const FeatureRestoreHistory = Feature(ClusterVersion4)

// FeatureArchiveGaps allows an archive's position to list its gaps.
const FeatureArchiveGaps = Feature(ClusterVersion4)

// FeatureSourceRaces allows a leader to ask a second voter for a learner's snapshot. An older leader keeps the log for only one source.
const FeatureSourceRaces = Feature(ClusterVersion4)

// FeatureStateParts allows a store to keep parts of its state in rows of their own, which the children of a split share.
const FeatureStateParts = Feature(ClusterVersion4)

// Allows reports whether a cluster at version v may use feature.
func (v ClusterVersion) Allows(feature Feature) bool { return v >= ClusterVersion(feature) }

// FeaturePendingSyncReports allows a node to report the age of its log's running sync.
const FeaturePendingSyncReports = Feature(ClusterVersion4)
