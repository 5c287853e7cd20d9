package eventloop

import (
	"cmp"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// IsSupported says whether a Group can adopt sockets.
const IsSupported = true

// Group spreads sockets over a fixed number of loops. A loop runs only while it
// has sockets, so a Group needs no closing.
type Group struct {
	// Pacer is optional, and must be set before the first Adopt.
	Pacer Pacer
	// Cork is optional, and must be set before the first Adopt.
	Cork Cork
	// HasLowPriority, if set before the first Adopt, makes the loops yield while every core is busy. That suits
	// sockets that bring new work. Responses end work, so a backlog of them would keep the cores busy for ever.
	HasLowPriority bool

	afterRound func(loopIndex int)

	mutex        sync.Mutex
	loops        []*loop // nil unless running
	socketCounts []int
}

// NewGroup returns a Group whose loops call afterRound after each round of
// turns, so that the work of those turns can be passed on in one batch.
func NewGroup(loopCount int, afterRound func(loopIndex int)) *Group {
	return &Group{Cork: noCork{}, afterRound: afterRound, loops: make([]*loop, loopCount), socketCounts: make([]int, loopCount)}
}

// Adopt takes socket from the runtime's poller. No Read or Write may be in
// progress. A loop calls handleReadiness soon, and again after each event and each Wake.
func (g *Group) Adopt(socket *Socket, handleReadiness ReadinessHandler) error {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	descriptor, err := detachDescriptor(socket.Conn.(*net.TCPConn))
	if err != nil {
		return err
	}
	socket.descriptor, socket.handleReadiness = descriptor, handleReadiness
	g.mutex.Lock()
	defer g.mutex.Unlock()
	index := slices.Index(g.socketCounts, slices.Min(g.socketCounts))
	if g.loops[index] == nil {
		g.loops[index], err = startLoop(g, index)
	}
	if err == nil {
		err = g.loops[index].add(socket)
	}
	if err != nil {
		_ = unix.Close(descriptor)
		return err
	}
	g.socketCounts[index]++
	return nil
}

// detachDescriptor closes connection, and returns a duplicate of its descriptor.
func detachDescriptor(connection *net.TCPConn) (duplicate int, err error) {
	defer connection.Close()
	raw, _ := connection.SyscallConn() // Fails only for a nil connection.
	controlError := raw.Control(func(descriptor uintptr) {
		duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	return duplicate, cmp.Or(controlError, os.NewSyscallError("fcntl", err))
}

// corkRound begins a task for each loop that waits for start, so that the
// loop that wakes first does not flush its part of the round by itself.
func (g *Group) corkRound(start time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, l := range g.loops {
		if l != nil && l.awaitedStart.Load() == start.UnixNano() {
			if g.Cork.BeginTasks(1); !l.awaitedStart.CompareAndSwap(start.UnixNano(), corkedStart) {
				g.Cork.EndTasks(1)
			}
		}
	}
}

func (g *Group) countRemoval(index int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.socketCounts[index]--
}

// stopIfEmpty reports whether the loop with index must end.
func (g *Group) stopIfEmpty(index int) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.socketCounts[index] == 0 {
		g.loops[index] = nil
	}
	return g.loops[index] == nil
}
