package rpc

import (
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/slab"
)

func encodeHolds(t testing.TB, count int, others ...*pb.Request) []byte {
	key := []byte("seat/e42/sec101#r7s12")
	hold := &pb.Request{Id: 1000, Generation: 2, RemainingMs: 1000, Txn: &pb.TxnRequest{
		Conditions: []*pb.Condition{{Kind: pb.Condition_KIND_ABSENT, Key: key}},
		Mutations:  []*pb.Mutation{{Kind: pb.Mutation_KIND_PUT, Key: key, Value: make([]byte, 100), TtlMs: 600_000}},
		WriteId:    &pb.WriteID{ClientHigh: 1, ClientLow: 2, Sequence: 1000, Watermark: 990, DeadlineMicros: 2e15, SentMicros: 2e15},
	}}
	data, err := (&pb.RequestBatch{Requests: append(slices.Repeat([]*pb.Request{hold}, count), others...)}).MarshalVT()
	require.NoError(t, err)
	return data
}

var testDecoders slab.Pool[RequestDecoder]

func decodeRequests(batch *pb.RequestBatch, data []byte) error {
	lease := testDecoders.Acquire(len(data))
	defer testDecoders.Release(lease)
	return lease.Slabs.decodeBatch(batch, data)
}

func (d *RequestDecoder) decodeBatch(batch *pb.RequestBatch, data []byte) error {
	return DecodeRepeatedField(batch, data, BatchRequestsField, func(encoded []byte) error {
		request, err := d.DecodeRequest(encoded)
		batch.Requests = append(batch.Requests, request)
		return err
	})
}

func FuzzDecodeRequests(f *testing.F) {
	f.Add(encodeHolds(f, 2, &pb.Request{Get: &pb.BatchGetRequest{Keys: [][]byte{{1}, {2}}}}, &pb.Request{Scan: &pb.ScanRequest{}}))
	f.Add(encodeHolds(f, 40))
	records := []*pb.Record{{Key: []byte("a"), Value: []byte("1")}, {}, {Key: []byte("b"), ExpiresAtMicros: 1}}
	f.Add(encodeHolds(f, 0, &pb.Request{Load: &pb.LoadRequest{Records: records, ConditionalRecords: records[1:], Mark: &pb.LoadMarkRequest{}}}))
	// One request, whose transaction occurs twice with a mutation each.
	f.Add([]byte{0x0a, 8, 0x12, 2, 0x12, 0, 0x12, 2, 0x12, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		var expected, actual pb.RequestBatch
		expectedErr, err := expected.UnmarshalVTUnsafe(data), decodeRequests(&actual, data)
		if err == nil {
			require.NoError(t, expectedErr)
			require.True(t, expected.EqualVT(&actual))
		} else if expectedErr == nil {
			// The generated code lets some malformed varints and groups pass.
			require.Error(t, proto.Unmarshal(data, &pb.RequestBatch{}))
		}
	})
}

func TestSummaryCountsEveryRepeatedField(t *testing.T) {
	for _, count := range []int{pb.MaxLoadRecords, pb.MaxLoadRecords + 1} {
		records, versions := slices.Repeat([]*pb.Record{{}}, count), slices.Repeat([]uint64{300}, count)
		for _, request := range []*pb.Request{
			{Txn: &pb.TxnRequest{Mutations: slices.Repeat([]*pb.Mutation{{}}, count)}},
			{Get: &pb.BatchGetRequest{Keys: make([][]byte, count)}},
			{Load: &pb.LoadRequest{ConditionalRecords: records, ExpectedVersions: versions, WriteId: &pb.WriteID{}}},
			{Load: &pb.LoadRequest{ExpectedVersions: versions}},
		} {
			request.Id = 7
			data, err := request.MarshalVT()
			require.NoError(t, err)
			summary, err := SummarizeRequest(data)
			require.NoError(t, err)
			require.Equal(t, RequestSummary{summary.DecodedSize, 7, request.IsWrite()}, summary)
			require.Equal(t, count > pb.MaxLoadRecords, summary.Validate() != nil)
		}
	}
}

func TestMalformedFieldHidesNoElements(t *testing.T) {
	// The generated decoder reads past a varint that overflows.
	data := slices.Concat([]byte{15 << 3}, slices.Repeat([]byte{0xff}, 9), []byte{0x7f, 0x12, 0})
	require.NoError(t, new(pb.TxnRequest).UnmarshalVT(data))
	_, err := MeasureMessage(data)
	require.Error(t, err)
}

func TestDecodingSharesAllocations(t *testing.T) {
	const holdCount = 320
	data, decoder, batch := encodeHolds(t, 1), &RequestDecoder{}, &pb.RequestBatch{}
	require.Less(t, testing.AllocsPerRun(3, func() {
		for range holdCount {
			batch.Requests = batch.Requests[:0]
			_ = decoder.decodeBatch(batch, data) // FuzzDecodeRequests checks the result.
		}
	}), holdCount/4.0)
}

func TestRequestRetainsBoundedBytesOfOtherBatches(t *testing.T) {
	const valueBytes = slab.MaxSharedBytes / 4
	large := &pb.Request{Txn: &pb.TxnRequest{Mutations: []*pb.Mutation{{Value: make([]byte, valueBytes)}}}}
	var waiting pb.RequestBatch
	var buffers []weak.Pointer[byte]
	for range 10 {
		require.NoError(t, decodeRequests(&waiting, encodeHolds(t, 1)))
		for range 100 {
			data := encodeHolds(t, 0, large)
			require.NoError(t, decodeRequests(new(pb.RequestBatch), data))
			buffers = append(buffers, weak.Make(&data[0]))
		}
	}
	runtime.GC()
	runtime.GC() // A sync.Pool keeps its values for two collections.
	retained := slices.DeleteFunc(buffers, func(buffer weak.Pointer[byte]) bool { return buffer.Value() == nil })
	require.LessOrEqual(t, len(retained)*valueBytes, len(waiting.Requests)*slab.MaxSharedBytes)
	runtime.KeepAlive(waiting.Requests)
}

func BenchmarkDecodeRequests(b *testing.B) {
	const holdCount = 16
	data, batch := encodeHolds(b, holdCount), &pb.RequestBatch{}
	for name, decode := range map[string]func(*pb.RequestBatch, []byte) error{
		"generated": (*pb.RequestBatch).UnmarshalVTUnsafe, "slabs": decodeRequests,
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				batch.Requests = batch.Requests[:0]
				if err := decode(batch, data); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*holdCount), "ns/request")
		})
	}
}
