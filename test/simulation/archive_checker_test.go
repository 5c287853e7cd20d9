package simulation

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"math"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/archive"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/platform/objectstore/objectstoretest"
	"github.com/finchline/splitkv/internal/tools/pointintime"
)

// maxRestoreError is the promised distance between the time of a restore and the state that it gives.
const maxRestoreError = time.Second

// memoryDirectory has the temporary store of each replay, whose syncs would otherwise wait for a disk that other tests use.
const memoryDirectory = "/dev/shm"

// archivedCluster is a cluster whose nodes share one store.
type archivedCluster struct {
	*Cluster
	store     *objectstoretest.MemoryStore
	logCopies *logCopyTracker
}

func newArchivedCluster(t *testing.T, options Options) *archivedCluster {
	store, configure := &objectstoretest.MemoryStore{}, options.Configure
	options.InitialVersion, options.Log = max(options.InitialVersion, ids.MaxClusterVersion), getLogWriter()
	fileBytes := int64(options.Seed/2%2) * 4 << 10
	options.Configure = func(options *node.Options) {
		options.ArchiveFileBytes = fileBytes
		options.OpenObjectStore = func(string) (objectstore.Store, error) { return store, nil }
		if options.Config.LogHoldBytes = 1 << 30; configure != nil {
			configure(options)
		}
	}
	return &archivedCluster{Cluster: NewCluster(t, options), store: store, logCopies: newLogCopyTracker()}
}

func (c *archivedCluster) setArchive(config *pb.ArchiveConfig) {
	result := errNoAnswer
	c.waitForRunningMachine().Call(func(n *node.Node) {
		n.Directory().SetArchive(&pb.SetArchiveRequest{Archive: config}, n.ClusterTime(), func(_ *pb.SetArchiveResponse, err error) { result = err })
	})
	c.WaitUntil("the archive is set", func() bool { return !errors.Is(result, errNoAnswer) })
	c.requireNoError(result, "set the archive")
}

func (c *archivedCluster) startArchive(retentionSeconds, baseIntervalSeconds uint32) {
	c.setArchive(&pb.ArchiveConfig{Location: c.store.String(), RetentionSeconds: retentionSeconds, BaseIntervalSeconds: baseIntervalSeconds})
	c.requireNoError(archive.Create(c.t.Context(), c.store, clusterID, ids.MaxClusterVersion), "create the archive")
	c.waitUntilArchived()
}

// getRestorableTime returns the time that the leaders report, or zero unless every key can be restored to it.
func (c *archivedCluster) getRestorableTime() ids.Timestamp {
	restorable, since, unreported := ids.Timestamp(math.MaxInt64), ids.Timestamp(0), keys.RangeSet{{}}
	for _, m := range c.listRunningMachines() {
		for _, shard := range m.Node().GetArchiveStatus().GetShards() {
			restorable = min(restorable, ids.Timestamp(shard.Position.GetRestorableTimeMicros()))
			since = max(since, ids.Timestamp(shard.Position.GetRestorableSinceMicros()))
			unreported = unreported.Remove(keys.Range{Start: shard.Start, End: shard.End})
		}
	}
	if len(unreported) > 0 || restorable <= since {
		return 0
	}
	return restorable
}

func (c *archivedCluster) waitUntilArchived() ids.Timestamp {
	now := c.Now()
	for c.getRestorableTime() <= now {
		c.RunFor(100 * time.Millisecond)
		require.Less(c.t, c.Now().Sub(now), waitTimeout, "the archive does not reach the present")
	}
	return now
}

// restoreAt takes zero for the latest time.
func (c *archivedCluster) restoreAt(at ids.Timestamp, span keys.Range) (*Backup, error) {
	ctx, options := c.t.Context(), pointintime.Options{Time: at, Ranges: keys.RangeSet{span}}
	if _, err := os.Stat(memoryDirectory); err == nil {
		options.SpoolDirectory = memoryDirectory
	}
	state, err := pointintime.Replay(ctx, &archive.Archive{Store: c.store, ClusterID: clusterID}, options)
	if err != nil {
		return nil, err
	}
	defer state.Close()
	restored := &Backup{Records: map[string]*pb.Record{}, idempotencyKeys: map[string]bool{}, result: instant{sequence: math.MaxInt64}}
	var lastKey []byte
	for _, part := range state.Parts {
		if err := state.ReadPart(ctx, &part, func(content *pb.LoadRequest, _ int) error {
			for _, record := range content.Records {
				require.Negative(c.t, bytes.Compare(lastKey, record.Key))
				require.LessOrEqual(c.t, record.Version, uint64(state.LastVersion))
				restored.Records[string(record.Key)], lastKey = record, record.Key
			}
			for _, result := range content.IdempotencyResults {
				restored.idempotencyKeys[string(result.IdempotencyKey)] = true
			}
			return pb.ValidateIdempotencyResults(content.IdempotencyResults)
		}); err != nil {
			return nil, err
		}
	}
	return restored, nil
}

// committedWrite is the part of an operation in one partition.
type committedWrite struct {
	*Operation
	marker *pb.Record
}

