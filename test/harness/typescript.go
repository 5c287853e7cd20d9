package harness

import (
	"os"
	"os/exec"
	"testing"
)

// GetTypeScriptDirectory returns the directory of the TypeScript client, for the tests of a package
// directly under test/. It skips the test unless Node.js is installed and the client is built.
func GetTypeScriptDirectory(t testing.TB) string {
	t.Helper()
	const directory = "../../clients/typescript"
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("node is not on PATH")
	}
	if _, err := os.Stat(directory + "/dist/src/index.js"); err != nil {
		t.Skip("the TypeScript client is not built; run `npm ci && npm run build` in clients/typescript")
	}
	return directory
}
