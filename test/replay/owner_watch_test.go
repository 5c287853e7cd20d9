package replay

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/test/harness"
)

// stateWatch records each state through which the partitions from first to before end pass.
type stateWatch struct {
	*run
	first, end int
	cursor     string
	states     []partitionState
	// digests begins with the existing records of each partition.
	digests [][]uint64
	// marks has, for each of digests, the completeBefore of the earlier responses.
	marks [][]time.Duration
	// The watch began after start, and has every change before completeBefore.
	start, completeBefore time.Duration
}

// newStateWatch mostly chooses among a few ranges, whose watchers share their encoded responses.
func newStateWatch(r *run, partitionCount int) *stateWatch {
	length := chooseOne(1, 8, 8, 32, partitionCount, 1+rand.IntN(40))
	first := rand.IntN(min(partitionCount/length, chooseOne(2, partitionCount))) * length
	w := &stateWatch{run: r, first: first, end: first + length, states: make([]partitionState, length), start: getTime()}
	for index := range w.states {
		w.digests, w.marks = append(w.digests, []uint64{w.states[index].computeDigest()}), append(w.marks, []time.Duration{0})
	}
	return w
}

// followUntil returns false if lifetime passes before the watch has every change before endTime.
func (w *stateWatch) followUntil(endTime time.Time, lifetime time.Duration) (isFinished bool) {
	ctx, cancel := context.WithTimeout(w.t.Context(), lifetime)
	defer cancel()
	options, isSlow := client.WatchOptions{IncludeExisting: true, Cursor: w.cursor}, lifetime < harness.Timeout && rand.IntN(5) == 0
	for changes, err := range chooseOne(w.clients[:2]...).Watch(ctx, formatOwnedPartition(w.first), formatOwnedPartition(w.end), options) {
		if err != nil {
			return ctx.Err() == nil && !assert.NoError(w.t, err, "watch at %v", getTime())
		}
		for _, event := range changes.Events {
			w.applyEvent(event)
		}
		w.cursor, w.completeBefore = changes.Cursor, max(w.completeBefore, changes.CompleteBefore.Sub(startTime))
		if changes.Established && changes.CompleteBefore.After(endTime) {
			return true
		} else if isSlow && rand.IntN(20) == 0 {
			time.Sleep(rand.N(3 * time.Second))
		}
	}
	return false
}

func (w *stateWatch) applyEvent(event client.Event) {
	if event.Kind == client.EventDeleteRange {
		for index := range w.states {
			prefix, next := formatOwnedPartition(w.first+index), w.states[index]
			for slot := range next {
				if event.Affects(prefix + string(rune('0'+slot))) {
					next[slot] = slotState{}
				}
			}
			if next != w.states[index] {
				w.addState(index, next)
			}
		}
		return
	}
	partition, slot := parseOwnedKey(event.Key)
	if !assert.True(w.t, w.first <= partition && partition < w.end, "%s is outside partitions %d to %d", event.Key, w.first, w.end) {
		return
	}
	index := partition - w.first
	next, old := w.states[index], w.states[index][slot]
	switch next[slot] = newSlotState(event.Record); event.Kind {
	case client.EventExisting:
		assert.True(w.t, len(w.digests[index]) == 1 && old.version == 0, "existing record %s follows an event, at %v", event.Key, getTime())
		w.states[index], w.digests[index][0] = next, next.computeDigest()
	case client.EventPut:
		w.addState(index, next)
	default:
		// A key may have been absent before its deletion, and a record may have expired before the watch.
		if old.version != 0 {
			assert.Equal(w.t, old.value == "held" && old == next[slot], event.Kind == client.EventExpire, "%v of %s %v at %v", event.Kind, event.Key, old, getTime())
			next[slot] = slotState{}
			w.addState(index, next)
		}
	}
}

func (w *stateWatch) addState(index int, state partitionState) {
	w.states[index], w.digests[index] = state, append(w.digests[index], state.computeDigest())
	w.marks[index] = append(w.marks[index], w.completeBefore)
}

// runSessions leaves and resumes the watch a few times.
func (w *stateWatch) runSessions() {
	for range rand.IntN(4) {
		w.followUntil(time.Now().Add(time.Hour), rand.N(chooseOne(100*time.Millisecond, 10*time.Second)))
		time.Sleep(rand.N(chooseOne(time.Millisecond, 4*time.Second)))
	}
	assert.True(w.t, w.followUntil(time.Now(), harness.Timeout), "the watch of partitions %d to %d does not catch up", w.first, w.end)
}

// checkTransitions requires each partition's states to be consecutive ones of its owner, through completeBefore.
// The existing records may be older than the watch, since its events bring them up to date.
func (w *stateWatch) checkTransitions(owners []*owner) (count int) {
	for index, digests := range w.digests {
		log := owners[(w.first+index)/ownedPartitionCount].logs[(w.first+index)%ownedPartitionCount]
		matchLength, matchEnd := 0, 0
		for first := range log {
			length := 0
			for length < len(digests) && first+length < len(log) && digests[length] == log[first+length].digest {
				length++
			}
			if length >= matchLength {
				matchLength, matchEnd = length, first+length
			}
		}
		if count += len(digests) - 1; matchLength < len(digests) || matchEnd < len(log) && log[matchEnd].end < w.completeBefore-maxClockError {
			w.t.Errorf("the watch from %v to %v saw %d states of %s, of which %d match its log, before %+v", w.start, w.completeBefore, len(digests),
				formatOwnedPartition(w.first+index), matchLength, log[min(matchEnd, len(log)-1)])
			break
		}
		for offset, caused := range log[matchEnd-matchLength+1 : matchEnd] {
			if mark := w.marks[index][offset+1]; caused.end < mark-maxClockError {
				w.t.Errorf("the watch reported %+v of %s after the mark %v", caused, formatOwnedPartition(w.first+index), mark)
			}
		}
	}
	return count
}
