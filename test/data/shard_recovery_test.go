package data_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

// prepareShardLoss returns a cluster of two shards that meet at "seat/m", and a function that
// destroys all replicas of the shard of lostKey, and recovers that shard without its records.
func prepareShardLoss(t *testing.T, lostKey string) (*localcluster.Cluster, func()) {
	cluster := startCluster(t, 1, "seat/m")
	harness.RunOn(t, cluster, "cluster", "freeze").RequireSuccess(t)
	index, err := cluster.AddNode(harness.NewContext(t))
	require.NoError(t, err)
	shardID := fmt.Sprint(waitForRoute(t, cluster, lostKey).Shard.Id)
	require.EventuallyWithT(t, func(attempt *assert.CollectT) { // The move is refused until the new node has reported.
		result := harness.RunOn(t, cluster, "shard", "move", shardID, "--from", fmt.Sprint(cluster.NodeID(0)), "--to", fmt.Sprint(cluster.NodeID(index)))
		require.Zero(attempt, result.ExitCode, result.Stderr)
	}, harness.Timeout, 100*time.Millisecond)
	return cluster, func() {
		require.NoError(t, cluster.Kill(index))
		harness.RunOn(t, cluster, "shard", "recover", shardID, "--accept-data-loss", "--allow-empty",
			"--lost-nodes", fmt.Sprint(cluster.NodeID(index))).RequireSuccess(t)
	}
}

func TestResumedPrefixRestoreStartsOverAfterRecoveryLosesAFence(t *testing.T) {
	t.Parallel()
	cluster, loseShard := prepareShardLoss(t, "seat/a")
	store, interrupted := connect(t, cluster.Endpoints()...), connect(t, cluster.Endpoints()...)
	loadKeys(t, store, "sold", "seat/a", "seat/z")
	expected, directory := readValues(t, store), createBackup(t, cluster)
	require.Error(t, replaceSeats(t, hookedStore{interrupted, func(step *pb.RestoreStep) {
		if step.Action == pb.RestoreStep_ACTION_LOAD {
			interrupted.Close()
		}
	}}, directory, false))
	loseShard()
	resume := []string{"restore", directory, "--prefix", "seat/", "--replace", "--resume"}
	harness.RunOn(t, cluster, resume...).RequireFailure(t, exitConflict, `unfenced keys [["seat/", "seat/m")]`)
	harness.RunOn(t, cluster, append(resume, "--force")...).RequireSuccess(t)
	require.Equal(t, expected, readValues(t, store))
}

// A survivor that has missed the end of a restore has the state of its first steps.
func TestResumeAfterRecoveryReturnsAFenceKeepsLaterWritesOfOtherShards(t *testing.T) {
	t.Parallel()
	for _, lastAction := range []pb.RestoreStep_Action{pb.RestoreStep_ACTION_FENCE, pb.RestoreStep_ACTION_CLEAR, pb.RestoreStep_ACTION_MARK_LOADED} {
		t.Run(lastAction.String(), func(t *testing.T) {
			t.Parallel()
			cluster, loseShard := prepareShardLoss(t, "seat/z")
			store := connect(t, cluster.Endpoints()...)
			loadKeys(t, store, "free", "seat/a", "seat/z")
			directory := createBackup(t, cluster)
			var steps []*pb.RestoreStep
			require.NoError(t, replaceSeats(t, hookedStore{store, func(step *pb.RestoreStep) {
				if string(step.Fence.Start) >= "seat/m" {
					steps = append(steps, step.CloneVT())
				}
			}}, directory, false))
			loadKeys(t, store, "sold", "seat/a")
			loseShard()
			for _, step := range steps[:1+slices.IndexFunc(steps, func(step *pb.RestoreStep) bool { return step.Action == lastAction })] {
				responses := make(chan *pb.Response, 1)
				step.WriteId = nil
				store.Submit(&pb.Request{RestoreStep: step}, harness.Timeout, func(response *pb.Response) { responses <- response.CloneVT() })
				require.Equal(t, pb.Outcome_OUTCOME_APPLIED, (<-responses).Outcome)
			}

			result := harness.RunOn(t, cluster, "restore", directory, "--prefix", "seat/", "--replace", "--resume", "--force")
			expected := map[string]string{"seat/a": "sold", "seat/z": "free"}
			if lastAction == pb.RestoreStep_ACTION_FENCE {
				result.RequireFailure(t, exitConflict, "may have finished")
				delete(expected, "seat/z")
			} else {
				result.RequireSuccess(t)
			}
			require.Equal(t, expected, readValues(t, store))
		})
	}
}

