package eventloop

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Socket is a TCP connection that blocks like any other until a Group adopts
// it, so that a TLS handshake can run on top of it first. From then on Read and
// Write never block, deadlines fail, and Read is allowed only in the socket's turns.
type Socket struct {
	net.Conn
	// CheckRead, if set, follows each read before a loop adopts the socket, and can fail it.
	CheckRead       func(byteCount int) error
	handleReadiness ReadinessHandler
	isWoken         atomic.Bool

	// These serve the socket until a loop adopts it.
	raw                                       syscall.RawConn
	blockingRead, blockingWrite, partialWrite blockingCall

	// turnMutex is held during a turn, and guards the fields above mutex.
	turnMutex sync.Mutex
	// isDone says that handleReadiness has returned true.
	isDone bool
	// Events are edge-triggered, so isReadable lasts until a read has emptied the
	// kernel's buffer. After a hang-up it lasts for ever: no further event comes.
	isReadable, hasHungUp bool
	// hasRead limits a turn to one system call, so that no socket starves the others.
	hasRead   bool
	isUnpaced bool
	// unread aliases turnBuffer during a turn, and is a copy between turns.
	turnBuffer, unread []byte

	// mutex guards the rest. Closing descriptor also takes turnMutex, so reads do not need mutex.
	mutex      sync.Mutex
	loop       *loop
	descriptor int
	// backlog is written, but not yet accepted by the kernel.
	backlog          []byte
	backlogEmpty     sync.Cond
	writeError       error
	isBacklogEnabled bool
}

const closedDescriptor = -1

// turnBuffers serves the turns of TryTurn.
var turnBuffers = sync.Pool{New: func() any { return new([readBufferBytes]byte) }}

// NewSocket wraps connection.
func NewSocket(connection *net.TCPConn) *Socket {
	s := &Socket{Conn: connection}
	s.raw, _ = connection.SyscallConn() // Fails only for a nil connection.
	s.blockingRead.tryTransfer, s.blockingWrite.tryTransfer = s.blockingRead.tryRead, s.blockingWrite.tryWrite
	s.partialWrite.tryTransfer = s.partialWrite.writePart
	s.backlogEmpty.L = &s.mutex
	return s
}

// SyscallConn gives access to a socket that no loop has adopted.
func (s *Socket) SyscallConn() (syscall.RawConn, error) { return s.raw, nil }

// Wake schedules a turn of an adopted socket, unless it is done.
func (s *Socket) Wake() {
	if !s.isWoken.Swap(true) {
		s.loop.schedule(s)
	}
}

// Yield follows a turn that leaves work undone with another, which waits for no round interval.
func (s *Socket) Yield() {
	s.loop.isBehind.Store(true)
	s.Wake()
}

// SetUnpaced says whether the socket's events get a turn between paced rounds too. Only a turn on the loop may call it.
func (s *Socket) SetUnpaced(isUnpaced bool) {
	if isUnpaced != s.isUnpaced && s.loop.waiter.watchUnpaced(s.descriptor, isUnpaced) == nil { // A failure only delays reads.
		s.isUnpaced = isUnpaced
	}
}

// TryTurn runs a turn on the calling goroutine, unless one is running or no loop has adopted the socket.
// On busy cores a loop gets the share of one goroutine, however many sockets it has.
// The ReadinessHandler must use no state of the loop, and no afterRound follows.
func (s *Socket) TryTurn() {
	s.mutex.Lock()
	isAdopted := s.loop != nil
	s.mutex.Unlock()
	if !isAdopted || !s.turnMutex.TryLock() {
		return
	}
	defer s.turnMutex.Unlock()
	buffer := turnBuffers.Get().(*[readBufferBytes]byte)
	defer turnBuffers.Put(buffer)
	s.isReadable = true
	if s.callHandler(buffer[:]); s.isDone {
		s.Wake() // Only the loop can release the socket.
	}
}

// Read returns ErrWouldBlock when the turn has nothing more to read. The socket
// then gets another turn once it has.
func (s *Socket) Read(buffer []byte) (int, error) {
	if s.loop == nil {
		return s.readBlocking(buffer)
	}
	if len(s.unread) == 0 {
		if len(buffer) >= len(s.turnBuffer) {
			return s.readOnce(buffer)
		}
		count, err := s.readOnce(s.turnBuffer)
		if err != nil {
			return 0, err
		}
		s.unread = s.turnBuffer[:count]
	}
	count := copy(buffer, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}

func (s *Socket) readOnce(buffer []byte) (int, error) {
	if !s.isReadable {
		return 0, ErrWouldBlock
	}
	if s.hasRead {
		s.Yield()
		return 0, ErrWouldBlock
	}
	count, errno := transferBytes(unix.SYS_READ, s.descriptor, buffer)
	s.hasRead, s.isReadable = true, count == len(buffer) || s.hasHungUp
	switch {
	case errno == unix.EAGAIN:
		return 0, ErrWouldBlock
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case count == 0:
		return 0, io.EOF
	}
	return count, nil
}

// IsDrained reports, in a turn, that the last read emptied the kernel's buffer,
// and that no event has come since.
func (s *Socket) IsDrained() bool { return !s.isReadable }

// HasUnreadBytes reports whether the kernel holds received bytes. Any goroutine may call it.
func (s *Socket) HasUnreadBytes() bool { return s.CountUnreadBytes() > 0 }

// CountUnreadBytes returns how many received bytes the kernel holds.
func (s *Socket) CountUnreadBytes() int {
	var count uint32
	// The call never blocks, and an ordinary one would wake the runtime's monitor thread.
	s.queryKernel(func(descriptor int) {
		_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, uintptr(descriptor), unix.SIOCINQ, uintptr(unsafe.Pointer(&count)))
	})
	return int(count)
}

