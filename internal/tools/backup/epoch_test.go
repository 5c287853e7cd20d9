package backup

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func importSeat(t *testing.T, cluster *fakeCluster, line string, overwrite bool) (version uint64) {
	t.Helper()
	_, err := Import(t.Context(), cluster, strings.NewReader(line), ImportOptions{Overwrite: overwrite}, new(Progress))
	require.NoError(t, err)
	return cluster.records["seat"].Version
}

const exportedSeat = `{"key":"seat","value":"free","version":41}`

func TestImportAvoidsVersionsThatOtherClustersAssign(t *testing.T) {
	for _, overwrite := range []bool{false, true} {
		version := importSeat(t, newFakeCluster(), exportedSeat, overwrite)
		require.Greater(t, version, uint64(41+minImportOffset), "the source continues at version 42")
		require.NotEqual(t, version, importSeat(t, newFakeCluster(), exportedSeat, overwrite), "another import of the same input")
	}
}

func TestRepeatedImportsDoNotAccumulateOffsets(t *testing.T) {
	const importCount = 10
	cluster, lastVersion := newFakeCluster(), uint64(0)
	for range importCount {
		version := importSeat(t, cluster, exportedSeat, true)
		require.Greater(t, version, lastVersion)
		lastVersion = version
	}
	require.Less(t, lastVersion, uint64(41+2*minImportOffset+3*importCount))
}

func TestImportStartsEpochInShardsThatItDoesNotWrite(t *testing.T) {
	cluster := newFakeCluster("order")
	require.Greater(t, importSeat(t, cluster, `{"key":"seat","value":"free"}`, false), uint64(minImportOffset))
	require.GreaterOrEqual(t, cluster.lastVersions[""], uint64(minImportOffset))
}
