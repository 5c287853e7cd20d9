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
	// A sleep below minSleep would cost more wake-ups than it saves.
	minSleep = 200 * time.Microsecond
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

	// isBehind says that the round has left events or bytes unread, so that the next must not wait.
	isBehind atomic.Bool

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
		sockets: map[int32]*Socket{}, buffer: make([]byte, readBufferBytes), events: make([]unix.EpollEvent, 0, maxRoundEvents),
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
	l.group.countRemoval(l.index)
}

func (l *loop) schedule(socket *Socket) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.woken = append(l.woken, socket)
	if l.isParked {
		l.isParked = false
		l.waiter.interrupt()
	}
}

func (l *loop) run() {
	defer unix.Close(l.descriptor)
	defer l.waiter.close()
	hasEvents := func(uintptr) bool { return l.poll() || !l.park() }
	var nextStart time.Time
	var yielder *env.Yielder
	if l.group.HasLowPriority {
		yielder = &env.Yielder{}
	}
	for len(l.sockets) > 0 || !l.group.stopIfEmpty(l.index) {
		if l.events = l.events[:0]; time.Until(nextStart) < minSleep {
			yielder.Yield()
			l.waiter.waitForSockets(hasEvents)
		} else {
			l.waiter.sleepUntil(nextStart)
			l.poll()
		}
		nextStart = time.Now()
		l.runRound()
		if l.group.GetRoundInterval != nil && !l.isBehind.Load() {
			nextStart = nextStart.Add(l.group.GetRoundInterval(nextStart))
		}
	}
}

func (l *loop) runRound() {
	woken := l.takeWoken(l.spareWoken)
	l.isBehind.Store(len(l.events) == maxRoundEvents)
	for _, event := range l.events {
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

// poll sets l.events without waiting, and reports whether there are any.
func (l *loop) poll() bool {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(l.events))), maxRoundEvents, 0, 0, 0)
	if errno == 0 {
		l.events = l.events[:count]
	}
	return len(l.events) > 0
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
