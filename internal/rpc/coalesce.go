package rpc

import (
	"bufio"
	"crypto/tls"
	"errors"
	"net"
	"sync"
)

const (
	tlsRecordBytes = 16 << 10
	// coalesceBytes lets the receiver decrypt while the sender still encrypts.
	coalesceBytes = 256 << 10
)

var coalesceWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, coalesceBytes) }}

// coalescingConn lies below TLS, which would otherwise make a system call for
// each record of a large frame. Those calls cost more than the encryption.
type coalescingConn struct {
	net.Conn
	// mutex is needed because TLS also writes from Read and Close.
	mutex sync.Mutex
	// writer is set while a large frame is being written.
	writer *bufio.Writer
}

func (c *coalescingConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writer != nil {
		return c.writer.Write(data)
	}
	return c.Conn.Write(data)
}

// writeFrame writes frame to secured, the TLS connection on top of c.
func (c *coalescingConn) writeFrame(secured *tls.Conn, frame []byte) error {
	writer := coalesceWriters.Get().(*bufio.Writer)
	defer coalesceWriters.Put(writer)
	writer.Reset(c.Conn)
	c.mutex.Lock()
	c.writer = writer
	c.mutex.Unlock()

	_, err := secured.Write(frame)

	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writer = nil
	return errors.Join(err, writer.Flush())
}
