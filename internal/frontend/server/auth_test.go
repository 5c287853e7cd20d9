package server

import (
	"crypto/tls"
	"log/slog"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/formationpb"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/protocol/security"
	"github.com/finchline/splitkv/internal/protocol/security/securitytest"
)

func TestAccessTableCoversEveryMethod(t *testing.T) {
	for service, leastRole := range map[*grpc.ServiceDesc]security.Role{
		&pb.KV_ServiceDesc:                 security.RoleReadOnly,
		&pb.Watch_ServiceDesc:              security.RoleReadOnly,
		&pb.Admin_ServiceDesc:              security.RoleAdmin,
		&formationpb.Formation_ServiceDesc: security.RoleNode,
	} {
		var names []string
		for _, method := range service.Methods {
			names = append(names, method.MethodName)
		}
		for _, stream := range service.Streams {
			names = append(names, stream.StreamName)
		}
		for _, name := range names {
			require.GreaterOrEqual(t, accessTable["/"+service.ServiceName+"/"+name].role, leastRole, name)
		}
	}
}

func TestUnlistedMethodIsDenied(t *testing.T) {
	connection, _ := net.Pipe()
	caller := &authenticatedConn{Conn: connection, identity: security.Identity{Role: security.RoleNode}}
	err := startServer(t, nil, nil).authorizeCall(peer.NewContext(t.Context(), &peer.Peer{AuthInfo: caller}), "/splitkv.v1.Admin/Unlisted")
	require.Equal(t, codes.PermissionDenied, status.Code(err))
}

func TestRolesLimitCalls(t *testing.T) {
	authority := securitytest.NewAuthority(t)
	for role := security.RoleReadOnly; role <= security.RoleNode; role++ {
		t.Run(role.String(), func(t *testing.T) {
			config := authority.Node.ClientTLS()
			if role != security.RoleNode {
				config = authority.NewClientTLS(t, role)
			}
			node := newFakeNode()
			server := startServer(t, node, authority.Node)
			channel, ctx := dialGRPC(t, server.address, config), t.Context()
			requireAccess := func(required security.Role, err error) {
				t.Helper()
				require.Equal(t, role < required, status.Code(err) == codes.PermissionDenied, "error: %v", err)
				require.Contains(t, []codes.Code{codes.OK, codes.PermissionDenied, codes.Unimplemented}, status.Code(err))
			}

			_, err := pb.NewKVClient(channel).Get(ctx, &pb.GetRequest{Key: []byte("key")})
			requireAccess(security.RoleReadOnly, err)
			_, err = pb.NewKVClient(channel).Put(ctx, &pb.PutRequest{Key: []byte("key")})
			requireAccess(security.RoleReadWrite, err)
			_, err = pb.NewAdminClient(channel).SplitShard(ctx, &pb.SplitShardRequest{})
			requireAccess(security.RoleAdmin, err)
			records, err := pb.NewAdminClient(channel).ReadShard(ctx, &pb.ReadShardRequest{})
			require.NoError(t, err)
			_, err = records.Recv()
			requireAccess(security.RoleAdmin, err)
			changes, err := pb.NewWatchClient(channel).Watch(ctx, &pb.WatchRequest{})
			require.NoError(t, err)
			_, err = changes.Recv()
			requireAccess(security.RoleReadOnly, err)
			conn, err := rpc.DialFrames(ctx, server.address, config, rpc.ProtocolPeer, &peerpb.Hello{})
			requireAccess(security.RoleNode, err)
			if err == nil {
				conn.Close()
			}

			for _, open := range streamKinds {
				stream := open(t, server.address, config)
				load := &pb.Request{Id: 3, Load: &pb.LoadRequest{Records: []*pb.Record{{Key: []byte("key")}}}}
				sendRequests(t, stream, newPut(1, nil), newGet(2, "key"), load)
				for id, response := range receiveResponses(t, stream, 3) {
					denied := response.Failure.GetReason() == pb.Failure_REASON_PERMISSION_DENIED
					require.Equal(t, id != 2 && role == security.RoleReadOnly, denied)
				}
			}
			for _, request := range node.listExecuted() {
				require.False(t, request.IsWrite() && role == security.RoleReadOnly)
			}
		})
	}
}

func TestRefusesUntrustedCallers(t *testing.T) {
	authority := securitytest.NewAuthority(t)
	node := newFakeNode()
	server := startServer(t, node, authority.Node)
	trusted := authority.NewClientTLS(t, security.RoleAdmin)
	foreign := securitytest.NewAuthority(t).NewClientTLS(t, security.RoleAdmin)
	foreign.RootCAs = trusted.RootCAs
	for name, config := range map[string]*tls.Config{"plaintext": nil, "no certificate": {RootCAs: trusted.RootCAs},
		"other authority": foreign} {
		_, err := rpc.DialKV(t.Context(), server.address, config, "")
		require.Error(t, err, name)
		_, err = pb.NewKVClient(dialGRPC(t, server.address, config)).Get(t.Context(), &pb.GetRequest{Key: []byte("key")})
		require.Equal(t, codes.Unavailable, status.Code(err), name)
	}
	require.Empty(t, node.listExecuted())
	waitUntil(t, func() bool { return server.Stats().RefusedConnectionCount >= 6 })
}

func TestAdminActionsAreLoggedWithCaller(t *testing.T) {
	authority := securitytest.NewAuthority(t)
	var log logBuffer
	server := startServer(t, nil, authority.Node, func(s *Server) {
		s.options.AuditLogger = slog.New(slog.NewTextHandler(&log, nil))
	})
	admin := pb.NewAdminClient(dialGRPC(t, server.address, authority.NewClientTLS(t, security.RoleAdmin)))
	_, _ = admin.GetCluster(t.Context(), &pb.GetClusterRequest{})
	require.Empty(t, log.String())
	_, _ = admin.SplitShard(t.Context(), &pb.SplitShardRequest{ShardId: 42, Key: []byte("a\nlevel=ERROR")})
	require.Regexp(t, `^time=\S+ level=INFO msg="admin action" method=/splitkv.v1.Admin/SplitShard caller=test-admin role=admin .*shard_id: *42.*\n`+
		`time=\S+ level=WARN msg="admin action failed" .*\n$`, log.String())
}

func TestOversizedHandshakeIsRefused(t *testing.T) {
	authority := securitytest.NewAuthority(t)
	server, config := startServer(t, newFakeNode(), authority.Node), authority.NewClientTLS(t, security.RoleAdmin)
	config.Certificates[0].Certificate = slices.Repeat(config.Certificates[0].Certificate, 200)
	_, err := rpc.DialKV(t.Context(), server.address, config, "")
	require.Error(t, err)
	waitUntil(t, func() bool { return strings.Contains(server.log.String(), "TLS handshake exceeds") })
}
