package simulation

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/cluster/directory"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/test/rangehistory"
)

const (
	clusterID = "simulation"
	// waitTimeout is how long WaitUntil gives the cluster.
	waitTimeout = 2 * time.Minute
	// syncPointPrefix, followed by a path, names the failpoint before each sync.
	syncPointPrefix = "sync:"
)

// Options configures a Cluster.
type Options struct {
	Seed uint64
	// NodeCount is 3 if zero.
	NodeCount int
	SplitKeys [][]byte
	// ReplicaCount is 3 if zero.
	ReplicaCount uint32
	// Automation leaves automatic splits, placement and repair on. Otherwise
	// they are frozen, until Check needs to replace a wiped disk's replicas.
	Automation bool
	// MayAbandonRequests gives part of the workload short timeouts, no WriteID,
	// or a retry under an idempotency key. Otherwise every request persists.
	MayAbandonRequests bool
	// HasSelectingClients makes the workload use NewSelectingClient.
	HasSelectingClients bool
	// MaxTaskDelay, if set, replaces that of each sim.Process.
	MaxTaskDelay time.Duration
	// HasUniformDisks removes the random slow steps of every disk.
	HasUniformDisks bool
	// InitialVersion, if set, is the MaxClusterVersion of the founders.
	InitialVersion ids.ClusterVersion
	// Configure, if set, changes a node's options before each start.
	Configure func(*node.Options)
	// Log, if set, receives the nodes' logs and the injected faults.
	Log io.Writer
}

// Cluster is a simulated cluster with its clients' history.
type Cluster struct {
	*sim.Scheduler
	Machines []*Machine
	Network  *Network
	capacity Capacity
	History  *History
	// TxnHistory has the operations on the keys that transactions across partitions use.
	TxnHistory *TxnHistory
	// RelayedAttemptCount counts the attempts that clients sent through a gateway by choice.
	RelayedAttemptCount int

	t        testing.TB
	options  Options
	plan     *directory.Plan
	monitor  *monitor
	triggers []*trigger
	hasEnded bool
	// isHealed stops the random faults and commands, and isQuiescing the workload.
	isHealed    bool
	isQuiescing bool
	// Until these times the workload is faster, or stops so that shards quiesce.
	surgeUntil, idleUntil time.Duration
	rangeHistory          rangehistory.History
	openRequestCount      int
	hasLostStore          bool
	splitIDs              []uint64 // of the splits that commands began
	backups               []*Backup
	verified              map[verificationKey]bool
}

type trigger struct {
	machine *Machine // nil means any
	prefix  string
	action  func(m *Machine, failpoint string)
}

// NewCluster initializes a cluster and runs it until every shard serves.
func NewCluster(t testing.TB, options Options) *Cluster {
	c := &Cluster{Scheduler: sim.NewScheduler(options.Seed), t: t, options: options, verified: map[verificationKey]bool{}}
	c.Network = &Network{cluster: c, links: map[[2]*Machine]*link{}}
	c.History, c.TxnHistory = &History{cluster: c}, &TxnHistory{cluster: c}
	c.monitor = &monitor{cluster: c, shards: map[ids.ShardID]*observedShard{}}
	// t keeps its cleanup functions until all parallel tests have ended, so this one releases c.
	closeNodes := c.closeNodes
	t.Cleanup(func() { closeNodes(); closeNodes = nil })

	var founders []*pb.Node
	for range cmp.Or(options.NodeCount, 3) {
		m := c.AddMachine()
		m.MaxClusterVersion = cmp.Or(options.InitialVersion, m.MaxClusterVersion)
		founders = append(founders, m.describeNode())
	}
	var err error
	c.plan, err = directory.NewPlan(founders, options.SplitKeys, options.ReplicaCount)
	c.requireNoError(err, "plan cluster")
	for index, m := range c.Machines {
		m.startAsFounder(ids.NodeID(index + 1))
	}
	c.WaitUntil("all nodes run", func() bool { return len(c.listRunningMachines()) == len(c.Machines) })
	c.SetAutomation(options.Automation)
	c.waitUntilHealthy()
	c.repeat(time.Second, &c.isQuiescing, c.collectVerifications)
	return c
}

// AddMachine adds a machine with an empty disk. Its Start joins the cluster.
func (c *Cluster) AddMachine() *Machine {
	m := &Machine{
		Name: fmt.Sprint("m", len(c.Machines)+1), Disk: sim.NewDisk(), MaxClusterVersion: ids.MaxClusterVersion,
		cluster: c, detector: &diskio.MemoryRollbackDetector{},
	}
	c.Machines = append(c.Machines, m)
	return m
}

// newNodeOptions makes every size tiny, so that a few hundred writes cause
// flushes, log truncation, segment reuse and snapshots.
func (c *Cluster) newNodeOptions(m *Machine) node.Options {
	options := node.Options{
		Directory: dataDirectory, Address: m.Name, Machine: m.Name, MaxClusterVersion: m.MaxClusterVersion,
		Logger:             c.newLogger().With("machine", m.Name),
		GetResourceSignals: m.sampleResources, ProbeReads: m.probeReads,
	}
	options.Storage.Deterministic = true
	options.Storage.TableBytes = 8 << 10
	options.Storage.BlockCacheBytes = 256 << 10
	options.Storage.RowCacheBytes = 64 << 10
	options.Log.SegmentBytes = 256 << 10
	options.Log.CacheBytes = 8 << 10
	options.Config.LogRetainBytes = 16 << 10
	options.Config.RetireTimeout = 30 * time.Second
	options.DirectoryConfig.DeadNodeTimeout = 5 * time.Second
	if c.options.Configure != nil {
		c.options.Configure(&options)
	}
	options.Config.LogHoldBytes = cmp.Or(options.Config.LogHoldBytes, 8*options.Config.LogRetainBytes)
	return options
}

