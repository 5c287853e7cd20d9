package cli

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/tools/localcluster"
)

// runWithoutCluster runs a command line whose endpoint is a free port.
func runWithoutCluster(t *testing.T, line string) (exitCode int, stdout, stderr string) {
	address, err := localcluster.FindFreeAddress()
	require.NoError(t, err)
	var output, errors strings.Builder
	exitCode = Run(append([]string{"--endpoints=" + address}, strings.Fields(line)...), strings.NewReader(""), &output, &errors)
	return exitCode, output.String(), errors.String()
}

func TestUsageErrorsLeaveStandardOutputEmpty(t *testing.T) {
	for line, expected := range map[string]string{
		"frobnicate":                              "unknown command",
		"shard frobnicate":                        "unknown command",
		"shard list --frobnicate":                 "unknown flag",
		"shard list --output yaml":                "--output",
		"shard list --endpoints kv1":              "host:port",
		"shard list --sort heat":                  "--sort",
		"shard split":                             "accepts 1 arg",
		"shard split two":                         "SHARD_ID",
		"shard split 2 --cut axe":                 "--cut",
		"shard split 2 --copy-rate 1MB":           "--cut copy",
		"shard move 2 --to 4":                     "from",
		"shard prepare --parts 4":                 "prefix",
		"shard prepare --prefix a#b":              "inside partition",
		"cluster init --shards 0":                 "--shards",
		"cluster init --shards 2 --split-keys a":  "split-keys",
		"cluster start --nodes 0":                 "--nodes",
		"node start":                              "data-dir",
		"node start --data-dir d --cache-size up": "512MiB",
	} {
		exitCode, stdout, stderr := runWithoutCluster(t, line)
		require.Equal(t, exitUsage, exitCode, "%s: %s", line, stderr)
		require.Contains(t, stderr, expected, line)
		require.Empty(t, stdout, line)
	}
}

func TestUnreachableEndpointNamesCause(t *testing.T) {
	exitCode, _, stderr := runWithoutCluster(t, "cluster status")
	require.Equal(t, exitUnavailable, exitCode)
	require.Contains(t, stderr, "connection refused")
	require.NotContains(t, stderr, "rpc error")
}

func TestFlagWinsOverEnvironment(t *testing.T) {
	t.Setenv("SPLITKV_OUTPUT", "yaml")
	t.Setenv("SPLITKV_DATA_DIR", "belongs to another command")
	t.Setenv("SPLITKV_TYPO", "1")
	exitCode, _, stderr := runWithoutCluster(t, "cluster status")
	require.Equal(t, exitUsage, exitCode)
	require.Contains(t, stderr, "yaml")

	exitCode, _, stderr = runWithoutCluster(t, "cluster status --output json")
	require.Equal(t, exitUnavailable, exitCode)
	require.Contains(t, stderr, "SPLITKV_TYPO matches no flag")
	require.NotContains(t, stderr, "SPLITKV_DATA_DIR")
}

func TestVersionAndCompletion(t *testing.T) {
	for line, expected := range map[string]string{
		"--version":                       "splitkv version",
		"completion bash":                 "__start_splitkv",
		"__complete shard split 2 --cut=": "copy",
	} {
		exitCode, stdout, stderr := runWithoutCluster(t, line)
		require.Equal(t, exitSuccess, exitCode, stderr)
		require.Contains(t, stdout, expected)
	}
}

func TestEvenKeysAreAscendingBoundaries(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		partCount := rapid.IntRange(1, 10_000).Draw(t, "partCount")
		splitKeys := generateEvenKeys([]byte("seat/"), partCount)
		require.Len(t, splitKeys, partCount-1)
		previous := []byte("seat/")
		for _, key := range splitKeys {
			if bytes.Compare(previous, key) >= 0 || !keys.IsPartitionBoundary(key) || !bytes.HasPrefix(key, []byte("seat/")) {
				t.Fatalf("%q follows %q", key, previous)
			}
			previous = key
		}
	})
}

func TestPartitionSampleFindsQuantilesInBoundedMemory(t *testing.T) {
	var sample partitionSample
	for row := range 400_000 {
		sample.addRow(fmt.Appendf(nil, "%03d#%d", (row+500)/1000, row))
	}
	require.LessOrEqual(t, len(sample.partitions), maxSampledRows)
	require.Equal(t, [][]byte{[]byte("100#"), []byte("200#"), []byte("300#")}, sample.findQuantiles(4, nil))
}

func TestDifferenceOutranksUnverifiedReplica(t *testing.T) {
	equal := []*pb.Verification{{NodeId: 1, Index: 9, Digest: []byte{1}}, {NodeId: 2, Index: 9, Digest: []byte{1}}}
	unreachable := &pb.Verification{NodeId: 3, Error: "connection refused"}
	getCode := func(others ...*pb.Verification) int {
		return getExitCode(checkVerifications(slices.Concat(equal, others)), exitSuccess)
	}
	require.Equal(t, exitSuccess, getCode())
	require.Equal(t, exitUnavailable, getCode(unreachable))
	require.Equal(t, exitViolation, getCode(unreachable, &pb.Verification{NodeId: 4, Index: 9, Digest: []byte{2}}))
	require.Equal(t, exitViolation, getCode(&pb.Verification{NodeId: 4, Index: 9, Error: "row differs"}, unreachable))
}
