package eventloop

import (
	"io"
	"net"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// blockingCall is the Read or the Write in progress on a socket that no loop has adopted.
//
// net.TCPConn announces each system call to the scheduler, although its descriptor never blocks.
// That wakes the runtime's monitor thread, which then polls every 20 us, and hands the core's
// goroutines to another thread. See journal/client-cost.md.
type blockingCall struct {
	mutex sync.Mutex
	// tryTransfer is bound once, so that a call allocates nothing.
	tryTransfer func(descriptor uintptr) (isDone bool)
	buffer      []byte
	count       int
	errno       unix.Errno
}

func (c *blockingCall) tryRead(descriptor uintptr) (isDone bool) {
	c.count, c.errno = transferBytes(unix.SYS_READ, int(descriptor), c.buffer)
	return c.errno != unix.EAGAIN
}

func (c *blockingCall) tryWrite(descriptor uintptr) (isDone bool) {
	for c.errno = 0; c.errno == 0 && c.count < len(c.buffer); {
		var count int
		count, c.errno = transferBytes(unix.SYS_WRITE, int(descriptor), c.buffer[c.count:])
		c.count += count
	}
	return c.errno != unix.EAGAIN
}

// writePart ends the call once the kernel's buffer is full.
func (c *blockingCall) writePart(descriptor uintptr) (isDone bool) {
	if !c.tryWrite(descriptor) {
		c.errno = 0
	}
	return true
}

// EnableBacklog makes Write accept all of its data at once, as after adoption.
// Only WaitForBacklog sends the part for which the kernel had no room.
func (s *Socket) EnableBacklog() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isBacklogEnabled = true
}

// HoldPartialSegments sets TCP_CORK, so that consecutive writes share packets. It does nothing once a loop has adopted the socket.
func (s *Socket) HoldPartialSegments(shouldHold bool) {
	var value int32
	if shouldHold {
		value = 1
	}
	_ = s.raw.Control(func(descriptor uintptr) { // After an error, the writes only take more packets, or fail too.
		_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_CORK, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
	})
}

// writeBacklog releases mutex while it blocks. Its calls must not overlap.
func (s *Socket) writeBacklog() {
	data := s.backlog
	s.mutex.Unlock()
	_, err := s.runCall(&s.blockingWrite, "write", s.raw.Write, data)
	s.mutex.Lock()
	if s.backlog, s.writeError = s.backlog[len(data):], err; len(s.backlog) == 0 || err != nil {
		s.backlog = nil
	}
}

// runCall takes the Read or the Write of the socket's syscall.RawConn as poll.
func (s *Socket) runCall(c *blockingCall, name string, poll func(func(uintptr) bool) error, buffer []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.buffer, c.count = buffer, 0
	err := poll(c.tryTransfer)
	if c.buffer = nil; err == nil && c.errno != 0 {
		err = &net.OpError{Op: name, Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: os.NewSyscallError(name, c.errno)}
	}
	return c.count, err
}

func (s *Socket) readBlocking(buffer []byte) (int, error) {
	count, err := s.runCall(&s.blockingRead, "read", s.raw.Read, buffer)
	if s.CheckRead != nil {
		if err := s.CheckRead(count); err != nil {
			return 0, err
		}
	}
	if count == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	return count, err
}
