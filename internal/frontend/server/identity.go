package server

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// checkIdentity refuses a caller that expects another node. The node that it
// expects is unavailable here, so that code makes it try its next address.
func (s *Server) checkIdentity(expected rpc.Identity) error {
	if err := s.options.GetIdentity().CheckExpected(expected); err != nil {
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
	return s.checkIdentity(expected)
}
