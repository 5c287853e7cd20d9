package adminclient

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestCancellationWhileConnectingIsNotUnavailability(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := New(Options{Endpoints: []string{listener.Addr().String()}, DialTimeout: time.Minute})
	require.NoError(t, err)
	defer client.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = client.selectEndpoint(ctx)
	require.Equal(t, codes.Canceled, status.Code(err))
}
