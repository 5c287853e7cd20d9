package eventloop

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// waiter parks a loop's goroutine in the runtime's poller, so an idle loop holds no thread.
//
// It is an epoll instance whose members are a timer and the epoll instance of the loop's
// sockets. If the runtime polled the latter itself, every packet would wake one of its threads,
// also while the loop does not wait for one. Unpaced sockets are members too.
type waiter struct {
	file *os.File
	raw  syscall.RawConn

	descriptor, timerDescriptor, socketsDescriptor int
	// isWatchingSockets says that a socket's event ends a wait.
	isWatchingSockets bool
	timerDeadline     time.Time
	unpacedCount      int
	unpacedEvents     [maxRoundEvents]unix.EpollEvent
}

func newWaiter(socketsDescriptor int) (*waiter, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	// os.NewFile polls only a descriptor that is marked non-blocking.
	_ = unix.SetNonblock(descriptor, true) // Cannot fail on a valid descriptor.
	w := &waiter{file: os.NewFile(uintptr(descriptor), "epoll"), descriptor: descriptor, socketsDescriptor: socketsDescriptor}
	w.raw, _ = w.file.SyscallConn() // Fails only for a nil file.
	if w.timerDescriptor, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC); err != nil {
		return nil, errors.Join(os.NewSyscallError("timerfd_create", err), w.file.Close())
	}
	if err := errors.Join(
		unix.EpollCtl(descriptor, unix.EPOLL_CTL_ADD, w.timerDescriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: closedDescriptor}),
		unix.EpollCtl(descriptor, unix.EPOLL_CTL_ADD, socketsDescriptor, &unix.EpollEvent{Fd: closedDescriptor}),
	); err != nil {
		w.close()
		return nil, os.NewSyscallError("epoll_ctl", err)
	}
	return w, nil
}

// waitForSockets calls isReady now and after each event of a socket, until it returns true or interrupt is called.
func (w *waiter) waitForSockets(isReady func(uintptr) bool) {
	w.watchSockets(true)
	w.wait(isReady)
}

// sleepUntil is more precise than time.Sleep, which an idle runtime rounds up to whole milliseconds.
// It ends early to return the events of unpaced sockets, which are valid until the next call.
func (w *waiter) sleepUntil(deadline time.Time) (events []unix.EpollEvent) {
	w.watchSockets(false)
	if !deadline.Equal(w.timerDeadline) {
		w.timerDeadline = deadline
		// Cannot fail with a valid descriptor. A delay of zero would stop the timer.
		delay := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(time.Until(deadline)), 1))}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(w.timerDescriptor), 0, uintptr(unsafe.Pointer(&delay)), 0, 0, 0)
	}
	w.wait(func(uintptr) bool {
		if w.unpacedCount > 0 && time.Until(deadline) > 0 {
			events = w.unpacedEvents[:pollEvents(w.descriptor, w.unpacedEvents[:])]
		}
		return len(events) > 0 || time.Until(deadline) <= 0
	})
	return events
}

func (w *waiter) watchUnpaced(descriptor int, isWatching bool) error {
	operation, change := unix.EPOLL_CTL_DEL, -1
	if isWatching {
		operation, change = unix.EPOLL_CTL_ADD, 1
	}
	err := unix.EpollCtl(w.descriptor, operation, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(descriptor)})
	if err == nil {
		w.unpacedCount += change
	}
	return err
}

func (w *waiter) wait(isReady func(uintptr) bool) {
	if w.raw.Read(isReady) != nil {
		_ = w.file.SetReadDeadline(time.Time{})
	}
}

// interrupt ends the current or the next wait, without a system call. Any goroutine may call it.
func (w *waiter) interrupt() { _ = w.file.SetReadDeadline(time.Unix(1, 0)) }

func (w *waiter) watchSockets(isWatching bool) {
	if isWatching == w.isWatchingSockets {
		return
	}
	event := unix.EpollEvent{Fd: closedDescriptor}
	if w.isWatchingSockets = isWatching; isWatching {
		event.Events = unix.EPOLLIN
	}
	_ = unix.EpollCtl(w.descriptor, unix.EPOLL_CTL_MOD, w.socketsDescriptor, &event) // Cannot fail for a member.
}

func (w *waiter) close() {
	_ = unix.Close(w.timerDescriptor)
	_ = w.file.Close()
}
