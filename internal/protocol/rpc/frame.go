package rpc

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/platform/eventloop"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// frameHeaderBytes covers the payload's length and its CRC-32C, both
// little-endian. TCP's own checksum is too weak for bytes that become durable.
const frameHeaderBytes = 8

// tlsRecordBytes is the most that one TLS record holds.
const tlsRecordBytes = 16 << 10

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// writeBuffers is shared, so that an idle connection holds no write buffer.
var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Conn carries one protobuf message in each frame. One goroutine may send
// while another receives; Close and the deadline methods are always safe. After
// an error that is not temporary, the connection must be closed.
type Conn struct {
	net.Conn
	// Socket is Conn itself, or the connection below its TLS.
	Socket *eventloop.Socket
	// Reached is the node that accepted the connection. Only the dialer has it.
	Reached Identity
	// MemberAddresses and Gateways are those of the Welcome.
	MemberAddresses []string
	Gateways        []*peerpb.Gateway
	// ReachedMaxVersion is the highest cluster version that its release knows, or zero for version 1.
	ReachedMaxVersion ids.ClusterVersion
	// ReachedRelease is its release. The accepting end finds the dialer's in the Hello.
	ReachedRelease ids.Release
	// Reserve, if set, precedes the allocation for each frame. Receive returns its error.
	Reserve func(size int) error
	reader  *bufio.Reader
	// payload is the received part of a frame, and its capacity the frame's size.
	payload  []byte
	checksum uint32
	// partialFrameBytes and frameBytes are the length and the capacity of payload, for other goroutines.
	partialFrameBytes, frameBytes atomic.Int64
}

func newConn(connection net.Conn, readBufferBytes int) *Conn {
	transport := connection
	if secured, ok := connection.(*tls.Conn); ok {
		transport = secured.NetConn()
	}
	socket, _ := transport.(*eventloop.Socket)
	return &Conn{Conn: connection, Socket: socket, reader: bufio.NewReaderSize(connection, readBufferBytes)}
}

// Send writes message as one frame. It does not retain message.
func (c *Conn) Send(message Message) error {
	size := message.SizeVT()
	if size > MaxMessageBytes {
		return newFrameSizeError(size)
	}
	buffer := writeBuffers.Get().(*[]byte)
	defer writeBuffers.Put(buffer)
	if cap(*buffer) < frameHeaderBytes+size {
		*buffer = make([]byte, frameHeaderBytes+size+size/4)
	}
	frame := (*buffer)[:frameHeaderBytes+size]
	payload := frame[frameHeaderBytes:]
	if _, err := message.MarshalToSizedBufferVT(payload); err != nil {
		return err
	}
	binary.LittleEndian.PutUint32(frame, uint32(size))
	binary.LittleEndian.PutUint32(frame[4:], crc32.Checksum(payload, castagnoli))
	if queue := frameQueue.Load(); queue != nil {
		*queue <- queuedFrame{c.Conn, bytes.Clone(frame)}
		return nil
	}
	// TLS writes each record by itself, and each write would become a packet and wake the peer.
	if _, isSecured := c.Conn.(*tls.Conn); isSecured && c.Socket != nil && len(frame) > 2*tlsRecordBytes {
		c.Socket.HoldPartialSegments(true)
		defer c.Socket.HoldPartialSegments(false)
	}
	_, err := c.Write(frame)
	return err
}

// Receive merges the next frame into message, whose byte fields then alias one
// new buffer. It returns io.EOF if the other end closed between frames. After a
// temporary error, the next call continues the same frame.
func (c *Conn) Receive(message Message) error {
	payload, err := c.ReceivePayload(func(size int) []byte { return make([]byte, size) })
	if err != nil {
		return err
	}
	return message.UnmarshalVTUnsafe(payload)
}

// ReceivePayload is Receive without the decoding, into memory from allocate.
func (c *Conn) ReceivePayload(allocate func(size int) []byte) ([]byte, error) {
	if c.payload == nil {
		if err := c.receiveHeader(allocate); err != nil {
			return nil, err
		}
	}
	c.frameBytes.Store(int64(cap(c.payload)))
	for len(c.payload) < cap(c.payload) {
		count, err := c.reader.Read(c.payload[len(c.payload):cap(c.payload)])
		if c.payload = c.payload[:len(c.payload)+count]; len(c.payload) == cap(c.payload) {
			c.partialFrameBytes.Store(0)
		} else if c.partialFrameBytes.Store(int64(len(c.payload))); err != nil {
			return nil, newTruncationError(err)
		}
	}
	payload := c.payload
	c.payload = nil
	if crc32.Checksum(payload, castagnoli) != c.checksum {
		return nil, errors.New("frame checksum mismatch")
	}
	return payload, nil
}

// GetPartialFrameBytes returns how much of an incomplete frame has arrived, and its size. Any goroutine may call it.
func (c *Conn) GetPartialFrameBytes() (receivedBytes, frameBytes int) {
	return int(c.partialFrameBytes.Load()), int(c.frameBytes.Load())
}

func (c *Conn) receiveHeader(allocate func(size int) []byte) error {
	header, err := c.reader.Peek(frameHeaderBytes)
	if err != nil && len(header) == 0 {
		return err
	} else if err != nil {
		return newTruncationError(err)
	}
	size := binary.LittleEndian.Uint32(header)
	if size > MaxMessageBytes {
		return newFrameSizeError(int(size))
	}
	if c.Reserve != nil {
		if err := c.Reserve(int(size)); err != nil {
			return err
		}
	}
	c.payload, c.checksum = allocate(int(size))[:0:size], binary.LittleEndian.Uint32(header[4:])
	_, _ = c.reader.Discard(frameHeaderBytes) // Cannot fail after Peek.
	return nil
}

// newTruncationError keeps an end inside a frame from looking like a clean close.
func newTruncationError(cause error) error {
	if errors.Is(cause, io.EOF) {
		cause = io.ErrUnexpectedEOF
	}
	return fmt.Errorf("incomplete frame: %w", cause)
}

func newFrameSizeError(size int) error {
	return fmt.Errorf("frame is %d bytes; the limit is %d", size, MaxMessageBytes)
}

// CloseWrite makes the other end's Receive return io.EOF after the last frame.
// The connection must be TCP or TLS.
func (c *Conn) CloseWrite() error { return c.Conn.(interface{ CloseWrite() error }).CloseWrite() }
