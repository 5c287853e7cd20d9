package simulation

import (
	"path"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

// findManifest returns the path of the newest Pebble MANIFEST in directory, or "".
func findManifest(m *Machine, directory string) (manifestPath string) {
	names, _ := m.Disk.List(directory) // a missing directory has none
	for _, name := range names {
		if strings.HasPrefix(name, "MANIFEST-") {
			manifestPath = max(manifestPath, path.Join(directory, name))
		}
	}
	return manifestPath
}

// replaceManifest swaps in a copy, as a file restore does. Pebble goes on writing to the unlinked file.
func (c *Cluster) replaceManifest(m *Machine, directory string) {
	manifestPath := findManifest(m, directory)
	c.Logf("%s: replace %s", m.Name, manifestPath)
	content, err := diskio.ReadFile(m.Disk, manifestPath)
	c.requireNoError(err, "read a manifest")
	onSync := m.Disk.OnSync
	m.Disk.OnSync = nil // the node does not make this write
	c.requireNoError(diskio.WriteFile(m.Disk, manifestPath+".copy", content, vfs.WriteCategoryUnspecified), "copy a manifest")
	m.Disk.OnSync = onSync
	c.requireNoError(m.Disk.Rename(manifestPath+".copy", manifestPath), "replace a manifest")
}

// startManifestFaults damages or replaces the MANIFEST files of one machine's stores.
func (c *Cluster) startManifestFaults(m *Machine) {
	c.repeat(5*time.Second, &c.isHealed, func() {
		stores := catalog.Layout(dataDirectory).Stores()
		names, _ := m.Disk.List(stores)
		directory := path.Join(stores, drawElement(c, names))
		switch manifestPath := findManifest(m, directory); {
		case manifestPath == "" || m.isDiskFull:
		case c.drawChance(0.5):
			c.replaceManifest(m, directory)
		default:
			c.corruptFile(m, directory, path.Base(manifestPath))
		}
	})
}
