package data_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/tools/backup"
	"github.com/finchline/splitkv/test/harness"
)

// setLockedKeys gives a backup the manifest that --fill-from writes for lockedKeys of its first shard. Later shards are missing, as after --partial.
func setLockedKeys(t *testing.T, directory string, lockedKeys ...[]byte) {
	path := filepath.Join(directory, "manifest.json")
	encoded, err := os.ReadFile(path)
	require.NoError(t, err)
	var manifest backup.Manifest
	require.NoError(t, json.Unmarshal(encoded, &manifest))
	manifest.FormatVersion, manifest.Pieces[0].LockedKeys = 4, lockedKeys
	for index := range manifest.Pieces {
		manifest.Pieces[index].IsMissing = index > 0
	}

	digested := manifest
	digested.SHA256, digested.ClusterID, digested.HasCheckedResults = "", "", false
	encoded, err = json.Marshal(digested)
	require.NoError(t, err)
	manifest.SHA256 = fmt.Sprintf("%x", sha256.Sum256(encoded))
	encoded, err = json.Marshal(manifest)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, encoded, 0o600))
}

func TestPrefixRestoreAndExportNameLockedKeysOfTheirRanges(t *testing.T) {
	cluster := startCluster(t, 1)
	directory := createBackup(t, cluster)
	setLockedKeys(t, directory, []byte("order/1"), []byte("seat/1"))
	for name, output := range map[string]string{
		"restore":          harness.RunOn(t, cluster, "restore", directory, "--prefix", "seat/", "--replace").RequireSuccess(t),
		"export to a file": harness.Run(t, "export", "--from-backup", directory, "--prefix", "seat/", filepath.Join(t.TempDir(), "seats")).RequireSuccess(t),
		"export to stdout": harness.Run(t, "export", "--from-backup", directory, "--prefix", "seat/").Stderr,
	} {
		require.Contains(t, output, `locked: key "seat/1"`, name)
		require.NotContains(t, output, "order/1", name)
	}
}

func TestFlagsAcceptLockedKeysOfPartialBackup(t *testing.T) {
	cluster := startCluster(t, 1, "t")
	harness.RunOn(t, cluster, "put", "seat/1", "free").RequireSuccess(t)
	directory := createBackup(t, cluster)
	setLockedKeys(t, directory, []byte("seat/1"))

	harness.Run(t, "export", "--from-backup", directory, "--prefix", "seat/").RequireFailure(t, exitConflict, "--partial accepts that")
	exported := harness.Run(t, "export", "--from-backup", directory, "--partial")
	require.Contains(t, exported.RequireSuccess(t), `"key":"seat/1"`)
	require.Contains(t, exported.Stderr, `locked: key "seat/1"`)
	require.Contains(t, exported.Stderr, `missing: keys ["t"`)

	restore := []string{"restore", directory, "--replace", "--prefix", "seat/"}
	harness.RunOn(t, cluster, restore...).RequireFailure(t, exitConflict, "--force accepts that")
	require.Contains(t, harness.RunOn(t, cluster, append(restore, "--force")...).RequireSuccess(t), `locked: key "seat/1"`)
	harness.RunOn(t, cluster, append(restore, "--force", "--prefix", "ticket/")...).RequireFailure(t, exitConflict, "it lacks keys")
}
