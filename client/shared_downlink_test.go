package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/test/knownbugs"
)

const downlinkWriteCount = 500

// downlinkFixture is a client of three nodes, with a frozen clock and downlinkWriteCount unanswered writes on node 0.
type downlinkFixture struct {
	*Client
	t        *testing.T
	cluster  *mockCluster
	attempts []exchange
	results  []<-chan *pb.Response
}

func newDownlinkFixture(t *testing.T) *downlinkFixture {
	frozenClockTime.Store(int64(readClock()))
	t.Cleanup(func() { frozenClockTime.Store(0) })
	attempts := make(chan exchange, 16*downlinkWriteCount)
	cluster := startMock(t, func(e exchange) *pb.Response {
		if !e.IsWrite() {
			return newApplied()
		}
		attempts <- e
		return nil
	})
	f := &downlinkFixture{Client: cluster.connect(Config{AttemptTimeout: time.Second}), t: t, cluster: cluster}
	for _, node := range cluster.nodes[1:] {
		address := node.listener.Addr().String()
		socket, err := f.openSocket(t.Context(), address)
		require.NoError(t, err)
		require.NoError(t, f.addConnection(address, socket))
	}
	f.mutex.Lock()
	f.selector.LearnRoute(cluster.newRoute(2, 1, "", "", 0))
	f.unlock()
	for range downlinkWriteCount {
		f.results = append(f.results, submitPut(f.Client, "a"))
	}
	f.flushUntil(func() bool { return len(attempts) == downlinkWriteCount })
	for range downlinkWriteCount {
		f.attempts = append(f.attempts, waitForValue(t, attempts))
	}
	return f
}

// flushUntil waits for condition, and ends each maxBatchDelay, which the frozen clock would not.
func (f *downlinkFixture) flushUntil(condition func() bool) {
	waitUntilLocked(f.t, f.Client, func() bool {
		for _, connection := range f.connections {
			if connection != nil {
				connection.sender.mutex.Lock()
				connection.sender.sentAt -= maxBatchDelay
				connection.sender.mutex.Unlock()
			}
		}
		return condition()
	})
}

// deliverResponse answers the oldest write after delay. A mock node's clock is constant, so the client attributes delay to the link.
func (f *downlinkFixture) deliverResponse(delay time.Duration) {
	frozenClockTime.Add(int64(delay))
	f.attempts[0].respond(newApplied())
	waitForValue(f.t, f.results[0])
	f.attempts, f.results = f.attempts[1:], f.results[1:]
}

func (f *downlinkFixture) pauseNodes(indexes ...int) {
	for _, index := range indexes {
		f.cluster.nodes[index].paused.Store(true)
	}
}

// advanceClock waits after each step until all pings are written, and all probes of running nodes are answered.
func (f *downlinkFixture) advanceClock(duration time.Duration) {
	const step = 50 * time.Millisecond
	for range duration / step {
		frozenClockTime.Add(int64(step))
		f.handleTimer()
		f.flushUntil(func() bool {
			return !slices.ContainsFunc(f.schedule.listCalls(), func(call *call) bool {
				connection := call.connection
				return connection != nil && (time.Duration(connection.sender.pingWrittenAt.Load()) < connection.pingedAt ||
					call.isInternal() && !f.cluster.nodes[call.Node.Index].paused.Load())
			})
		})
	}
}

func (f *downlinkFixture) countRepeats() int {
	return int(f.Stats().WriteAttemptCount) - downlinkWriteCount
}

// The downlink's queue first delays a response, and then overflows, so that all connections await retransmissions for 3 s.
func TestKnownBugSharedDownlinkRepeatsWrites(t *testing.T) {
	f := newDownlinkFixture(t)
	f.pauseNodes(1, 2)
	f.deliverResponse(200 * time.Millisecond)
	f.pauseNodes(0)
	f.advanceClock(3 * time.Second)
	knownbugs.ExpectFailure(t, "LOAD-34", f.countRepeats() > downlinkWriteCount/5,
		fmt.Sprintf("%d repeats of %d writes", f.countRepeats(), downlinkWriteCount))
}
