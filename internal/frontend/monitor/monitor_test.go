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
