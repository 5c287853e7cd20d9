package faults

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

var (
	txnFaultCount    = flag.Int("txn-faults", 4, "faults in TestTransactionHistory")
	txnMergeDuration = flag.Duration("txn-merge-duration", 0, "how long TestTransactionHistoryThroughMerges injects faults")
	txnLosesData     = flag.Bool("txn-disk-faults", false, "include the faults that lose a disk in TestTransactionHistory")
)

// burstRequestCount concurrent requests on so few keys make most of them time out behind locks.
const burstRequestCount = 1000

// txnAudit is an audit whose load is a txnWorkload, with watchers of its keys.
type txnAudit struct {
	*audit
	load *txnWorkload
	// The watchers end once they have every change before endTime.
	endTime    atomic.Pointer[time.Time]
	watchers   sync.WaitGroup
	changeLogs []changeLog
	// backups has the restored records of each backup.
	backups []txnCall
}

func startTxnAudit(base *audit) *txnAudit {
	base.workload.stop()
	base.counters[0].stop()
	a := &txnAudit{audit: base, load: &txnWorkload{t: base.t, clients: base.workload.clients, history: base.history}}
	a.t.Cleanup(a.watchers.Wait)
	for _, lifetime := range []time.Duration{time.Hour, 1500 * time.Millisecond} {
		a.startWatcher(lifetime)
	}
	a.load.startWorkers()
	return a
}

// startWatcher returns once its watch is established. The watcher resumes from its cursor after each lifetime.
func (a *txnAudit) startWatcher(lifetime time.Duration) {
	store, log := connect(a.t, a.cluster.Endpoints()), changeLog{}
	a.changeLogs = append(a.changeLogs, log)
	var options client.WatchOptions
	watchUntil := func(isDone func(client.Changes) bool) bool {
		ctx, cancel := context.WithTimeout(a.t.Context(), lifetime)
		defer cancel()
		for changes, err := range store.Watch(ctx, txnPrefix, txnEnd, options) {
			if err != nil {
				return a.t.Context().Err() != nil || ctx.Err() == nil && !assert.NoError(a.t, err, "watch with lifetime %v", lifetime)
			}
			for _, event := range changes.Events {
				log[event.Key] = append(log[event.Key], event)
				a.history.count("watch " + event.Kind.String())
			}
			if options.Cursor = changes.Cursor; isDone(changes) {
				return true
			}
		}
		return a.t.Context().Err() != nil
	}
	repeatWatch := func(isDone func(client.Changes) bool) {
		for !watchUntil(isDone) {
			a.history.count("watch resumption")
		}
	}
	repeatWatch(func(changes client.Changes) bool { return changes.Established })
	a.watchers.Go(func() {
		repeatWatch(func(changes client.Changes) bool {
			endTime := a.endTime.Load()
			return endTime != nil && changes.CompleteBefore.After(*endTime)
		})
	})
}

// splitWithFault splits the shard of a random partition, and then moves a replica of it, which takes a snapshot.
func (a *txnAudit) splitWithFault(f fault) {
	partition := rand.IntN(chooseOne(hotPartitionCount, txnPartitionCount))
	key, plan := fmt.Appendf(nil, "%s%02d/%06d", txnPrefix, partition, 999999-a.splitCount), newRandomPlan(&f)
	var route *pb.Route
	waitUntil(a.t, "the split begins", func() error {
		route = a.getOwner(key).Route
		request := &pb.SplitShardRequest{ShardId: route.Shard.Id, Cut: plan.cut, Verify: true}
		request.SetKeys([][]byte{key})
		response, err := a.cluster.Admin().SplitShard(a.t.Context(), request)
		a.split, key = response.GetSplit(), append(key, '0') // A failed request may have used the key.
		return err
	})
	a.splitCount++
	target := chooseOne(route.LeaderNodeId, chooseOne(route.Shard.Replicas...).NodeId)
	a.runFault(plan, a.cluster.FindIndex(ids.NodeID(target)))
	a.history.count("fault " + f.name)
	a.t.Logf("%v: split %d with %s of node %d", getTime(), a.split.Id, f.name, target)
	a.waitForSplit()
	a.moveReplica(a.getOwner(formatTxnKey(partition, "")).Route.Shard)
	a.waitForTransactions()
}

