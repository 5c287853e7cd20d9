package server

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

func startKV(t *testing.T, node *fakeNode) pb.KVClient {
	return pb.NewKVClient(dialGRPC(t, startServer(t, node, nil).address, nil))
}

func TestWritesBecomeTransactions(t *testing.T) {
	node := newFakeNode()
	node.writeResponse = &pb.Response{Outcome: pb.Outcome_OUTCOME_CONFLICT, Current: &pb.Record{Version: 4}}
	kv, key, id := startKV(t, node), []byte("key"), &pb.WriteID{ClientLow: 1, Sequence: 2}

	response, err := kv.Put(t.Context(), &pb.PutRequest{
		Key: key, Value: []byte("v"), TtlMs: 5, Condition: &pb.Condition{Kind: pb.Condition_KIND_ABSENT}, WriteId: id,
	})
	require.NoError(t, err)
	require.True(t, response.EqualVT(&pb.WriteResponse{Outcome: pb.Outcome_OUTCOME_CONFLICT, Current: &pb.Record{Version: 4}}))
	_, err = kv.Delete(t.Context(), &pb.DeleteRequest{Key: key, IdempotencyKey: []byte("once")})
	require.NoError(t, err)
	_, err = kv.Increment(t.Context(), &pb.IncrementRequest{Key: key, Delta: -1, Min: new(int64(0)), TtlMs: 6})
	require.NoError(t, err)

	for index, expected := range []*pb.TxnRequest{
		{
			Conditions: []*pb.Condition{{Kind: pb.Condition_KIND_ABSENT, Key: key}},
			Mutations:  []*pb.Mutation{{Kind: pb.Mutation_KIND_PUT, Key: key, Value: []byte("v"), TtlMs: 5}},
			WriteId:    id,
		},
		{Mutations: []*pb.Mutation{{Kind: pb.Mutation_KIND_DELETE, Key: key}}, IdempotencyKey: []byte("once")},
		{Mutations: []*pb.Mutation{{Kind: pb.Mutation_KIND_INCREMENT, Key: key, Delta: -1, Min: new(int64(0)), TtlMs: 6}}},
	} {
		require.True(t, expected.EqualVT(node.listExecuted()[index].Txn), "write %d", index)
	}
}

func TestInvalidRequestsAreInvalidArgument(t *testing.T) {
	kv, ctx, key := startKV(t, newFakeNode()), t.Context(), []byte("key")
	getError := func(_ any, err error) error { return err }
	for expected, err := range map[string]error{
		"key is empty":  getError(kv.Get(ctx, &pb.GetRequest{})),
		"batch has 0":   getError(kv.BatchGet(ctx, &pb.BatchGetRequest{})),
		"scan limit":    getError(kv.Scan(ctx, &pb.ScanRequest{Limit: 1<<32 - 1})),
		"is after end":  getError(kv.GetRoutes(ctx, &pb.GetRoutesRequest{Start: []byte("b"), End: []byte("a")})),
		"1048577 bytes": getError(kv.Put(ctx, &pb.PutRequest{Key: key, Value: make([]byte, pb.MaxValueBytes+1)})),
		"use Txn": getError(kv.Delete(ctx, &pb.DeleteRequest{
			Key: key, Condition: &pb.Condition{Kind: pb.Condition_KIND_ABSENT, Key: []byte("other")},
		})),
		"has no mutation": getError(kv.Txn(ctx, &pb.TxnRequest{})),
	} {
		require.Equal(t, codes.InvalidArgument, status.Code(err), expected)
		require.ErrorContains(t, err, expected)
	}
}

// A leader answers so to a write whose sequence is below its client's watermark.
func TestInvalidRetryOfWriteThatMayHaveAppliedStaysUnknown(t *testing.T) {
	node := newFakeNode()
	node.writeResponse = &pb.Response{
		Outcome: pb.Outcome_OUTCOME_UNKNOWN, Failure: &pb.Failure{Reason: pb.Failure_REASON_INVALID},
	}
	response, err := startKV(t, node).Put(t.Context(), &pb.PutRequest{Key: []byte("key")})
	require.NoError(t, err)
	require.Equal(t, pb.Outcome_OUTCOME_UNKNOWN, response.Outcome)
}

