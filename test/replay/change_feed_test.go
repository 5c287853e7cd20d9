package replay

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/backup"
	"github.com/finchline/splitkv/test/harness"
)

const (
	// maxRestoreError is the promised distance between the time of a restore and the state that it gives.
	maxRestoreError = time.Second
	restoreCount    = 5
	// maxClockError is how far a shard's log time may be from a correct clock.
	maxClockError = 100 * time.Millisecond
	// watchSource marks an observation that has only the counter.
	watchSource = "watch"
)

// counterWatch follows the counters of the partitions from first to before end. Each event must add one.
type counterWatch struct {
	*run
	first, end int
	cursor     string
	counters   [partitionCount]int
}

// followUntil returns false if lifetime passes before the watch has every change before endTime.
func (w *counterWatch) followUntil(endTime time.Time, lifetime time.Duration) (isFinished bool) {
	ctx, cancel := context.WithTimeout(w.t.Context(), lifetime)
	defer cancel()
	options := client.WatchOptions{IncludeExisting: true, Cursor: w.cursor}
	for changes, err := range chooseOne(w.clients...).Watch(ctx, formatPartition(w.first), formatPartition(w.end), options) {
		if err != nil {
			return ctx.Err() == nil && !assert.NoError(w.t, err, "watch at %v", getTime())
		}
		for _, event := range changes.Events {
			if !strings.HasSuffix(event.Key, "#c") || strings.HasPrefix(event.Key, rangeKeyPrefix) {
				continue
			}
			partition, _, _ := parseKey(event.Key)
			counter, _ := strconv.Atoi(string(event.Value))
			if event.Kind != client.EventExisting && !assert.Equal(w.t, w.counters[partition]+1, counter, "event %+v at %v", event, getTime()) {
				return true
			}
			w.counters[partition] = counter
		}
		if w.cursor = changes.Cursor; changes.CompleteBefore.After(endTime) {
			return true
		}
	}
	return false
}

// watchRandomRange runs a new watch, which it leaves and resumes a few times. Its end counts as a read of each counter.
func (r *run) watchRandomRange() {
	w := &counterWatch{run: r, first: rand.IntN(partitionCount)}
	w.end = min(w.first+1+rand.IntN(chooseOne(20, 500, partitionCount)), partitionCount)
	for range rand.IntN(4) {
		w.followUntil(time.Now().Add(time.Hour), rand.N(chooseOne(100*time.Millisecond, 3*time.Second)))
		time.Sleep(rand.N(chooseOne(time.Second, 10*time.Second)))
	}
	start := getTime()
	assert.True(r.t, w.followUntil(time.Now(), harness.Timeout), "the watch of partitions %d to %d does not catch up", w.first, w.end)
	for partition := w.first; partition < w.end; partition++ {
		r.addObservation(partition, observation{source: watchSource, start: start - maxClockError, end: getTime(), counter: w.counters[partition]})
	}
	r.logEvent(watchSource, w.end-w.first)
}

// startArchive returns a function that checks exports at random times of a checked run.
func (r *run) startArchive() (finish func()) {
	directory := r.cluster.NodeDirectory(0) + ".archive" // It must outlast the nodes.
	harness.RunOn(r.t, r.cluster, "archive", "start", directory).RequireSuccess(r.t)
	first := getTime()
	return func() {
		last := time.Now()
		require.EventuallyWithT(r.t, func(t *assert.CollectT) {
			status, err := backup.GetArchiveStatus(r.t.Context(), r.cluster.Admin())
			require.NoError(t, err)
			require.True(t, status.RestorableThrough != nil && status.RestorableThrough.After(last), "%+v", status)
		}, harness.Timeout, time.Second)
		r.checkExport(directory, last.Sub(startTime))
		for range restoreCount {
			r.checkExport(directory, first+rand.N(*duration))
		}
	}
}

// checkExport requires each partition to hold the markers of its first writes, up to about the time at.
func (r *run) checkExport(directory string, at time.Duration) {
	path := filepath.Join(r.t.TempDir(), "export")
	defer os.Remove(path)
	harness.Run(r.t, "export", "--from-backup", directory, "--as-of", startTime.Add(at).Format(time.RFC3339Nano), path).RequireSuccess(r.t)
	file, err := os.Open(path)
	require.NoError(r.t, err)
	defer file.Close()
	state, markerCount := &clusterState{markerVersions: map[writeID]uint64{}}, 0
	for decoder := json.NewDecoder(file); decoder.More(); {
		var line struct {
			Key, Value string
			Version    uint64
			Bytes      []byte `json:"value_base64"`
		}
		require.NoError(r.t, decoder.Decode(&line))
		state.addRecord(client.Record{Key: line.Key, Value: append(line.Bytes, line.Value...), Version: line.Version})
	}
	for partition, l := range r.logs {
		o := state.partitions[partition]
		require.LessOrEqual(r.t, o.counter, len(l.writes), "partition %d at %v", partition, at)
		require.LessOrEqual(r.t, l.earliestTimes[o.counter], at+maxRestoreError, "partition %d has a later write", partition)
		require.GreaterOrEqual(r.t, l.latestTimes[o.counter], at-maxRestoreError, "partition %d lacks an earlier write", partition)
		for _, w := range l.writes[:o.counter] {
			require.Equal(r.t, w.version, state.markerVersions[w.id], "marker of %+v at %v", *w, at)
		}
		for seat, writer := range l.seatWriters[o.counter] {
			require.True(r.t, canObserve(writer, o.seats[seat], 0, getTime()), "seat %d of %+v differs from its last write %+v", seat, o, writer)
		}
		markerCount += o.counter
	}
	require.Len(r.t, state.markerVersions, markerCount)
	r.logEvent("export", at)
}
