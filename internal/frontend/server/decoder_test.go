package server

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/platform/eventloop"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

func isHotKey(key []byte) bool { return bytes.HasPrefix(key, []byte("hot")) }

func newSheddingDecoder() *batchDecoder {
	storms := &stormDetector{start: time.Now()}
	storms.refusedUntil.Store(int64(24 * time.Hour))
	return &batchDecoder{storms: storms, shedWrite: func(write admission.EncodedWrite) *pb.Failure {
		if isHotKey(write.Key) {
			return admission.OverloadedFailure
		}
		return nil
	}, screenRequest: func(rpc.RequestSummary) *pb.Failure { return nil }}
}

func (d *batchDecoder) decodeFirstPart(data []byte) error {
	_ = d.UnmarshalVTUnsafe(data) // cannot fail
	_, err := d.decodePart(0)
	return err
}

func newHotPut(id uint64) *pb.Request {
	request := newPut(id, make([]byte, 256))
	request.Generation, request.Txn.Mutations[0].Key = 1, []byte("hot#1")
	request.RemainingMs, request.RelayAdviceId = 1000, 1
	request.Txn.Conditions = []*pb.Condition{{Kind: pb.Condition_KIND_ABSENT, Key: []byte("hot#1")}}
	request.Txn.WriteId = &pb.WriteID{ClientHigh: 1, ClientLow: 1, Sequence: id, Watermark: 1, DeadlineMicros: 1 << 50}
	return request
}

func encodeBatch(t testing.TB, requests ...*pb.Request) []byte {
	data, err := (&pb.RequestBatch{Requests: requests}).MarshalVT()
	require.NoError(t, err)
	return data
}

// Each request is either decoded as usual, or is a write to a hot key and refused.
func FuzzBatchDecoder(f *testing.F) {
	mixed := newHotPut(5)
	mixed.Get = newGet(0, "hot").Get
	f.Add(encodeBatch(f, newHotPut(1), newGet(2, "hot"), newPut(3, nil), newHotPut(4), mixed, &pb.Request{}))
	f.Add(encodeBatch(f, newHotPut(1), newHotPut(2))[:400])
	f.Fuzz(func(t *testing.T, data []byte) {
		decoder, expected := newSheddingDecoder(), &pb.RequestBatch{}
		err := decoder.decodeFirstPart(data)
		if expected.UnmarshalVT(data) != nil || proto.Unmarshal(data, &pb.RequestBatch{}) != nil || len(data) > 2*maxDecodedRequests {
			return // The malformed part may be in a refused request.
		}
		require.NoError(t, err)
		decoded, refusals := listMessages(decoder.RequestBatch), decoder.refusals
		for _, request := range expected.Requests {
			if index := slices.IndexFunc(decoded, request.EqualVT); index >= 0 {
				decoded = slices.Delete(decoded, index, index+1)
				continue
			}
			require.NotEmpty(t, refusals)
			require.Equal(t, request.Id, refusals[0].requestID)
			require.True(t, request.Txn != nil && request.Get == nil && isHotKey(request.FirstKey()))
			refusals = refusals[1:]
		}
		require.Empty(t, decoded)
		require.Empty(t, refusals)
	})
}

func TestShedWritesAllocateNothing(t *testing.T) {
	decoder, data := newSheddingDecoder(), encodeBatch(t, newHotPut(1), newHotPut(2))
	require.Zero(t, testing.AllocsPerRun(100, func() {
		decoder.reset()
		_ = decoder.decodeFirstPart(data)
	}))
	require.Equal(t, []refusal{{1, admission.OverloadedFailure}, {2, admission.OverloadedFailure}}, decoder.refusals)
}

func TestPartsDoNotAliasLargeBatch(t *testing.T) {
	value := bytes.Repeat([]byte("v"), maxDecodedBytes)
	expected := []*pb.Request{newPut(1, nil), newPut(2, value), newPut(3, value), newPut(4, value), newGet(5, "key")}
	// The refused write divides the first part.
	decoder, data := newSheddingDecoder(), encodeBatch(t, slices.Insert(slices.Clone(expected), 1, newHotPut(6))...)
	require.NoError(t, decoder.UnmarshalVTUnsafe(data))
	var decoded []*pb.Request
	for len(decoder.undecoded) > 0 {
		_, err := decoder.decodePart(0)
		require.NoError(t, err)
		decoded = append(decoded, listMessages(decoder.RequestBatch)...)
	}
	clear(data)
	slices.SortFunc(decoded, func(a, b *pb.Request) int { return int(a.Id) - int(b.Id) })
	require.True(t, slices.EqualFunc(expected, decoded, (*pb.Request).EqualVT))
}

