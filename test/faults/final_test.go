package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/storage/catalog"
	"github.com/finchline/splitkv/test/harness"
)

const (
	replicaCount      = 3
	verifyConcurrency = 8
	verifyTimeout     = 5 * time.Second
)

// finish stops the load, and checks the history and the healed cluster.
func (a *audit) finish() {
	a.waitForRepair()
	a.waitForTraffic()
	a.workload.stop()
	a.checkCounters()
	a.checkStaticRows()
	require.True(a.t, a.workload.scan(harness.NewContext(a.t), goClient{a.kv}, slotsStart, slotsEnd, 1000), "final scan")
	for index, violation := range a.history.findViolations() {
		path := filepath.Join(a.artifactDirectory, fmt.Sprintf("violation-%d.txt", index))
		require.NoError(a.t, os.WriteFile(path, []byte(violation.details), 0o600))
		a.t.Errorf("%s; see %s", violation.summary, path)
	}
	a.checkCoverage()
	waitUntil(a.t, "every split has completed or aborted", a.checkSplitsEnded)
	waitUntil(a.t, "no orphan directory is left", a.checkDirectories)
	a.waitForRepair()
}

func (a *audit) checkCounters() {
	for _, c := range a.counters {
		c.stop()
		record, err := a.kv.Get(harness.NewContext(a.t), c.key)
		require.NoError(a.t, err, "counter %q", c.key)
		assert.Equal(a.t, strconv.FormatInt(c.value.Load(), 10), string(record.Value), "counter %q", c.key)
	}
}

func (a *audit) checkStaticRows() {
	var rows []client.Record
	for row, err := range a.kv.Scan(harness.NewContext(a.t), staticPrefix, client.PrefixEnd(staticPrefix)) {
		require.NoError(a.t, err)
		rows = append(rows, row)
	}
	isSame := func(a, b client.Record) bool { return a.Key == b.Key && bytes.Equal(a.Value, b.Value) }
	assert.True(a.t, slices.EqualFunc(a.staticRows, rows, isSame), "the %d static rows differ from the %d loaded",
		len(rows), staticRowCount)
}

// checkCoverage fails a run whose traffic was too thin to show anything.
func (a *audit) checkCoverage() {
	for _, event := range []string{
		"go OUTCOME_APPLIED", "go OUTCOME_CONFLICT", "unary OUTCOME_APPLIED", "unary OUTCOME_CONFLICT",
		eventRead, eventScanPage, eventReplay,
	} {
		assert.GreaterOrEqual(a.t, a.history.getCount(event), a.splitCount, "count of %q", event)
	}
	assert.GreaterOrEqual(a.t, a.history.getCount(eventLoadedSplit), a.splitCount*9/10, "count of %q", eventLoadedSplit)
	a.history.mu.Lock()
	defer a.history.mu.Unlock()
	for _, event := range slices.Sorted(maps.Keys(a.history.counts)) {
		a.t.Logf("%9d %s", a.history.counts[event], event)
	}
}

func (a *audit) checkSplitsEnded() error {
	response, err := a.cluster.Admin().ListSplits(a.t.Context(), &pb.ListSplitsRequest{})
	for _, split := range response.GetSplits() {
		err = errors.Join(err, expect(split.State == pb.Split_STATE_COMPLETED ||
			split.State == pb.Split_STATE_ABORTED, "%v", split))
	}
	return err
}

// listSettledShards returns all shards, or an error unless each has three current voters on the present nodes.
func (a *audit) listSettledShards() (shards []*pb.Shard, err error) {
	for _, id := range []ids.ShardID{ids.SystemShard, 0} {
		response, err := a.cluster.Admin().ListShards(a.t.Context(), &pb.ListShardsRequest{ShardId: uint64(id)})
		if err != nil {
			return nil, err
		}
		for _, shard := range response.Shards {
			isLagging := func(replica *pb.ReplicaStatus) bool {
				return !replica.Current || a.cluster.FindIndex(ids.NodeID(replica.NodeId)) < 0
			}
			if shard.Moving || len(shard.Replicas) != replicaCount || slices.ContainsFunc(shard.Replicas, isLagging) {
				return nil, fmt.Errorf("shard is not settled: %v", shard)
			}
			shards = append(shards, shard.Route.Shard)
		}
	}
	return shards, nil
}

