package operations_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/storage/catalog"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

var (
	cycleCount = flag.Int("cycles", 2, "sales in TestSalesLeaveNothingBehind")
	// The caches, the log's spare segment and the system shard's history of splits and events fill during the first sales.
	warmUpCount = flag.Int("warm-up-cycles", 1, "sales before the first reading of the resources")
	// A log in use grows to its limit whatever the shards do, and keeps its newest entries in memory.
	settleDelay = flag.Duration("settle", 0, "idle time before each reading; with 3m, in which a node releases its log, memory and disks are compared too")
	cacheSize   = flag.String("cache-size", "1MiB", "of each node in TestSalesLeaveNothingBehind; larger caches take longer to fill")
)

const (
	saleSectionCount, saleSeatCount = 32, 3200
	// maxTableCount is twice the number from which a store combines small tables.
	maxTableCount = 8
	// descriptorsPerStore are those of a store's directory, lock, manifest and log.
	descriptorsPerStore = 8
	saleBuyerCount      = 64
)

// sellSeats holds each seat once. A lost or repeated hold shows in its version.
func (c testCluster) sellSeats(kv *client.Client, prefix string) {
	ctx, versions := harness.NewContext(c.t), make([]uint64, saleSeatCount)
	var buyers errgroup.Group
	buyers.SetLimit(saleBuyerCount)
	for seat := range versions {
		buyers.Go(func() (err error) {
			key := fmt.Sprintf("%s%02d#%04d", prefix, seat*saleSectionCount/saleSeatCount, seat)
			versions[seat], err = kv.Put(ctx, key, []byte(key), client.IfVersion(0))
			return err
		})
	}
	require.NoError(c.t, buyers.Wait())
	var stored []uint64
	for record, err := range kv.Scan(ctx, prefix, client.PrefixEnd(prefix)) {
		require.NoError(c.t, err)
		stored = append(stored, record.Version)
	}
	require.Equal(c.t, versions, stored)
}

// repeatUntilSuccess is for a command that a fault may interrupt.
func (c testCluster) repeatUntilSuccess(arguments ...string) {
	waitUntil(c.t, fmt.Sprint(arguments, " succeeds"), func() bool {
		result := c.run(arguments...)
		if result.ExitCode != 0 {
			c.t.Logf("%v: %s", arguments, result.Stderr)
		}
		return result.ExitCode == 0
	})
}

func (c testCluster) injectFault(index int) error {
	downtime := rand.N(time.Second)
	if rand.IntN(2) == 0 {
		err := c.Pause(index)
		time.Sleep(downtime)
		return errors.Join(err, c.Resume(index))
	}
	err := c.Kill(index)
	time.Sleep(downtime)
	return errors.Join(err, c.Restart(harness.NewContext(c.t), index))
}

// runSale prepares, sells, deletes and merges one event. A node other than the first fails during the merge or before it.
func (c testCluster) runSale(kv *client.Client, event int) {
	prefix := fmt.Sprintf("event/%04d/", event)
	var fault errgroup.Group
	startFault := func() {
		fault.Go(func() error {
			time.Sleep(rand.N(500 * time.Millisecond))
			return c.injectFault(1 + rand.IntN(len(c.Endpoints())-1))
		})
	}
	defer func() { require.NoError(c.t, fault.Wait()) }()
	arguments := []string{"shard", "prepare", "--prefix", prefix}
	for section := 2; section < saleSectionCount; section += 2 {
		arguments = append(arguments, fmt.Sprintf("--at=%s%02d#", prefix, section))
	}
	if event%3 == 2 {
		startFault()
	}
	c.repeatUntilSuccess(arguments...)
	c.sellSeats(kv, prefix)
	c.repeatUntilSuccess("delete", "--prefix", prefix)
	if event%3 != 2 {
		startFault()
	}
	c.repeatUntilSuccess("shard", "merge", "--prefix", prefix)
	require.Empty(c.t, c.mustRun("scan", "--prefix", prefix))
}

// resourceUsage maps the name of a resource to its amount.
type resourceUsage map[string]int64

func (c testCluster) readNumber(index int, path, prefix string) int64 {
	_, text := harness.FetchURL(c.t, "http://"+c.HTTPAddress(index)+path, nil)
	match := regexp.MustCompile(`(?m)^` + prefix + `(.*)$`).FindStringSubmatch(text)
	require.NotNil(c.t, match, "%s has no line that starts with %q", path, prefix)
	number, err := strconv.ParseFloat(match[1], 64)
	require.NoError(c.t, err)
	return int64(number)
}

func formatNodeResource(index int, name string) string { return fmt.Sprintf("node%d/%s", index, name) }

// measureResources returns the amounts of each node, and their sums. The first node never restarts.
func (c testCluster) measureResources() resourceUsage {
	usage := resourceUsage{"shards": int64(len(c.listShards()))}
	for index := range c.Endpoints() {
		addAmount := func(name string, amount int64) {
			usage[name] += amount
			usage[formatNodeResource(index, name)] = amount
		}
		usage["descriptors"] += c.readNumber(index, "/metrics", "process_open_fds ")
		fileCount, socketCount := c.countNonTableDescriptors(index)
		if index == 0 { // A node that has just restarted has not yet opened all of its connections.
			fileCount += socketCount
		}
		addAmount("non_table_descriptors", fileCount)
		usage["resident_bytes"] += c.readNumber(index, "/metrics", "process_resident_memory_bytes ")
		var heapBytes int64
		for range 2 { // The second collection empties the pools.
			heapBytes = c.readNumber(index, "/debug/pprof/heap?gc=1&debug=1", "# HeapAlloc = ")
		}
		addAmount("heap_bytes", heapBytes)
		layout := catalog.Layout(c.NodeDirectory(index))
		stores, err := os.ReadDir(layout.Stores())
		require.NoError(c.t, err)
		addAmount("stores", int64(len(stores)))
		for _, store := range stores {
			tables, _ := filepath.Glob(filepath.Join(layout.Store(store.Name()), "*.sst")) // fails only for a malformed pattern
			usage["max_tables"] = max(usage["max_tables"], int64(len(tables)))
		}
		for name, directory := range map[string]string{"store_bytes": layout.Stores(), "disk_bytes": string(layout)} {
			addAmount(name, measureAllocatedBytes(directory))
		}
	}
	return usage
}

