package replay

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

const bulkOwnerCount, bulkKeyCount, bulkPartitionSize = 6, 6000, 100

func formatBulkKey(owner, index int) string {
	return fmt.Sprintf("b%d/%02d#%02d", owner, index/bulkPartitionSize, index%bulkPartitionSize)
}

// TestLoadsBesideWrites mixes loads that are large enough for their own fast paths with single writes, range deletes and watches of the same keys.
func TestLoadsBesideWrites(t *testing.T) {
	skipIfDurationIsShort(t)
	r := startRun(t, localcluster.Options{NodeArguments: []string{"--memory-limit", "512MiB"}})
	reshape := func() {
		r.reshapeShard([]byte(formatBulkKey(rand.IntN(bulkOwnerCount), rand.IntN(bulkKeyCount))[:len("b0/00#")]))
	}
	steps, owners := []func(){r.injectFault, reshape, reshape}, []*bulkOwner{}
	for index := range bulkOwnerCount {
		b := &bulkOwner{owner: newOwner(r, index), records: map[string]slotState{}, oldVersions: map[string]uint64{}, watched: map[string]slotState{}}
		owners, steps = append(owners, b), append(steps, b.runRound)
	}
	runParallel(len(steps), func(index int) {
		for time.Since(r.start) < *duration && !t.Failed() {
			steps[index]()
		}
	})
	for _, b := range owners {
		b.compareRecords("the final scan", b.scanRecords())
		for name, count := range b.callCounts {
			r.eventCounts[name] += count
		}
	}
	t.Logf("counts of %s: %v", t.Name(), r.eventCounts)
	verified := map[uint64]bool{}
	require.EventuallyWithT(t, func(t *assert.CollectT) { r.verifyReplicas(t, verified) }, harness.Timeout, time.Second)
}

// bulkOwner is the only writer of bulkKeyCount keys.
type bulkOwner struct {
	*owner
	// A loaded record has version 0 until a scan has read it. watched is what the events through cursor add up to.
	records, watched map[string]slotState
	oldVersions      map[string]uint64
	cursor           string
}

func (b *bulkOwner) setRecord(key string, state slotState) {
	if old := b.records[key]; old.version != 0 {
		b.oldVersions[key] = old.version
	}
	if b.records[key] = state; state.value == "" {
		delete(b.records, key)
	}
}

func (b *bulkOwner) runRound() {
	first := rand.IntN(bulkKeyCount)
	end := min(first+chooseOne(50, 600, bulkKeyCount), bulkKeyCount)
	switch rand.IntN(4) {
	case 0:
		b.deleteKeys(first, end)
	case 1:
		if rand.IntN(4) > 0 {
			b.deleteKeys(first, end)
		}
		b.importBesideHolds(first, end)
	default:
		b.loadKeys(first, end)
	}
	// A scan changes no cache of the write path, and supplies the loaded versions.
	b.compareRecords("a scan", b.scanRecords())
	for range rand.IntN(60) {
		b.writeKey(formatBulkKey(b.index, chooseOne(first, end-1, first+rand.IntN(end-first), rand.IntN(bulkKeyCount))))
	}
	if b.index%2 == 0 && rand.IntN(4) == 0 {
		b.followChanges()
	}
}

func (b *bulkOwner) drawRecords(first, end int) (records []client.Record) {
	for index, stride := first, chooseOne(1, 1, 3); index < end; index += stride {
		records = append(records, client.Record{Key: formatBulkKey(b.index, index), Value: fmt.Appendf(nil, "%0*d", rand.IntN(300), b.lastWriteID.Add(1))})
	}
	return records
}

func (b *bulkOwner) loadKeys(first, end int) {
	records := b.drawRecords(first, end)
	b.call("load", func(ctx context.Context, kv *client.Client) error { return kv.Load(ctx, records) })
	for _, record := range records {
		b.setRecord(record.Key, slotState{value: string(record.Value)})
	}
}

func (b *bulkOwner) deleteKeys(first, end int) {
	b.call("range delete", func(ctx context.Context, kv *client.Client) error {
		_, err := kv.DeleteRange(ctx, formatBulkKey(b.index, first), formatBulkKey(b.index, end))
		return err
	})
	for index := first; index < end; index++ {
		b.setRecord(formatBulkKey(b.index, index), slotState{})
	}
}