func (a *txnAudit) waitForTransactions() {
	const event = "txn go OUTCOME_APPLIED"
	target := a.history.getCount(event) + minWritesPerSplit
	waitUntil(a.t, "transactions apply", func() error {
		return expect(a.history.getCount(event) >= target, "fewer than %d have applied", minWritesPerSplit)
	})
}

func (a *txnAudit) sendBurst() {
	var requests sync.WaitGroup
	for range burstRequestCount {
		requests.Go(a.load.sendRequest)
	}
	requests.Wait()
	a.history.count("burst")
}

func (a *txnAudit) restoreBackup() {
	directory, start := a.t.TempDir(), getTime()
	harness.RunOn(a.t, a.cluster, "backup", directory).RequireSuccess(a.t)
	during := interval{start, getTime()}
	target := harness.StartCluster(a.t, localcluster.Options{NodeCount: 1})
	harness.RunOn(a.t, target, "restore", directory).RequireSuccess(a.t)
	page, err := connect(a.t, target.Endpoints()).ScanPage(harness.NewContext(a.t), txnPrefix, txnEnd, 0)
	require.NoError(a.t, err)
	require.NotEmpty(a.t, page.Records)
	require.NoError(a.t, target.Kill(0))
	a.backups = append(a.backups, txnCall{interval: during, response: &pb.WriteResponse{Records: convertRecords(page.Records)}})
	a.history.count("restored backup")
}

// addBackupReads records each backup as one read. A restore changes the versions, so the unique values stand for them.
func (a *txnAudit) addBackupReads(changes changeLog) {
	for _, backup := range a.backups {
		var sum int64
		var registers []*pb.Record
		for _, record := range backup.response.Records {
			if sum += parseCounter(record.Value); !isCounterKey(record.Key) {
				events := changes[string(record.Key)]
				index := slices.IndexFunc(events, func(event client.Event) bool { return bytes.Equal(event.Value, record.Value) })
				require.GreaterOrEqual(a.t, index, 0, "no event has the restored record {%v}", record)
				record.Version, registers = events[index].Version, append(registers, record)
			}
		}
		assert.Zero(a.t, sum, "sum of the restored counters")
		a.load.addRead(backup.interval, registers...)
	}
}

func (a *txnAudit) checkHistory() {
	a.waitForRepair()
	a.load.stopWorkers()
	start := getTime()
	for record, err := range a.kv.Scan(harness.NewContext(a.t), txnPrefix, txnEnd) {
		require.NoError(a.t, err)
		a.load.addRead(interval{start, getTime()}, convertRecords([]client.Record{record})...)
	}
	// A node works on an abandoned request for at most 3 s.
	a.endTime.Store(new(time.Now().Add(3 * time.Second)))
	a.watchers.Wait()
	for key, events := range a.changeLogs[0] {
		assert.True(a.t, assert.ObjectsAreEqual(events, a.changeLogs[1][key]), "the watchers' events of %q differ", key)
	}
	a.addBackupReads(a.changeLogs[0])
	assert.NoError(a.t, checkTxnHistory(a.load.calls, a.changeLogs[0]))
	for _, event := range []string{"txn unary OUTCOME_APPLIED", "txn go OUTCOME_CONFLICT", "txn " + eventReplay, "watch KIND_EXPIRE"} {
		assert.Positive(a.t, a.history.getCount(event), "count of %q", event)
	}
	a.history.mu.Lock()
	defer a.history.mu.Unlock()
	for _, event := range slices.Sorted(maps.Keys(a.history.counts)) {
		a.t.Logf("%9d %s", a.history.counts[event], event)
	}
}

// TestTransactionHistory checks transactions, plain requests, watches and backups against each other.
func TestTransactionHistory(t *testing.T) {
	t.Parallel()
	a := startTxnAudit(startAudit(t))
	faults := slices.DeleteFunc(slices.Clone(allFaults), func(f fault) bool { return f.prepare != nil || f.losesData && !*txnLosesData })
	order := rand.Perm(len(faults))
	for index := range *txnFaultCount {
		f := faults[order[index%len(order)]]
		if f.losesData {
			a.waitForRepair()
		}
		if a.splitWithFault(f); f.losesData {
			a.waitForRepair()
		}
		if index%4 == 2 {
			a.restoreBackup()
			a.sendBurst()
		}
	}
	a.checkHistory()
}