// GetSendState returns the zero SendState for a closed socket. Any goroutine may call it.
func (s *Socket) GetSendState() (state SendState) {
	s.queryKernel(func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			queuedBytes, _ := unix.IoctlGetUint32(descriptor, unix.SIOCOUTQ)
			state = SendState{
				AcknowledgedBytes: info.Bytes_acked, WrittenBytes: info.Bytes_acked + uint64(queuedBytes),
				SegmentCount: info.Data_segs_out, RetransmissionCount: info.Total_retrans,
				OutOfOrderBytes:   min(uint64(info.Sacked)*uint64(info.Snd_mss), uint64(queuedBytes)),
				WindowLimitedTime: time.Duration(info.Rwnd_limited) * time.Microsecond, RoundTripTime: time.Duration(info.Rtt) * time.Microsecond,
				RoundTripDeviation: time.Duration(info.Rttvar) * time.Microsecond, MinRoundTripTime: time.Duration(info.Min_rtt) * time.Microsecond,
			}
		}
	})
	return state
}

// Abort is Close, but resets the connection, so that the kernel discards what it has not sent.
func (s *Socket) Abort() error {
	s.queryKernel(func(descriptor int) {
		_ = unix.SetsockoptLinger(descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}) // Fails only on a closed socket.
	})
	return s.Close()
}

// queryKernel keeps the descriptor open during query. On a closed socket, query fails or does not run.
func (s *Socket) queryKernel(query func(descriptor int)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.loop != nil {
		query(s.descriptor)
	} else {
		_ = s.raw.Control(func(descriptor uintptr) { query(int(descriptor)) })
	}
}

// Write accepts all of data. The caller must bound the backlog, with HasBacklog
// in a turn or with WaitForBacklog elsewhere.
func (s *Socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	if s.loop == nil && !s.isBacklogEnabled {
		s.mutex.Unlock()
		return s.runCall(&s.blockingWrite, "write", s.raw.Write, data)
	}
	defer s.mutex.Unlock()
	rest := data
	if len(s.backlog) == 0 && s.writeError == nil {
		rest = s.writeOnce(data)
	}
	if s.writeError != nil {
		return 0, s.writeError
	}
	s.backlog = append(s.backlog, rest...)
	return len(data), nil
}

// HasBacklog reports that the kernel's buffer is full. The socket gets a turn once it is not.
func (s *Socket) HasBacklog() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.backlog) > 0
}

// WaitForBacklog returns once the kernel has every written byte, or the socket has failed.
func (s *Socket) WaitForBacklog() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.backlog) > 0 {
		if s.loop == nil {
			s.writeBacklog()
		} else {
			s.backlogEmpty.Wait()
		}
	}
}

// writeOnce returns the part of data that is left to write.
func (s *Socket) writeOnce(data []byte) []byte {
	var count int
	var errno unix.Errno
	if s.loop == nil {
		count, s.writeError = s.runCall(&s.partialWrite, "write", s.raw.Write, data)
	} else if count, errno = transferBytes(unix.SYS_WRITE, s.descriptor, data); errno != 0 && errno != unix.EAGAIN {
		s.writeError = os.NewSyscallError("write", errno)
	}
	if s.writeError != nil || count == len(data) {
		return nil
	}
	return data[count:]
}

// CloseWrite ends the outgoing direction. The socket must have no backlog.
func (s *Socket) CloseWrite() error { return s.shutDown(unix.SHUT_WR, (*net.TCPConn).CloseWrite) }

// Close makes an adopted socket's writes fail, and gives it turns in which Read comes to an end.
func (s *Socket) Close() error { return s.shutDown(unix.SHUT_RDWR, (*net.TCPConn).Close) }

func (s *Socket) shutDown(direction int, beforeAdoption func(*net.TCPConn) error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.loop == nil {
		return beforeAdoption(s.Conn.(*net.TCPConn))
	}
	return os.NewSyscallError("shutdown", unix.Shutdown(s.descriptor, direction))
}

func (s *Socket) handleEvents(events uint32) {
	s.turnMutex.Lock()
	s.hasHungUp = s.hasHungUp || events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
	s.isReadable = s.isReadable || s.hasHungUp || events&unix.EPOLLIN != 0
	s.turnMutex.Unlock()
	s.mutex.Lock()
	if len(s.backlog) > 0 {
		if s.backlog = s.writeOnce(s.backlog); s.backlog == nil {
			s.backlogEmpty.Broadcast()
		}
	}
	s.mutex.Unlock()
	s.runTurn()
}

func (s *Socket) runTurn() {
	s.turnMutex.Lock()
	defer s.turnMutex.Unlock()
	if s.callHandler(s.loop.buffer); s.isDone && s.descriptor != closedDescriptor {
		s.release()
	}
}

func (s *Socket) callHandler(buffer []byte) {
	if s.isDone {
		return
	}
	s.hasRead, s.turnBuffer = false, buffer
	if s.isDone = s.handleReadiness(s.loop.index); s.hasRead {
		s.unread = append([]byte(nil), s.unread...)
	}
	s.turnBuffer = nil
}

func (s *Socket) release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.SetUnpaced(false)
	s.loop.remove(s)
	_ = unix.Close(s.descriptor)
	s.descriptor, s.backlog = closedDescriptor, nil
	s.backlogEmpty.Broadcast()
}
