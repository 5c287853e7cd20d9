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
	// Cork and AfterSharedRound may be replaced before the first Adopt. The latter runs on the last loop that ends a paced round.
	Cork             Cork
	AfterSharedRound func()
	// HasLowPriority, if set before the first Adopt, makes the loops yield while every core is busy. That suits
	// sockets that bring new work. Responses end work, so a backlog of them would keep the cores busy for ever.
	HasLowPriority bool

	afterRound func(loopIndex int)

	mutex        sync.Mutex
	loops        []*loop // nil unless running
	socketCounts []int
	// sharingCount counts the loops whose awaitedStart is sharedStart.
	sharingCount int
}

// NewGroup returns a Group whose loops call afterRound after each round of
// turns, so that the work of those turns can be passed on in one batch.
func NewGroup(loopCount int, afterRound func(loopIndex int)) *Group {
	return &Group{
		Cork: noCork{}, AfterSharedRound: func() {}, afterRound: afterRound,
		loops: make([]*loop, loopCount), socketCounts: make([]int, loopCount),
	}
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

// shareRound makes one task of the rounds of all loops that wait for start, so that the
// loop that wakes first does not pass on its part by itself.
func (g *Group) shareRound(start time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, l := range g.loops {
		if l != nil && l.awaitedStart.CompareAndSwap(start.UnixNano(), sharedStart) {
			if g.sharingCount++; g.sharingCount == 1 {
				g.Cork.BeginTasks(1)
			}
		}
	}
}

// IsRoundShared reports, on the loop with loopIndex, whether AfterSharedRound will follow its round.
func (g *Group) IsRoundShared(loopIndex int) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.loops[loopIndex].awaitedStart.Load() == sharedStart
}

func (g *Group) leaveSharedRound() {
	g.mutex.Lock()
	g.sharingCount--
	isLast := g.sharingCount == 0
	if g.mutex.Unlock(); isLast {
		g.AfterSharedRound()
		g.Cork.EndTasks(1)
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
