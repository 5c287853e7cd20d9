package server

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/protocol/security"
	"github.com/finchline/splitkv/internal/protocol/security/securitytest"
	"github.com/finchline/splitkv/internal/shard/kv"
)

var (
	allowedPrefixes = []string{"order/", "seat/e1#public"}
	// Each case below uses one key of these lists beside allowedKey. A range ends with the prefix of its key.
	allowedKeys   = []string{"order/", "order/\xff", "seat/e1#public"}
	forbiddenKeys = []string{"account/1", "order", "order0", "seat/e1#", "seat/e1#private", "\xff"}
	allowedKey    = []byte("order/1")
)

func newPutMutation(key []byte) *pb.Mutation {
	return &pb.Mutation{Kind: pb.Mutation_KIND_PUT, Key: key}
}

func newDeleteRange(key []byte) *pb.DeleteRangeRequest {
	return &pb.DeleteRangeRequest{Start: key, End: keys.PrefixEnd(key), AllowUnbounded: true, IdempotencyKey: []byte("id")}
}

// listKeyedRequests has a request for each field through which an operation can name key.
func listKeyedRequests(key []byte) map[string]*pb.Request {
	condition := &pb.Condition{Kind: pb.Condition_KIND_ABSENT, Key: key}
	ownKeyOnly, records := []*pb.Mutation{newPutMutation(allowedKey)}, []*pb.Record{{Key: allowedKey}, {Key: key}}
	return map[string]*pb.Request{
		"flat mutation":    {Txn: &pb.TxnRequest{Mutations: []*pb.Mutation{newPutMutation(key)}}},
		"second mutation":  {Txn: &pb.TxnRequest{Mutations: append(ownKeyOnly, newPutMutation(key))}},
		"get mutation":     {Txn: &pb.TxnRequest{Mutations: append(ownKeyOnly, &pb.Mutation{Kind: pb.Mutation_KIND_GET, Key: key})}},
		"condition":        {Txn: &pb.TxnRequest{Conditions: []*pb.Condition{condition}, Mutations: ownKeyOnly}},
		"flat condition":   {Txn: &pb.TxnRequest{Conditions: []*pb.Condition{condition}, Mutations: []*pb.Mutation{newPutMutation([]byte("seat/e1#public"))}}},
		"get":              {Get: &pb.BatchGetRequest{Keys: [][]byte{allowedKey, key}}},
		"scan":             {Scan: &pb.ScanRequest{Start: key, End: keys.PrefixEnd(key)}},
		"load":             {Load: &pb.LoadRequest{Records: records}},
		"conditional load": {Load: &pb.LoadRequest{ConditionalRecords: records, ExpectedVersions: []uint64{0, 0}}},
		"mark":             {Load: &pb.LoadRequest{Mark: &pb.LoadMarkRequest{Start: key}}},
		"marked load":      {Load: &pb.LoadRequest{Mark: &pb.LoadMarkRequest{Start: allowedKey}, Records: records}},
		"mark division":    {Load: &pb.LoadRequest{Mark: &pb.LoadMarkRequest{Start: allowedKey, ChildStarts: [][]byte{key}}}},
		"delete range":     {DeleteRange: newDeleteRange(key)},
	}
}

// listUnkeyedRequests has the requests whose result does not depend on one key.
func listUnkeyedRequests() (allowed, denied map[string]*pb.Request) {
	start, end := []byte("seat/e1#public5"), []byte("seat/e1#public9")
	newContinuedScan := func(firstKey string) *pb.Request {
		return &pb.Request{Scan: &pb.ScanRequest{Start: start, End: end, Cursor: keys.Cursor{Start: []byte(firstKey), SnapshotID: 1}.Encode(start)}}
	}
	return map[string]*pb.Request{
			"routes": {GetRoutes: &pb.GetRoutesRequest{}},
			"cursor": newContinuedScan("seat/e1#public"),
		}, map[string]*pb.Request{
			"no operation":           {},
			"cursor of another scan": newContinuedScan("seat/e1#"),
			"unbounded scan":         {Scan: &pb.ScanRequest{Start: allowedKey}},
			"scan over a gap":        {Scan: &pb.ScanRequest{Start: allowedKey, End: end}},
			"delete over a gap":      {DeleteRange: &pb.DeleteRangeRequest{Start: allowedKey, End: end}},
			"unbounded delete":       {DeleteRange: &pb.DeleteRangeRequest{Start: allowedKey, AllowUnbounded: true}},
			"phase":                  {Txn: &pb.TxnRequest{Mutations: []*pb.Mutation{newPutMutation(allowedKey)}, Phase: &pb.TxnPhase{}}},
			"resolution":             {Resolution: &pb.TxnResolution{Participant: &pb.TxnParticipant{Key: allowedKey}}},
			"session":                {Load: &pb.LoadRequest{ConditionalRecords: []*pb.Record{{Key: allowedKey}}, Session: &pb.LoadSession{}}},
			"idempotency results":    {Load: &pb.LoadRequest{IdempotencyResults: []*pb.IdempotencyResult{{Partition: allowedKey}}}},
			"restore step":           {RestoreStep: &pb.RestoreStep{Fence: &pb.RestoreFence{Start: start, End: end}}},
		}
}

