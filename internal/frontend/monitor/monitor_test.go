package monitor

import (
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/flow/budget"
)

func startMonitor(t *testing.T) (address string, connectionLimit int) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	small := budget.New(budget.Limits{MemoryBytes: budget.MinMemoryBytes, OpenFileCount: 256})
	t.Cleanup(Start(listener, Options{Logger: slog.New(slog.DiscardHandler), Budget: small}))
	return listener.Addr().String(), small.GetHTTPConnectionLimit()
}

func getLivenessStatus(t *testing.T, address string, headerBytes int) int {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address+"/livez", nil)
	require.NoError(t, err)
	request.Header.Set("X-Padding", strings.Repeat("x", headerBytes))
	response, err := (&http.Client{Timeout: 8 * time.Second}).Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

func TestIdleConnectionsDoNotBlockHealthChecks(t *testing.T) {
	address, connectionLimit := startMonitor(t)
	for range 2 * connectionLimit {
		idle, err := net.Dial("tcp", address)
		require.NoError(t, err)
		defer idle.Close()
	}
	require.Equal(t, http.StatusOK, getLivenessStatus(t, address, 1))
}

func TestLargeHeaderIsRefused(t *testing.T) {
	address, _ := startMonitor(t)
	require.Equal(t, http.StatusRequestHeaderFieldsTooLarge, getLivenessStatus(t, address, 32<<10))
}

// remoteConnection records whether it was closed.
type remoteConnection struct {
	net.Conn
	host     net.IP
	isClosed bool
}

func (c *remoteConnection) RemoteAddr() net.Addr { return &net.TCPAddr{IP: c.host} }

func (c *remoteConnection) Close() error {
	c.isClosed = true
	return nil
}

func TestFloodClosesNoConnectionOfAnotherHost(t *testing.T) {
	const limit = 16
	limiter, probe := &connectionLimiter{getLimit: func() int { return limit }}, &remoteConnection{host: net.IPv4(192, 0, 2, 0)}
	limiter.recordState(probe, http.StateNew)
	for index := range 10 * limit {
		limiter.recordState(&remoteConnection{host: net.IPv4(192, 0, 2, byte(1+index%4))}, http.StateNew)
	}
	require.False(t, probe.isClosed)
	require.Len(t, limiter.open, limit)
}
