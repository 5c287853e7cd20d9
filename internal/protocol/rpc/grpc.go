// Package rpc holds what both ends of a connection to a node must agree on.
//
// A node's one port speaks two protocols, told apart by their first bytes.
// gRPC serves every language and the Admin service. Frames (see Conn) carry the
// two kinds of traffic whose cost decides the node's capacity: the Go client's
// request batches, and messages between nodes. With thousands of connections a
// batch holds one request, and HTTP/2 doubles its cost; journal/transport.md has
// the measurements.
package rpc

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"
)

// MaxMessageBytes bounds one gRPC message or one frame.
const MaxMessageBytes = 32 << 20

// ErrCallNotExecuted is the status of a unary KV call that a node has refused without reading its message.
var ErrCallNotExecuted = status.Error(codes.ResourceExhausted, "node is overloaded; the call was not executed")

// RequestWindowBytes is what a client may send on a call before the node asks for a message. It is the least that gRPC allows.
const RequestWindowBytes = 64 << 10

const (
	maxHeaderBytes = 64 << 10
	// Fixed windows avoid the pings with which gRPC estimates bandwidth.
	streamWindowBytes     = 4 << 20
	connectionWindowBytes = 16 << 20
	keepaliveInterval     = 10 * time.Second
	keepaliveTimeout      = 10 * time.Second
	// A caller that pings more often than minCallerKeepaliveInterval may be disconnected.
	minCallerKeepaliveInterval = time.Second
	// streamWorkerCount goroutines keep their grown stacks between unary calls.
	streamWorkerCount = 256
	// maxConcurrentCalls makes a caller queue further calls on its own side.
	maxConcurrentCalls = 4096
)

// Dial returns a gRPC channel to the node at endpoint. The channel connects on
// first use. A nil tlsConfig selects plaintext.
func Dial(endpoint string, tlsConfig *tls.Config) (*grpc.ClientConn, error) {
	address, _ := splitEndpoint(endpoint)
	transportCredentials := insecure.NewCredentials()
	if tlsConfig != nil {
		transportCredentials = watchedCredentials{credentials.NewTLS(tlsConfig), tlsConfig}
	}
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(transportCredentials),
		grpc.WithPerRPCCredentials(releaseMetadata{}),
		grpc.WithNoProxy(),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			return systemResolver.dialTCP(ctx, net.Dialer{}, endpoint)
		}),
		grpc.WithStaticStreamWindowSize(streamWindowBytes),
		grpc.WithStaticConnWindowSize(connectionWindowBytes),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{
				BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: time.Second,
			},
			MinConnectTimeout: 5 * time.Second,
		}),
		grpc.WithDefaultCallOptions(
			grpc.ForceCodecV2(codec{}),
			grpc.MaxCallRecvMsgSize(MaxMessageBytes),
			grpc.MaxCallSendMsgSize(MaxMessageBytes),
		),
	)
}

// ServerOptions returns the options of a gRPC server that matches Dial.
func ServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ForceServerCodecV2(codec{}),
		grpc.MaxRecvMsgSize(MaxMessageBytes),
		grpc.MaxSendMsgSize(MaxMessageBytes),
		grpc.MaxConcurrentStreams(maxConcurrentCalls),
		grpc.NumStreamWorkers(streamWorkerCount),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.StaticStreamWindowSize(RequestWindowBytes),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute, Timeout: keepaliveTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: minCallerKeepaliveInterval / 2, PermitWithoutStream: true}),
	}
}
