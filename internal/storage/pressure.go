package storage

// Limits on the flush backlog, in multiples of Options.TableBytes. Admission
// stops before applying does, so that admitted writes do not wait. Pressure
// excludes the table that a flush has nearly written, and IsBacklogged does not.
const (
	pressureStartTables = 1.5
	pressureFullTables  = 2.5
	backloggedTables    = pressureFullTables + 1
	// extensionTables is what ExtendBacklog adds to each of those.
	extensionTables        = 2
	extensionStepsPerTable = 4
	// maxSealedCount bounds the tables that a read probes, however small they are.
	maxSealedCount = 8
)

// IsBacklogged reports whether the caller must stop applying until OnDurable.
func (s *Store) IsBacklogged() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.frozen && len(s.sealed) > 0 &&
		(len(s.sealed) >= maxSealedCount || s.getBacklogTables(0) >= backloggedTables)
}

// ExtendBacklog raises the limits of Pressure and IsBacklogged. It suits an
// overload that is about to end.
func (s *Store) ExtendBacklog() {
	s.extensionBytes.Store(extensionTables * s.engine.options.TableBytes)
}

// shrinkExtension follows each flush. Ending the extension at once would stop
// writes if the overload has continued.
func (s *Store) shrinkExtension() {
	tableBytes := s.engine.options.TableBytes
	if s.MemoryBytes() < tableBytes {
		s.extensionBytes.Store(0)
	} else {
		s.extensionBytes.Store(max(s.extensionBytes.Load()-tableBytes/extensionStepsPerTable, 0))
	}
}

// getBacklogTables returns the flush backlog beyond excludedBytes and any
// extension, in multiples of Options.TableBytes.
func (s *Store) getBacklogTables(excludedBytes int64) float64 {
	return float64(s.memoryBytes.Load()-excludedBytes-s.extensionBytes.Load()) / float64(s.engine.options.TableBytes)
}

// Pressure is 0 while flushes and compactions keep up, and rises with their
// backlog. At 1 or more, the leader should admit no writes.
//
// It falls as a flush proceeds. If it fell only at the end, a slow disk would
// make the leader alternate between admitting everything and nearly nothing.
func (s *Store) Pressure() float64 {
	return max(0,
		(s.getBacklogTables(s.flushProgressBytes.Load())-pressureStartTables)/(pressureFullTables-pressureStartTables),
		float64(s.ReadAmplification()-HealthyReadAmplification)/(maxReadAmplification-HealthyReadAmplification))
}

// ReadAmplification returns the number of level-0 sublevels. It is 0 in a
// deterministic engine, where no compaction would reduce it.
func (s *Store) ReadAmplification() int { return int(s.readAmplification.Load()) }

// MemoryBytes returns the size of the memory tables that await a flush.
func (s *Store) MemoryBytes() int64 { return s.memoryBytes.Load() }

// AppliedBytes returns the cumulative size of the applied rows, and the part
// of it that MemoryBytes counts, at one instant.
func (s *Store) AppliedBytes() (total, unflushed int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.appliedBytes, s.memoryBytes.Load()
}

// FileBytes returns the size of the live table files.
func (s *Store) FileBytes() int64 { return s.diskBytes.Load() }

// DiskBytes estimates the size of the store once its memory tables are flushed.
func (s *Store) DiskBytes() int64 { return s.FileBytes() + s.MemoryBytes() }

func (s *Store) updateDiskStats() {
	if !s.opened.Load() {
		return // a compaction ended before openStore did
	}
	s.statsMu.Lock()
	defer s.statsMu.Unlock()
	metrics := s.db.Metrics()
	s.diskBytes.Store(metrics.Total().TablesSize)
	if s.engine.options.Deterministic {
		return
	}
	levelZero := metrics.Levels[0]
	s.readAmplification.Store(int64(levelZero.Sublevels))
	s.raiseDemand(func(d *compactionDemand) {
		d.depth, d.levelZeroBytes, d.lowerBytes = int(levelZero.Sublevels), levelZero.TablesSize, s.FileBytes()-levelZero.TablesSize
	})
}
