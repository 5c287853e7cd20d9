package rpc

import (
	"crypto/tls"
	"fmt"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/security"
	"github.com/finchline/splitkv/internal/protocol/security/securitytest"
)

// messageStream is what grpc.ClientStream and grpc.ServerStream share.
type messageStream interface {
	SendMsg(any) error
	RecvMsg(any) error
}

type frameStream struct{ *Conn }

func (s frameStream) SendMsg(message any) error { return s.Send(message.(Message)) }
func (s frameStream) RecvMsg(message any) error { return s.Receive(message.(Message)) }

func acknowledgeBatches(stream messageStream) error {
	for {
		if err := stream.RecvMsg(&peerpb.MessageBatch{}); err != nil {
			return err
		}
		if err := stream.SendMsg(&peerpb.Raft{Index: 1}); err != nil {
			return err
		}
	}
}

func openGRPCStream(b *testing.B, listener net.Listener, node *security.NodeCredentials) messageStream {
	options := append(ServerOptions(), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		return acknowledgeBatches(stream)
	}))
	if node != nil {
		options = append(options, grpc.Creds(credentials.NewTLS(node.ServerTLS(tls.RequireAndVerifyClientCert))))
	}
	server := grpc.NewServer(options...)
	go func() { _ = server.Serve(listener) }()
	b.Cleanup(server.Stop)
	channel, err := Dial(listener.Addr().String(), node.ClientTLS())
	require.NoError(b, err)
	b.Cleanup(func() { channel.Close() })
	stream, err := channel.NewStream(b.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/Peer/Stream")
	require.NoError(b, err)
	return stream
}

func openFrameStream(b *testing.B, listener net.Listener, node *security.NodeCredentials) messageStream {
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(b, err)
	accepted, err := listener.Accept()
	require.NoError(b, err)
	if node != nil {
		config := node.ClientTLS()
		config.ServerName = "127.0.0.1"
		connection, accepted = tls.Client(connection, config),
			tls.Server(accepted, node.ServerTLS(tls.RequireAndVerifyClientCert))
	}
	b.Cleanup(func() { connection.Close() })
	go func() {
		defer accepted.Close()
		_ = acknowledgeBatches(frameStream{newConn(accepted, ProtocolPeer.getReadBufferBytes())})
	}()
	return frameStream{newConn(connection, ProtocolPeer.getReadBufferBytes())}
}

func getCPUNanos(b *testing.B) int64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// BenchmarkAppend measures the round trip of one Raft entry and its
// acknowledgement, and the CPU time of both ends together.
func BenchmarkAppend(b *testing.B) {
	for _, entryBytes := range []int{1 << 10, 64 << 10, 1 << 20} {
		for _, node := range []*security.NodeCredentials{nil, securitytest.NewAuthority(b).Node} {
			for kind, open := range map[string]func(*testing.B, net.Listener, *security.NodeCredentials) messageStream{"gRPC": openGRPCStream, "frames": openFrameStream} {
				b.Run(fmt.Sprintf("bytes=%d/tls=%t/%s", entryBytes, node != nil, kind), func(b *testing.B) {
					listener, err := net.Listen("tcp", "127.0.0.1:0")
					require.NoError(b, err)
					defer listener.Close()
					stream := open(b, listener, node)
					raft := &peerpb.Raft{Entries: []*peerpb.Entry{{Data: make([]byte, entryBytes)}}}
					batch := &peerpb.MessageBatch{Messages: []*peerpb.Message{{Replica: &peerpb.ReplicaMessage{Raft: raft}}}}
					before := getCPUNanos(b)
					for b.Loop() {
						require.NoError(b, stream.SendMsg(batch))
						require.NoError(b, stream.RecvMsg(&peerpb.Raft{}))
					}
					b.ReportMetric(float64(getCPUNanos(b)-before)/float64(b.N)/1000, "cpu-us/op")
				})
			}
		}
	}
}
