package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/platform/objectstore"
)

// One bit changes in the only base of a parent. One child finds that, and both need a new base.
func TestArchiveStatusReportsChangedBytesAndEachDescendantGetsBase(t *testing.T) {
	t.Parallel()
	const retention = time.Minute
	c := newArchivedCluster(t, Options{Seed: *firstSeed})
	c.putValue("p02#a", "left")
	c.putValue("p04#a", "right")
	c.startArchive(uint32(retention.Seconds()), secondsPerDay)
	files := c.store.ListObjects("pieces/")
	c.Split("p03#", pb.Cut_CUT_LINK)
	c.waitUntilArchived()
	require.Empty(t, c.store.ListObjects("damage/"))

	for _, file := range files {
		data, err := objectstore.ReadObject(t.Context(), c.store, file)
		require.NoError(t, err)
		if strings.Contains(string(data), "right") {
			data[len(data)/2] ^= 1
			require.NoError(t, objectstore.WriteObject(t.Context(), c.store, file, data))
		}
	}
	hasError := func(m *Machine) bool {
		return strings.Contains(m.Node().GetArchiveStatus().GetError(), "checksum mismatch")
	}
	require.True(t, c.RunUntil(func() bool { return hasError(c.FindLeader("p02#a")) && hasError(c.FindLeader("p04#a")) }, retention))
	c.RunFor(retention / 4)
	c.waitUntilArchived()
	c.requireRestoredValue(0, "p02#a", "left")
	c.requireRestoredValue(0, "p04#a", "right")
	require.True(t, slices.ContainsFunc(c.Machines, hasError), "earlier times are still lost")
}
