package replay

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// maxExpiryDelay is how late a record may expire.
const maxExpiryDelay = time.Second

// partitionLog holds the writes that applied. Position n is the state after the first n.
type partitionLog struct {
	writes []*write
	// seatWriters holds the last write of each seat, at each position.
	seatWriters [][seatCount]*write
	// Position n began no earlier than earliestTimes[n], and ended no later than latestTimes[n].
	earliestTimes, latestTimes []time.Duration
	violations                 []string
}

func (l *partitionLog) reportf(format string, arguments ...any) {
	l.violations = append(l.violations, fmt.Sprintf(format, arguments...))
}

func checkPartition(history *partitionHistory, markerVersions map[writeID]uint64) *partitionLog {
	l := &partitionLog{}
	for _, w := range history.writes {
		version := markerVersions[w.id]
		if w.outcome != unknown && version != w.version {
			l.reportf("marker has version %d: %+v", version, *w)
		}
		if w.version = version; version != 0 {
			l.writes = append(l.writes, w)
		}
	}
	slices.SortFunc(l.writes, func(a, b *write) int { return cmp.Compare(a.version, b.version) })
	l.replayWrites()
	for _, o := range history.observations {
		l.checkObservation(o)
	}
	l.checkRealTimeOrder()
	for _, w := range history.writes {
		if w.outcome == conflict {
			l.checkConflict(w)
		}
	}
	return l
}

// canObserve reports whether a request from start to end can find state in a seat that writer wrote last.
func canObserve(writer *write, state seatState, start, end time.Duration) bool {
	switch {
	case writer == nil || writer.isDeletion:
		return state == seatState{}
	case state == seatState{}:
		return writer.ttl > 0 && end-writer.start >= writer.ttl
	}
	return state == seatState{writer.id, writer.version} && (writer.ttl == 0 || start-writer.end <= writer.ttl+maxExpiryDelay)
}

func (l *partitionLog) replayWrites() {
	var seats [seatCount]*write
	l.seatWriters, l.earliestTimes = append(l.seatWriters, seats), append(l.earliestTimes, 0)
	for index, w := range l.writes {
		if w.outcome == applied && w.counter != index+1 {
			l.reportf("expected counter %d: %+v", index+1, *w)
		}
		previous, expected := seats[w.seat], seatState{version: w.expectedVersion}
		if previous != nil && w.expectedVersion != 0 {
			expected.writer = previous.id
		}
		if w.isConditional && !canObserve(previous, expected, w.start, w.end) {
			l.reportf("condition of %+v does not hold after %+v", *w, previous)
		}
		seats[w.seat] = w
		l.seatWriters, l.earliestTimes = append(l.seatWriters, seats), append(l.earliestTimes, w.start)
		l.latestTimes = append(l.latestTimes, w.end)
	}
	l.latestTimes = append(l.latestTimes, never)
}

func (l *partitionLog) checkObservation(o observation) {
	if o.counter > len(l.writes) {
		l.reportf("only %d writes applied: %+v", len(l.writes), o)
		return
	}
	for seat, writer := range l.seatWriters[o.counter] {
		start := o.start
		if o.source == backupSource {
			start = 0 // A backup may hold an expired record, with its expiry.
		}
		if o.source != watchSource && !canObserve(writer, o.seats[seat], start, o.end) {
			l.reportf("seat %d of %+v differs from its last write %+v", seat, o, writer)
		}
	}
	if o.counter > 0 {
		l.latestTimes[o.counter-1] = min(l.latestTimes[o.counter-1], o.end)
	}
	if o.counter < len(l.writes) {
		l.earliestTimes[o.counter+1] = max(l.earliestTimes[o.counter+1], o.start)
	}
}

func (l *partitionLog) checkRealTimeOrder() {
	for index := range slices.Backward(l.writes) {
		l.latestTimes[index] = min(l.latestTimes[index], l.latestTimes[index+1])
	}
	for index, w := range l.writes {
		l.earliestTimes[index+1] = max(l.earliestTimes[index+1], l.earliestTimes[index])
		if l.earliestTimes[index+1] > l.latestTimes[index] {
			l.reportf("write %d applied after %v but before %v: %+v", index+1, l.earliestTimes[index+1], l.latestTimes[index], *w)
		}
	}
}