// listCommittedWrites returns the writes that final holds, in the order of their versions.
func (c *archivedCluster) listCommittedWrites(final map[string]*pb.Record) (writes []committedWrite) {
	for _, operation := range c.History.operations {
		writes = append(writes, committedWrite{operation, final[string(operation.markerKey)]})
	}
	for _, operation := range c.TxnHistory.operations {
		for _, key := range operation.markerKeys {
			writes = append(writes, committedWrite{&operation.Operation, final[key]})
		}
	}
	writes = slices.DeleteFunc(writes, func(write committedWrite) bool { return write.marker == nil })
	slices.SortFunc(writes, func(a, b committedWrite) int { return cmp.Compare(a.marker.Version, b.marker.Version) })
	return writes
}

// checkRestores compares restores at random times in [first, last) with the history. It follows Check.
func (c *archivedCluster) checkRestores(first, last ids.Timestamp, restoreCount int) {
	writes := c.listCommittedWrites(c.readAllRecords())
	for range restoreCount {
		at := first.Add(c.DrawDuration(0, last.Sub(first)))
		restored, err := c.restoreAt(at, keys.Range{})
		if gap, isGap := errors.AsType[*pointintime.GapError](err); isGap {
			require.NoError(c.t, c.logCopies.checkDestroyed(c.Machines, gap.Shard, gap.Index), "%v", err)
			c.t.Log(err)
			continue
		}
		require.NoError(c.t, err)
		c.checkBackupWrites(restored, c.collectMarkers(writes))
		for _, operation := range c.TxnHistory.operations {
			operation.findVersion(restored.Records, "a restore")
		}
		c.checkRestoredRecords(at, restored.Records, writes)

		// Bounds inside partitions, and transactions whose homes lie outside.
		span := keys.Range{Start: []byte(FormatTxnKey(5, "b")), End: []byte(FormatTxnKey(7, "hold"))}
		part, err := c.restoreAt(at, span)
		require.NoError(c.t, err)
		maps.DeleteFunc(restored.Records, func(key string, _ *pb.Record) bool { return !span.Contains([]byte(key)) })
		require.True(c.t, maps.EqualFunc(restored.Records, part.Records, func(a, b *pb.Record) bool { return bytes.Equal(a.Value, b.Value) }))
	}
	c.RunFor(0)
}

func (c *archivedCluster) observeLogCopies() {
	for _, m := range c.Machines {
		c.logCopies.observeMachine(m)
	}
}

func (c *archivedCluster) requireLatestStateIsFinal(at ids.Timestamp) {
	restored, err := c.restoreAt(0, keys.Range{})
	require.NoError(c.t, err)
	c.checkRestoredRecords(at, restored.Records, c.listCommittedWrites(c.readAllRecords()))
	c.RunFor(0)
}

func (c *archivedCluster) collectMarkers(writes []committedWrite) map[string]*pb.Record {
	markers := map[string]*pb.Record{}
	for _, write := range writes {
		markers[string(write.marker.Key)] = write.marker
	}
	return markers
}

// checkRestoredRecords checks which writes records holds, and that its other keys are what exactly those writes leave.
func (c *archivedCluster) checkRestoredRecords(at ids.Timestamp, records map[string]*pb.Record, writes []committedWrite) {
	elapsed := c.Elapsed() - c.Now().Sub(at)
	lastMutations, counters, isWriteOmitted := map[string]*pb.Mutation{}, map[string]int64{}, map[string]bool{}
	for _, write := range writes {
		isRestored := records[string(write.marker.Key)] != nil
		if isRestored && write.call.elapsed > elapsed+maxRestoreError || !isRestored && write.IsApplied() && write.result.elapsed < elapsed-maxRestoreError {
			c.Failf("a restore to %v holds (%t) %v", elapsed, isRestored, write.Operation)
		}
		for _, mutation := range write.Request.Txn.Mutations {
			switch key := string(mutation.Key); {
			case mutation.Kind == pb.Mutation_KIND_GET || !bytes.Equal(keys.Partition(mutation.Key), keys.Partition(write.marker.Key)):
			case !isRestored:
				isWriteOmitted[key] = true
			case isWriteOmitted[key] && (mutation.Kind != pb.Mutation_KIND_INCREMENT || !isTxnKey(mutation.Key)): // Reserved increments commute.
				c.Failf("a restore to %v lacks an earlier write of key %q than %v", elapsed, key, write.Operation)
			case mutation.Kind == pb.Mutation_KIND_SET_TTL:
				lastMutations[key] = &pb.Mutation{Value: lastMutations[key].GetValue(), TtlMs: mutation.TtlMs}
			default:
				lastMutations[key], counters[key] = mutation, counters[key]+mutation.Delta
			}
		}
	}
	for key, mutation := range lastMutations {
		expected, record := mutation.Value, records[key]
		if mutation.Kind == pb.Mutation_KIND_INCREMENT {
			expected = strconv.AppendInt(nil, counters[key], 10)
		}
		if !bytes.Equal(expected, record.GetValue()) && (record != nil || mutation.TtlMs == 0) {
			c.Failf("a restore to %v has {%v} for key %q; expected value %q", elapsed, record, key, expected)
		}
	}
	for key, record := range records {
		if lastMutations[key] == nil && !isRangeKey(record.Key) || record.ExpiresAtMicros != 0 && record.ExpiresAtMicros <= int64(at) {
			c.Failf("a restore to %v has {%v}, which had expired or had not been written", elapsed, record)
		}
	}
}
