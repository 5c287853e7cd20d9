package rpc

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/platform/eventloop"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// Protocol says what a connection carries.
type Protocol byte

const (
	// ProtocolGRPC is any connection that does not start with the frame preface.
	ProtocolGRPC Protocol = 0
	// ProtocolKV carries RequestBatch frames to a node and ResponseBatch frames
	// back, exactly as the KV service's Stream method does.
	ProtocolKV Protocol = 'k'
	// ProtocolPeer carries MessageBatch frames from one node to another.
	ProtocolPeer Protocol = 'p'
)

// A frame connection opens with the preface: magic, then a Protocol byte. The
// dialer then sends a Hello frame, and the node answers with a HelloReply.
const (
	magic        = "splitkv"
	prefaceBytes = len(magic) + 1
	// wireVersion covers the framing and the meaning of the messages in it.
	wireVersion = 1
)

// handshakeKeepAlive ends a handshake whose node lost power after its kernel had
// acknowledged the Hello. Nothing else is retransmitted then, so without probes
// the dialer would miss the restarted node until its own timeout. A busy node's
// kernel answers the probes.
var handshakeKeepAlive = net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second}

// peerUserTimeout ends a connection to a peer whose kernel acknowledges nothing.
// TCP doubles the interval between retransmissions, so a connection that survived
// a partition would stay silent for as long again. Within this timeout, the
// interval is at most a second. A busy node's kernel still acknowledges, but the
// timeout also ends a connection whose receive window stays closed for as long.
const peerUserTimeout = 2 * time.Second

// getReadBufferBytes returns a small size for client connections, of which a
// node holds thousands. Larger payloads bypass the buffer.
func (p Protocol) getReadBufferBytes() int {
	if p == ProtocolPeer {
		return 16 << 10
	}
	return 2 << 10
}

// DialKV opens a ProtocolKV connection, which a node of another cluster than
// clusterID refuses, unless that is empty. See DialFrames.
func DialKV(ctx context.Context, address string, tlsConfig *tls.Config, clusterID string) (*Conn, error) {
	return DialFrames(ctx, address, tlsConfig, ProtocolKV, &peerpb.Hello{ClusterId: clusterID})
}

// DialFrames connects to the node at address and completes the handshake; ctx
// bounds only that. It sets the versions in hello. A nil tlsConfig selects
// plaintext. The node's refusal is a gRPC status error.
func DialFrames(
	ctx context.Context, address string, tlsConfig *tls.Config, protocol Protocol, hello *peerpb.Hello,
) (*Conn, error) {
	dialer := net.Dialer{KeepAliveConfig: handshakeKeepAlive}
	connection, err := systemResolver.dialTCP(ctx, dialer, address)
	if err != nil {
		return nil, err
	}
	tcp := connection.(*net.TCPConn)
	stop := context.AfterFunc(ctx, func() { tcp.Close() })
	if connection = eventloop.NewSocket(tcp); tlsConfig != nil {
		secured := tls.Client(connection, addServerName(tlsConfig, address))
		connection, err = secured, secured.Handshake()
	}
	conn := newConn(connection, protocol.getReadBufferBytes())
	if err == nil {
		err = conn.sendHello(protocol, hello)
	}
	if !stop() {
		err = ctx.Err()
	}
	if err == nil {
		conn.limitRetransmissions(protocol) // Any earlier, it would also end a slow dial.
		// Go's default intervals suit thousands of idle connections.
		err = tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true})
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("handshake with %s: %w", address, err)
	}
	return conn, nil
}

// limitRetransmissions applies peerUserTimeout to a connection between nodes.
func (c *Conn) limitRetransmissions(protocol Protocol) {
	if protocol == ProtocolPeer && c.Socket != nil {
		if socket, err := c.Socket.SyscallConn(); err == nil {
			_ = setUserTimeout(socket, peerUserTimeout) // The next read reports a closed socket.
		}
	}
}

// addServerName does what tls.Dialer does, which cannot dial an eventloop.Socket.
func addServerName(config *tls.Config, endpoint string) *tls.Config {
	if config.ServerName == "" {
		address, _ := splitEndpoint(endpoint)
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address) // The dial has accepted address.
	}
	return config
}