func TestEveryRequestKindHasPrefixCase(t *testing.T) {
	allowed, denied := listUnkeyedRequests()
	isTested := map[string]bool{"order": true} // It is no operation, and nodes refuse it from every client.
	for _, requests := range []map[string]*pb.Request{listKeyedRequests(allowedKey), allowed, denied} {
		for _, request := range requests {
			isTested[request.Kind().Name] = true
		}
	}
	fields := (&pb.Request{}).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		require.True(t, field.Message() == nil || isTested[string(field.Name())], "%s needs a checkKeyAccess and a case here", field.Name())
	}
}

func TestPrefixesLimitStreams(t *testing.T) {
	authority, node := securitytest.NewAuthority(t), newFakeNode()
	server, config := startServer(t, node, authority.Node), authority.NewClientTLS(t, security.RoleReadWrite, allowedPrefixes...)
	for kind, open := range streamKinds {
		stream := open(t, server.address, config)
		requireAccess := func(isAllowed bool, key string, requests map[string]*pb.Request) {
			for name, request := range requests {
				executedCount := len(node.listExecuted())
				// The second request of the batch must be served in either case.
				sendRequests(t, stream, request, newGet(1, string(allowedKey)))
				responses := receiveResponses(t, stream, 2)
				require.Equal(t, pb.Outcome_OUTCOME_APPLIED, responses[1].Outcome)
				require.Equal(t, isAllowed, responses[0].Failure.GetReason() != pb.Failure_REASON_PERMISSION_DENIED, "%s, %s, key %q", kind, name, key)
				require.Equal(t, isAllowed, len(node.listExecuted()) == executedCount+2, "%s, %s, key %q", kind, name, key)
			}
		}
		for _, key := range allowedKeys {
			requireAccess(true, key, listKeyedRequests([]byte(key)))
		}
		for _, key := range forbiddenKeys {
			requireAccess(false, key, listKeyedRequests([]byte(key)))
		}
		allowed, denied := listUnkeyedRequests()
		requireAccess(true, "", allowed)
		requireAccess(false, "", denied)
	}
}

func TestPrefixesLimitEveryMethod(t *testing.T) {
	authority := securitytest.NewAuthority(t)
	server := startServer(t, newFakeNode(), authority.Node)
	channel, ctx := dialGRPC(t, server.address, authority.NewClientTLS(t, security.RoleReadWrite, allowedPrefixes...)), t.Context()
	kvClient, watchClient := pb.NewKVClient(channel), pb.NewWatchClient(channel)
	getCode := func(_ any, err error) codes.Code { return status.Code(err) }
	calls := map[string]func(key []byte) codes.Code{
		pb.KV_Get_FullMethodName: func(key []byte) codes.Code { return getCode(kvClient.Get(ctx, &pb.GetRequest{Key: key})) },
		pb.KV_BatchGet_FullMethodName: func(key []byte) codes.Code {
			return getCode(kvClient.BatchGet(ctx, listKeyedRequests(key)["get"].Get))
		},
		pb.KV_Scan_FullMethodName:   func(key []byte) codes.Code { return getCode(kvClient.Scan(ctx, listKeyedRequests(key)["scan"].Scan)) },
		pb.KV_Put_FullMethodName:    func(key []byte) codes.Code { return getCode(kvClient.Put(ctx, &pb.PutRequest{Key: key})) },
		pb.KV_Delete_FullMethodName: func(key []byte) codes.Code { return getCode(kvClient.Delete(ctx, &pb.DeleteRequest{Key: key})) },
		pb.KV_Increment_FullMethodName: func(key []byte) codes.Code {
			return getCode(kvClient.Increment(ctx, &pb.IncrementRequest{Key: key, Delta: 1}))
		},
		pb.KV_Txn_FullMethodName: func(key []byte) codes.Code {
			return getCode(kvClient.Txn(ctx, listKeyedRequests(key)["condition"].Txn))
		},
		pb.KV_DeleteRange_FullMethodName: func(key []byte) codes.Code { return getCode(kvClient.DeleteRange(ctx, newDeleteRange(key))) },
		pb.Watch_Watch_FullMethodName: func(key []byte) codes.Code {
			stream, err := watchClient.Watch(ctx, &pb.WatchRequest{Start: key, End: keys.PrefixEnd(key)})
			require.NoError(t, err)
			return getCode(stream.Recv())
		},
		pb.Watch_WatchMany_FullMethodName: func(key []byte) codes.Code {
			stream, err := watchClient.WatchMany(ctx, grpc.WaitForReady(true))
			require.NoError(t, err)
			require.NoError(t, stream.Send(&pb.WatchCommand{Open: &pb.WatchRequest{Start: key, End: keys.PrefixEnd(key)}}))
			batch, err := stream.Recv()
			require.NoError(t, err)
			return codes.Code(batch.Updates[0].ErrorCode)
		},
	}
	for method, call := range calls {
		for _, key := range allowedKeys {
			require.NotEqual(t, codes.PermissionDenied, call([]byte(key)), "%s, key %q", method, key)
		}
		for _, key := range forbiddenKeys {
			require.Equal(t, codes.PermissionDenied, call([]byte(key)), "%s, key %q", method, key)
		}
	}
	isExempt := map[string]bool{
		pb.KV_Stream_FullMethodName: true, pb.KV_GetRoutes_FullMethodName: true,
		"/grpc.reflection.v1.ServerReflection/ServerReflectionInfo": true, "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo": true,
	}
	for method, rule := range accessTable {
		require.True(t, rule.role > security.RoleReadWrite || calls[method] != nil || isExempt[method], "%s needs authorizeKeys and a case here", method)
	}
}