func (c *Cluster) newLogger() *slog.Logger {
	if c.options.Log == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(c.options.Log, &slog.HandlerOptions{
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				attribute.Value = slog.StringValue(fmt.Sprintf("%.6f", c.Elapsed().Seconds()))
			}
			return attribute
		},
	}))
}

func (c *Cluster) closeNodes() {
	c.isHealed, c.isQuiescing, c.hasEnded, c.options.Log = true, true, true, nil
	for _, m := range c.Machines {
		m.Kill()
	}
	c.Scheduler.RunFor(closeTimeout + time.Second)
}

// Logf writes a line to Options.Log.
func (c *Cluster) Logf(format string, arguments ...any) {
	if c.options.Log != nil {
		fmt.Fprintf(c.options.Log, "time=%.6f SIM %s\n", c.Elapsed().Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// Failf reports the run's first violation. It may be called from a task, and
// the test ends when that task returns.
func (c *Cluster) Failf(format string, arguments ...any) {
	if !c.hasEnded {
		c.hasEnded = true
		c.Logf("VIOLATION: "+format, arguments...)
		c.t.Errorf("seed %d at %v: %s", c.options.Seed, c.Elapsed(), fmt.Sprintf(format, arguments...))
	}
}

func (c *Cluster) requireNoError(err error, action string) {
	if err != nil {
		c.Failf("%s: %v", action, err)
	}
}

// RunUntil is Scheduler.RunUntil, and ends the test at a violation.
func (c *Cluster) RunUntil(condition func() bool, timeout time.Duration) bool {
	isMet := c.Scheduler.RunUntil(func() bool { return c.hasEnded || condition() }, timeout)
	if c.hasEnded {
		c.t.FailNow()
	}
	return isMet
}

// RunFor is Scheduler.RunFor, and ends the test at a violation.
func (c *Cluster) RunFor(duration time.Duration) { c.RunUntil(func() bool { return false }, duration) }

// WaitUntil runs the cluster until condition holds, and fails the test if it never does.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	if !c.RunUntil(condition, waitTimeout) {
		c.Failf("timed out waiting until %s", description)
		c.t.FailNow()
	}
}

// waitForSuccess repeats attempt, which may run the cluster, until it returns nil.
func (c *Cluster) waitForSuccess(description string, attempt func() error) {
	deadline := c.Elapsed() + waitTimeout
	for err := attempt(); err != nil; err = attempt() {
		c.Logf("waiting until %s: %v", description, err)
		if c.Elapsed() > deadline {
			c.Failf("timed out waiting until %s: %v", description, err)
		}
		c.RunFor(250 * time.Millisecond)
	}
}

// OnFailpoint runs action once, inside the next task of m (of any machine if m is
// nil) that reaches a failpoint with the given prefix. The failpoints are
// those of env.Runtime.HitFailpoint, and "sync:" with a path before each sync.
func (c *Cluster) OnFailpoint(m *Machine, prefix string, action func(*Machine)) {
	var cancel func()
	cancel = c.OnEachFailpoint(m, prefix, func(m *Machine, _ string) {
		cancel()
		action(m)
	})
}

// OnEachFailpoint is like OnFailpoint, but repeats until cancel is called.
func (c *Cluster) OnEachFailpoint(m *Machine, prefix string, action func(m *Machine, failpoint string)) (cancel func()) {
	added := &trigger{m, prefix, action}
	c.triggers = append(c.triggers, added)
	return func() {
		c.triggers = slices.DeleteFunc(slices.Clone(c.triggers), func(other *trigger) bool { return other == added })
	}
}

func (c *Cluster) runTriggers(m *Machine, failpoint string) {
	for _, t := range c.triggers {
		if (t.machine == nil || t.machine == m) && strings.HasPrefix(failpoint, t.prefix) {
			t.action(m, failpoint)
		}
	}
}

// FindMachine returns the machine whose node has the given ID, or nil.
func (c *Cluster) FindMachine(id ids.NodeID) *Machine {
	for _, m := range c.Machines {
		if m.ID == id && id != 0 {
			return m
		}
	}
	return nil
}

func (c *Cluster) listRunningMachines() []*Machine {
	return slices.DeleteFunc(slices.Clone(c.Machines), func(m *Machine) bool { return !m.IsRunning() })
}

// drawRunningMachine returns nil if no machine runs.
func (c *Cluster) drawRunningMachine() *Machine { return drawElement(c, c.listRunningMachines()) }

// drawElement returns the zero value if elements is empty.
func drawElement[T any](c *Cluster, elements []T) (element T) {
	if len(elements) == 0 {
		return element
	}
	return elements[c.Rand().IntN(len(elements))]
}

func (c *Cluster) drawChance(probability float64) bool { return c.Rand().Float64() < probability }

// repeat runs action at random intervals up to maxInterval, until *isStopped.
func (c *Cluster) repeat(maxInterval time.Duration, isStopped *bool, action func()) {
	c.After(c.DrawDuration(0, maxInterval), func() {
		if !*isStopped {
			action()
			c.repeat(maxInterval, isStopped, action)
		}
	})
}
