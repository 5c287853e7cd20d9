package daemon

import (
	"bufio"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/transport"
)

// faultInjector holds the delays that Config.FaultInput has asked for.
type faultInjector struct {
	sendDelay, logSyncDelay atomic.Int64
}

func (f *faultInjector) wrapNodeOptions(options node.Options, network *transport.Transport) node.Options {
	options.Network = delayedNetwork{network, &f.sendDelay, env.NewQueue(options.Runtime)}
	options.Runtime = slowSyncRuntime{options.Runtime, &f.logSyncDelay}
	return options
}

// injectFaults reads lines of two forms. Each replaces the last of its form.
//
//	IS_INBOUND_BLOCKED IS_OUTBOUND_BLOCKED
//	slow SEND_DELAY_NANOS LOG_SYNC_DELAY_NANOS LOSS_RATE
func (d *daemon) injectFaults() {
	for lines := bufio.NewScanner(d.config.FaultInput); lines.Scan(); {
		if err := d.injectFault(lines.Text()); err != nil {
			d.exit(fmt.Errorf("inject fault %q: %w", lines.Text(), err))
		}
	}
}

func (d *daemon) injectFault(line string) error {
	var sendDelay, logSyncDelay int64
	var lossRate float64
	if _, err := fmt.Sscanf(line, "slow %d %d %g", &sendDelay, &logSyncDelay, &lossRate); err == nil {
		d.faults.sendDelay.Store(sendDelay)
		d.faults.logSyncDelay.Store(logSyncDelay)
		return dropInboundPackets(lossRate)
	}
	var inbound, outbound bool
	_, err := fmt.Sscan(line, &inbound, &outbound) // reads most other words as false, so it comes last
	d.transport.SetBlocked(inbound, outbound)
	return err
}

// delayedNetwork delays the messages to other nodes, and keeps their order.
type delayedNetwork struct {
	*transport.Transport
	delay *atomic.Int64
	queue *env.Queue
}

func (n delayedNetwork) Send(to ids.NodeID, message *peerpb.Message) bool {
	delay := time.Duration(n.delay.Load())
	if delay == 0 {
		return n.Transport.Send(to, message)
	}
	due := time.Now().Add(delay)
	n.queue.Post(func() {
		time.Sleep(time.Until(due))
		n.Transport.Send(to, message)
	})
	return true
}

// slowSyncRuntime lengthens each sync of the Raft log.
type slowSyncRuntime struct {
	env.Runtime
	delay *atomic.Int64
}

func (r slowSyncRuntime) HitFailpoint(failpoint string) {
	if failpoint == "raftlog.before-sync" {
		time.Sleep(time.Duration(r.delay.Load()))
	}
}
