package server

import (
	"context"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1alpha"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/cluster/shardrecovery/recoverypb"
	"github.com/finchline/splitkv/internal/protocol/formationpb"
	"github.com/finchline/splitkv/internal/protocol/security"
)

// access is the rule for one gRPC method.
type access struct {
	role security.Role
	// audited calls are logged with their caller.
	audited bool
}

var (
	readAccess    = access{role: security.RoleReadOnly}
	writeAccess   = access{role: security.RoleReadWrite}
	inspectAccess = access{role: security.RoleAdmin}
	operateAccess = access{role: security.RoleAdmin, audited: true}
)

// accessTable lists every method that can be called.
var accessTable = map[string]access{
	grpc_reflection_v1.ServerReflection_ServerReflectionInfo_FullMethodName:      readAccess,
	grpc_reflection_v1alpha.ServerReflection_ServerReflectionInfo_FullMethodName: readAccess,

	pb.KV_Get_FullMethodName:       readAccess,
	pb.KV_BatchGet_FullMethodName:  readAccess,
	pb.KV_Scan_FullMethodName:      readAccess,
	pb.KV_GetRoutes_FullMethodName: readAccess,
	// A stream checks each write that it carries.
	pb.KV_Stream_FullMethodName:      readAccess,
	pb.KV_Put_FullMethodName:         writeAccess,
	pb.KV_Delete_FullMethodName:      writeAccess,
	pb.KV_Increment_FullMethodName:   writeAccess,
	pb.KV_Txn_FullMethodName:         writeAccess,
	pb.KV_DeleteRange_FullMethodName: writeAccess,

	pb.Watch_Watch_FullMethodName:     readAccess,
	pb.Watch_WatchMany_FullMethodName: readAccess,

	pb.Admin_GetCluster_FullMethodName:        inspectAccess,
	pb.Admin_GetNode_FullMethodName:           inspectAccess,
	pb.Admin_ListShards_FullMethodName:        inspectAccess,
	pb.Admin_GetSplit_FullMethodName:          inspectAccess,
	pb.Admin_ListEvents_FullMethodName:        inspectAccess,
	pb.Admin_ListSlowRequests_FullMethodName:  inspectAccess,
	pb.Admin_GetLatencyHistory_FullMethodName: inspectAccess,
	pb.Admin_ListSplits_FullMethodName:        inspectAccess,
	pb.Admin_InitCluster_FullMethodName:       operateAccess,
	pb.Admin_SetNodeState_FullMethodName:      operateAccess,
	pb.Admin_SetReplicas_FullMethodName:       operateAccess,
	pb.Admin_SetAutomation_FullMethodName:     operateAccess,
	pb.Admin_SetArchive_FullMethodName:        operateAccess,
	pb.Admin_SplitShard_FullMethodName:        operateAccess,
	pb.Admin_MergeShards_FullMethodName:       operateAccess,
	pb.Admin_KeepBoundaries_FullMethodName:    operateAccess,
	pb.Admin_AbortSplit_FullMethodName:        operateAccess,
	pb.Admin_SetCopyRate_FullMethodName:       operateAccess,
	pb.Admin_MoveShard_FullMethodName:         operateAccess,
	pb.Admin_TransferLeader_FullMethodName:    operateAccess,
	pb.Admin_VerifyShard_FullMethodName:       operateAccess,
	pb.Admin_Scatter_FullMethodName:           operateAccess,
	pb.Admin_RecoverShards_FullMethodName:     operateAccess,
	pb.Admin_ConfirmDisk_FullMethodName:       operateAccess,
	pb.Admin_CaptureCluster_FullMethodName:    operateAccess,
	pb.Admin_RetainCapture_FullMethodName:     operateAccess,
	pb.Admin_WritePiece_FullMethodName:        operateAccess,
	pb.Admin_ProbeTarget_FullMethodName:       operateAccess,
	pb.Admin_VerifyPiece_FullMethodName:       operateAccess,
	pb.Admin_LoadSection_FullMethodName:       operateAccess,
	pb.Admin_ReadShard_FullMethodName:         operateAccess,

	recoverypb.Recovery_RunStep_FullMethodName: {role: security.RoleNode},

	// Nodes poll Describe and Join while they wait for a cluster.
	formationpb.Formation_Describe_FullMethodName:  {role: security.RoleNode},
	formationpb.Formation_DialBack_FullMethodName:  {role: security.RoleNode},
	formationpb.Formation_Join_FullMethodName:      {role: security.RoleNode},
	formationpb.Formation_Found_FullMethodName:     {role: security.RoleNode, audited: true},
	formationpb.Formation_Broadcast_FullMethodName: {role: security.RoleNode, audited: true},
	formationpb.Formation_Complete_FullMethodName:  {role: security.RoleNode, audited: true},
}

func authorize(identity security.Identity, action string, required security.Role) error {
	if err := identity.Authorize(action, required); err != nil {
		return status.Error(codes.PermissionDenied, err.Error())
	}
	return nil
}

// getCaller returns the connection that carries the call of ctx.
func getCaller(ctx context.Context) *authenticatedConn {
	caller, _ := peer.FromContext(ctx)
	return caller.AuthInfo.(*authenticatedConn)
}

func (s *Server) auditUnary(
	ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler,
) (response any, err error) {
	err = s.auditCall(ctx, info.FullMethod, request, func() error {
		response, err = handle(ctx, request)
		return err
	})
	return response, err
}

// authorizeCall checks that the caller means this node and may use method.
func (s *Server) authorizeCall(ctx context.Context, method string) error {
	caller := getCaller(ctx)
	rule, listed := accessTable[method]
	err := authorize(caller.identity, method, rule.role)
	if !listed {
		err = status.Errorf(codes.PermissionDenied, "%s has no access rule", method)
	}
	if err != nil {
		s.counters.deniedCalls.Add(1)
		s.refusals.warn("denied a call", describeCall(caller, method)...)
		return err
	}
	return s.exchangeIdentity(ctx)
}

// auditCall runs call, and logs it if method is audited. request is nil for a stream.
func (s *Server) auditCall(ctx context.Context, method string, request any, call func() error) error {
	if !accessTable[method].audited {
		return call()
	}
	caller := getCaller(ctx)
	// The first record precedes the action, so a crash cannot hide it.
	logger := s.options.AuditLogger.With(describeCall(caller, method)...)
	if request != nil {
		logger = logger.With("request", fmt.Sprintf("%.1000s", fmt.Sprint(request)))
	}
	logger.Info("admin action")
	err := call()
	if err != nil {
		logger.Warn("admin action failed", "error", err)
	}
	if s.options.RecordCall != nil {
		s.options.RecordCall(caller.identity.Name, request, err)
	}
	return err
}

func describeCall(caller *authenticatedConn, method string) []any {
	return []any{
		"method", method, "caller", caller.identity.Name, "role", caller.identity.Role.String(), "remote",
		caller.RemoteAddr().String(),
	}
}
