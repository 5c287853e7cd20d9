package harness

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

	"github.com/finchline/splitkv/internal/tools/localcluster"
)

var losesUnsyncedWrites = flag.Bool("power-loss", false,
	"in test/faults and test/replay, give each node an ext4 image, whose unsynced writes a reboot discards; needs root")

// DiskImages has the path at which each node's file system is mounted, from the file with the suffix ".image".
// Without -power-loss it is nil, and its methods do nothing.
type DiskImages []string

const (
	// Without noauto_da_alloc, a rename would sync its file.
	mountScript = `mount -o loop,discard,noinit_itable,noauto_da_alloc "$0.image" "$0"`
	// A process that another goroutine forks holds this one's descriptors until its exec.
	unmountScript = `timeout 10 sh -c 'until umount "$0"; do sleep 0.1; done' "$0"`
)

// CreateDiskImages sets options.DataDirectory to a directory in which that of each node links to its image.
// It skips the test if the process may not mount an image.
func CreateDiskImages(t testing.TB, options *localcluster.Options) (images DiskImages) {
	if !*losesUnsyncedWrites {
		return nil
	}
	options.DataDirectory = t.TempDir()
	for index := range options.NodeCount {
		path := filepath.Join(t.TempDir(), "disk")
		err := runScripts(path, `mkdir "$0"; truncate -s 16G "$0.image"; mkfs.ext4 -q -E lazy_journal_init=1 "$0.image"`, mountScript)
		if err != nil && index == 0 {
			t.Skipf("-power-loss needs root, mkfs.ext4 and loop devices: %v", err)
		}
		require.NoError(t, err)
		t.Cleanup(func() { assert.NoError(t, runScripts(path, unmountScript)) })
		require.NoError(t, runScripts(path, fmt.Sprintf(`mkdir "$0/data"; sync -f "$0"; ln -s "$0/data" '%s/node%d'`, options.DataDirectory, index)))
		images = append(images, path)
	}
	return images
}

func runScripts(path string, scripts ...string) error {
	for _, script := range scripts {
		if output, err := exec.Command("sh", "-ec", script, path).CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w: %s", script, err, output)
		}
	}
	return nil
}

// SyncWrites makes all writes to the image of the node with the given index durable.
func (images DiskImages) SyncWrites(index int) error {
	if images == nil {
		return nil
	}
	return runScripts(images[index], `sync -f "$0"`)
}

// DiscardUnsyncedWrites remounts the image of the node with the given index, which must not run, as after a power loss.
func (images DiskImages) DiscardUnsyncedWrites(index int) error {
	if images == nil {
		return nil
	}
	const ext4Shutdown, noLogFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	root, err := os.Open(images[index])
	if err != nil {
		return err
	}
	err = unix.IoctlSetPointerInt(int(root.Fd()), ext4Shutdown, noLogFlush)
	if root.Close(); err != nil {
		return fmt.Errorf("shut down %s: %w", images[index], err)
	}
	return runScripts(images[index], unmountScript, mountScript)
}
