package backup

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/test/knownbugs"
)

func TestKnownBugDelayedLoadWithoutCheckpointRecreatesKey(t *testing.T) {
	store := &delayingStore{fakeCluster: newFakeCluster()}
	require.ErrorIs(t, runImport(t, store, strings.NewReader(exportedSeat), "", new(Progress)), errInterrupted)
	importSeat(t, store.fakeCluster, exportedSeat, false)
	store.deleteKey("seat")
	store.applyDelayedLoad()
	knownbugs.ExpectFailure(t, "LOSS-31", len(store.records) > 0, "the first import's load recreated a key that was deleted after the second")
}
