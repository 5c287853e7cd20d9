package client

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/finchline/splitkv/internal/protocol/nodeselect"
	"github.com/finchline/splitkv/internal/protocol/retry"
)

// dispatcher takes each single request through its attempts to its result. Its
// decisions about nodes are those of nodeselect, and about retries those of retry.
type dispatcher struct {
	config     Config
	dialer     *dialer
	goroutines sync.WaitGroup
	lifetime   context.Context // canceled by Close
	cancel     context.CancelFunc

	// idHigh, and idLow plus a key of windows, identify the client in each WriteID.
	idHigh, idLow uint64
	timer         wakeTimer
	inbox         inbox
	hybridTime    atomic.Int64
	downlink      sharedDownlink

	// mutex guards the rest, and every call and connection. It covers decisions
	// only, and is released with unlock, which then runs their effects.
	mutex         sync.Mutex
	effects       effects
	closed        bool
	selector      *nodeselect.Selector
	connections   []*connection // by Node.Index
	schedule      schedule      // every unfinished call
	waiting       waitQueues
	pendingBytes  int
	windows       map[uint64]*writeWindow
	budget        retry.Budget
	limits        retry.InFlightLimits
	clock         clusterClock
	blocking      blockingDetector
	lastDialError error
	refusals      dialRefusals
	stats         Stats
}

func newDispatcher(config Config, dialer *dialer) *dispatcher {
	var id [16]byte
	rand.Read(id[:])
	d := &dispatcher{
		config: config, dialer: dialer, windows: map[uint64]*writeWindow{}, clock: clusterClock{wallEpoch: readWallEpoch()},
		idHigh: binary.BigEndian.Uint64(id[:8]), idLow: binary.BigEndian.Uint64(id[8:]),
	}
	d.lifetime, d.cancel = context.WithCancel(context.Background())
	d.selector = nodeselect.New(nodeselect.Options{
		Endpoints: config.Endpoints, AttemptTimeout: config.AttemptTimeout, Budget: &d.budget, Seed: d.idLow,
	})
	d.timer.timer = time.AfterFunc(nodeselect.Never, d.handleTimer)
	d.timer.wakeTime.Store(int64(nodeselect.Never))
	d.waiting = waitQueues{schedule: &d.schedule, queues: map[waitKey]*waitQueue{}}
	return d
}

func (d *dispatcher) getStats() Stats {
	d.mutex.Lock()
	defer d.unlock()
	d.stats.RouteUpdateCount, d.stats.DialCount = d.selector.RouteUpdateCount.Load(), d.dialer.dialCount.Load()
	return d.stats
}

func (d *dispatcher) copyClock() *clusterClock {
	d.mutex.Lock()
	defer d.unlock()
	return new(d.clock)
}

// cancelCall does nothing if call is nil, or has finished.
func (d *dispatcher) cancelCall(call *call, cause error) {
	d.mutex.Lock()
	defer d.unlock()
	if call != nil && call.result == nil {
		d.abortCall(call, cause.Error())
	}
}

func (d *dispatcher) close() {
	d.mutex.Lock()
	d.closed = true
	for _, call := range d.schedule.listCalls() {
		d.finishCall(call, call.retry.Abort(closedMessage))
	}
	d.timer.wakeTime.Store(0)
	d.unlock()
	d.timer.reset()
	d.cancel()
	d.goroutines.Wait()
}
