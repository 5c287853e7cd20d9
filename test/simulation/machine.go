package simulation

import (
	"cmp"
	"errors"
	"slices"
	"syscall"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

const (
	dataDirectory = "/data"
	// maxDiskDelay is the latency of most durable steps. One in slowDiskPeriod
	// takes up to maxSlowDiskDelay.
	maxDiskDelay     = time.Millisecond
	maxSlowDiskDelay = 40 * time.Millisecond
	slowDiskPeriod   = 50

	restartDelay = 500 * time.Millisecond
	closeTimeout = 10 * time.Second
)

// Machine is a disk, a clock and an address, with at most one node process.
type Machine struct {
	// Name is also the address.
	Name string
	// ID is zero until the node has joined.
	ID   ids.NodeID
	Disk *sim.Disk
	// CPUUtilization is what the node reads as its own. It slows nothing.
	CPUUtilization float64
	// ForeignCPUShare is the part of Capacity.CPUBytesPerSecond that other processes take. It must be below 1.
	ForeignCPUShare float64
	// MaxClusterVersion is that of the release which the next start runs.
	MaxClusterVersion ids.ClusterVersion
	// JoinAddresses are those of the next start. An empty disk joins without them.
	JoinAddresses []string

	cluster     *Cluster
	queues      machineQueues
	running     *incarnation // nil while the machine is down
	detector    *diskio.MemoryRollbackDetector
	clockOffset time.Duration
	slowdown    Slowdown
	isPowerOff  bool
	stalls      []*string // prefixes of failpoints
	accessHook  func(operation, path string) error
	// syncsUntilFailure, if positive, counts down to a failed sync.
	syncsUntilFailure int
	isLogCorrupt      bool
	isDiskFull        bool
	replacedDiskCount int
	// foundingDisk is a copy of a founder's disk from just before it was initialized.
	foundingDisk *sim.Disk
	// unusedTokens stands for that field of the FORMATION file.
	unusedTokens []uint64
}

// IsRunning reports whether the machine has a started node, which may be paused.
func (m *Machine) IsRunning() bool { return m.running != nil && m.running.isStarted }

// Node returns the node of a machine that IsRunning.
func (m *Machine) Node() *node.Node { return m.running.node }

// Start starts a process, unless one runs. With an empty disk, it joins as a new node.
func (m *Machine) Start() {
	if m.running != nil {
		return
	}
	i := m.openNode()
	if i == nil {
		return
	}
	if _, m.ID = i.node.Identity(); m.ID != 0 {
		i.startNode()
	} else {
		token := m.cluster.Rand().Uint64()
		m.unusedTokens = append(m.unusedTokens, token)
		i.join(token)
	}
}

// startAsFounder starts a process that initializes the disk by the cluster's plan.
func (m *Machine) startAsFounder(id ids.NodeID) {
	i, plan := m.openNode(), m.cluster.plan
	m.foundingDisk = m.Disk.Clone()
	i.node.Initialize(clusterID, id, plan, nil, nil, i.startAfterInitialize)
}

func (m *Machine) openNode() *incarnation {
	c := m.cluster
	c.Logf("%s: start", m.Name)
	i := &incarnation{machine: m, process: c.NewProcess(m.Name), disk: m.Disk, mayFail: m.isDiskFull}
	m.running, m.isPowerOff = i, false
	i.process.ClockOffset, i.process.OnFailpoint = m.clockOffset, i.handleFailpoint
	i.process.MaxTaskDelay = cmp.Or(c.options.MaxTaskDelay, i.process.MaxTaskDelay)
	m.Disk.OnSync, m.Disk.OnFull = i.beforeSync, func(path string) { i.exitIfManifest(path, syscall.ENOSPC) }
	m.setAccessHook(m.accessHook)

	options := c.newNodeOptions(m)
	options.FS, options.Runtime = m.Disk, i.process
	options.OpenRollbackDetector = func(uint64) (diskio.RollbackDetector, error) { return m.detector, nil }
	options.JoinAddresses, options.ProbeJoinAddress = m.JoinAddresses, m.probeAddress
	options.Network, options.OnFailure = i, i.fail
	options.IsMachineRestored = func() bool { return i.isMachineRestored }
	var err error
	if i.node, err = node.Open(options); errors.Is(err, raftlog.ErrCorrupt) && m.isLogCorrupt {
		m.WipeDisk() // as the error tells the operator to
		c.After(restartDelay, m.Start)
	} else if errors.Is(err, node.ErrRetired) {
		m.replaceRetiredDisk()
	} else if err != nil {
		i.fail(err)
	}
	if i.isDead {
		return nil
	}
	return i
}

func (m *Machine) probeAddress(address string) (member *pb.Node, hasAnswered bool) {
	for _, target := range m.cluster.listRunningMachines() {
		if target.Name == address && !m.cluster.Network.getLink(m, target).isBlocked {
			return &pb.Node{Id: uint64(target.ID), Address: address}, true
		}
	}
	return nil, false
}

func (m *Machine) describeNode() *pb.Node {
	return &pb.Node{Address: m.Name, Machine: m.Name, MaxClusterVersion: uint32(m.MaxClusterVersion), RestoresConflictValues: true}
}

// Call runs action as a task of the node's process. If the machine is down, it does nothing.
func (m *Machine) Call(action func(*node.Node)) {
	if i := m.running; m.IsRunning() {
		i.post(func() { action(i.node) })
	}
}

// Kill is SIGKILL: unsynced writes and the rollback detector survive, and peers see their connections close.
func (m *Machine) Kill() {
	if i := m.running; i != nil {
		m.cluster.Logf("%s: kill", m.Name)
		m.running, m.Disk, m.detector = nil, m.Disk.Clone(), cloneRollbackDetector(m.detector)
		i.shutDown()
		m.cluster.Network.breakConnections(m)
	}
}

// LosePower drops unsynced writes, and peers are not told. A real reboot also
// clears the rollback detector; keepRollbackDetector is for a disk that loses its cache alone.
func (m *Machine) LosePower(keepRollbackDetector bool) {
	m.cluster.Logf("%s: power loss, keepRollbackDetector=%t", m.Name, keepRollbackDetector)
	m.Disk, m.detector, m.isPowerOff = m.Disk.CloneAfterPowerLoss(m.cluster.Rand()), cloneRollbackDetector(m.detector), true
	if !keepRollbackDetector {
		m.detector = &diskio.MemoryRollbackDetector{}
	}
	if i := m.running; i != nil {
		m.running = nil
		i.shutDown()
	}
}

// Stop hands over leaderships, closes the node and then calls done, unless the process dies first.
func (m *Machine) Stop(done func()) {
	i := m.running
	m.Call(func(n *node.Node) {
		m.cluster.Logf("%s: stop", m.Name)
		n.Drain(func() { i.post(func() { i.closeNode(done) }) })
	})
}

// RestoreDisk kills the process and swaps in backup, an earlier Clone of its disk.
func (m *Machine) RestoreDisk(backup *sim.Disk) {
	m.Kill()
	m.cluster.Logf("%s: replace disk", m.Name)
	m.replacedDiskCount++
	m.Disk, m.isDiskFull, m.isLogCorrupt = backup, false, false
	backup.SetFreeBytes(sim.DiskBytes)
}

// ReportRestore is a hypervisor's change of the generation counter, which precedes the resumption from a snapshot.
func (m *Machine) ReportRestore() {
	m.cluster.Logf("%s: new generation", m.Name)
	if m.detector = (&diskio.MemoryRollbackDetector{}); m.running != nil {
		m.running.isMachineRestored = true
	}
}

// Migrate kills the process, and gives its address to another machine with a copy of its disk.
// The returned function does the reverse, except that the first machine's disk and memory are unchanged.
func (m *Machine) Migrate() (returnToOriginal func()) {
	m.Kill()
	m.cluster.Logf("%s: migrate", m.Name)
	disk, detector := m.Disk.Clone(), m.detector
	m.detector = &diskio.MemoryRollbackDetector{}
	return func() {
		m.RestoreDisk(disk)
		m.detector = detector
	}
}

// WipeDisk kills the process and empties the disk, so that its node ID is permanently lost.
func (m *Machine) WipeDisk() {
	m.RestoreDisk(sim.NewDisk())
	m.ID, m.cluster.hasLostStore = 0, true
}

func cloneRollbackDetector(detector *diskio.MemoryRollbackDetector) *diskio.MemoryRollbackDetector {
	clone := &diskio.MemoryRollbackDetector{}
	clone.StorePeer(detector.LoadPeer())
	for _, position := range detector.LoadPeerPositions() {
		_ = clone.StorePeerPosition(position) // cannot fail
	}
	if epoch, position, ok := detector.Load(); ok {
		clone.Store(epoch, position)
	}
	return clone
}

// Pause is SIGSTOP. Messages queue up until resume is called.
func (m *Machine) Pause() (resume func()) {
	if m.running == nil {
		return func() {}
	}
	m.cluster.Logf("%s: pause", m.Name)
	m.running.process.Pause()
	return m.running.process.Resume
}

// Freeze is Pause for a virtual machine whose clocks stand still too.
func (m *Machine) Freeze() (resume func()) {
	m.cluster.Logf("%s: freeze", m.Name)
	start, process := m.cluster.Elapsed(), m.running.process
	process.Freeze()
	return func() {
		m.SetClockOffset(m.clockOffset - (m.cluster.Elapsed() - start))
		process.Resume()
	}
}

// SetClockOffset makes the wall clock jump to offset from the true time.
func (m *Machine) SetClockOffset(offset time.Duration) {
	m.cluster.Logf("%s: clock offset %v", m.Name, offset)
	if m.clockOffset = offset; m.running != nil {
		m.running.process.ClockOffset = offset
	}
}

// Stall blocks each task that reaches a failpoint with the given prefix,
// until release is called. "raftlog." stalls the log, and "" the whole disk.
func (m *Machine) Stall(prefix string) (release func()) {
	m.cluster.Logf("%s: stall at %q", m.Name, prefix)
	m.stalls = append(m.stalls, &prefix)
	return func() { m.stalls = slices.DeleteFunc(m.stalls, func(other *string) bool { return other == &prefix }) }
}

// FillDisk leaves freeBytes of space, until release is called.
func (m *Machine) FillDisk(freeBytes int64) (release func()) {
	m.cluster.Logf("%s: %d bytes free", m.Name, freeBytes)
	m.Disk.SetFreeBytes(freeBytes)
	if m.isDiskFull = true; m.running != nil {
		m.running.mayFail = true // Pebble cannot continue after a failed manifest write
	}
	return func() {
		m.isDiskFull = false
		m.Disk.SetFreeBytes(sim.DiskBytes)
	}
}

// FailSync makes the count-th sync from now fail with EIO.
func (m *Machine) FailSync(count int) { m.syncsUntilFailure = count }