func TestResultOfAnotherCallerIsHidden(t *testing.T) {
	authority, node := securitytest.NewAuthority(t), newFakeNode()
	server, config := startServer(t, node, authority.Node), authority.NewClientTLS(t, security.RoleReadWrite, allowedPrefixes...)
	secret := &pb.Record{Key: []byte(forbiddenKeys[0]), Version: 1}
	for _, stored := range []*pb.Response{{Current: secret}, {Records: []*pb.Record{secret}}, {Mark: &pb.LoadMark{LastKey: secret.Key}}} {
		node.mutex.Lock()
		node.writeResponse = stored
		node.mutex.Unlock()
		for kind, open := range streamKinds {
			stream := open(t, server.address, config)
			sendRequests(t, stream, listKeyedRequests(allowedKey)["flat mutation"])
			require.True(t, newForeignResultResponse(0).EqualVT(receiveResponses(t, stream, 1)[0]), kind)
		}
		response, err := pb.NewKVClient(dialGRPC(t, server.address, config)).Put(t.Context(), &pb.PutRequest{Key: allowedKey})
		require.NoError(t, err)
		require.True(t, response.EqualVT(&pb.WriteResponse{Outcome: pb.Outcome_OUTCOME_UNKNOWN, Failure: foreignResult}))
	}
	allowed := security.Identity{Prefixes: allowedPrefixes}.ListAllowedKeys()
	require.Same(t, foreignResult, newPlainResponse(1, kv.PlainResponse{Conflict: secret}).hideForeignResult(allowed).response.GetFailure())
}

func TestProbeCarriesPrefixesOfItsCertificate(t *testing.T) {
	for version, expectedCount := range map[ids.ClusterVersion]int{ids.ClusterVersion3: 0, ids.ClusterVersion4: len(allowedPrefixes)} {
		authority, node := securitytest.NewAuthority(t), newFakeNode()
		server := startServer(t, node, authority.Node, func(s *Server) {
			s.options.GetIdentity = func() rpc.Identity {
				return rpc.Identity{ClusterID: testIdentity.ClusterID, NodeID: 1, ClusterVersion: version}
			}
		})
		for kind, open := range streamKinds {
			stream := open(t, server.address, authority.NewClientTLS(t, security.RoleReadWrite, allowedPrefixes...))
			sendRequests(t, stream, &pb.Request{Load: &pb.LoadRequest{
				ConditionalRecords: []*pb.Record{{Key: allowedKey}}, ExpectedVersions: []uint64{pb.ProbeVersion}, FencedPrefixes: [][]byte{{}},
			}})
			receiveResponses(t, stream, 1)
			executed := node.listExecuted()
			require.Len(t, executed[len(executed)-1].Load.FencedPrefixes, expectedCount, kind)
		}
	}
}
