package simulation

import (
	"path"
	"slices"
	"strings"
	"time"

	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

// runDataLossFaults runs the cluster for duration. It wipes, restores or damages a disk
// only while every replica works, because no majority survives two such losses.
func (c *Cluster) runDataLossFaults(duration time.Duration) {
	for end := c.Elapsed() + duration; c.Elapsed() < end; {
		m := drawElement(c, c.Machines)
		var backup *sim.Disk
		if m.IsRunning() && c.drawChance(0.7) {
			backup = m.Disk.Clone()
		}
		c.RunFor(c.DrawDuration(0, 4*time.Second))
		_, err := c.listRedundantShards()
		for ; err != nil && c.Elapsed() < end; _, err = c.listRedundantShards() {
			c.RunFor(250 * time.Millisecond)
		}
		switch {
		case err != nil:
			return
		case backup == nil && c.drawChance(0.5):
			m.WipeDisk()
		case backup == nil:
			m.LosePower(c.drawChance(0.5))
			m.isLogCorrupt = true
			c.corruptFile(m, catalog.Layout(dataDirectory).Log(), ".log")
		default:
			c.restoreAfterPartition(m, backup)
		}
		c.RunFor(c.drawFaultDuration())
		m.Start()
	}
}

// restoreAfterPartition makes m forget acknowledgements that a majority needed,
// and then cuts off another machine, which may be the only one that knows them.
func (c *Cluster) restoreAfterPartition(m *Machine, backup *sim.Disk) {
	others := slices.DeleteFunc(slices.Clone(c.Machines), func(other *Machine) bool { return other == m })
	c.Network.Isolate(drawElement(c, others))
	c.RunFor(c.drawFaultDuration() / 2)
	if c.drawChance(0.5) {
		m.LosePower(false)
	}
	m.RestoreDisk(backup)
	c.Network.Heal()
	c.Network.Isolate(drawElement(c, others))
	c.After(c.DrawDuration(0, maxFaultDuration), c.Network.Heal)
}

// startCorruption damages the store files of one machine. Damage can stay
// undetected for long, so no other machine may lose data in the same run.
func (c *Cluster) startCorruption(m *Machine) {
	c.hasLostStore = true
	c.startManifestFaults(m)
	c.repeat(5*time.Second, &c.isHealed, func() {
		stores := catalog.Layout(dataDirectory).Stores()
		names, _ := m.Disk.List(stores)
		c.corruptFile(m, path.Join(stores, drawElement(c, names)), ".sst")
	})
}

// corruptFile inverts a byte of a random file in directory, if one has suffix.
func (c *Cluster) corruptFile(m *Machine, directory, suffix string) {
	names, _ := m.Disk.List(directory)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, suffix) })
	name := path.Join(directory, drawElement(c, names))
	if info, err := m.Disk.Stat(name); err == nil && info.Size() > 0 {
		offset := c.Rand().Int64N(info.Size())
		if suffix == ".log" { // most of a log block is padding
			offset -= offset % logBlockBytes * 15 / 16
		}
		c.Logf("%s: corrupt %s at %d", m.Name, name, offset)
		c.requireNoError(m.Disk.CorruptByte(name, offset), "corrupt a file")
	}
}
