package replay

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/tools/localcluster"
)

// TestDamagedTablesUnderScrub inverts bytes in the tables of one running node.
func TestDamagedTablesUnderScrub(t *testing.T) {
	skipIfDurationIsShort(t)
	r := startRun(t, localcluster.Options{NodeArguments: []string{"--memory-limit", "512MiB", "--scrub-interval", "2s"}})
	r.recordAndCheckWithMerges(r.damageTable)
	require.Positive(t, r.eventCounts["damage"])
}

// damageTable ignores a table that the node deletes meanwhile.
func (r *run) damageTable() {
	time.Sleep(rand.N(4 * time.Second))
	paths, err := filepath.Glob(filepath.Join(r.cluster.NodeDirectory(oldDiskIndex), "stores", "*", "*.sst"))
	if r.checkSteps(err); len(paths) == 0 {
		return
	}
	file, err := os.OpenFile(chooseOne(paths...), os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return
	}
	offset, data := rand.Int64N(info.Size()), []byte{0}
	if _, err = file.ReadAt(data, offset); err == nil {
		_, err = file.WriteAt([]byte{^data[0]}, offset)
		r.checkSteps(err)
		r.logEvent("damage", file.Name())
	}
}