func (l *partitionLog) checkConflict(w *write) {
	position := sort.Search(len(l.writes), func(position int) bool { return l.latestTimes[position] >= w.start })
	for ; position <= len(l.writes) && l.earliestTimes[position] <= w.end; position++ {
		if w.current.version != w.expectedVersion && canObserve(l.seatWriters[position][w.seat], w.current, w.start, w.end) {
			return
		}
	}
	l.reportf("no concurrent state explains the conflict of %+v", *w)
}

// checkBackup requires a time at which every partition can have had its state.
func checkBackup(logs []*partitionLog, backup *clusterState) error {
	earliest, latest := time.Duration(0), never
	for partition, l := range logs {
		position := min(backup.partitions[partition].counter, len(l.writes))
		earliest, latest = max(earliest, l.earliestTimes[position]), min(latest, l.latestTimes[position])
	}
	if earliest > latest {
		return fmt.Errorf("a backup holds a write from after %v, but lacks one from before %v", earliest, latest)
	}
	return nil
}

func TestCheckerFindsSeededViolations(t *testing.T) {
	for name, corrupt := range map[string]func(*partitionHistory, map[writeID]uint64){
		"":                   func(*partitionHistory, map[writeID]uint64) {},
		"lost write":         func(_ *partitionHistory, markers map[writeID]uint64) { delete(markers, 2) },
		"applied refusal":    func(_ *partitionHistory, markers map[writeID]uint64) { markers[4] = 30 },
		"repeated write":     func(h *partitionHistory, _ map[writeID]uint64) { h.writes[1].counter = 3 },
		"seat held twice":    func(h *partitionHistory, _ map[writeID]uint64) { h.writes[1].expectedVersion = 0 },
		"stale conflict":     func(h *partitionHistory, _ map[writeID]uint64) { h.writes[2].current = seatState{1, 10} },
		"torn read":          func(h *partitionHistory, _ map[writeID]uint64) { h.observations[0].seats[0] = seatState{2, 20} },
		"early expiry":       func(h *partitionHistory, _ map[writeID]uint64) { h.observations[0].seats[0] = seatState{} },
		"stale read":         func(h *partitionHistory, _ map[writeID]uint64) { h.observations[0].start, h.observations[0].end = 7, 8 },
		"read of the future": func(h *partitionHistory, _ map[writeID]uint64) { h.observations[0].start, h.observations[0].end = 0, 0 },
	} {
		history := &partitionHistory{
			writes: []*write{
				{id: 1, ttl: time.Second, start: 1, end: 2, outcome: applied, version: 10, counter: 1},
				{id: 2, isConditional: true, expectedVersion: 10, start: 5, end: 6, outcome: applied, version: 20, counter: 2},
				{id: 3, isConditional: true, start: 7, end: 8, outcome: conflict, current: seatState{2, 20}},
				{id: 4, start: 9, end: 10, outcome: rejected},
			},
			observations: []observation{{start: 3, end: 4, counter: 1, seats: [seatCount]seatState{{1, 10}}}},
		}
		markers := map[writeID]uint64{1: 10, 2: 20}
		corrupt(history, markers)
		violations := checkPartition(history, markers).violations
		require.Equal(t, name != "", len(violations) > 0, "%q: %v", name, violations)
	}
}

func TestCheckerFindsInconsistentBackup(t *testing.T) {
	var logs []*partitionLog
	for _, start := range []time.Duration{1, 3} {
		history := &partitionHistory{writes: []*write{{id: 1, start: start, end: start + 1, outcome: applied, version: 1, counter: 1}}}
		logs = append(logs, checkPartition(history, map[writeID]uint64{1: 1}))
	}
	backup := &clusterState{}
	backup.partitions[1].counter = 1
	require.Error(t, checkBackup(logs, backup))
	backup.partitions[0].counter = 1
	require.NoError(t, checkBackup(logs, backup))
}
