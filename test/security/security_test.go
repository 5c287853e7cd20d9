// Package security tests a cluster with mutual TLS, as docs/security.md sets it up.
package security

import (
	"crypto/tls"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/protocol/security"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// Exit codes of the command line.
const (
	exitUsage            = 3
	exitUnavailable      = 4
	exitConflict         = 5
	exitPermissionDenied = 10
)

// certsDirectory has a client named after each role.
type certsDirectory string

func createCerts(t *testing.T) certsDirectory {
	certs := certsDirectory(t.TempDir())
	certs.runCert(t, "create-ca").RequireSuccess(t)
	certs.runCert(t, "create-node", "127.0.0.1").RequireSuccess(t)
	for _, role := range []string{"read-only", "read-write", "admin"} {
		certs.runCert(t, "create-client", role, "--role", role).RequireSuccess(t)
	}
	return certs
}

func (d certsDirectory) getPath(name string) string { return filepath.Join(string(d), name) }

func (d certsDirectory) runCert(t *testing.T, arguments ...string) harness.Result {
	return harness.Run(t, append([]string{"cert", "--certs-dir", string(d)}, arguments...)...)
}

func (d certsDirectory) runAs(t *testing.T, cluster *localcluster.Cluster, name string, arguments ...string) harness.Result {
	files := security.GetClientFiles(string(d), name)
	return harness.RunOn(t, cluster, append([]string{"--cacert", d.getPath("ca.crt"), "--cert",
		files.CertFile, "--key", files.KeyFile}, arguments...)...)
}

func (d certsDirectory) loadTLS(t *testing.T, name string) *tls.Config {
	files := security.GetClientFiles(string(d), name)
	config, err := security.LoadClientTLS(d.getPath("ca.crt"), files.CertFile, files.KeyFile)
	require.NoError(t, err)
	return config
}

func readFile(t *testing.T, path string) []byte {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return data
}

func TestCertCommands(t *testing.T) {
	certs := createCerts(t)
	certs.runCert(t, "create-ca").RequireFailure(t, exitConflict, "--overwrite")
	certs.runCert(t, "create-client", "bob", "--role", "node").RequireFailure(t, exitUsage, "not node")
	certs.runCert(t, "create-client", "bob", "--lifetime", "0s").RequireFailure(t, exitUsage, "--lifetime")
	require.Regexp(t, `node.crt +node +"127.0.0.1" +127.0.0.1 +\d{4}-\d\d-\d\d +- +valid`,
		certs.runCert(t, "list").RequireSuccess(t))
}

func TestRolesOnRunningCluster(t *testing.T) {
	certs := createCerts(t)
	cluster := harness.StartCluster(t, localcluster.Options{CertsDirectory: string(certs)})

	certs.runAs(t, cluster, "read-write", "delete", "--prefix", "seat").RequireSuccess(t)
	certs.runAs(t, cluster, "read-write", "put", "seat", "held").RequireSuccess(t)
	certs.runAs(t, cluster, "read-only", "delete", "--prefix", "seat").RequireFailure(t, 10, "read-only")
	require.Contains(t, certs.runAs(t, cluster, "read-only", "get", "seat").RequireSuccess(t), "held")
	certs.runAs(t, cluster, "read-only", "delete", "seat").RequireFailure(t, exitPermissionDenied, "requires role read-write")
	certs.runAs(t, cluster, "read-write", "shard", "split", "2", "--at", "m").RequireFailure(t,
		exitPermissionDenied, "requires role admin")
	harness.RunOn(t, cluster, "get", "seat").RequireFailure(t, exitUnavailable, "TLS")
	certs.runAs(t, cluster, "admin", "shard", "split", "2", "--at", "m", "--verify").RequireSuccess(t)
	require.EventuallyWithT(t, func(attempt *assert.CollectT) { // The logs are written asynchronously.
		var logs []byte
		for index := range cluster.Endpoints() {
			logs = append(logs, readFile(t, cluster.LogPath(index))...)
		}
		assert.Regexp(attempt, `admin action.*SplitShard.*caller=admin`, string(logs))
	}, harness.Timeout, 20*time.Millisecond)

	anonymous := &tls.Config{RootCAs: certs.loadTLS(t, "admin").RootCAs}
	for path, isPublic := range map[string]bool{
		"/livez": true, "/readyz": true, "/metrics": true,
		"/": false, "/state.json": false, "/debug/pprof/heap": false, "/debug/pprof/profile?seconds=1": false,
	} {
		for name, config := range map[string]*tls.Config{"anonymous": anonymous,
			"read-write": certs.loadTLS(t, "read-write"), "admin": certs.loadTLS(t, "admin")} {
			expected := http.StatusForbidden
			if isPublic || name == "admin" {
				expected = http.StatusOK
			}
			code, _ := harness.FetchURL(t, "https://"+cluster.HTTPAddress(0)+path, config)
			// A node is ready only once it has caught up, and while it knows of a leader.
			for deadline := time.Now().Add(harness.Timeout); path == "/readyz" && code == http.StatusServiceUnavailable && time.Now().Before(deadline); {
				time.Sleep(50 * time.Millisecond)
				code, _ = harness.FetchURL(t, "https://"+cluster.HTTPAddress(0)+path, config)
			}
			require.Equal(t, expected, code, "%s as %s", path, name)
		}
	}
	_, metrics := harness.FetchURL(t, "https://"+cluster.HTTPAddress(0)+"/metrics", anonymous)
	require.Contains(t, metrics, "\nsplitkv_certificate_expiry_timestamp_seconds ")
}

func TestAuthorityRotatesWithoutRestart(t *testing.T) {
	live, old, next := createCerts(t), certsDirectory(t.TempDir()), createCerts(t)
	require.NoError(t, os.CopyFS(string(old), os.DirFS(string(live))))
	cluster := harness.StartCluster(t, localcluster.Options{CertsDirectory: string(live)})
	install := func(name string, data ...[]byte) {
		require.NoError(t, os.WriteFile(live.getPath(name), slices.Concat(data...), 0o600))
	}
	// Nodes read the directory again at most once a second.
	waitForReload := func() { time.Sleep(1100 * time.Millisecond) }

	install("ca.crt", readFile(t, old.getPath("ca.crt")), readFile(t, next.getPath("ca.crt")))
	waitForReload()
	install("node.crt", readFile(t, next.getPath("node.crt")))
	install("node.key", readFile(t, next.getPath("node.key")))
	waitForReload()
	next.runAs(t, cluster, "admin", "put", "key", "new client").RequireSuccess(t)
	live.runAs(t, cluster, "admin", "put", "key", "old client").RequireSuccess(t)

	install("ca.crt", readFile(t, next.getPath("ca.crt")))
	waitForReload()
	live.runAs(t, cluster, "admin", "get", "key").RequireFailure(t, exitUnavailable, "certificate")
	// Verification makes the nodes dial each other afresh.
	next.runAs(t, cluster, "admin", "shard", "verify", "2").RequireSuccess(t)
}
