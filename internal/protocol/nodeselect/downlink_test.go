package nodeselect

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
)

const downlinkDelay = 300 * time.Millisecond

// receiveBatches records one batch of each node, which spends delay of its roundTrip on the downlink.
func (f *fixture) receiveBatches(roundTrip, delay time.Duration, nodes ...*Node) {
	f.now += roundTrip
	for _, node := range nodes {
		f.RecordNodeTime(node, ids.Timestamp(1e15).Add(f.now-delay), f.now-roundTrip, f.now)
	}
}

func (f *fixture) saturateDownlink(nodes ...*Node) {
	f.receiveBatches(time.Millisecond, 0, nodes...)
	f.receiveBatches(downlinkDelay, downlinkDelay, nodes...)
	f.RecordSocketRoundTrip(downlinkDelay)
}

func TestOnlySaturatedSharedDownlinkExtendsTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		expectedTimeout time.Duration
		recordEvidence  func(*fixture)
	}{
		"no batch":           {time.Second, func(*fixture) {}},
		"one node is late":   {time.Second, func(f *fixture) { f.saturateDownlink(f.nodes[0], f.nodes[0]) }},
		"two nodes are late": {8 * time.Second, func(f *fixture) { f.saturateDownlink(f.nodes[:2]...) }},
		"new connection behind the queue": {8 * time.Second, func(f *fixture) {
			f.saturateDownlink(f.nodes[:2]...)
			f.receiveBatches(downlinkDelay, downlinkDelay, f.nodes[2])
		}},
		"new connection on another link": {time.Second, func(f *fixture) {
			f.saturateDownlink(f.nodes[:2]...)
			f.receiveBatches(time.Millisecond, 0, f.nodes[2])
		}},
		"timely batch of a busy node": {time.Second, func(f *fixture) {
			f.saturateDownlink(f.nodes...)
			f.receiveBatches(time.Second, 0, f.nodes[2])
		}},
		"expired evidence": {time.Second, func(f *fixture) {
			f.saturateDownlink(f.nodes...)
			f.now += 8 * time.Second
		}},
		"process reads late": {time.Second, func(f *fixture) {
			f.receiveBatches(time.Millisecond, 0, f.nodes...)
			f.receiveBatches(downlinkDelay, downlinkDelay, f.nodes...)
			f.RecordSocketRoundTrip(time.Millisecond)
		}},
		"clock drift on a long path": {time.Second, func(f *fixture) {
			f.receiveBatches(downlinkDelay, 0, f.nodes...)
			f.receiveBatches(downlinkDelay, downlinkDelay, f.nodes...)
			f.RecordSocketRoundTrip(downlinkDelay + 100*time.Millisecond)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDirectFixture()
			test.recordEvidence(f)
			require.Equal(t, test.expectedTimeout, f.ExtendTimeout(f.sendPut(), time.Second, f.now))
		})
	}
}

func TestSaturatedDownlinkDoesNotExtendRelayedTimeout(t *testing.T) {
	f, _ := newRelayedFixture(1)
	f.saturateDownlink(f.ready...)
	require.Equal(t, 8*time.Second, f.ExtendTimeout(&Call{}, time.Second, f.now))
	require.Equal(t, time.Second, f.ExtendTimeout(f.sendPut(), time.Second, f.now))
}

func TestDeposedLeaderIsLeftOnSaturatedDownlink(t *testing.T) {
	f := newDirectFixture()
	f.saturateDownlink(f.nodes...)
	call := f.sendPut()
	f.now += f.GetCheckInterval()
	timeout := f.ExtendTimeout(call, time.Second, f.now)
	require.Equal(t, Probe, f.CheckAttempt(call, timeout, f.now))
	route := newRoute(2, 1, "", "", 1, 2, 3)
	route.LeaderNodeId, route.Term = 2, route.Term+1
	f.LearnRoute(route)
	require.Equal(t, Abandon, f.CheckAttempt(call, timeout, f.now))
}
