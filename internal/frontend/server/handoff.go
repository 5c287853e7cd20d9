package server

import (
	"context"
	"errors"
	"net"

	"google.golang.org/grpc/credentials"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/security"
)

// handoffListener passes gRPC the connections that turn out to be its own.
type handoffListener struct {
	address     net.Addr
	connections chan *authenticatedConn
	closed      context.Context
	close       context.CancelFunc
}

func newHandoffListener(address net.Addr) *handoffListener {
	l := &handoffListener{address: address, connections: make(chan *authenticatedConn)}
	l.closed, l.close = context.WithCancel(context.Background())
	return l
}

func (l *handoffListener) offer(connection *authenticatedConn) {
	select {
	case l.connections <- connection:
	case <-l.closed.Done():
		connection.Close()
	}
}

func (l *handoffListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed.Done():
		return nil, net.ErrClosed
	}
}

func (l *handoffListener) Close() error {
	l.close()
	return nil
}

func (l *handoffListener) Addr() net.Addr { return l.address }

// authenticatedConn is a connection after its TLS handshake, if any. It is also
// the AuthInfo of the calls that it carries.
type authenticatedConn struct {
	net.Conn
	*connection
	identity security.Identity
	// allowedKeys is nil unless identity has prefixes.
	allowedKeys keys.RangeSet
	// The bytes since Read and Write last recorded progress. gRPC has one reader and one writer.
	unreportedReadBytes, unreportedWrittenBytes int
	backlog                                     socketBacklog
	// expiring ends shortly before a certificate of a gRPC connection does. cancelDrain is set with it.
	expiring    context.Context
	cancelDrain func()
}

// drainBeforeExpiry moves a gRPC caller to a new connection, and so to renewed certificates, before watched is closed.
func (c *authenticatedConn) drainBeforeExpiry(nodeCredentials *security.NodeCredentials, watched net.Conn) {
	drainable := &goAwayConn{Conn: c.Conn}
	expiring, endStreams := context.WithCancel(context.Background())
	c.Conn, c.expiring = drainable, expiring
	c.cancelDrain = nodeCredentials.DrainBeforeExpiry(watched, func() {
		drainable.goAway()
		endStreams()
	})
}

func (*authenticatedConn) AuthType() string { return "splitkv" }

// acceptedCredentials tells gRPC the result of a handshake that is already done.
type acceptedCredentials struct{}

func (acceptedCredentials) ServerHandshake(connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return connection, connection.(*authenticatedConn), nil
}

func (acceptedCredentials) ClientHandshake(context.Context, string, net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return nil, nil, errors.ErrUnsupported
}

func (acceptedCredentials) Info() credentials.ProtocolInfo            { return credentials.ProtocolInfo{} }
func (c acceptedCredentials) Clone() credentials.TransportCredentials { return c }
func (acceptedCredentials) OverrideServerName(string) error           { return errors.ErrUnsupported }
