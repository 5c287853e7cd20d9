package data_test

import (
	"bytes"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/test/harness"
)

func TestFirstSignalEndsCommandThatIsBlockedOnPipe(t *testing.T) {
	t.Parallel()
	const exitInterrupted, pipeBytes = 130, 256 << 10 // A pipe's buffer is smaller.
	cluster := startCluster(t, 1)
	loadKeys(t, connect(t, cluster.Endpoints()...), strings.Repeat("v", pipeBytes), "seat")
	for _, name := range []string{"txn", "export"} {
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
		command := exec.CommandContext(harness.NewContext(t), harness.GetBinary(t), name, "--endpoints", cluster.Endpoints()[0])
		// Each transfer ends only after the command has installed its signal handler.
		if name == "txn" {
			command.Stdin = reader
			require.NoError(t, command.Start())
			_, err = writer.Write(bytes.Repeat([]byte(" "), pipeBytes))
		} else {
			command.Stdout = writer
			require.NoError(t, command.Start())
			_, err = reader.Read(make([]byte, 1))
		}
		require.NoError(t, err)
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		require.Error(t, command.Wait())
		require.Equal(t, exitInterrupted, command.ProcessState.ExitCode(), name)
	}
}
