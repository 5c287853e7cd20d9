package server

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

const (
	// streamBytes covers the goroutines and the state of a stream, and what its client may send unasked.
	streamBytes = 24<<10 + rpc.RequestWindowBytes
	// maxUnaryKVBytes leaves room for the encoding of the largest valid request.
	maxUnaryKVBytes = pb.MaxRequestBytes + 1<<20
)

var errTooManyStreams = status.Error(codes.ResourceExhausted,
	"the node has no memory for another stream on this connection; close unused streams, or share one")

// RegisterService adds a gRPC service before Serve. Its methods need entries in
// the access table.
func (s *Server) RegisterService(description *grpc.ServiceDesc, implementation any) {
	maxBytes := rpc.MaxMessageBytes
	if description.ServiceName == pb.KV_ServiceDesc.ServiceName {
		maxBytes = maxUnaryKVBytes
	}
	guarded := *description
	guarded.Methods = slices.Clone(description.Methods)
	for index, method := range guarded.Methods {
		guarded.Methods[index].Handler = s.admitUnary("/"+description.ServiceName+"/"+method.MethodName, maxBytes, method.Handler)
	}
	s.grpc.RegisterService(&guarded, implementation)
}

// admitUnary authorizes and charges a call before its message is read. An interceptor would run after the decoding.
func (s *Server) admitUnary(method string, maxBytes int, handle grpc.MethodHandler) grpc.MethodHandler {
	run := func(ctx context.Context, service any, caller *connection) (any, error) {
		receiver := &messageReceiver{ctx: ctx, caller: caller, maxBytes: maxBytes}
		defer receiver.close()
		return handle(service, ctx, receiver.receiveSingle, s.auditUnary)
	}
	return func(service any, ctx context.Context, _ func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		disableResponseCompression(ctx)
		if err := s.authorizeCall(ctx, method); err != nil {
			return nil, err
		}
		caller := getCaller(ctx)
		response, err := run(ctx, service, caller.connection)
		if errors.Is(err, errNoRoom) && accessTable[method] == writeAccess {
			// A gRPC error would leave the outcome of a write unknown.
			return &pb.WriteResponse{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: admission.FullFailure}, nil
		}
		if message, ok := response.(rpc.Message); ok && err == nil {
			return caller.chargeUntilSent(ctx, message), nil
		}
		return response, err
	}
}

// admitStream is admitUnary for the methods that stream in either direction.
func (s *Server) admitStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	ctx := stream.Context()
	disableResponseCompression(ctx)
	if err := s.authorizeCall(ctx, info.FullMethod); err != nil {
		return err
	}
	caller := getCaller(ctx).connection
	// The connection's own share covers one stream, so the idle streams of others cannot lock a client out.
	if caller.hasUnchargedStream.CompareAndSwap(false, true) {
		defer caller.hasUnchargedStream.Store(false)
	} else if byteCount := streamBytes + measureHeaders(ctx); caller.streams.TryAdd(byteCount) {
		defer caller.streams.Add(-byteCount)
	} else if !accessTable[info.FullMethod].audited { // Nor can they fail a backup.
		return errTooManyStreams
	}
	receiver := &messageReceiver{ctx: ctx, caller: caller, maxBytes: rpc.RequestWindowBytes}
	defer receiver.close()
	switch info.FullMethod {
	case pb.KV_Stream_FullMethodName:
		receiver.maxBytes = rpc.MaxMessageBytes
	case pb.Watch_Watch_FullMethodName, pb.Watch_WatchMany_FullMethodName:
		receiver.maxBytes = maxUnaryKVBytes
	}
	charged := chargedStream{stream, receiver.receiveSingle}
	if info.IsClientStream {
		charged.receive = receiver.receiveNext
	} else if info.FullMethod == pb.Watch_Watch_FullMethodName {
		charged.receive = receiver.receiveWatchRequest
	}
	return s.auditCall(ctx, info.FullMethod, nil, func() error { return handle(service, charged) })
}

// chargedStream receives through a messageReceiver.
type chargedStream struct {
	grpc.ServerStream
	receive func(message any) error
}

func (s chargedStream) RecvMsg(message any) error { return s.receive(message) }
