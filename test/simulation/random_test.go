package simulation

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/signals"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/node/fanin"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seedCount = flag.Uint64("seeds", 40, "the number of seeds of TestRandomFaults")
	showLog   = flag.Bool("log", false, "print the nodes' logs and the injected faults")
)

const (
	faultDuration = 15 * time.Second
	// A run that has served less traffic than this goes on without faults, and
	// fails if it has not got there by maxExtension.
	minWriteCount, minReadCount = 300, 100
	maxExtension                = time.Minute
)

func getLogWriter() io.Writer {
	if *showLog {
		return os.Stdout
	}
	return nil
}

// runParallel runs test as a parallel subtest, in which a panic fails only that subtest.
func runParallel(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		defer func() {
			if value := recover(); value != nil {
				t.Fatalf("panic: %v\n%s", value, debug.Stack())
			}
		}()
		test(t)
	})
}

// runSeeds runs test for a divisor-th of the seeds.
func runSeeds(t *testing.T, divisor uint64, test func(t *testing.T, seed uint64)) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/divisor, 1); seed++ {
		runParallel(t, fmt.Sprint(seed), func(t *testing.T) { test(t, seed) })
	}
}

func drawOptions(seed uint64) Options {
	random := rand.New(rand.NewPCG(seed, 1))
	tableBytes, retainBytes := int64(2<<10)<<random.IntN(4), int64(2<<10)<<random.IntN(6)
	autoSplitBytes, bufferBytes := int64(32<<10)<<random.IntN(6), int64(8<<10)<<random.IntN(8)
	segmentBytes, snapshotRate := int64(32<<10)<<random.IntN(4), int64(32<<10)<<random.IntN(8)
	retireTimeout := 200 * time.Millisecond << random.IntN(8)
	tableIndexBytes := int64(1<<10) << (2 * (seed % 6)) // from no page to all
	initialVersion := ids.MaxClusterVersion
	if seed%5 == 0 {
		initialVersion = ids.ClusterVersion1
	}
	return Options{
		HasSelectingClients: seed%3 != 0,
		InitialVersion:      initialVersion,
		MaxTaskDelay:        20 * time.Microsecond << random.IntN(7),
		Seed:                seed, NodeCount: 3 + random.IntN(3), SplitKeys: [][]byte{[]byte("p04#")}[:random.IntN(2)],
		Automation: random.IntN(4) > 0, MayAbandonRequests: true, Log: getLogWriter(),
		Configure: func(options *node.Options) {
			options.Storage.TableBytes, options.Config.LogRetainBytes = tableBytes, retainBytes
			options.Storage.TableIndexBytes = tableIndexBytes
			options.Config.ScrubInterval = time.Duration(seed/3%2) * 4 * time.Second
			options.Config.SpreadsAllReads = seed%7 < 3
			options.Storage.AlwaysCopiesTables = seed/4%2 == 1
			// Selecting clients avoid a home that leads all the time, or only in surges. Half of the latter send to the leaders.
			if seed%6 != 5 {
				options.FanInConfig = fanin.EagerConfig
				options.FanInConfig.SurgeRate *= float64(1 + 8*(seed%3/2))
			}
			setDiskUtilization(options, float64(seed/2%2)) // selects whether entries are compressed
			options.Config.AutoSplitBytes, options.Config.SplitBufferDiskBytes = autoSplitBytes, bufferBytes
			options.Log.SegmentBytes, options.Config.SnapshotBytesPerSecond = segmentBytes, snapshotRate
			options.Config.RetireTimeout, options.Config.SweepInterval = retireTimeout, time.Second
		},
	}
}

func runRandomFaults(t *testing.T, seed uint64) (*Cluster, Report) {
	c := NewCluster(t, drawOptions(seed))
	c.StartWorkload()
	c.StartRangeWorkload()
	c.scheduleUpgrades(faultDuration)
	injectRandomFaults(c)
	return c, healAndCheck(t, c)
}

func injectRandomFaults(c *Cluster) {
	c.startBackups(2 * time.Second)
	c.startOperator(1500 * time.Millisecond)
	c.startTransientFaults(time.Second << c.Rand().IntN(3))
	switch c.Rand().IntN(6) {
	case 0, 1:
		c.runDataLossFaults(faultDuration)
	case 2:
		c.startCorruption(drawElement(c, c.Machines))
		fallthrough
	default:
		c.RunFor(faultDuration)
	}
}

func healAndCheck(t *testing.T, c *Cluster) Report {
	c.Heal()
	isThin := func() bool {
		writeCount, readCount := c.History.CountApplied()
		return writeCount < minWriteCount || readCount < minReadCount
	}
	if isThin() {
		c.recoverCluster()
	}
	for end := c.Elapsed() + maxExtension; isThin() && c.Elapsed() < end; {
		c.RunFor(time.Second)
	}
	report := c.Check()
	require.GreaterOrEqual(t, report.WriteCount, minWriteCount, "traffic was too thin")
	require.GreaterOrEqual(t, report.ReadCount, minReadCount, "traffic was too thin")
	return report
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		runParallel(t, fmt.Sprint(seed), func(t *testing.T) {
			c, report := runRandomFaults(t, seed)
			t.Logf("%v simulated, %d relayed attempts: %+v", c.Elapsed().Round(time.Second), c.RelayedAttemptCount, report)
		})
	}
}

func TestRandomCorrelatedFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/5, 1); seed++ {
		runParallel(t, fmt.Sprint(seed), func(t *testing.T) {
			c := NewCluster(t, drawOptions(seed))
			c.StartWorkload()
			c.scheduleUpgrades(faultDuration)
			c.startBackups(2 * time.Second)
			c.startOperator(1500 * time.Millisecond)
			c.startTransientFaults(4 * time.Second)
			c.startCorrelatedFaults()
			c.RunFor(faultDuration)
			healAndCheck(t, c)
		})
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/10, 1); seed++ {
		runParallel(t, fmt.Sprint(seed), func(t *testing.T) {
			first, _ := runRandomFaults(t, seed)
			second, _ := runRandomFaults(t, seed)
			require.Equal(t, first.TraceHash(), second.TraceHash())
		})
	}
}

func setDiskUtilization(options *node.Options, utilization float64) {
	getSignals := options.GetResourceSignals
	options.GetResourceSignals = func() signals.Resources {
		resources := getSignals()
		resources.DiskUtilization = utilization
		return resources
	}
}
