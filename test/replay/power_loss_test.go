package replay

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var losesUnsyncedWrites = flag.Bool("power-loss", false, "give each node an ext4 image, whose unsynced writes a reboot discards; needs root")

// diskImage is the path at which the file system in the file diskImage+".image" is mounted.
type diskImage string

// createDiskImages returns a cluster's data directory, in which that of each node links to its image.
func createDiskImages(t *testing.T) (dataDirectory string, images []diskImage) {
	dataDirectory = t.TempDir()
	for index := range nodeCount {
		image := diskImage(filepath.Join(t.TempDir(), "disk"))
		require.NoError(t, image.runScript(`mkdir "$0"; truncate -s 16G "$0.image"; mkfs.ext4 -q -E lazy_journal_init=1 "$0.image"`, mountScript,
			fmt.Sprintf(`mkdir "$0/data"; sync -f "$0"; ln -s "$0/data" '%s/node%d'`, dataDirectory, index)))
		t.Cleanup(func() { assert.NoError(t, image.runScript(unmountScript)) })
		images = append(images, image)
	}
	return dataDirectory, images
}

const (
	// Without noauto_da_alloc, a rename would sync its file.
	mountScript = `mount -o loop,discard,noinit_itable,noauto_da_alloc "$0.image" "$0"`
	// A process that another goroutine forks holds this one's descriptors until its exec.
	unmountScript = `timeout 10 sh -c 'until umount "$0"; do sleep 0.1; done' "$0"`
)

func (image diskImage) runScript(scripts ...string) error {
	for _, script := range scripts {
		if output, err := exec.Command("sh", "-ec", script, string(image)).CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w: %s", script, err, output)
		}
	}
	return nil
}

func (image diskImage) discardUnsyncedWrites() error {
	const ext4Shutdown, noLogFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	root, err := os.Open(string(image))
	if err != nil {
		return err
	}
	err = unix.IoctlSetPointerInt(int(root.Fd()), ext4Shutdown, noLogFlush)
	if root.Close(); err != nil {
		return fmt.Errorf("shut down %s: %w", image, err)
	}
	return image.runScript(unmountScript, mountScript)
}

// cutPower kills the node, whose next start is then that after a reboot.
func (r *run) cutPower(index int) error {
	if r.checkSteps(r.cluster.Kill(index)); r.images != nil {
		r.checkSteps(r.images[index].discardUnsyncedWrites())
	}
	return r.cluster.RemoveRollbackDetector(index)
}