func (c *Conn) sendHello(protocol Protocol, hello *peerpb.Hello) error {
	hello.WireVersion, hello.MaxClusterVersion, hello.Release = wireVersion, uint32(ids.MaxClusterVersion), uint32(ids.CurrentRelease)
	// A write fails only if the node has closed the connection, and then the
	// read says why: in TLS 1.3 a refused certificate shows no earlier.
	if _, err := c.Write(append([]byte(magic), byte(protocol))); err == nil {
		_ = c.Send(hello)
	}
	var reply peerpb.HelloReply
	if err := c.Receive(&reply); err != nil {
		return fmt.Errorf("not accepted (is it a splitkv node, and are the TLS settings right?): %w", err)
	}
	c.ReachedMaxVersion, c.MemberAddresses = ids.ClusterVersion(reply.MaxClusterVersion), reply.MemberAddresses
	c.ReachedRelease, c.Gateways = ids.Release(reply.Release), reply.Gateways
	c.Reached = Identity{
		ClusterID: reply.ClusterId, NodeID: ids.NodeID(reply.NodeId), ClusterVersion: ids.ClusterVersion(reply.ClusterVersion),
	}
	return status.Error(codes.Code(reply.Code), reply.Message)
}

// ReadPreface identifies the protocol of an accepted connection. For
// ProtocolGRPC, the returned connection reads from the first byte again.
func ReadPreface(connection net.Conn) (Protocol, net.Conn, error) {
	preface := make([]byte, prefaceBytes)
	if _, err := io.ReadFull(connection, preface); err != nil {
		return 0, nil, err
	}
	if string(preface[:len(magic)]) != magic {
		return ProtocolGRPC, &replayConn{Conn: connection, unread: preface}, nil
	}
	return Protocol(preface[len(magic)]), connection, nil
}

// Welcome is what a node tells the dialer of a connection.
type Welcome struct {
	Identity
	// MemberAddresses lets a client find the cluster once the nodes that it knew have left.
	MemberAddresses []string
	// Gateways answers Hello.client_seed.
	Gateways []*peerpb.Gateway
}

// AcceptFrames completes the handshake after ReadPreface. An error from
// checkHello, which should be a gRPC status, is sent to the dialer and returned.
func AcceptFrames(
	connection net.Conn, protocol Protocol, checkHello func(*peerpb.Hello) (Welcome, error),
) (*Conn, *peerpb.Hello, error) {
	conn := newConn(connection, protocol.getReadBufferBytes())
	conn.limitRetransmissions(protocol)
	hello := &peerpb.Hello{}
	conn.Reserve = checkHelloSize
	if err := conn.Receive(hello); err != nil {
		return nil, nil, err
	}
	conn.Reserve = nil
	var self Welcome
	var refusal error
	switch {
	case hello.WireVersion != wireVersion:
		refusal = status.Errorf(codes.FailedPrecondition, "caller speaks wire version %d, but this node speaks version %d",
			hello.WireVersion, wireVersion)
	case protocol == ProtocolKV && hello.MaxClusterVersion == 0: // Its import sends loads that nothing fences.
		refusal = status.Error(codes.FailedPrecondition,
			"commands and clients of release v0.2.0 are unsafe; use a command or client of the cluster's release")
	default:
		self, refusal = checkHello(hello)
	}
	reply := status.Convert(refusal)
	err := conn.Send(&peerpb.HelloReply{
		Code: uint32(reply.Code()), Message: reply.Message(), ClusterId: self.ClusterID, NodeId: uint64(self.NodeID),
		MaxClusterVersion: uint32(ids.MaxClusterVersion), ClusterVersion: uint32(self.ClusterVersion),
		MemberAddresses: self.MemberAddresses, Gateways: self.Gateways, Release: uint32(ids.CurrentRelease),
	})
	if refusal != nil {
		return nil, nil, refusal
	}
	return conn, hello, err
}

// replayConn returns unread before the bytes of Conn.
type replayConn struct {
	net.Conn
	unread []byte
}

func (c *replayConn) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(buffer)
	}
	count := copy(buffer, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

func checkHelloSize(size int) error {
	const maxHelloBytes = 8 << 10
	if size > maxHelloBytes {
		return fmt.Errorf("hello is %d bytes; the limit is %d", size, maxHelloBytes)
	}
	return nil
}
