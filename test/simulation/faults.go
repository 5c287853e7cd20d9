package simulation

import (
	"path"
	"slices"
	"strings"
	"time"

	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

const (
	maxFaultDuration = 6 * time.Second
	logBlockBytes    = 4 << 10
)

// fault starts a fault on m and returns the function that ends it.
type fault func(m *Machine) (undo func())

// listTransientFaults returns the faults that lose no synced data, so that any
// number of them may overlap.
func (c *Cluster) listTransientFaults() []fault {
	n := c.Network
	// Only a minority of clocks may be wrong.
	wrongClock := drawElement(c, c.Machines)
	crash := func(m *Machine) (undo func()) {
		if c.drawChance(0.4) {
			m.Kill()
		} else {
			m.LosePower(c.drawChance(0.3))
		}
		return m.Start
	}
	// crashAt crashes whichever machine next reaches a failpoint with one of the prefixes.
	crashAt := func(prefixes ...string) fault {
		return func(*Machine) (undo func()) {
			skipCount := c.Rand().IntN(6)
			return c.OnEachFailpoint(nil, drawElement(c, prefixes), func(m *Machine, failpoint string) {
				if skipCount--; skipCount == -1 {
					c.Logf("%s: crash at %s", m.Name, failpoint)
					c.After(c.drawFaultDuration(), crash(m))
				}
			})
		}
	}
	skewClock := func(*Machine) (undo func()) {
		offset := time.Hour >> c.Rand().IntN(14)
		wrongClock.SetClockOffset(c.DrawDuration(-offset, offset))
		return func() { wrongClock.SetClockOffset(0) }
	}
	setRate := func(rate *float64, limit float64) fault {
		return func(*Machine) (undo func()) {
			*rate = c.Rand().Float64() * limit
			return func() { *rate = 0 }
		}
	}
	return []fault{
		crash,
		crashAt("", "flush.", syncPointPrefix, syncPointPrefix+catalog.Layout(dataDirectory).Stores()),
		crashAt("checkpoint.", "excise.", "staging.", "copy.", "run.", "replay.", "snapshot."),
		crashAt("begin.", "abort.", "child.", "cutover.", "destroy."),
		func(*Machine) (undo func()) {
			if c.drawChance(0.6) { // at the full rate, little else would happen
				return func() {}
			}
			for _, m := range c.Machines {
				m.LosePower(false)
				c.After(c.drawFaultDuration()/3, m.Start)
			}
			return func() {}
		},
		func(m *Machine) (undo func()) {
			m.Stop(func() { c.After(c.drawFaultDuration(), m.Start) })
			return func() {}
		},
		(*Machine).Pause,
		func(m *Machine) (undo func()) {
			c.Logf("%s: isolate", m.Name)
			n.Isolate(m)
			return n.Heal
		},
		func(*Machine) (undo func()) {
			for range 1 + c.Rand().IntN(len(c.Machines)) {
				from, to := drawElement(c, c.Machines), drawElement(c, c.Machines)
				c.Logf("%s: block to %s", from.Name, to.Name)
				n.Block(from, to)
			}
			return n.Heal
		},
		setRate(&n.LossRate, 0.3), setRate(&n.DuplicationRate, 0.5), setRate(&n.ReorderRate, 0.3),
		skewClock,
		c.congestLinks,
		c.slowDownAtRandom,
		func(m *Machine) (undo func()) {
			c.After(c.drawFaultDuration(), skewClock(m))
			return c.congestLinks(m)
		},
		func(*Machine) (undo func()) {
			if !wrongClock.IsRunning() || wrongClock.running.process.IsPaused() {
				return func() {}
			}
			resume := wrongClock.Freeze()
			return func() {
				resume()
				c.After(c.drawFaultDuration(), func() { wrongClock.SetClockOffset(0) })
			}
		},
		func(m *Machine) (undo func()) {
			return m.Stall(drawElement(c, []string{
				"", "raftlog.", "flush.", "child.", "checkpoint.", "apply.", "fetch.", "read.", "destroy.", "snapshot.",
			}))
		},
		func(m *Machine) (undo func()) { return m.FillDisk(c.Rand().Int64N(64 << 10)) },
		func(m *Machine) (undo func()) {
			n.breakConnections(m)
			return func() {}
		},
		func(*Machine) (undo func()) {
			c.surgeUntil = c.Elapsed() + c.drawFaultDuration()/20
			return func() {}
		},
		func(*Machine) (undo func()) {
			c.idleUntil = c.Elapsed() + c.drawFaultDuration()
			return func() {}
		},
		func(m *Machine) (undo func()) {
			m.FailSync(1 + c.Rand().IntN(100))
			return func() {}
		},
	}
}

// congestLinks slows each link to and from m by a different amount.
func (c *Cluster) congestLinks(m *Machine) (undo func()) {
	c.Logf("%s: congest links", m.Name)
	for _, other := range c.Machines {
		for _, ends := range [][2]*Machine{{m, other}, {other, m}} {
			c.Network.Congest(ends[0], ends[1], Congestion{
				Delay:          c.DrawDuration(0, time.Second>>c.Rand().IntN(4)),
				BytesPerSecond: 16 << 10 << c.Rand().IntN(6),
				QueuesPings:    c.drawChance(0.5),
			})
		}
	}
	return c.Network.Heal
}

// drawFaultDuration is as often shorter than an election as it is longer.
func (c *Cluster) drawFaultDuration() time.Duration {
	return c.DrawDuration(0, maxFaultDuration>>c.Rand().IntN(5))
}

// startTransientFaults enables a random subset of the faults. A run with few
// kinds repeats each one often, and reaches states that the others would undo.
func (c *Cluster) startTransientFaults(maxInterval time.Duration) {
	faults := c.listTransientFaults()
	c.Rand().Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	faults = faults[:2+c.Rand().IntN(len(faults)-1)]
	startFault := func(m *Machine) { c.After(c.drawFaultDuration(), drawElement(c, faults)(m)) }
	c.repeat(maxInterval, &c.isHealed, func() { startFault(drawElement(c, c.Machines)) })

	// A split takes only milliseconds, so faults are also aimed at its steps.
	probability := c.Rand().Float64() / 5
	for _, failpoint := range []string{"begin.apply.before", "cutover.record.before", "snapshot.install.before"} {
		c.OnEachFailpoint(nil, failpoint, func(m *Machine, _ string) {
			if c.drawChance(probability) {
				c.After(c.DrawDuration(0, 200*time.Millisecond>>c.Rand().IntN(10)), func() {
					if !c.isHealed {
						startFault(m)
					}
				})
			}
		})
	}
}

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
