package data_test

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/backup"
	"github.com/finchline/splitkv/test/harness"
)

const recoveredRangeMessage = `'shard recover' may have lost loaded records in keys [["seat/m", `

// loadHookStore calls afterLoad between the commit of the marked load of "seat/z" and its response.
type loadHookStore struct {
	*client.Client
	afterLoad func()
}

func (s loadHookStore) Submit(request *pb.Request, timeout time.Duration, done func(*pb.Response)) {
	responses := make(chan *pb.Response, 1)
	s.Client.Submit(request, timeout, func(response *pb.Response) { responses <- response })
	response := <-responses
	if string(response.Mark.GetLastKey()) == "seat/z" {
		s.afterLoad()
	}
	done(response)
}

func TestImportFailsAfterRecoveryOfLoadedRange(t *testing.T) {
	t.Parallel()
	const lines = `{"key":"seat/a","value":"sold"}` + "\n" + `{"key":"seat/z","value":"sold"}`
	cluster, loseShard := prepareShardLoss(t, "seat/z")
	store, path := connect(t, cluster.Endpoints()...), filepath.Join(t.TempDir(), "seats")
	require.NoError(t, os.WriteFile(path, []byte(lines), 0o600))
	options := backup.ImportOptions{CheckpointPath: path + ".checkpoint"}
	_, err := backup.Import(t.Context(), loadHookStore{store, sync.OnceFunc(loseShard)}, strings.NewReader(lines), options, new(backup.Progress))
	require.ErrorContains(t, err, recoveredRangeMessage)

	command := []string{"import", path, "--checkpoint", options.CheckpointPath}
	harness.RunOn(t, cluster, command...).RequireFailure(t, exitConflict, recoveredRangeMessage)
	require.NoError(t, os.Remove(options.CheckpointPath))
	harness.RunOn(t, cluster, append(command, "--restart")...).RequireSuccess(t)
	require.Equal(t, []string{"seat/a", "seat/z"}, listKeys(t, store))
}

func TestImportIgnoresRecoveryOfOtherRange(t *testing.T) {
	t.Parallel()
	cluster, loseShard := prepareShardLoss(t, "seat/a")
	store, input := connect(t, cluster.Endpoints()...), strings.NewReader(`{"key":"seat/z","value":"sold"}`)
	_, err := backup.Import(t.Context(), loadHookStore{store, sync.OnceFunc(loseShard)}, input, backup.ImportOptions{}, new(backup.Progress))
	require.NoError(t, err)
	require.Equal(t, []string{"seat/z"}, listKeys(t, store))
}

func TestRestoreFailsAfterRecoveryOfLoadedRange(t *testing.T) {
	t.Parallel()
	source := startCluster(t, 1)
	loadKeys(t, connect(t, source.Endpoints()...), "sold", "seat/a", "seat/z")
	directory := createBackup(t, source)
	verified, err := backup.Verify(t.Context(), directory, new(backup.Progress))
	require.NoError(t, err)
	defer verified.Close()
	cluster, loseShard := prepareShardLoss(t, "seat/z")
	store := connect(t, cluster.Endpoints()...)
	require.ErrorContains(t, verified.Restore(t.Context(), loadHookStore{store, sync.OnceFunc(loseShard)}, new(backup.Progress)), recoveredRangeMessage)

	result := harness.RunOn(t, cluster, "restore", directory, "--resume")
	result.RequireFailure(t, exitConflict, recoveredRangeMessage)
	_, remedy, _ := strings.Cut(result.Stderr, "'splitkv ")
	deletion, _, _ := strings.Cut(remedy, "'")
	harness.RunOn(t, cluster, strings.Fields(deletion)...).RequireSuccess(t)
	harness.RunOn(t, cluster, "restore", directory).RequireSuccess(t)
	require.Equal(t, []string{"seat/a", "seat/z"}, listKeys(t, store))
}

func TestPrefixRestoreFailsAfterRecoveryOfLoadedRange(t *testing.T) {
	t.Parallel()
	for name, isInterrupted := range map[string]bool{"running": false, "resumed": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, loseShard := prepareShardLoss(t, "seat/z")
			store, restoring := connect(t, cluster.Endpoints()...), connect(t, cluster.Endpoints()...)
			loadKeys(t, store, "sold", "seat/a", "seat/z")
			directory, loseShardOnce := createBackup(t, cluster), sync.OnceFunc(loseShard)
			err := replaceSeats(t, hookedStore{restoring, func(step *pb.RestoreStep) {
				if step.Action == pb.RestoreStep_ACTION_RELEASE {
					if loseShardOnce(); isInterrupted {
						restoring.Close()
					}
				}
			}}, directory, false)
			command := []string{"restore", directory, "--prefix", "seat/", "--replace"}
			if isInterrupted {
				command = append(command, "--resume")
				harness.RunOn(t, cluster, command...).RequireFailure(t, exitConflict, `unfenced keys [["seat/m", "seat0")]`)
			} else {
				require.ErrorContains(t, err, recoveredRangeMessage)
			}
			harness.RunOn(t, cluster, append(command, "--force")...).RequireSuccess(t)
			require.Equal(t, []string{"seat/a", "seat/z"}, listKeys(t, store))
		})
	}
}
