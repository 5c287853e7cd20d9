package client

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/test/knownbugs"
)

const stalledWriteCount = 500

// stalledFixture is a client of three nodes, with a frozen clock and stalledWriteCount unanswered writes on node 0.
type stalledFixture struct {
	*testClient
	t        *testing.T
	cluster  *mockCluster
	attempts []exchange
	results  []<-chan *pb.Response
	// awaitsLeaderQueries makes advanceClock wait for all responses of the nodes that hold no write.
	// Otherwise the frozen clock can pass a query in flight, and its node then seems slow.
	awaitsLeaderQueries bool
}

func newStalledFixture(t *testing.T) *stalledFixture { return newStalledFixtureWithLeader(t, 0) }

// newStalledFixtureWithLeader makes node 0 the client's gateway, unless leaderIndex is 0.
func newStalledFixtureWithLeader(t *testing.T, leaderIndex int) *stalledFixture {
	frozenClockTime.Store(int64(readClock()))
	t.Cleanup(func() { frozenClockTime.Store(0) })
	attempts := make(chan exchange, 16*stalledWriteCount)
	cluster := startMock(t, func(e exchange) *pb.Response {
		if !e.IsWrite() {
			return newApplied()
		}
		attempts <- e
		return nil
	})
	if leaderIndex != 0 {
		for _, node := range cluster.nodes {
			node.minDirectRate.Store(math.MaxUint32)
		}
	}
	f := &stalledFixture{testClient: cluster.connect(Config{AttemptTimeout: time.Second}), t: t, cluster: cluster}
	for _, node := range cluster.nodes[1:] {
		address := node.listener.Addr().String()
		socket, err := f.dispatcher.dialer.openSocket(t.Context(), address)
		require.NoError(t, err)
		require.NoError(t, f.addInitialConnection(address, socket))
	}
	f.mutex.Lock()
	f.selector.LearnRoute(cluster.newRoute(2, 1, "", "", leaderIndex))
	f.unlock()
	for range stalledWriteCount {
		f.results = append(f.results, submitPut(f.testClient, "a"))
	}
	f.flushUntil(func() bool { return len(attempts) == stalledWriteCount })
	for range stalledWriteCount {
		f.attempts = append(f.attempts, waitForValue(t, attempts))
	}
	return f
}

// flushUntil waits for condition, and ends each minBatchDelay, which the frozen clock would not.
func (f *stalledFixture) flushUntil(condition func() bool) {
	waitUntilLocked(f.t, f.testClient, func() bool {
		for _, connection := range f.connections {
			if connection != nil {
				connection.sender.mutex.Lock()
				connection.sender.dueTime -= minBatchDelay
				connection.sender.mutex.Unlock()
			}
		}
		return condition()
	})
}

// deliverResponse answers the oldest write after delay.
func (f *stalledFixture) deliverResponse(delay time.Duration) {
	frozenClockTime.Add(int64(delay))
	f.attempts[0].respond(newApplied())
	waitForValue(f.t, f.results[0])
	f.attempts, f.results = f.attempts[1:], f.results[1:]
}

func (f *stalledFixture) pauseNodes(indexes ...int) {
	for _, index := range indexes {
		f.cluster.nodes[index].paused.Store(true)
	}
}

// advanceClock waits after each step until all pings are written, and running nodes have answered theirs.
func (f *stalledFixture) advanceClock(duration time.Duration) {
	const step = 50 * time.Millisecond
	for range duration / step {
		frozenClockTime.Add(int64(step))
		f.handleTimer()
		f.flushUntil(func() bool {
			return !slices.ContainsFunc(f.connections, func(open *connection) bool {
				if open == nil {
					return false
				}
				if f.awaitsLeaderQueries && open.node.Index != 0 && open.node.IsAwaitingResponse() {
					return true
				}
				open.sender.mutex.Lock()
				defer open.sender.mutex.Unlock()
				return len(open.sender.queue) > 0 || open.node.IsAwaitingPong() && !f.cluster.nodes[open.node.Index].paused.Load()
			})
		})
	}
}

func (f *stalledFixture) countRepeats() int {
	return int(f.Stats().WriteAttemptCount) - stalledWriteCount
}

// The downlink's queue first delays a response, and then overflows, so that all connections await retransmissions for 3 s.
func TestSaturatedSharedDownlinkCausesNoRepeat(t *testing.T) {
	f := newStalledFixture(t)
	f.pauseNodes(1, 2)
	f.deliverResponse(200 * time.Millisecond)
	f.pauseNodes(0)
	f.advanceClock(3 * time.Second)
	require.Zero(t, f.countRepeats())
	require.EqualValues(t, 3, f.Stats().DialCount)
}

// TCP's backoff can keep a connection on such a link silent until the client closes it.
func TestKnownBugLongSilenceOfSharedDownlinkRepeatsWrites(t *testing.T) {
	f := newStalledFixture(t)
	f.pauseNodes(1, 2)
	f.deliverResponse(200 * time.Millisecond)
	f.pauseNodes(0)
	f.advanceClock(4500 * time.Millisecond)
	const budgetCount = stalledWriteCount/10 + 10
	knownbugs.ExpectFailure(t, "LOAD-34", f.countRepeats() > budgetCount, fmt.Sprintf("%d of %d writes were repeated", f.countRepeats(), stalledWriteCount))
}
