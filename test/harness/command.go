package harness

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/tools/localcluster"
)

// Result is the outcome of one splitkv command.
type Result struct {
	Stdout, Stderr string
	ExitCode       int
}

// Run runs splitkv with arguments until it exits.
func Run(t testing.TB, arguments ...string) Result {
	t.Helper()
	return RunBinary(t, GetBinary(t), arguments...)
}

// RunBinary is Run for another build, such as that of BuildRelease.
func RunBinary(t testing.TB, binary string, arguments ...string) Result {
	t.Helper()
	ctx := NewContext(t)
	var stdout, stderr strings.Builder
	command := exec.CommandContext(ctx, binary, arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	err := command.Run()
	require.NotNil(t, command.ProcessState, "start splitkv: %v", err)
	require.NoError(t, ctx.Err(), "splitkv %.200q did not exit:\n%s", arguments, &stderr)
	return Result{stdout.String(), stderr.String(), command.ProcessState.ExitCode()}
}

// RunOn runs a client command against the nodes of a cluster without TLS.
func RunOn(t testing.TB, cluster *localcluster.Cluster, arguments ...string) Result {
	t.Helper()
	return Run(t, append([]string{"--endpoints", strings.Join(cluster.Endpoints(), ",")}, arguments...)...)
}

// RequireSuccess fails the test unless the command exited with 0, and returns its standard output.
func (r Result) RequireSuccess(t testing.TB) string {
	t.Helper()
	require.Zero(t, r.ExitCode, "stdout: %s\nstderr: %s", r.Stdout, r.Stderr)
	return r.Stdout
}

// RequireFailure fails the test unless the command exited with exitCode and its standard error contains message.
func (r Result) RequireFailure(t testing.TB, exitCode int, message string) {
	t.Helper()
	require.Equal(t, exitCode, r.ExitCode, "stdout: %s\nstderr: %s", r.Stdout, r.Stderr)
	require.Contains(t, r.Stderr, message)
}
