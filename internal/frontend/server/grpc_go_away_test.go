package server

import (
	"bytes"
	"errors"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

type bufferConn struct {
	net.Conn
	written bytes.Buffer
}

func (c *bufferConn) Write(data []byte) (int, error) { return c.written.Write(data) }

func TestGoAwayIsInsertedBetweenFrames(t *testing.T) {
	var frames bytes.Buffer
	framer := http2.NewFramer(&frames, nil)
	require.NoError(t, errors.Join(
		framer.WriteSettings(),
		framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte("first")}),
		framer.WriteContinuation(1, true, []byte("second")),
		framer.WriteData(1, false, make([]byte, 300)),
	))
	for offset := range frames.Len() + 1 {
		socket := &bufferConn{}
		conn := &goAwayConn{Conn: socket}
		_, _ = conn.Write(frames.Bytes()[:offset])
		conn.goAway()
		_, _ = conn.Write(frames.Bytes()[offset:])

		var kinds []http2.FrameType
		for reader := http2.NewFramer(nil, &socket.written); ; {
			frame, err := reader.ReadFrame() // It also checks the order of header frames.
			if errors.Is(err, io.EOF) {
				break
			}
			require.NoError(t, err, "offset %d", offset)
			kinds = append(kinds, frame.Header().Type)
		}
		require.Len(t, kinds, 5, "offset %d", offset)
		require.Contains(t, kinds[1:], http2.FrameGoAway, "offset %d", offset)
	}
}