func TestReadsCrossShards(t *testing.T) {
	server := startServer(t, nil, nil)
	kv := pb.NewKVClient(dialGRPC(t, server.address, nil))
	keyGenerator := rapid.StringMatching("[a-f]{1,2}")
	rapid.Check(t, func(t *rapid.T) {
		splitKeys := rapid.SliceOfDistinct(keyGenerator, rapid.ID).Draw(t, "splitKeys")
		slices.Sort(splitKeys)
		node := newFakeNode(splitKeys...)
		if rapid.Bool().Draw(t, "staleRoutes") {
			node.routes = newFakeNode("c").routes
		}
		node.records = rapid.MapOf(keyGenerator, rapid.SliceOf(rapid.Byte())).Draw(t, "records")
		server.Start(node)

		request := &pb.BatchGetRequest{}
		expected := &pb.BatchGetResponse{}
		for _, key := range rapid.SliceOfN(keyGenerator, 1, 50).Draw(t, "keys") {
			request.Keys = append(request.Keys, []byte(key))
			expected.Records = append(expected.Records, node.getRecord(key))
		}
		actual, err := kv.BatchGet(t.Context(), request)
		require.NoError(t, err)
		require.True(t, expected.EqualVT(actual))

		single, err := kv.Get(t.Context(), &pb.GetRequest{Key: request.Keys[0]})
		require.NoError(t, err)
		require.Equal(t, expected.Records[0].Version != 0, single.Record != nil)

		span := keys.Range{Start: []byte("b"), End: []byte(rapid.SampledFrom([]string{"", "e"}).Draw(t, "end"))}
		scan := &pb.ScanRequest{Start: span.Start, End: span.End, Limit: rapid.Uint32Range(1, 20).Draw(t, "limit")}
		var scanned []string
		for len(scan.Start) > 0 {
			page, err := kv.Scan(t.Context(), scan)
			require.NoError(t, err)
			require.True(t, len(page.Records) == int(scan.Limit) ||
				len(page.Records) < int(scan.Limit) && len(page.NextStart) == 0)
			for _, record := range page.Records {
				scanned = append(scanned, string(record.Key))
			}
			scan.Start = page.NextStart
		}
		inRange := slices.DeleteFunc(slices.Sorted(maps.Keys(node.records)), func(key string) bool {
			return !span.Contains([]byte(key))
		})
		require.True(t, slices.Equal(inRange, scanned), "scanned %q, expected %q", scanned, inRange)
	})
}

func TestReadResponsesAreBounded(t *testing.T) {
	node, request := newFakeNode(), &pb.BatchGetRequest{}
	for index := range 20 {
		key := fmt.Sprint("key", index)
		node.records[key] = make([]byte, pb.MaxValueBytes)
		request.Keys = append(request.Keys, []byte(key))
	}
	kv := startKV(t, node)
	_, err := kv.BatchGet(t.Context(), request)
	require.Equal(t, codes.OutOfRange, status.Code(err))
	page, err := kv.Scan(t.Context(), &pb.ScanRequest{})
	require.NoError(t, err)
	require.Less(t, page.SizeVT(), 4<<20)
	require.NotEmpty(t, page.NextStart)
}

func TestGetRoutes(t *testing.T) {
	response, err := startKV(t, newFakeNode("b", "c", "d")).GetRoutes(t.Context(),
		&pb.GetRoutesRequest{Start: []byte("bb"), Limit: 2})
	require.NoError(t, err)
	require.Len(t, response.Routes, 2)
	require.Equal(t, "b", string(response.Routes[0].Shard.Start))
	require.NotEmpty(t, response.Routes[0].Addresses)
}

func addUnknownField[M proto.Message](message M) M {
	message.ProtoReflect().SetUnknown([]byte{15 << 3, 1})
	return message
}

func TestUnknownFieldIsInvalidArgument(t *testing.T) {
	kv, ctx, key := startKV(t, newFakeNode()), t.Context(), []byte("key")
	getError := func(_ any, err error) error { return err }
	mutations := []*pb.Mutation{{Kind: pb.Mutation_KIND_DELETE, Key: key}}
	for method, err := range map[string]error{
		"Get":       getError(kv.Get(ctx, addUnknownField(&pb.GetRequest{Key: key}))),
		"BatchGet":  getError(kv.BatchGet(ctx, addUnknownField(&pb.BatchGetRequest{Keys: [][]byte{key}}))),
		"Scan":      getError(kv.Scan(ctx, addUnknownField(&pb.ScanRequest{}))),
		"Put":       getError(kv.Put(ctx, addUnknownField(&pb.PutRequest{Key: key}))),
		"Delete":    getError(kv.Delete(ctx, addUnknownField(&pb.DeleteRequest{Key: key}))),
		"Increment": getError(kv.Increment(ctx, addUnknownField(&pb.IncrementRequest{Key: key}))),
		"Txn":       getError(kv.Txn(ctx, addUnknownField(&pb.TxnRequest{Mutations: mutations}))),
	} {
		require.Equal(t, codes.InvalidArgument, status.Code(err), method)
		require.ErrorContains(t, err, method+"Request has field 15")
	}
}