// The recovered shard has a cleared fence from fenceStart on. A gap before that stands for a second recovered shard.
func TestResumeKeepsReleasedKeysBesideRecoveredGapAndAfterInterruption(t *testing.T) {
	t.Parallel()
	for fenceStart, expectedExitCode := range map[string]int{"seat/m": 0, "seat/t": exitConflict} {
		t.Run(fenceStart, func(t *testing.T) {
			t.Parallel()
			cluster, loseShard := prepareShardLoss(t, "seat/z")
			store, interrupted := connect(t, cluster.Endpoints()...), connect(t, cluster.Endpoints()...)
			loadKeys(t, store, "free", "seat/a", "seat/z")
			directory := createBackup(t, cluster)
			var fence *pb.RestoreFence
			require.NoError(t, replaceSeats(t, hookedStore{store, func(step *pb.RestoreStep) {
				if step.Action == pb.RestoreStep_ACTION_CLEAR {
					fence = step.Fence.WithRange(keys.Range{Start: []byte(fenceStart), End: []byte("seat0")}).CloneVT()
				}
			}}, directory, false))
			loadKeys(t, store, "sold", "seat/a")
			loseShard()
			for _, action := range []pb.RestoreStep_Action{pb.RestoreStep_ACTION_FENCE, pb.RestoreStep_ACTION_CLEAR} {
				responses := make(chan *pb.Response, 1)
				request := &pb.Request{RestoreStep: &pb.RestoreStep{Action: action, Fence: fence}}
				store.Submit(request, harness.Timeout, func(response *pb.Response) { responses <- response.CloneVT() })
				require.Equal(t, pb.Outcome_OUTCOME_APPLIED, (<-responses).Outcome)
			}
			require.Error(t, replaceSeats(t, hookedStore{interrupted, func(step *pb.RestoreStep) {
				if step.Action == pb.RestoreStep_ACTION_LOAD {
					interrupted.Close()
				}
			}}, directory, true))

			result := harness.RunOn(t, cluster, "restore", directory, "--prefix", "seat/", "--replace", "--resume", "--force")
			require.Equal(t, map[string]string{"seat/a": "sold", "seat/z": "free"}, readValues(t, store))
			if require.Equal(t, expectedExitCode, result.ExitCode, result.Stderr); expectedExitCode != 0 {
				require.Contains(t, result.Stderr, `cannot resume in keys [["seat/m", "seat/t")]`)
			}
		})
	}
}

func TestRecoveredShardRefusesOnlyRangeDeletesThatMayBeRepeats(t *testing.T) {
	t.Parallel()
	cluster, loseShard := prepareShardLoss(t, "seat/z")
	store := connect(t, cluster.Endpoints()...)
	deletePrefix := func(arguments ...string) harness.Result {
		loadKeys(t, store, "sold", "seat/a", "seat/z")
		return harness.RunOn(t, cluster, append([]string{"delete", "--prefix"}, arguments...)...)
	}
	deletePrefix("seat/", "--idempotency-key", "earlier").RequireSuccess(t)
	loseShard()
	deletePrefix("seat/z", "--idempotency-key", "any").RequireFailure(t, exitUnavailable, "the shard was recovered")
	deletePrefix("seat/", "--idempotency-key", "earlier").RequireFailure(t, exitUnknown, `--idempotency-key "earlier"`)
	require.Equal(t, []string{"seat/a", "seat/z"}, listKeys(t, store))

	_, err := pb.NewKVClient(cluster.Admin()).DeleteRange(t.Context(), &pb.DeleteRangeRequest{Start: []byte("seat/z"), End: []byte("seat0")})
	require.NoError(t, err)
	require.Equal(t, []string{"seat/a"}, listKeys(t, store))
	deletePrefix("seat/z").RequireSuccess(t)
	require.Equal(t, []string{"seat/a"}, listKeys(t, store))
	deletePrefix("seat/", "--idempotency-key", "later").RequireSuccess(t)
	require.Empty(t, listKeys(t, store))
}