// splitOrMerge removes the boundary before a random partition, or creates it. It ignores errors, because it races with faults.
func (a *txnAudit) splitOrMerge() {
	ctx, cancel := context.WithTimeout(a.t.Context(), 2*time.Second)
	defer cancel()
	admin, key := a.cluster.Admin(), fmt.Appendf(nil, "%s%02d/", txnPrefix, rand.IntN(chooseOne(hotPartitionCount+1, txnPartitionCount)))
	listing, err := admin.ListShards(ctx, &pb.ListShardsRequest{Start: key, End: append(slices.Clone(key), 0)})
	if err != nil || len(listing.Shards) == 0 {
		return
	}
	shard := listing.Shards[0].Route.GetShard()
	if !bytes.Equal(shard.GetStart(), key) && rand.IntN(2) == 0 {
		if _, err := admin.SplitShard(ctx, &pb.SplitShardRequest{ShardId: shard.GetId(), Key: key, Verify: true}); err == nil {
			a.history.count("split")
		}
		return
	}
	for ; ; time.Sleep(2 * pollInterval) {
		if response, err := admin.MergeShards(ctx, &pb.MergeShardsRequest{ShardId: shard.GetId()}); err != nil {
			return
		} else if response.Merge != nil {
			a.history.count("merge")
			return
		}
	}
}

// TestTransactionHistoryThroughMerges is TestTransactionHistory while the boundaries among its keys keep changing.
// With -power-loss, every second fault is a power loss.
func TestTransactionHistoryThroughMerges(t *testing.T) {
	if *txnMergeDuration == 0 {
		t.Skip("it runs only with -txn-merge-duration")
	}
	a := startTxnAudit(startAudit(t))
	end := time.Now().Add(*txnMergeDuration)
	var operators sync.WaitGroup
	defer operators.Wait()
	for range 2 {
		operators.Go(func() {
			for ; time.Now().Before(end) && !t.Failed(); time.Sleep(rand.N(200 * time.Millisecond)) {
				a.splitOrMerge()
			}
		})
	}
	for index := 0; time.Now().Before(end) && !t.Failed(); index++ {
		f, target := chooseOne(allFaults...), rand.IntN(nodeCount)
		if a.images != nil && index%2 == 0 {
			f = []fault{rebootOfAllNodes, rebootOfOneNode}[index/2%2]
		}
		if !f.losesData {
			t.Logf("%v: %s of node%d", getTime(), f.name, target)
			f.inject(a.audit, target)
			time.Sleep(rand.N(2 * time.Second))
			f.heal(a.audit, target)
			a.history.count("fault " + f.name)
			a.waitForTransactions()
			time.Sleep(rand.N(2 * time.Second))
		}
		if index%8 == 7 {
			a.restoreBackup()
		}
	}
	operators.Wait()
	a.checkHistory()
	assert.Positive(t, a.history.getCount("merge"), "count of merges")
}

// TestTransactionHistoryAfterUpgrade requires a mixed cluster to reject a transaction whole.
func TestTransactionHistoryAfterUpgrade(t *testing.T) {
	t.Parallel()
	installed := filepath.Join(t.TempDir(), "splitkv")
	require.NoError(t, os.Symlink(harness.BuildRelease(t, harness.PreviousRelease), installed))
	base := startAuditOfBinary(t, installed)
	require.NoError(t, renameio.Symlink(harness.GetBinary(t), installed))
	// If a part of it applied, the counter would differ from the sum of its recorded increments.
	txn := &pb.TxnRequest{Mutations: []*pb.Mutation{newIncrement(listCounterKeys()[0], 1), newIncrement(listCounterKeys()[2], 1)}}
	for index := range nodeCount {
		for _, kv := range slices.Repeat(base.workload.clients, 2) {
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			response := kv.write(ctx, txn)
			cancel()
			require.False(t, isDecided(response), "response {%v} with %d upgraded nodes", response, index)
		}
		require.NoError(t, base.cluster.Stop(index))
		base.restart(index)
	}
	base.waitForClusterVersion(ids.MaxClusterVersion)
	a := startTxnAudit(base)
	a.splitWithFault(singleFaults[0])
	a.checkHistory()
}
