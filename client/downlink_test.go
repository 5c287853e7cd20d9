package client

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/nodeselect"
)

// downlinkModel gives a sender a batch each 10 ms, from a node whose clock is ahead by nodeOffset.
type downlinkModel struct {
	sender
	now, nodeOffset time.Duration
	response        pb.Response
}

func newDownlinkModel() *downlinkModel {
	m := &downlinkModel{sender: sender{isBlocking: new(atomic.Bool), hybridTime: hybridTimeCarrier{highest: new(atomic.Int64)}}, now: time.Second, nodeOffset: 400_000 * time.Hour}
	m.receiveBatches(time.Second, time.Millisecond)
	return m
}

// receiveBatches answers every request in flight with each batch, which waits for queueDelay.
func (m *downlinkModel) receiveBatches(duration, queueDelay time.Duration) {
	for end := m.now + duration; m.now < end; m.now += 10 * time.Millisecond {
		m.downlink.sendTime = m.now - queueDelay - time.Millisecond
		m.unansweredCount = 1
		m.countResponses(&pb.ResponseBatch{Responses: []*pb.Response{&m.response}, ClusterTimeMicros: int64(ids.Timestamp(0).Add(m.now + m.nodeOffset - queueDelay))}, m.now)
	}
}

func TestRequestsGatherOnlyWhileResponsesQueue(t *testing.T) {
	m := newDownlinkModel()
	m.receiveBatches(30*time.Millisecond, 80*time.Millisecond)
	m.receiveBatches(100*time.Millisecond, time.Millisecond)
	require.Equal(t, minBatchDelay, m.getBatchDelay(), "after a pause of the reader")

	m.receiveBatches(120*time.Millisecond, 61*time.Millisecond)
	require.Equal(t, 60*time.Millisecond, m.getBatchDelay())
	m.receiveBatches(120*time.Millisecond, 2*time.Second)
	require.Equal(t, maxDownlinkBatchDelay, m.getBatchDelay())
	m.receiveBatches(4*time.Second, time.Millisecond)
	require.Equal(t, minBatchDelay, m.getBatchDelay(), "after the queue has drained")

	m.receiveBatches(120*time.Millisecond, 2*time.Second)
	m.now += time.Second
	m.receiveBatches(10*time.Millisecond, time.Millisecond)
	require.Equal(t, minBatchDelay, m.getBatchDelay(), "after an idle second")
}

func TestQueueOfLargeResponsesDelaysNoRequest(t *testing.T) {
	m := newDownlinkModel()
	m.response.Records = []*pb.Record{{Value: make([]byte, packetBytes)}}
	m.receiveBatches(time.Second, 200*time.Millisecond)
	require.Equal(t, minBatchDelay, m.getBatchDelay())
}

func TestPingsAndShortTimeoutsDoNotWaitForSaturatedDownlink(t *testing.T) {
	m := newDownlinkModel()
	m.receiveBatches(time.Second, time.Second)
	for _, test := range []struct {
		request           *pb.Request
		timeout, expected time.Duration
	}{{newPut("a"), 10 * time.Second, maxDownlinkBatchDelay}, {newPut("a"), 200 * time.Millisecond, maxBatchDelay}, {nodeselect.NewPing(), time.Hour, maxBatchDelay}} {
		m.queue, m.isSending = nil, true
		m.enqueueRequest(test.request, test.request.SizeVT(), m.now+test.timeout, m.now)
		require.Equal(t, test.expected, m.dueTime-m.now, "timeout %v", test.timeout)
	}
}

func TestStepOfNodeClockIsNoQueue(t *testing.T) {
	for _, step := range []time.Duration{-time.Second, time.Second} {
		m := newDownlinkModel()
		m.nodeOffset += step
		m.receiveBatches(200*time.Millisecond, time.Millisecond)
		require.Equal(t, minBatchDelay, m.getBatchDelay(), "step of %v", step)
	}
}

func TestDownlinkIsQueuedOnlyIfNoConnectionIsPrompt(t *testing.T) {
	var shared sharedDownlink
	queued, prompt := newDownlinkModel(), newDownlinkModel()
	queued.downlink.shared, prompt.downlink.shared = &shared, &shared
	queued.receiveBatches(120*time.Millisecond, 300*time.Millisecond)
	queued.receiveBatches(500*time.Millisecond, time.Millisecond)
	require.True(t, shared.isQueued(queued.now), "a queue that has just drained")
	prompt.receiveBatches(120*time.Millisecond, time.Millisecond)
	require.False(t, shared.isQueued(queued.now))
}

func TestWritesWaitInClientWhileItsDownlinkIsQueued(t *testing.T) {
	f := newBacklogFixture(t, Config{})
	f.isHolding.Store(true)
	f.downlink.queuedUntil.Store(int64(readClock() + queueMemory))
	f.submitPuts("a!", 0, 500)
	require.InDelta(t, 32, f.Stats().WriteAttemptCount, 2)
}
