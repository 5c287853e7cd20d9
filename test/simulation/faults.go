package simulation

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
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
		func(m *Machine) (undo func()) { return c.crashAfterVoteOrSnapshot(m, crash) },
		func(*Machine) (undo func()) {
			c.crashAfterNextMove(crash)
			return func() {}
		},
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

// crashAfterVoteOrSnapshot slows m's log, and crashes m within one sync of a message that needs durable state.
func (c *Cluster) crashAfterVoteOrSnapshot(m *Machine, crash fault) (undo func()) {
	syncDelay := c.DrawDuration(0, time.Second)
	endSlowdown := m.SlowDown(Slowdown{LogSyncDelay: syncDelay})
	cancel := c.runAfterPacket(syncDelay, func(p *Packet) bool {
		messageType := raftpb.MessageType(p.Message.Replica.GetRaft().GetType())
		return p.From == m && (messageType == raftpb.MsgVote || messageType == raftpb.MsgVoteResp || p.Message.Snapshot.GetEnd() != nil)
	}, func(*Packet) { c.After(c.drawFaultDuration()/4, crash(m)) })
	return func() { cancel(); endSlowdown() }
}

// crashAfterNextMove crashes a shard's members while the commit of the entry that leaves joint consensus may be unsynced.
// They stay down for longer than a removed replica takes to notice its removal.
func (c *Cluster) crashAfterNextMove(crash fault) {
	c.runAfterPacket(20*time.Millisecond, func(p *Packet) bool {
		return slices.ContainsFunc(p.Message.Replica.GetRaft().GetEntries(), func(entry *peerpb.Entry) bool {
			change := &raftpb.ConfChangeV2{}
			return isConfigurationChange(entry) && proto.Unmarshal(entry.Data, change) == nil && change.LeaveJoint()
		})
	}, func(p *Packet) {
		for _, member := range c.Routes().Get(ids.ShardID(p.Message.Replica.ShardId)).GetShard().GetReplicas() {
			if m := c.FindMachine(member.NodeID()); m != nil {
				c.After(maxFaultDuration+c.drawFaultDuration(), crash(m))
			}
		}
	})
}

// runAfterPacket runs action up to maxDelay after the next packet that matches, unless the cluster has healed.
func (c *Cluster) runAfterPacket(maxDelay time.Duration, match func(*Packet) bool, action func(*Packet)) (cancel func()) {
	hasMatched := false
	return c.Network.Drop(func(p *Packet) bool {
		if !hasMatched && match(p) {
			hasMatched = true
			c.After(c.DrawDuration(0, maxDelay), func() {
				if !c.isHealed {
					action(p)
				}
			})
		}
		return false
	}).Release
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
