package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/platform/eventloop"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/protocol/security"
)

const (
	// handshakeTimeout allows for thousands of clients that connect together.
	handshakeTimeout = 10 * time.Second
	// acceptRetryDelay follows a failed accept, such as at the descriptor limit.
	acceptRetryDelay     = 50 * time.Millisecond
	maxKernelUnsentBytes = 256 << 10
	// maxHandshakeBytes allows a chain of about ten certificates.
	maxHandshakeBytes = 16 << 10
)

// Serve accepts TCP connections until Shutdown, and then returns nil. It closes
// listener, and must be called at most once.
func (s *Server) Serve(listener net.Listener) error {
	defer listener.Close()
	defer context.AfterFunc(s.draining, func() { listener.Close() })()
	handoff := newHandoffListener(listener.Addr())
	go func() {
		// The only possible error says that Shutdown came first.
		_ = s.grpc.Serve(handoff)
	}()
	go s.sweepConnections()
	for {
		connection, err := listener.Accept()
		switch {
		case err == nil:
			limitUnsentBytes(connection.(*net.TCPConn))
			go s.serveConnection(s.connections.add(eventloop.NewSocket(connection.(*net.TCPConn))), handoff)
		case s.draining.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			s.refusals.warn("cannot accept a connection", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

// limitUnsentBytes keeps a client that does not read from holding megabytes of the
// kernel's memory, which counts against the node's cgroup.
func limitUnsentBytes(connection *net.TCPConn) {
	raw, _ := connection.SyscallConn() // Fails only for a nil connection.
	_ = raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxKernelUnsentBytes)
	})
}

func (s *Server) sweepConnections() {
	ticks := time.Tick(sweepInterval)
	for {
		select {
		case <-s.draining.Done():
			return
		case <-ticks:
		}
		storeCount := 0
		if node := s.node.Load(); node != nil {
			storeCount = (*node).CountStores()
		}
		s.connections.sweep(storeCount)
	}
}

func (s *Server) serveConnection(accepted *connection, handoff *handoffListener) {
	connection := accepted.socket
	cancelTimeout := time.AfterFunc(handshakeTimeout, func() { connection.Close() }).Stop
	cancelDrain := context.AfterFunc(s.draining, func() { connection.Close() })
	serve, err := s.performHandshake(accepted, handoff)
	cancelTimeout()
	cancelDrain()
	if err == nil {
		serve()
		return
	}
	connection.Close()
	accepted.release()
	// A port probe, or a caller that gave up or came too early or too late, is routine.
	if !errors.Is(err, io.EOF) && !errors.Is(err, syscall.ECONNRESET) && status.Code(err) != codes.Unavailable && s.draining.Err() == nil {
		s.counters.refusedConnections.Add(1)
		s.refusals.warn("refused a connection", "remote", connection.RemoteAddr().String(), "error", err)
	}
}

// performHandshake authenticates the caller, and returns the function that serves
// its protocol and closes the connection.
func (s *Server) performHandshake(accepted *connection, handoff *handoffListener) (serve func(), err error) {
	connection, identity := accepted.socket, security.InsecureIdentity
	if s.tlsConfig != nil {
		secured := tls.Server(connection, s.tlsConfig)
		if err := performLimitedHandshake(secured); err != nil {
			return nil, err
		}
		s.options.Credentials.WatchConnection(secured)
		connection, identity = secured, security.GetIdentity(secured.ConnectionState().PeerCertificates[0])
	}
	watched := connection
	protocol, connection, err := rpc.ReadPreface(connection)
	if err != nil {
		return nil, err
	}
	caller := &authenticatedConn{Conn: connection, connection: accepted, identity: identity, allowedKeys: identity.ListAllowedKeys()}
	if protocol == rpc.ProtocolGRPC {
		caller.backlog.watchSocket(accepted.socket.(*eventloop.Socket))
		caller.drainBeforeExpiry(s.options.Credentials, watched)
		return func() { handoff.offer(caller) }, nil
	}
	conn, hello, err := rpc.AcceptFrames(connection, protocol, func(hello *peerpb.Hello) (rpc.Welcome, error) {
		// The check comes first, because a node that passes it has its identity.
		err := s.checkHello(protocol, identity, hello)
		welcome := rpc.Welcome{Identity: s.options.GetIdentity()}
		if err == nil && protocol == rpc.ProtocolKV && s.options.SampleMemberAddresses != nil {
			welcome.MemberAddresses = s.options.SampleMemberAddresses()
		}
		if node, nodeErr := s.getNode(); err == nil && nodeErr == nil && hello.ClientSeed != 0 {
			welcome.Gateways = node.FanIn().RankGateways(hello.ClientSeed, hello.ClientZone)
		}
		return welcome, err
	})
	if protocol == rpc.ProtocolPeer {
		accepted.isPeer.Store(true)
		return func() {
			defer accepted.release()
			s.options.Peers.ServeConn(conn, hello)
		}, err
	}
	if ids.Release(hello.GetRelease()) < ids.Release1 {
		accepted.getWriteDelay, accepted.retriesFencedRequests = s.getWriteDelay, true
	}
	return func() { s.serveFrames(conn, caller) }, err
}

// performLimitedHandshake bounds the memory of an unauthenticated caller, from whom TLS would buffer 256 KiB of certificates.
func performLimitedHandshake(secured *tls.Conn) error {
	socket, totalBytes := secured.NetConn().(*eventloop.Socket), 0
	socket.CheckRead = func(byteCount int) error {
		// The last read may include the first requests.
		if totalBytes > maxHandshakeBytes {
			return fmt.Errorf("TLS handshake exceeds %d bytes", maxHandshakeBytes)
		}
		totalBytes += byteCount
		return nil
	}
	defer func() { socket.CheckRead = nil }()
	return secured.Handshake()
}

func (s *Server) checkHello(protocol rpc.Protocol, identity security.Identity, hello *peerpb.Hello) error {
	switch protocol {
	case rpc.ProtocolPeer:
		if err := authorize(identity, "a peer connection", security.RoleNode); err != nil {
			return err
		}
		return s.options.Peers.CheckHello(hello)
	case rpc.ProtocolKV:
		if err := authorize(identity, "a KV connection", security.RoleReadOnly); err != nil {
			return err
		}
		if err := s.CheckReady(); err != nil {
			return err
		}
		return s.checkIdentity(identity, rpc.Identity{ClusterID: hello.ClusterId, NodeID: ids.NodeID(hello.ToNodeId)})
	default:
		return status.Errorf(codes.Unimplemented, "unknown protocol %q", byte(protocol))
	}
}

// refusalLog limits the rate of warnings that a caller can cause at will.
type refusalLog struct {
	logger  *slog.Logger
	limiter *rate.Limiter
}

func newRefusalLog(logger *slog.Logger) refusalLog {
	return refusalLog{logger: logger, limiter: rate.NewLimiter(1, 20)}
}

func (l refusalLog) warn(message string, attributes ...any) {
	if l.limiter.Allow() {
		l.logger.Warn(message, attributes...)
	}
}
