package client

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// backlogFixture has a frozen clock, and shards that begin at "", "h" and "q" on node 0.
// While isHolding, that node answers no write whose key ends in "!".
type backlogFixture struct {
	stalledFixture
	isHolding            atomic.Bool
	heldCount, heldBytes atomic.Int64
}

func newBacklogFixture(t *testing.T, config Config) *backlogFixture {
	frozenClockTime.Store(int64(readClock()))
	t.Cleanup(func() { frozenClockTime.Store(0) })
	f := &backlogFixture{}
	cluster := startMock(t, func(e exchange) *pb.Response {
		if !f.isHolding.Load() || !strings.HasSuffix(string(e.FirstKey()), "!") {
			return newApplied()
		}
		f.heldBytes.Add(int64(e.SizeVT()))
		f.heldCount.Add(1)
		return nil
	})
	f.stalledFixture = stalledFixture{testClient: cluster.connect(config), t: t, cluster: cluster}
	f.mutex.Lock()
	defer f.unlock()
	for index, bounds := range [][2]string{{"", "h"}, {"h", "q"}, {"q", ""}} {
		f.selector.LearnRoute(cluster.newRoute(uint64(2+index), 1, bounds[0], bounds[1], 0))
	}
	return f
}

func (f *backlogFixture) submitPuts(key string, valueBytes, count int) <-chan *pb.Response {
	value, results := make([]byte, valueBytes), make(chan *pb.Response, count)
	for range count {
		request := newPut(key)
		request.Txn.Mutations[0].Value = value
		f.Submit(request, testTimeout, func(response *pb.Response) { results <- response })
	}
	return results
}

// waitForResults also polls the calls that wait for the sender, which the frozen clock would not.
func (f *backlogFixture) waitForResults(results <-chan *pb.Response) {
	f.waitWhilePolling(func() bool { return len(results) == cap(results) })
}

func (f *backlogFixture) waitWhilePolling(condition func() bool) {
	f.flushUntil(func() bool {
		f.waiting.pollAfterChange(nil, readClock())
		return condition()
	})
}

// With the frozen clock, a flow's own limit grows by all that was answered.
func TestBacklogLeavesRoomInConnectionWindow(t *testing.T) {
	for name, test := range map[string]struct {
		backlogKeys []string
		valueBytes  int
		writeCount  int
		quietKey    string
	}{
		"small writes":     {[]string{"a!"}, 0, rpc.MaxWindowRequests + 100, "q"},
		"two shards":       {[]string{"a!", "h!"}, 12 << 10, 1500, "q"},
		"the larger class": {[]string{"a!"}, 24 << 10, 1500, "a"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newBacklogFixture(t, Config{})
			for _, key := range test.backlogKeys {
				f.waitForResults(f.submitPuts(key, test.valueBytes, test.writeCount))
			}
			f.isHolding.Store(true)
			for _, key := range test.backlogKeys {
				f.submitPuts(key, test.valueBytes, test.writeCount)
			}
			f.waitWhilePolling(func() bool { return f.waiting.queues[waitKey{node: f.connections[0].node}] == nil })
			f.waitForResults(f.submitPuts(test.quietKey, 0, 100))

			require.Less(t, f.heldCount.Load(), int64(rpc.MaxWindowRequests))
			require.Less(t, f.heldBytes.Load(), int64(rpc.MaxWindowBytes))
			require.True(t, f.heldCount.Load() > rpc.MaxWindowRequests/2 || f.heldBytes.Load() > rpc.MaxWindowBytes/2, "the backlog uses most of the window")
		})
	}
}

func TestBacklogYieldsPendingLimitToOtherShards(t *testing.T) {
	const valueBytes, backlogCount, quietCount = 10_000, 200, 20
	for name, config := range map[string]Config{
		"requests": {MaxPendingRequests: backlogCount},
		"bytes":    {MaxPendingBytes: backlogCount*valueBytes + valueBytes/2},
	} {
		t.Run(name, func(t *testing.T) {
			f := newBacklogFixture(t, config)
			f.isHolding.Store(true)
			backlog := f.submitPuts("a!", valueBytes, backlogCount)
			require.Empty(t, backlog, "one shard may use the whole limit")
			require.Equal(t, ReasonOverloaded, waitForValue(t, f.submitPuts("a!", valueBytes, 1)).Failure.GetReason())

			require.Empty(t, f.submitPuts("h!", valueBytes, quietCount))
			for range quietCount {
				require.Equal(t, pb.Outcome_OUTCOME_REJECTED, waitForValue(t, backlog).Outcome)
			}
			require.Empty(t, backlog)
		})
	}
}
