package daemon

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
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