// startShedding makes node refuse one write, after which the stream asks shedWrite.
func startShedding(t *testing.T, node *fakeNode, stream testStream, shedWrite func(key []byte, isLate bool) bool) {
	node.mutex.Lock()
	node.shedWrite = shedWrite
	node.writeResponse = &pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: admission.OverloadedFailure}
	node.mutex.Unlock()
	sendRequests(t, stream, newPut(0, nil))
	receiveResponses(t, stream, 1)
}

func TestStreamShedsOnlyWritesOfOverloadedShard(t *testing.T) {
	runOnEachStream(t, func(t *testing.T, node *fakeNode, _ *testServer, stream testStream) {
		startShedding(t, node, stream, func(key []byte, _ bool) bool { return isHotKey(key) })
		sendRequests(t, stream, newHotPut(1), newGet(2, "hot#1"), newPut(3, nil))
		sendRequests(t, stream, newHotPut(4))
		responses := receiveResponses(t, stream, 4)
		for _, id := range []uint64{1, 4} {
			require.Equal(t, pb.Outcome_OUTCOME_REJECTED, responses[id].Outcome)
			require.Equal(t, pb.Failure_REASON_OVERLOADED, responses[id].Failure.Reason)
		}
		var executedKeys []string
		for _, request := range node.listExecuted()[1:] {
			executedKeys = append(executedKeys, string(request.FirstKey()))
		}
		require.Equal(t, []string{"hot#1", "key"}, executedKeys)
	})
}

func TestWritesAreLateOnlyWhileSocketHasStandingQueue(t *testing.T) {
	if !eventloop.IsSupported {
		t.Skip("only event loops measure a socket's backlog")
	}
	node := newFakeNode()
	stream := streamKinds["frames"](t, startServer(t, node, nil).address, nil)
	var wasLate atomic.Bool
	startShedding(t, node, stream, func(_ []byte, isLate bool) bool {
		if wasLate.Store(isLate); !isLate {
			time.Sleep(time.Millisecond) // The loop is short of CPU.
		}
		return true
	})
	const requestCount = 256
	sendWrites := func(count int) bool {
		for id := range uint64(count) {
			sendRequests(t, stream, newPut(id, make([]byte, 1<<10)), newPut(requestCount+id, make([]byte, 1<<10)))
		}
		receiveResponses(t, stream, 2*count)
		return wasLate.Load()
	}
	hasBeenLate := false
	for deadline := time.Now().Add(time.Minute); !hasBeenLate && time.Now().Before(deadline); {
		hasBeenLate = sendWrites(requestCount)
	}
	require.True(t, hasBeenLate)
	sendWrites(1)
	require.False(t, sendWrites(1))
}

// BenchmarkRefusal measures a refused write from its bytes to those of its response.
func BenchmarkRefusal(b *testing.B) {
	const batchLength = 100
	var requests []*pb.Request
	for id := range uint64(batchLength) {
		requests = append(requests, newHotPut(id+1))
	}
	data := encodeBatch(b, requests...)
	for name, isShed := range map[string]bool{"shed": true, "decoded": false} {
		b.Run(name, func(b *testing.B) {
			decoder, w := newSheddingDecoder(), newTestWindow()
			if !isShed {
				decoder.shedWrite = nil
			}
			var batch pb.ResponseBatch
			b.ReportAllocs()
			for b.Loop() {
				decoder.reset()
				_ = decoder.decodeFirstPart(bytes.Clone(data))
				var admitted *admittedBatch
				if isShed {
					w.refuseRequests(decoder.refusals, writeIdentity{})
				} else {
					admitted = w.admit(decoder.RequestBatch, len(data))
				}
				for _, request := range listMessages(decoder.RequestBatch) {
					_ = request.Validate()
					admitted.Respond(&pb.Response{Id: request.Id, Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: admission.OverloadedFailure})
				}
				batch.Responses, _, _ = w.appendResponses(batch.Responses[:0])
				_, _ = batch.MarshalVT()
				w.markSent()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batchLength), "ns/write")
		})
	}
}

func TestFieldsOfBatchApplyToItsFirstPart(t *testing.T) {
	batch := &pb.RequestBatch{ClusterTimeMicros: 1, HybridTimeMicros: 2, RecoveryEpoch: 3, IsBlocking: true}
	fields := batch.CloneVT()
	batch.Requests = slices.Repeat([]*pb.Request{newPut(1, make([]byte, 1<<10))}, 200)
	data, err := batch.MarshalVT()
	require.NoError(t, err)
	decoder := newSheddingDecoder()
	require.NoError(t, decoder.decodeFirstPart(data))
	require.NotEmpty(t, decoder.undecoded)
	require.True(t, fields.EqualVT(&decoder.otherFields))
}
