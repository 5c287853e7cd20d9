package transactions

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// startStalledRead starts a transaction that reads "key1", and whose last prepare gets no response.
func (n *testNode) startStalledRead() {
	txn := newMutations(pb.Mutation_KIND_GET, 3, 0)
	txn.Mutations[2].Key = []byte("stalled")
	n.service.Coordinator.TakeRequests([]*pb.Request{{Txn: txn}}, responderFunc(ignoreResponse))
}

// aliasFrames decodes each response from a frame that it aliases, as the transport does. The result has those frames.
func (n *testNode) aliasFrames() *[]weak.Pointer[byte] {
	var frames []weak.Pointer[byte]
	var responders []Responder // A gateway keeps those of unanswered requests.
	n.service.Coordinator.sender.Execute = func(requests []*pb.Request, responder Responder) {
		responders = append(responders, responder)
		n.executeRequests(requests, responderFunc(func(response *pb.Response) {
			frame, err := response.MarshalVT()
			require.NoError(n.t, err)
			frames, response = append(frames, weak.Make(&frame[0])), &pb.Response{}
			require.NoError(n.t, response.UnmarshalVTUnsafe(frame))
			responder.Respond(response)
		}))
	}
	return &frames
}

// A frame also holds the responses of other transactions, which may be large.
func TestWaitingTransactionRetainsNoFrame(t *testing.T) {
	n := newTestNode(t)
	n.runTxn(newMutations(pb.Mutation_KIND_PUT, 2, 100))
	frames := n.aliasFrames()
	n.startStalledRead()
	n.scheduler.RunFor(100 * time.Millisecond)
	runtime.GC()
	require.Len(t, *frames, 1)
	require.Nil(t, (*frames)[0].Value())
	runtime.KeepAlive(n)
}

func TestRecordsOfWaitingTransactionsStayWithinPool(t *testing.T) {
	const txnCount = 256
	n := newTestNode(t)
	n.runTxn(newMutations(pb.Mutation_KIND_PUT, 2, pb.MaxValueBytes))
	n.aliasFrames()
	for range txnCount {
		n.startStalledRead()
	}
	n.scheduler.RunFor(100 * time.Millisecond)
	require.Equal(t, txnCount, n.stalledCount)
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	_, limitBytes := n.service.Coordinator.sender.Queues.GetUsage()
	require.Less(t, stats.HeapAlloc, uint64(2*limitBytes))
}