// waitForRepair waits until every shard has three equal replicas, and none is recovering.
func (a *audit) waitForRepair() {
	start, verified := time.Now(), map[uint64]bool{}
	waitUntil(a.t, "every shard has three equal replicas", func() error {
		shards, err := a.listSettledShards()
		if err != nil {
			return err
		}
		failures := make([]error, len(shards))
		var group errgroup.Group
		group.SetLimit(verifyConcurrency)
		for index, shard := range shards {
			if !verified[shard.Id] {
				group.Go(func() error { failures[index] = a.verifyShard(shard.Id); return nil })
			}
		}
		_ = group.Wait() // failures holds the errors.
		for index, shard := range shards {
			verified[shard.Id] = failures[index] == nil
		}
		return errors.Join(append(failures, a.checkNodesRecovered())...)
	})
	a.t.Logf("verified %d shards in %v", len(verified), time.Since(start).Round(time.Millisecond))
}

// verifyShard fails the test if replicas differ. It returns an error if one could not be read.
func (a *audit) verifyShard(id uint64) error {
	// A replica that finds its store corrupt may never report a result.
	ctx, cancel := context.WithTimeout(a.t.Context(), verifyTimeout)
	defer cancel()
	response, err := a.cluster.Admin().VerifyShard(ctx, &pb.VerifyShardRequest{ShardId: id})
	if err != nil {
		return fmt.Errorf("verify shard %d: %w", id, err)
	}
	results := response.Verifications
	if slices.ContainsFunc(results, func(result *pb.Verification) bool { return result.Error != "" }) {
		return fmt.Errorf("verify shard %d: %v", id, results)
	}
	for _, result := range results {
		assert.True(a.t, result.Index == results[0].Index && bytes.Equal(result.Digest, results[0].Digest),
			"replicas of shard %d differ: %v", id, results)
	}
	return nil
}

func (a *audit) checkNodesRecovered() error {
	for index := range nodeCount {
		admin, err := a.cluster.DialNode(index)
		if err != nil {
			return err
		}
		node, err := admin.GetNode(a.t.Context(), &pb.GetNodeRequest{})
		if err := errors.Join(err, admin.Close(),
			expect(len(node.GetUnavailableReplicas()) == 0, "node%d: %v", index, node.GetUnavailableReplicas())); err != nil {
			return err
		}
	}
	return nil
}

// checkDirectories expects each node to hold one store for each of its replicas, and no scratch directory.
func (a *audit) checkDirectories() error {
	shards, err := a.listSettledShards()
	if err != nil {
		return err
	}
	for index := range nodeCount {
		expected := map[string]bool{}
		for _, shard := range shards {
			if shard.FindReplicaOnNode(a.cluster.NodeID(index)) != nil {
				expected[strconv.FormatUint(shard.Id, 10)] = true
			}
		}
		layout := catalog.Layout(a.cluster.NodeDirectory(index))
		for _, directory := range []string{layout.Stores(), layout.Splits(), layout.Snapshots()} {
			entries, err := os.ReadDir(directory)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			for _, entry := range entries {
				shardID, _, _ := strings.Cut(entry.Name(), "-")
				if directory != layout.Stores() || !expected[shardID] {
					return fmt.Errorf("%s is an orphan", filepath.Join(directory, entry.Name()))
				}
				delete(expected, shardID)
			}
		}
		if len(expected) > 0 {
			return fmt.Errorf("node%d has no store for shards %v", index, slices.Sorted(maps.Keys(expected)))
		}
	}
	return nil
}
