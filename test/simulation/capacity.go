package simulation

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/signals"
)

// Capacity limits each machine. A zero field is no limit.
type Capacity struct {
	// CPUBytesPerSecond is how many bytes of entries a machine can receive. A
	// client's byte costs three times as much, and a snapshot's a twentieth.
	CPUBytesPerSecond float64
	// DiskBytesPerSecond covers an entry twice, for the log and the flush, and a snapshot once.
	DiskBytesPerSecond float64
	// NetworkBytesPerSecond covers the entries and snapshots that a machine sends.
	NetworkBytesPerSecond float64
}

// resourceQueue serves work in order of arrival.
type resourceQueue struct {
	// end is when the queued work is done.
	end time.Duration
	// demand is the work that has arrived since sampleTime.
	demand, sampleTime time.Duration
}

// addWork returns how long the work takes, with its wait.
func (q *resourceQueue) addWork(now time.Duration, byteCount, bytesPerSecond float64) time.Duration {
	if bytesPerSecond == 0 {
		return 0
	}
	duration := time.Duration(byteCount / bytesPerSecond * float64(time.Second))
	q.end, q.demand = max(q.end, now)+duration, q.demand+duration
	return q.end - now
}

func (q *resourceQueue) takeSample(now time.Duration) (wait time.Duration, utilization float64) {
	utilization = float64(q.demand) / float64(max(now-q.sampleTime, 1))
	q.demand, q.sampleTime = 0, now
	return max(q.end-now, 0), utilization
}

// machineQueues models one machine's Capacity.
type machineQueues struct {
	cpu, disk, network resourceQueue
	// snapshots get the share of the disk that the last sample found idle.
	snapshots       resourceQueue
	diskUtilization float64
	// requests have reached the machine, and wait for its CPU and disk.
	requests []func()
}

func (m *Machine) sampleResources() signals.Resources {
	resources, now := signals.Resources{}, m.cluster.Elapsed()
	resources.RunQueueDelay, resources.CoreUtilization = m.queues.cpu.takeSample(now)
	resources.DiskWait, resources.DiskUtilization = m.queues.disk.takeSample(now)
	m.queues.diskUtilization = resources.DiskUtilization
	ownUtilization := resources.CoreUtilization * (1 - m.ForeignCPUShare)
	resources.CPUUtilization, resources.CoreUtilization = max(m.CPUUtilization, ownUtilization), ownUtilization+m.ForeignCPUShare
	usage := signals.CoreUsage{Total: 1, Own: min(ownUtilization, 1-m.ForeignCPUShare), Idle: max(1-resources.CoreUtilization, 0)}
	resources.AvailableCPUShare = usage.EstimateAvailableShare(1)
	return resources
}

func (m *Machine) getCPUBytesPerSecond() float64 {
	return m.cluster.capacity.CPUBytesPerSecond * (1 - m.ForeignCPUShare)
}

// SetCapacity delays replicas' messages, snapshots and the requests of SendWithCost. Other messages are free.
func (c *Cluster) SetCapacity(capacity Capacity) *Filter {
	c.capacity = capacity
	return c.Network.Drop(func(packet *Packet) bool {
		isSnapshot := packet.Message.Snapshot.GetChunk() != nil
		if !isSnapshot && packet.Message.Replica == nil {
			return false
		}
		now, byteCount, from, to := c.Elapsed(), float64(len(packet.data)), &packet.From.queues, &packet.To.queues
		delay := from.network.addWork(now, byteCount, capacity.NetworkBytesPerSecond)
		if isSnapshot {
			delay = max(delay, from.cpu.addWork(now, byteCount/20, packet.From.getCPUBytesPerSecond()),
				to.snapshots.addWork(now, byteCount, capacity.DiskBytesPerSecond*max(1-to.diskUtilization, 0.1)))
		} else { // Entries go before requests, which so bear their wait.
			to.cpu.addWork(now, byteCount, packet.To.getCPUBytesPerSecond())
			to.disk.addWork(now, 2*byteCount, capacity.DiskBytesPerSecond)
		}
		if delay > 0 {
			c.After(delay, func() { c.Network.Deliver(packet) })
		}
		return delay > 0
	})
}

// SendWithCost is Send, once the machine's CPU and disk have caught up with its earlier work.
func (m *Machine) SendWithCost(request *pb.Request, done func(*pb.Response)) {
	c, q := m.cluster, &m.queues
	q.requests = append(q.requests, func() {
		q.cpu.addWork(c.Elapsed(), 3*float64(request.SizeVT()), m.getCPUBytesPerSecond())
		q.disk.addWork(c.Elapsed(), 2*float64(request.SizeVT()), c.capacity.DiskBytesPerSecond)
		m.Send(request, done)
	})
	if len(q.requests) == 1 {
		m.startRequests()
	}
}

func (m *Machine) startRequests() {
	const maxBacklog = 10 * time.Millisecond
	for q := &m.queues; len(q.requests) > 0; q.requests = q.requests[1:] {
		if excess := max(q.cpu.end, q.disk.end) - m.cluster.Elapsed() - maxBacklog; excess > 0 {
			m.cluster.After(excess, m.startRequests)
			return
		}
		q.requests[0]()
	}
}
