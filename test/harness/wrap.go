package harness

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// WrapBinary returns the path of a script that runs the shell command setup, and then splitkv.
func WrapBinary(t testing.TB, setup string) string {
	t.Helper()
	path, script := filepath.Join(t.TempDir(), "splitkv"), fmt.Appendf(nil, "#!/bin/sh\n%s\nexec '%s' \"$@\"\n", setup, GetBinary(t))
	// A process that another test forks meanwhile would inherit the descriptor, and make the file busy.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	require.NoError(t, os.WriteFile(path, script, 0o700))
	return path
}
