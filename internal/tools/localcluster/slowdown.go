package localcluster

import (
	"fmt"
	"syscall"
	"time"

	"github.com/finchline/splitkv/internal/platform/packetloss"
)

// throttlePeriod is the default period of a cgroup's CPU quota.
const throttlePeriod = 100 * time.Millisecond

// Slowdown describes a node that is slow but live. The zero value slows nothing.
type Slowdown struct {
	// SendDelay is added to each message to another node, and LogSyncDelay to each sync of the log.
	SendDelay, LogSyncDelay time.Duration
	// LossRate is the share of the packets to the node, clients' too, that the kernel drops.
	LossRate float64
	// PausedShare is the share of each throttlePeriod in which the process is stopped.
	PausedShare float64
}

// SlowDown slows the node's process until undo is called.
func (c *Cluster) SlowDown(index int, slowdown Slowdown) (undo func() error, err error) {
	if slowdown.LossRate > 0 {
		if err := packetloss.CheckSupport(); err != nil {
			return nil, err
		}
	}
	process := c.getMember(index).process
	if err := process.setSlowdown(slowdown); err != nil {
		return nil, err
	}
	stop := make(chan struct{})
	go process.throttle(time.Duration(slowdown.PausedShare*float64(throttlePeriod)), stop)
	return func() error {
		close(stop)
		return process.setSlowdown(Slowdown{})
	}, nil
}

// setSlowdown writes one line of the protocol of `node start --fault-injection`.
func (p *process) setSlowdown(slowdown Slowdown) error {
	_, err := fmt.Fprintln(p.faultInput, "slow", int64(slowdown.SendDelay), int64(slowdown.LogSyncDelay), slowdown.LossRate)
	return err
}

func (p *process) throttle(pause time.Duration, stop <-chan struct{}) {
	for pause > 0 && p.signal(syscall.SIGSTOP) == nil {
		time.Sleep(pause)
		_ = p.signal(syscall.SIGCONT) // the next signal reports a failure
		select {
		case <-stop:
			return
		case <-p.exited:
			return
		case <-time.After(throttlePeriod - pause):
		}
	}
}
