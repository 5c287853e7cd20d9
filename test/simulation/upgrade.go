package simulation

import (
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

// InstallRelease replaces the machine's release, and restarts its node if that runs.
func (m *Machine) InstallRelease(maxVersion ids.ClusterVersion) {
	if m.MaxClusterVersion = maxVersion; m.IsRunning() {
		m.Kill()
		m.Start()
	}
}

// scheduleUpgrades upgrades each machine with an older release at a random time within duration.
func (c *Cluster) scheduleUpgrades(duration time.Duration) {
	for _, m := range c.Machines {
		if m.MaxClusterVersion < ids.MaxClusterVersion {
			c.After(c.DrawDuration(0, duration), func() { m.InstallRelease(ids.MaxClusterVersion) })
		}
	}
}
