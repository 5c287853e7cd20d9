package daemon

import (
	"context"
	"io"
	"log/slog"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/cluster/bootstrap"
)

func TestCompleteGuardsListeners(t *testing.T) {
	hostName, err := os.Hostname()
	require.NoError(t, err)
	for _, test := range []struct {
		config                            Config
		expectedAdvertised, expectedError string
	}{
		{config: Config{ListenAddress: "127.0.0.1:7400"}, expectedAdvertised: "127.0.0.1:7400"},
		{config: Config{ListenAddress: "[::1]:7400"}, expectedAdvertised: "[::1]:7400"},
		{config: Config{ListenAddress: ":7400", Insecure: true}, expectedAdvertised: hostName + ":7400"},
		{config: Config{ListenAddress: "0.0.0.0:7400", CertsDirectory: "certs", AdvertiseAddress: "kv1:80"},
			expectedAdvertised: "kv1:80"},
		{config: Config{ListenAddress: ":7400"}, expectedError: "--insecure"},
		{config: Config{ListenAddress: "[::]:7400"}, expectedError: "--insecure"},
		{config: Config{ListenAddress: "192.0.2.1:7400"}, expectedError: "--insecure"},
		{config: Config{ListenAddress: "127.0.0.1:7400", HTTPListenAddress: ":8080"}, expectedError: "--http-listen"},
		{config: Config{ListenAddress: "127.0.0.1:0"}, expectedError: "fixed port"},
		{config: Config{ListenAddress: "127.0.0.1:7400", MemoryLimitBytes: 256 << 20}, expectedError: "needs at least 512 MiB"},
		{config: Config{ListenAddress: "127.0.0.1:7400", MemoryLimitBytes: 1 << 60}, expectedError: "the cgroup or the machine has"},
		{config: Config{ListenAddress: "127.0.0.1:7400", AdvertiseAddress: "0.0.0.0:7400"}, expectedError: "--advertise"},
	} {
		config := test.config
		config.DataDirectory = "data"
		if err := config.Complete(); test.expectedError != "" {
			require.ErrorContains(t, err, test.expectedError)
		} else {
			require.NoError(t, err)
			require.Equal(t, test.expectedAdvertised, config.AdvertiseAddress)
			require.Equal(t, hostName, config.Machine)
		}
	}
}

func TestStopEndsWhileDiskReadHangs(t *testing.T) {
	config := Config{DataDirectory: t.TempDir(), Logging: NewLogging(io.Discard, slog.LevelInfo, slog.NewTextHandler)}
	path := bootstrap.GetRecordPath(config.DataDirectory)
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	results := make(chan error, 1)
	go func() { results <- runWithStopTimeout(ctx, config, time.Millisecond) }()
	// This returns once the node has opened the FIFO. Its read then blocks until writer is closed.
	writer, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer writer.Close()
	_, err = writer.WriteString("corrupt record") // The node then ends with an error.
	require.NoError(t, err)
	require.Never(t, func() bool { return len(results) > 0 }, 50*time.Millisecond, time.Millisecond)

	cancel()
	require.Eventually(t, func() bool { return len(results) > 0 }, 10*time.Second, time.Millisecond)
	require.ErrorIs(t, <-results, ErrStopTimeout)
}