// importBesideHolds requires that the import keeps each hold that applied, and writes every other absent key.
func (b *bulkOwner) importBesideHolds(first, end int) {
	records, lines, path := b.drawRecords(first, end), []byte{}, filepath.Join(b.t.TempDir(), "input")
	for _, record := range records {
		lines = fmt.Appendf(lines, "{\"key\":%q,\"value\":%q}\n", record.Key, record.Value)
	}
	b.checkSteps(os.WriteFile(path, lines, 0o600))
	defer os.Remove(path)
	importing, finishImport := context.WithCancel(b.t.Context())
	var holds sync.WaitGroup
	holds.Go(func() {
		for time.Sleep(rand.N(300 * time.Millisecond)); importing.Err() == nil; time.Sleep(rand.N(10 * time.Millisecond)) {
			key, version := chooseOne(records...).Key, uint64(0)
			if b.call("hold", func(ctx context.Context, kv *client.Client) (err error) {
				version, err = kv.Put(ctx, key, []byte("held"), client.IfAbsent())
				return err
			}) == nil {
				assert.NotContains(b.t, b.records, key)
				b.setRecord(key, slotState{version, "held"})
			}
		}
	})
	const conflictExitCode = 5
	for start := getTime(); ; {
		result := harness.RunOn(b.t, b.cluster, "import", path, "--checkpoint", path+".checkpoint")
		if result.ExitCode == 0 || result.ExitCode == conflictExitCode || !assert.Less(b.t, getTime(), start+ownerTimeout, "%+v", result) {
			break
		}
	}
	finishImport()
	holds.Wait()
	b.callCounts["import"]++
	for _, record := range records {
		if _, exists := b.records[record.Key]; !exists {
			b.setRecord(record.Key, slotState{value: string(record.Value)})
		}
	}
}

// writeKey tests the current version, an earlier one, or absence.
func (b *bulkOwner) writeKey(key string) {
	state, next := b.records[key], slotState{value: chooseOne("", "sold", "free")}
	expectedVersion := chooseOne(state.version, state.version, b.oldVersions[key], 0)
	operation := client.OpDelete(key, client.IfVersion(expectedVersion))
	if next.value != "" {
		operation = client.OpPut(key, []byte(next.value), client.IfVersion(expectedVersion))
	}
	current := b.call("write", func(ctx context.Context, kv *client.Client) error {
		result, err := kv.Txn(ctx, []client.Op{operation})
		next.version = result.Version
		return err
	})
	if (current == nil) != (expectedVersion == state.version) || current != nil && newSlotState(*current) != state {
		b.reportf("%s is %v, and a condition on version %d returned the conflict %v", key, state, expectedVersion, current)
	} else if current == nil {
		b.setRecord(key, next)
	}
}

func (b *bulkOwner) scanRecords() map[string]slotState {
	records := map[string]slotState{}
	b.call("scan", func(ctx context.Context, kv *client.Client) error {
		clear(records)
		for record, err := range kv.Scan(ctx, formatBulkKey(b.index, 0), formatBulkKey(b.index, bulkKeyCount)) {
			if err != nil {
				return err
			}
			records[record.Key] = newSlotState(record)
		}
		return nil
	})
	return records
}

// compareRecords adopts the versions of loaded records.
func (b *bulkOwner) compareRecords(source string, actual map[string]slotState) {
	for _, key := range slices.Concat(slices.Collect(maps.Keys(actual)), slices.Collect(maps.Keys(b.records))) {
		expected := b.records[key]
		if expected.version == 0 && expected.value != "" && actual[key].version > b.oldVersions[key] {
			expected.version = actual[key].version
			b.records[key] = expected
		}
		if actual[key] != expected {
			b.reportf("%s has %s as %v, expected %v", source, key, actual[key], expected)
			return
		}
	}
}

// followChanges resumes the owner's watch, and requires that its events add up to the records.
func (b *bulkOwner) followChanges() {
	end, options := time.Now().Add(maxClockError), client.WatchOptions{IncludeExisting: true, Cursor: b.cursor}
	for changes, err := range chooseOne(b.clients...).Watch(harness.NewContext(b.t), formatBulkKey(b.index, 0), formatBulkKey(b.index, bulkKeyCount), options) {
		if !assert.NoError(b.t, err) {
			return
		}
		for _, event := range changes.Events {
			switch event.Kind {
			case client.EventExisting, client.EventPut:
				assert.Greater(b.t, event.Version, b.watched[event.Key].version, event.Key)
				b.watched[strings.Clone(event.Key)] = newSlotState(event.Record)
			case client.EventDelete:
				delete(b.watched, event.Key)
			default:
				maps.DeleteFunc(b.watched, func(key string, _ slotState) bool { return event.Affects(key) })
			}
		}
		b.callCounts["event"] += len(changes.Events)
		if b.cursor = changes.Cursor; changes.Established && changes.CompleteBefore.After(end) {
			break
		}
	}
	b.compareRecords("the watch", b.watched)
}
