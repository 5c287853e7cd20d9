package backup

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/test/knownbugs"
)

func TestKnownBugAnotherImportMakesResumedImportOmitLinesOnEarlierRelease(t *testing.T) {
	cluster, options := newFakeCluster(), ImportOptions{CheckpointPath: filepath.Join(t.TempDir(), "checkpoint")}
	input := formatLine("order", "paid")
	_, err := Import(interruptAt(t, cluster, "paid", false), sessionlessStore{cluster}, strings.NewReader(input), options, new(Progress))
	require.Error(t, err)
	// Offsets and steps are random, so only this version is sure to raise the counter past that of the interrupted load.
	importSeat(t, cluster, fmt.Sprintf(`{"key":"seat","value":"free","version":%d}`, 2*minImportOffset), false)
	omissions, err := Import(t.Context(), sessionlessStore{cluster}, strings.NewReader(input), options, new(Progress))
	require.NoError(t, err)
	knownbugs.ExpectFailure(t, "LOSS-37", omissions.MissingCount > 0, "the resumed import omitted a key that no client had deleted")
}

func TestKnownBugImportRepeatedOnAnotherHostKeepsSupersededLine(t *testing.T) {
	cluster := newFakeCluster()
	stopAtBadLine(t, cluster, t.TempDir(), heldSeat)
	omissions := importWithHistory(t, cluster, t.TempDir(), heldSeat+soldSeat)
	require.Equal(t, cluster.getValues()["seat"] != "sold", omissions.ConflictCount == 1)
	knownbugs.ExpectFailure(t, "LOSS-38", cluster.getValues()["seat"] != "sold", "the repeated import kept its earlier run's record in place of the key's last line")
}

func TestKnownBugImportRepeatedOnEarlierReleaseKeepsSupersededLine(t *testing.T) {
	cluster, directory := newFakeCluster(), t.TempDir()
	stopAtBadLine(t, sessionlessStore{cluster}, directory, heldSeat)
	omissions := importWithHistory(t, sessionlessStore{cluster}, directory, heldSeat+soldSeat)
	require.Equal(t, cluster.getValues()["seat"] != "sold", omissions.ConflictCount == 1)
	knownbugs.ExpectFailure(t, "LOSS-38", cluster.getValues()["seat"] != "sold", "the repeated import kept its earlier run's record on an earlier release")
}

func TestKnownBugRepeatedImportThatStopsInsideChunkKeepsSupersededLine(t *testing.T) {
	value := repeatImportAcrossBadLine(t, heldSeat, formatLine("other", "held"))
	knownbugs.ExpectFailure(t, "LOSS-38", value != "sold", "the repeated import kept its earlier run's record from the chunk in which it stopped")
}