// countNonTableDescriptors omits those of existing tables, which a store opens on demand, and which maxTableCount bounds.
func (c testCluster) countNonTableDescriptors(index int) (fileCount, socketCount int64) {
	directory := fmt.Sprintf("/proc/%d/fd", c.GetProcessID(index))
	entries, err := os.ReadDir(directory)
	require.NoError(c.t, err)
	openTables := map[string]bool{}
	for _, entry := range entries {
		// Descriptors close meanwhile. The link of a deleted table ends in " (deleted)".
		if path, err := os.Readlink(filepath.Join(directory, entry.Name())); err == nil && filepath.Ext(path) == ".sst" && !openTables[path] {
			openTables[path] = true
		} else if err == nil && strings.HasPrefix(path, "socket:") {
			socketCount++
		} else if err == nil {
			fileCount++
		}
	}
	return fileCount, socketCount
}

// measureAllocatedBytes counts the hard links of a file once.
func measureAllocatedBytes(directory string) (byteCount int64) {
	isCounted := map[uint64]bool{}
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error { // Files disappear meanwhile.
		if err == nil {
			if stat := info.Sys().(*syscall.Stat_t); !isCounted[stat.Ino] {
				isCounted[stat.Ino], byteCount = true, byteCount+512*stat.Blocks
			}
		}
		return nil
	})
	return byteCount
}

// settleResources waits until the parents are deleted, and then for -settle. With -artifacts, it keeps a heap profile.
func (c testCluster) settleResources(saleCount int) (usage resourceUsage) {
	time.Sleep(*settleDelay)
	waitUntil(c.t, "each shard and the system shard have only their three stores", func() bool {
		usage = c.measureResources()
		return usage["stores"] == 3*(usage["shards"]+1)
	})
	c.t.Logf("after %d sales: %v", saleCount, usage)
	_, profile := harness.FetchURL(c.t, "http://"+c.HTTPAddress(0)+"/debug/pprof/heap", nil)
	require.NoError(c.t, os.WriteFile(filepath.Join(c.t.ArtifactDir(), fmt.Sprint("heap-", saleCount)), []byte(profile), 0o600))
	return usage
}

func TestSalesLeaveNothingBehind(t *testing.T) {
	t.Parallel()
	splitKeys := bytes.Fields([]byte("m n o p q r s t u v w"))
	cluster := startCluster(t, localcluster.Options{NodeCount: 4, SplitKeys: splitKeys, NodeArguments: []string{"--cache-size", *cacheSize}})
	seats, kv := cluster.loadSeats(2000), cluster.newClient()
	firstBoundaries := cluster.listBoundaries()
	runSales := func(firstEvent, count int) resourceUsage {
		for _, key := range counterKeys {
			require.NoError(t, kv.Delete(harness.NewContext(t), key))
		}
		load := cluster.startLoad()
		for event := firstEvent; event < firstEvent+count; event++ {
			start := time.Now()
			cluster.runSale(kv, event)
			require.Equal(t, firstBoundaries, cluster.listBoundaries())
			t.Logf("sale %d took %v", event, time.Since(start))
		}
		load.stop()
		return cluster.settleResources(firstEvent + count)
	}
	first := runSales(0, *warmUpCount)
	last := runSales(*warmUpCount, *cycleCount)
	// Small tables are combined in the background.
	for deadline := time.Now().Add(harness.Timeout); time.Now().Before(deadline); last = cluster.measureResources() {
		if len(cluster.listGrownResources(first, last)) == 0 && last["max_tables"] <= maxTableCount {
			break
		}
		time.Sleep(time.Second)
	}
	t.Logf("at the end: %v", last)
	assert.Empty(t, cluster.listGrownResources(first, last))
	assert.LessOrEqual(t, last["max_tables"], int64(maxTableCount))
	cluster.requireSeats(seats)
}

// listGrownResources describes each amount that has grown by over a tenth, in the cluster or on one node.
func (c testCluster) listGrownResources(first, last resourceUsage) (descriptions []string) {
	compare := func(name string, expected int64) {
		if 10*last[name] > 11*expected {
			descriptions = append(descriptions, fmt.Sprintf("%s is %d; expected %d", name, last[name], expected))
		}
	}
	summed, sizes := []string{"shards", "descriptors"}, []string{}
	if *settleDelay > 0 {
		sizes = []string{"heap_bytes", "disk_bytes"}
	}
	for _, name := range slices.Concat(summed, sizes) {
		compare(name, first[name])
	}
	for index := range c.Endpoints() {
		// Replicas move, so a node's expected amounts follow its number of stores.
		stores, descriptors := formatNodeResource(index, "stores"), formatNodeResource(index, "non_table_descriptors")
		compare(descriptors, first[descriptors]+descriptorsPerStore*(last[stores]-first[stores]))
		for _, size := range sizes {
			name := formatNodeResource(index, size)
			compare(name, first[name]*max(last[stores], first[stores])/max(first[stores], 1))
		}
	}
	return descriptions
}
