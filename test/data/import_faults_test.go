package data_test

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

// A client deletes each record that it sees, so a second write of any key makes it appear twice.
func TestImportWritesEachKeyOnceThroughKillsSplitsAndFailovers(t *testing.T) {
	const keyCount, faultCount = 40_000, 4
	var lines strings.Builder
	unseenValues := map[string]string{}
	for index := range keyCount * 3 / 2 {
		key, value := fmt.Sprintf("%05d", rand.IntN(keyCount)), fmt.Sprintf("%0800d", index)
		lines.WriteString(formatLines(value, key))
		unseenValues[key] = value
	}
	// The throttle makes the import last for several faults.
	cluster := harness.StartCluster(t, localcluster.Options{NodeArguments: []string{"--disk-throttle", "20MB"}})
	store, path, checkpoint := connect(t, cluster.Endpoints()...), writeFile(t, lines.String()), filepath.Join(t.TempDir(), "checkpoint")
	takeRecords := func() (takenCount int) {
		var deletions []client.Record
		for _, record := range scanAll(t, store) {
			require.Equal(t, unseenValues[record.Key], string(record.Value), "key %s has a superseded line, or was written twice", record.Key)
			delete(unseenValues, record.Key)
			deletions = append(deletions, client.Record{Key: record.Key, ExpiresAt: time.UnixMicro(1)})
		}
		require.NoError(t, store.Load(t.Context(), deletions))
		return len(deletions)
	}
	for round := 0; ; round++ {
		var stderr strings.Builder
		command := exec.CommandContext(harness.NewContext(t), harness.GetBinary(t),
			"--endpoints", strings.Join(cluster.Endpoints(), ","), "import", path, "--checkpoint", checkpoint)
		command.Stderr = &stderr
		require.NoError(t, command.Start())
		var busyKey string
		require.Eventually(t, func() bool {
			for record, err := range store.Scan(t.Context(), "", "") {
				busyKey = record.Key
				return err == nil
			}
			return false
		}, harness.Timeout, time.Millisecond, "%d keys were never written", len(unseenValues))
		if round%2 == 0 {
			splitAt(t, cluster, busyKey+"5")
		} else {
			require.NoError(t, cluster.Kill(round%3))
		}
		if round == faultCount {
			require.NoError(t, command.Wait(), &stderr)
			takeRecords()
			break
		}
		// The command may have finished already.
		_ = command.Process.Kill()
		_ = command.Wait()
		if round%2 == 1 {
			require.NoError(t, cluster.Restart(harness.NewContext(t), round%3))
		}
		if t.Logf("round %d wrote %d keys", round, takeRecords()); len(unseenValues) == 0 {
			break
		}
	}
	require.Zero(t, len(unseenValues))
}
