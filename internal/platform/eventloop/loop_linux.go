package eventloop

import (
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxRoundEvents bounds the reading between two looks at the woken sockets,
	// so that finishing old work goes before taking on new work.
	maxRoundEvents  = 64
	readBufferBytes = 64 << 10
)

// loop gives turns to its sockets, one at a time.
type loop struct {
	group *Group
	index int
	// epoll is itself in the runtime's poller, so an idle loop holds no thread.
	epoll      *os.File
	descriptor int

	// Only the loop's goroutine uses these.
	sockets map[int32]*Socket
	buffer  []byte

	mutex        sync.Mutex
	added, woken []*Socket
	isParked     bool
}

func startLoop(group *Group, index int) (*loop, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	// os.NewFile polls only a descriptor that is marked non-blocking.
	_ = unix.SetNonblock(descriptor, true) // Cannot fail on a valid descriptor.
	l := &loop{
		group: group, index: index, epoll: os.NewFile(uintptr(descriptor), "epoll"), descriptor: descriptor,
		sockets: map[int32]*Socket{}, buffer: make([]byte, readBufferBytes),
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
		// A past deadline ends the wait without a system call.
		l.isParked = false
		_ = l.epoll.SetReadDeadline(time.Unix(1, 0))
	}
}

func (l *loop) run() {
	defer l.epoll.Close()
	rawEpoll, _ := l.epoll.SyscallConn() // Fails only for a nil file.
	var storage [maxRoundEvents]unix.EpollEvent
	var events []unix.EpollEvent
	var woken []*Socket
	poll := func(descriptor uintptr) bool {
		count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, descriptor,
			uintptr(unsafe.Pointer(&storage)), maxRoundEvents, 0, 0, 0)
		if errno == 0 {
			events = storage[:count]
		}
		return len(events) > 0 || !l.park()
	}
	for len(l.sockets) > 0 || !l.group.stopIfEmpty(l.index) {
		if events = nil; rawEpoll.Read(poll) != nil {
			_ = l.epoll.SetReadDeadline(time.Time{})
		}
		clear(woken)
		woken = l.takeWoken(woken[:0])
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
	}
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
