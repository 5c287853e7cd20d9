package server

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
)

// socket is a TCP connection, below any TLS, whose writes can be made to never
// block. What the kernel does not take at once waits in backlog, so a goroutine
// that serves many clients is not held up by one that does not read.
type socket struct {
	*net.TCPConn

	// mutex is needed because TLS also writes from the reading goroutine.
	mutex sync.Mutex
	// raw is nil while writes block.
	raw     syscall.RawConn
	backlog []byte
}

// setNonblocking makes later writes return at once. The caller must follow each
// with flushBacklog if hasBacklog.
func (s *socket) setNonblocking() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.raw, err = s.SyscallConn()
	return err
}

func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.raw == nil {
		return s.TCPConn.Write(data)
	}
	writtenBytes := 0
	if len(s.backlog) == 0 {
		var writeErr error
		err := s.raw.Write(func(descriptor uintptr) bool {
			writtenBytes, writeErr = syscall.Write(int(descriptor), data)
			return true
		})
		if errors.Is(writeErr, syscall.EAGAIN) || errors.Is(writeErr, syscall.EINTR) {
			writtenBytes = 0
		} else if err = errors.Join(err, os.NewSyscallError("write", writeErr)); err != nil {
			return 0, err
		}
	}
	s.backlog = append(s.backlog, data[writtenBytes:]...)
	return len(data), nil
}

func (s *socket) hasBacklog() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.backlog) > 0
}

// flushBacklog blocks until the kernel has taken every byte.
func (s *socket) flushBacklog() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, err := s.TCPConn.Write(s.backlog)
	s.backlog = nil
	return err
}
