package server

import (
	"net"
	"sync"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/finchline/splitkv/internal/protocol/rpc"
)

const http2HeaderBytes = 9

var errExpiring = status.Error(codes.Unavailable, "a certificate of this connection expires soon; open a new stream")

// goAwayConn lets one gRPC connection be drained, which grpc.Server can do only for all.
// It follows the HTTP/2 frames that gRPC writes, in order to insert a GOAWAY between two.
type goAwayConn struct {
	net.Conn

	mutex sync.Mutex
	// header holds the first headerBytes of the current frame, of which payloadBytes remain after its header.
	header                    [http2HeaderBytes]byte
	headerBytes, payloadBytes int
	// mayInterrupt is false before the first frame, and inside a block of header frames.
	mayInterrupt bool
	isGoAwayDue  bool
}

func (c *goAwayConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	count, err := c.Conn.Write(data)
	c.skipFrames(data[:count])
	c.writeDueGoAway()
	return count, err
}

// goAway makes the client open another connection for its new calls. It refuses no call,
// so those that the client has already sent are served.
func (c *goAwayConn) goAway() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isGoAwayDue = true
	c.writeDueGoAway()
}

func (c *goAwayConn) writeDueGoAway() {
	if c.isGoAwayDue && c.mayInterrupt && c.headerBytes == 0 && c.payloadBytes == 0 {
		const maxStreamID = 1<<31 - 1
		c.isGoAwayDue = false
		// gRPC's next read or write reports a failed connection.
		_ = http2.NewFramer(c.Conn, nil).WriteGoAway(maxStreamID, http2.ErrCodeNo, []byte("certificate_expiry"))
	}
}

func (c *goAwayConn) skipFrames(data []byte) {
	for len(data) > 0 {
		if c.payloadBytes > 0 {
			count := min(c.payloadBytes, len(data))
			data, c.payloadBytes = data[count:], c.payloadBytes-count
			continue
		}
		count := copy(c.header[c.headerBytes:], data)
		if data, c.headerBytes = data[count:], c.headerBytes+count; c.headerBytes == http2HeaderBytes {
			c.headerBytes, c.payloadBytes = 0, int(c.header[0])<<16|int(c.header[1])<<8|int(c.header[2])
			kind, flags := http2.FrameType(c.header[3]), http2.Flags(c.header[4])
			c.mayInterrupt = kind != http2.FrameHeaders && kind != http2.FrameContinuation || flags.Has(http2.FlagHeadersEndHeaders)
		}
	}
}

// expiringBatchConn reads no further batch once its connection is drained, so that a busy stream ends too.
type expiringBatchConn struct{ grpcBatchConn }

func (c expiringBatchConn) Receive(message rpc.Message) error {
	if c.caller.expiring.Err() != nil {
		<-c.Context().Done()
		return errExpiring
	}
	return c.grpcBatchConn.Receive(message)
}
