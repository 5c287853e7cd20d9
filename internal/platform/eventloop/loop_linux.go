package eventloop

import (
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/finchline/splitkv/internal/base/env"
)

const (
	// maxRoundEvents bounds the reading between two looks at the woken sockets,
	// so that finishing old work goes before taking on new work.
	maxRoundEvents  = 64
	readBufferBytes = 64 << 10
	// A paced round takes up to maxProbeEvents. One that has as many at its probe starts then.
	maxProbeEvents = 512
	// sharedStart marks a loop that takes part in the group's paced round.
	sharedStart = -1
)

// loop gives turns to its sockets, one at a time.
type loop struct {
	group *Group
	index int
	// descriptor is the epoll instance of the sockets.
	descriptor int
	waiter     *waiter

	// Only the loop's goroutine uses these.
	sockets    map[int32]*Socket
	buffer     []byte
	events     []unix.EpollEvent
	spareWoken []*Socket
	// isPollFull says that the last poll may have left events.
	isPollFull bool

	// isBehind says that the round has left events or bytes unread, so that the next must not wait.
	isBehind atomic.Bool
	// awaitedStart is the Unix time in nanoseconds of the paced round that the loop waits for, sharedStart, or zero.
	awaitedStart atomic.Int64

	mutex        sync.Mutex
	added, woken []*Socket
	isParked     bool
}

func startLoop(group *Group, index int) (*loop, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	waiter, err := newWaiter(descriptor)
	if err != nil {
		_ = unix.Close(descriptor)
		return nil, err
	}
	l := &loop{
		group: group, index: index, descriptor: descriptor, waiter: waiter,
		sockets: map[int32]*Socket{}, buffer: make([]byte, readBufferBytes), events: make([]unix.EpollEvent, 0, 2*maxProbeEvents),
	}
	go l.run()
	return l, nil
}

// add causes a first event, since a new socket is writable.
func (l *loop) add(socket *Socket) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := unix.EpollCtl(l.descriptor, unix.EPOLL_CTL_ADD, socket.descriptor, &unix.EpollEvent{
		Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(socket.descriptor),
	}); err != nil {
		return os.NewSyscallError("epoll_ctl", err)
	}
	socket.loop, l.added = l, append(l.added, socket)
	return nil
}

func (l *loop) remove(socket *Socket) {
	// Closing alone would leave the registration if a forked child held the descriptor.
	_ = unix.EpollCtl(l.descriptor, unix.EPOLL_CTL_DEL, socket.descriptor, nil)
	delete(l.sockets, int32(socket.descriptor))
	// A new socket may get the descriptor before a probe's events are handled.
	for index := range l.events {
		if l.events[index].Fd == int32(socket.descriptor) {
			l.events[index].Fd = closedDescriptor
		}
	}
	l.group.countRemoval(l.index)
}

func (l *loop) schedule(socket *Socket) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.woken = append(l.woken, socket)
	if l.isParked {
		l.isParked = false
		l.group.Cork.DeferFlush(l.waiter.interrupt)
	}
}

func (l *loop) run() {
	defer unix.Close(l.descriptor)
	defer l.waiter.close()
	hasEvents := func(uintptr) bool { return l.poll(maxRoundEvents) || !l.park() }
	lastStart := time.Now()
	var yielder *env.Yielder
	if l.group.HasLowPriority {
		yielder = &env.Yielder{}
	}
	for len(l.sockets) > 0 || !l.group.stopIfEmpty(l.index) {
		var start, probeTime time.Time
		if l.group.Pacer != nil && !l.isBehind.Load() {
			start, probeTime = l.group.Pacer.ScheduleRound(lastStart)
		}
		if l.events = l.events[:0]; time.Until(start) <= 0 {
			yielder.Yield()
			l.waiter.waitForSockets(hasEvents)
		} else {
			l.awaitedStart.Store(start.UnixNano())
			if l.waitForRound(start, probeTime); time.Until(start) <= 0 {
				l.group.shareRound(start)
			}
		}
		lastStart = time.Now()
		if l.runRound(l.events); l.awaitedStart.Swap(0) == sharedStart {
			l.group.leaveSharedRound()
		}
	}
}

// waitForRound sets l.events at start, or earlier if the loop falls behind.
func (l *loop) waitForRound(start, probeTime time.Time) {
	// A probe that starts late would count late bytes as early ones.
	if probeTime.IsZero() || !l.serveWokenUntil(probeTime) || time.Since(probeTime) > start.Sub(probeTime)/3 {
		if l.serveWokenUntil(start) {
			l.poll(maxProbeEvents)
		} else {
			l.poll(maxRoundEvents)
		}
		return
	}
	if l.poll(maxProbeEvents); len(l.events) == maxProbeEvents {
		return
	}
	if earlyBytes := l.countUnreadBytes(); l.serveWokenUntil(start) {
		l.poll(maxProbeEvents)
		l.group.Pacer.RecordProbe(earlyBytes, max(l.countUnreadBytes()-earlyBytes, 0))
	}
}

// serveWokenUntil gives turns only to woken and unpaced sockets. It returns false, before deadline, if one leaves work undone.
func (l *loop) serveWokenUntil(deadline time.Time) bool {
	for time.Until(deadline) > 0 && !l.isBehind.Load() {
		if !l.park() {
			l.runRound(nil)
		} else if events := l.waiter.sleepUntil(deadline); len(events) > 0 {
			l.isPollFull = false
			l.runRound(events)
		}
	}
	return !l.isBehind.Load()
}

// countUnreadBytes sums over the sockets of l.events, in which a socket can appear twice.
func (l *loop) countUnreadBytes() (byteCount int) {
	isCounted := make(map[int32]bool, len(l.events))
	for _, event := range l.events {
		if socket := l.sockets[event.Fd]; socket != nil && !isCounted[event.Fd] {
			byteCount, isCounted[event.Fd] = byteCount+socket.CountUnreadBytes(), true
		}
	}
	return byteCount
}

func (l *loop) runRound(events []unix.EpollEvent) {
	woken := l.takeWoken(l.spareWoken)
	l.isBehind.Store(len(events) > 0 && l.isPollFull)
	for _, event := range events {
		if socket := l.sockets[event.Fd]; socket != nil {
			socket.handleEvents(event.Events)
		}
	}
	l.group.afterRound(l.index)
	for _, socket := range woken {
		socket.isWoken.Store(false)
		socket.runTurn()
	}
	l.group.afterRound(l.index)
	clear(woken)
	l.spareWoken = woken[:0]
}

// poll appends up to maxCount events to l.events without waiting, and reports whether there are any.
func (l *loop) poll(maxCount int) bool {
	count := pollEvents(l.descriptor, l.events[len(l.events):][:maxCount])
	l.events, l.isPollFull = l.events[:len(l.events)+count], count == maxCount
	return len(l.events) > 0
}

// pollEvents fills the start of events from the epoll instance with descriptor, without waiting.
func pollEvents(descriptor int, events []unix.EpollEvent) (eventCount int) {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(descriptor),
		uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
}

// park returns false if a socket is waiting for its turn.
func (l *loop) park() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isParked = len(l.woken) == 0
	return l.isParked
}

// takeWoken also registers the added sockets, before any of their events is handled.
func (l *loop) takeWoken(spare []*Socket) []*Socket {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, socket := range l.added {
		l.sockets[int32(socket.descriptor)] = socket
	}
	woken := l.woken
	l.added, l.woken, l.isParked = nil, spare, false
	return woken
}
