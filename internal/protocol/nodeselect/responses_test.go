package nodeselect

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/test/knownbugs"
)

func (f *fixture) sendPut() *Call {
	return f.attempt(&Call{Request: &pb.Request{Txn: &pb.TxnRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_KIND_PUT, Key: []byte("a")}}}}})
}

// serveWithDelay answers call with a batch whose time is delay behind.
func (f *fixture) serveWithDelay(call *Call, delay time.Duration) {
	f.RecordNodeTime(call.Node, ids.Timestamp(1e15).Add(f.now-delay), call.SentAt, f.now)
	f.serve(call, nil)
}

func TestTransactionsLeaveOnlyAQueueOfOneNodesResponses(t *testing.T) {
	const delay = 500 * time.Millisecond
	for name, test := range map[string]struct {
		latency, delay, probeDelay time.Duration
		hasUnreadBytes             bool
		expectedRepeatCount        int
	}{
		"slow link":        {latency: delay, delay: delay, expectedRepeatCount: 10},
		"busy leader":      {latency: delay},
		"clock steps back": {delay: time.Minute},
		"shared link":      {latency: delay, delay: delay, probeDelay: delay / 10},
		"slow reader":      {latency: delay, delay: delay, hasUnreadBytes: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDirectFixture()
			var calls []*Call
			for range 30 {
				calls = append(calls, f.sendPut())
			}
			for _, node := range f.ready {
				f.RecordNodeTime(node, ids.Timestamp(1e15).Add(f.now), 0, f.now)
			}
			leader := calls[0].Node
			f.now += test.latency
			f.serveWithDelay(calls[0], test.delay)
			f.RecordSendSample(leader, SendSample{HasUnreadBytes: test.hasUnreadBytes}, f.now)
			probe, _ := f.NewProbe(calls[1])
			f.attempt(&probe)
			f.now += test.probeDelay + time.Millisecond
			f.serveWithDelay(&probe, test.probeDelay)

			repeatCount := 0
			for _, call := range calls[1:] {
				if f.RecheckAttempt(call, f.now) == Abandon {
					repeatCount++
				}
			}
			require.Equal(t, test.expectedRepeatCount, repeatCount)
			require.Equal(t, repeatCount == 0, f.sendPut().Node == leader)
			require.Same(t, leader, f.send("a").Node, "reads stay")
			f.now += bypassDuration
			require.Same(t, leader, f.sendPut().Node)
		})
	}
}

// While one large response crosses a slow link, the client calls only CheckLink.
func TestKnownBugWriteWaitsBehindLargeResponse(t *testing.T) {
	f := newDirectFixture()
	call, isWaiting := f.sendPut(), true
	for ; f.now-call.SentAt <= 2*time.Second; f.now += f.GetCheckInterval() {
		isWaiting = isWaiting && f.CheckLink(call, f.now) == Wait
	}
	knownbugs.ExpectFailure(t, "LOAD-28", isWaiting, "a write behind a large response causes no probe within 2 s")
}
