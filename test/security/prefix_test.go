package security

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

func writeRecordFile(t *testing.T, keys ...string) string {
	var lines strings.Builder
	for _, key := range keys {
		fmt.Fprintf(&lines, "{\"key\":%q,\"value\":\"imported\"}\n", key)
	}
	path := filepath.Join(t.TempDir(), "records.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(lines.String()), 0o600))
	return path
}

func TestPrefixesOnRunningCluster(t *testing.T) {
	certs := createCerts(t)
	certs.runCert(t, "create-client", "shop", "--prefix", "order/", "--prefix", "seat/").RequireSuccess(t)
	certs.runCert(t, "create-client", "root", "--role", "admin", "--prefix", "order/").RequireFailure(t, exitUsage, "only read-only and read-write")
	require.Contains(t, certs.runCert(t, "list").RequireSuccess(t), "order/,seat/")
	cluster := harness.StartCluster(t, localcluster.Options{CertsDirectory: string(certs)})
	runAsShop := func(arguments ...string) harness.Result { return certs.runAs(t, cluster, "shop", arguments...) }
	// Two shards start outside the prefixes, and one inside.
	certs.runAs(t, cluster, "admin", "shard", "split", "2", "--at", "b", "--at", "order/5", "--at", "p").RequireSuccess(t)
	for _, key := range []string{"account/1", "price/1"} {
		certs.runAs(t, cluster, "admin", "put", key, "secret").RequireSuccess(t)
	}
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	certs.runAs(t, cluster, "admin", "backup", backupDirectory).RequireSuccess(t)

	for _, arguments := range [][]string{
		{"get", "account/1"}, {"get", "order/1", "price/1"}, {"put", "account/1", "changed"}, {"put", "account/1", "changed", "--if-absent"},
		{"scan"}, {"scan", "--start", "order/", "--end", "seat0"}, {"watch", "--prefix", "account/"}, {"export"},
		{"delete", "--start", "order/", "--end", "q"}, {"import", writeRecordFile(t, "order/0", "price/2")},
		{"backup", filepath.Join(t.TempDir(), "denied")},
		{"restore", backupDirectory}, {"restore", backupDirectory, "--prefix", "account/", "--replace"},
	} {
		result := runAsShop(arguments...)
		result.RequireFailure(t, exitPermissionDenied, "certificate")
		require.NotContains(t, fmt.Sprint(result), "secret", arguments)
	}

	runAsShop("import", writeRecordFile(t, "order/1", "order/7", "seat/1")).RequireSuccess(t)
	runAsShop("put", "seat/2", "held").RequireSuccess(t)
	require.Equal(t, 2, strings.Count(runAsShop("export", "--prefix", "order/").RequireSuccess(t), "imported"))
	require.Contains(t, runAsShop("scan", "--prefix", "seat/").RequireSuccess(t), "held")
	runAsShop("delete", "--prefix", "order/").RequireSuccess(t)
	runAsShop("delete", "--prefix", "seat/").RequireSuccess(t)
	remaining := certs.runAs(t, cluster, "admin", "export").RequireSuccess(t)
	require.Equal(t, 2, strings.Count(remaining, "\n"), remaining)
	require.Equal(t, 2, strings.Count(remaining, "secret"), remaining)
}
