package daemon

import (
	"bufio"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/platform/packetloss"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/transport"
)

// faultInjector holds the delays that Config.FaultInput has asked for.
type faultInjector struct {
	sendDelay, logSyncDelay atomic.Int64
}

func (f *faultInjector) wrapNodeOptions(options node.Options, network *transport.Transport) node.Options {
	options.Network = &delayedNetwork{Transport: network, delay: &f.sendDelay, runtime: options.Runtime}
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
		return packetloss.SetRate(lossRate)
	}
	var inbound, outbound bool
	_, err := fmt.Sscan(line, &inbound, &outbound) // reads most other words as false, so it comes last
	d.transport.SetBlocked(inbound, outbound)
	return err
}

// delayWindowBytes may be in flight to a peer. TCP's window fits the earlier round
// trip for seconds, so a sudden delay also cuts the throughput.
const delayWindowBytes = 3 << 19

// delayedNetwork delays the messages to other nodes, and keeps their order.
type delayedNetwork struct {
	*transport.Transport
	delay   *atomic.Int64
	runtime env.Runtime
	links   sync.Map // ids.NodeID to *delayedLink
}

type delayedLink struct {
	queue       *env.Queue
	lastArrival time.Time
}

func (n *delayedNetwork) Send(to ids.NodeID, message *peerpb.Message) bool {
	delay := time.Duration(n.delay.Load())
	if delay == 0 {
		return n.Transport.Send(to, message)
	}
	found, _ := n.links.LoadOrStore(to, &delayedLink{queue: env.NewQueue(n.runtime)})
	link, earliest := found.(*delayedLink), time.Now().Add(delay)
	link.queue.Post(func() {
		link.lastArrival = link.lastArrival.Add(delay * time.Duration(message.SizeVT()) / delayWindowBytes)
		if link.lastArrival.Before(earliest) {
			link.lastArrival = earliest
		}
		time.Sleep(time.Until(link.lastArrival))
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
