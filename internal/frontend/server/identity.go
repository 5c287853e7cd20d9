package server

import (
	"cmp"
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/protocol/security"
)

// checkIdentity refuses a caller that expects another node, or whose certificate names another cluster.
// The node that it expects is unavailable here, so that code makes it try its next address.
func (s *Server) checkIdentity(caller security.Identity, expected rpc.Identity) error {
	self := s.options.GetIdentity()
	if err := cmp.Or(self.CheckExpected(expected), caller.CheckCluster(self.ClusterID)); err != nil {
		s.refusals.warn("refused a caller that expects another node", "error", err)
		return status.Error(codes.Unavailable, err.Error())
	}
	return nil
}

// exchangeIdentity tells the caller of a gRPC call which node it reached, and
// checks what it expects. A channel reconnects unnoticed, so every call needs that.
func (s *Server) exchangeIdentity(ctx context.Context) error {
	if err := grpc.SetHeader(ctx, s.options.GetIdentity().EncodeMetadata()); err != nil {
		return err
	}
	expected, err := rpc.GetExpectedIdentity(ctx)
	if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	return s.checkIdentity(getCaller(ctx).identity, expected)
}
