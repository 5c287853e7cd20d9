package client

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/platform/eventloop"
)

const slowLinkChunkBytes = 100 << 10

// startSlowLink proxies one connection to target. Each direction calls onChunk after every slowLinkChunkBytes.
func startSlowLink(t *testing.T, target string, onChunk func()) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	copyChunks := func(destination, source net.Conn) {
		defer destination.Close()
		for {
			if _, err := io.CopyN(destination, source, slowLinkChunkBytes); err != nil {
				return
			}
			onChunk()
		}
	}
	go func() {
		defer listener.Close()
		inbound, err := listener.Accept()
		if err != nil {
			return
		}
		_ = inbound.(*net.TCPConn).SetReadBuffer(slowLinkChunkBytes / 2) // A failure shows in the test's assertions.
		if outbound, err := net.Dial("tcp", target); err == nil {
			go copyChunks(outbound, inbound)
			go copyChunks(inbound, outbound)
		}
	}()
	return listener.Addr().String()
}

func TestLargeFrameOnSlowLinkOutlastsAttemptTimeout(t *testing.T) {
	const attemptTimeout = 20 * time.Second
	value := make([]byte, 10*slowLinkChunkBytes)
	for name, test := range map[string]struct{ requestValue, responseValue []byte }{
		"request": {value, nil}, "response": {nil, value},
	} {
		t.Run(name, func(t *testing.T) {
			if test.requestValue != nil && !eventloop.IsSupported {
				t.Skip("Socket.GetSendState needs Linux")
			}
			cluster := startMock(t, func(exchange) *pb.Response {
				return &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED, Records: []*pb.Record{{Value: test.responseValue}}}
			})
			clients := make(chan *testClient, 1)
			address := startSlowLink(t, cluster.nodes[0].listener.Addr().String(), func() {
				time.Sleep(50 * time.Millisecond) // lets the receiver empty its socket, and the kernel acknowledge
				c := <-clients
				stallCalls(c)
				clients <- c
			})
			c, err := newTestClient(t.Context(), Config{Endpoints: []string{address}, AttemptTimeout: attemptTimeout})
			require.NoError(t, err)
			defer c.Close()
			clients <- c

			request, result := newPut("a"), make(chan *pb.Response, 1)
			request.Txn.Mutations[0].Value = test.requestValue
			c.Submit(request, 4*attemptTimeout, func(response *pb.Response) { result <- response })
			require.Equal(t, pb.Outcome_OUTCOME_APPLIED, waitForValue(t, result).Outcome)
			require.EqualValues(t, 1, c.Stats().AttemptCount)
		})
	}
}
