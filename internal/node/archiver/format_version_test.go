package archiver

import (
	"context"
	"encoding/json"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/archive"
	"github.com/finchline/splitkv/internal/platform/objectstore"
)

func readFormatVersion(t *testing.T, store objectstore.Store) int {
	var header struct {
		FormatVersion int `json:"format_version"`
	}
	data, err := objectstore.ReadObject(t.Context(), store, archive.HeaderName)
	assert.NoError(t, err)
	assert.NoError(t, json.Unmarshal(data, &header))
	return header.FormatVersion
}

func (n *fakeNode) setClusterVersion(version ids.ClusterVersion) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.clusterVersion = version
}

// v0.5.0 reads only format 1, and would ignore the TTL of a lock of cluster version 4.
func TestFormatVersionRisesBeforeFirstSegmentOfClusterVersion4(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, store := startArchivedNode(t)
		node.setClusterVersion(ids.ClusterVersion3)
		node.runFor(10 * time.Second)
		require.Equal(t, 1, readFormatVersion(t, store))

		store.setHook(func(_ context.Context, name string) error {
			if strings.HasSuffix(name, ".segment") {
				assert.Equal(t, 2, readFormatVersion(t, store), name)
			}
			return nil
		})
		upgradeTime := node.Runtime.Now()
		node.setClusterVersion(ids.ClusterVersion4)
		node.runFor(10 * time.Second)
		require.Greater(t, node.getRestorableTime(), upgradeTime)
	})
}

func TestUpgradedCloneLeavesFormatVersionUnchanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original, store := startArchivedNode(t)
		clone := original.cloneNode(t, store)
		original.appendEntries(50)
		original.runFor(10 * time.Second)
		clone.setClusterVersion(ids.ClusterVersion4)
		clone.appendEntries(100)
		clone.runFor(time.Minute)
		require.Contains(t, clone.GetStatus().Error, "another history")
		require.Equal(t, 1, readFormatVersion(t, store))
	})
}
