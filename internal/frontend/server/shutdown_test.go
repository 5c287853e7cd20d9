package server

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"
)

func TestShutdownDoesNotWaitForHungHandler(t *testing.T) {
	entered, unblocked := make(chan struct{}), make(chan struct{})
	defer close(unblocked)
	server := startServer(t, newFakeNode(), nil, func(s *Server) {
		s.grpc.RegisterService(&grpc.ServiceDesc{ServiceName: "test.Mount", Methods: []grpc.MethodDesc{{
			MethodName: "Hang",
			Handler: func(any, context.Context, func(any) error, grpc.UnaryServerInterceptor) (any, error) {
				close(entered)
				<-unblocked
				return &emptypb.Empty{}, nil
			},
		}}}, nil)
	})
	conn, result := dialGRPC(t, server.address, nil), make(chan error, 1)
	go func() { result <- conn.Invoke(t.Context(), "/test.Mount/Hang", &emptypb.Empty{}, &emptypb.Empty{}) }()
	select {
	case <-entered:
	case err := <-result:
		require.FailNow(t, "the call did not reach its handler", "%v", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	stopped := make(chan struct{})
	go func() {
		server.Shutdown(ctx)
		close(stopped)
	}()
	select {
	case <-stopped:
	case <-time.After(10 * time.Second):
		require.FailNow(t, "Shutdown waits for the handler")
	}
}
