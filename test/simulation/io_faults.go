package simulation

import (
	"regexp"
	"syscall"
	"time"
)

// startCorrelatedFaults starts the faults that strike all machines at once, but change no file.
func (c *Cluster) startCorrelatedFaults() {
	c.repeat(maxFaultDuration, &c.isHealed, func() {
		if c.drawChance(0.25) {
			c.interruptStarts()
		} else {
			c.failAccesses(c.Elapsed() + c.DrawDuration(0, maxFaultDuration))
		}
	})
}

// failAccesses fails one kind of access to the stores on every machine, until endTime.
func (c *Cluster) failAccesses(endTime time.Duration) {
	pattern := regexp.MustCompile(drawElement(c, []string{
		"^read .*/stores/.*sst", "^read .*/stores/", "^create .*/ingest-", "^mkdir .*/(stores|splits|captures)/",
	}))
	errno := drawElement(c, []syscall.Errno{syscall.EIO, syscall.EIO, syscall.ENOENT, syscall.EACCES})
	c.Logf("fail %s with %v until %v", pattern, errno, endTime)
	for _, m := range c.Machines {
		m.setAccessHook(func(operation, path string) error {
			if c.isHealed || c.Elapsed() >= endTime || !pattern.MatchString(operation+" "+path) {
				return nil
			}
			m.running.mayFail = true // a start ends at an error that is no sign of damage
			return errno
		})
	}
}

// interruptStarts restarts every machine, and kills it again at a random file that it then creates.
func (c *Cluster) interruptStarts() {
	for _, m := range c.Machines {
		m.Kill()
		remainingCount := c.Rand().IntN(12)
		m.setAccessHook(func(operation, path string) error {
			if operation == "create" && !c.isHealed {
				if remainingCount--; remainingCount == -1 {
					c.Logf("%s: crash before creating %s", m.Name, path)
					m.Kill()
					c.After(restartDelay, m.Start)
				}
			}
			return nil
		})
		c.After(restartDelay, m.Start)
	}
}

// setAccessHook sets the sim.Disk.OnAccess of the running process and of later ones.
func (m *Machine) setAccessHook(hook func(operation, path string) error) {
	m.accessHook = hook
	if i := m.running; i != nil && hook != nil {
		i.disk.OnAccess = func(operation, path string) error {
			if i.isDead {
				return nil
			}
			return hook(operation, path)
		}
	}
}
