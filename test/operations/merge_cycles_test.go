package operations_test

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"strconv"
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
	// Caches and the log fill during the first sales, and then the space of a deleted sale takes minutes to return.
	warmUpCount = flag.Int("warm-up-cycles", 0, "sales before the first reading of the resources; without any, they are not compared")
	settleDelay = flag.Duration("settle", 0, "idle time before each reading")
)

const (
	saleSectionCount, saleSeatCount = 32, 3200
	saleBuyerCount                  = 64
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

// measureResources reads the first node's memory and descriptors, because a restart would hide a leak, and all nodes' disks.
func (c testCluster) measureResources() map[string]float64 {
	time.Sleep(*settleDelay)
	usage := map[string]float64{"shards": float64(len(c.listShards()))}
	for range 2 { // The second collection empties the pools. Resident memory would show the collector's pacing instead.
		harness.FetchURL(c.t, "http://"+c.HTTPAddress(0)+"/debug/pprof/heap?gc=1", nil)
	}
	_, metrics := harness.FetchURL(c.t, "http://"+c.HTTPAddress(0)+"/metrics", nil)
	for _, match := range regexp.MustCompile(`(?m)^(go_memstats_heap_alloc_bytes|process_open_fds) (.*)$`).FindAllStringSubmatch(metrics, -1) {
		usage[match[1]], _ = strconv.ParseFloat(match[2], 64)
	}
	c.t.Log(regexp.MustCompile(`(?m)^process_resident_memory_bytes .*$`).FindString(metrics))
	for index := range c.Endpoints() {
		layout := catalog.Layout(c.NodeDirectory(index))
		for name, directory := range map[string]string{"store_bytes": layout.Stores(), "disk_bytes": string(layout)} {
			_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error { // Files disappear meanwhile.
				if err == nil {
					usage[name] += float64(info.Size())
				}
				return nil
			})
		}
	}
	c.t.Logf("resources: %v", usage)
	return usage
}

func TestSalesLeaveNothingBehind(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{NodeCount: 4, SplitKeys: [][]byte{[]byte("m")}})
	seats, kv := cluster.loadSeats(2000), cluster.newClient()
	// The load ends before each reading, because a log that is in use grows to 2.5 GiB whatever the shards do.
	runSales := func(firstEvent, count int) map[string]float64 {
		for _, key := range counterKeys {
			require.NoError(t, kv.Delete(harness.NewContext(t), key))
		}
		load := cluster.startLoad()
		for event := firstEvent; event < firstEvent+count; event++ {
			start := time.Now()
			cluster.runSale(kv, event)
			require.Equal(t, []string{"", "m"}, cluster.listBoundaries())
			t.Logf("sale %d took %v", event, time.Since(start))
		}
		load.stop()
		return cluster.measureResources()
	}
	var first map[string]float64
	if *warmUpCount > 0 {
		first = runSales(0, *warmUpCount)
	}
	for name, value := range runSales(*warmUpCount, *cycleCount) {
		assert.True(t, first == nil || value <= 1.1*first[name], "%s grew from %.0f to %.0f", name, first[name], value)
	}
	cluster.requireSeats(seats)
}
