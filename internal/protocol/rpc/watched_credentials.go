package rpc

import (
	"context"
	"crypto/tls"
	"net"

	"google.golang.org/grpc/credentials"

	"github.com/finchline/splitkv/internal/protocol/security"
)

// watchedCredentials closes a connection once config no longer trusts its server.
type watchedCredentials struct {
	credentials.TransportCredentials
	config *tls.Config
}

func (c watchedCredentials) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, info, err := c.TransportCredentials.ClientHandshake(ctx, authority, socket)
	if err != nil {
		return nil, nil, err
	}
	trusted, cancel := security.WatchServer(context.Background(), c.config, info.(credentials.TLSInfo).State)
	context.AfterFunc(trusted, func() { socket.Close() })
	return watchedConn{secured, cancel}, info, nil
}

type watchedConn struct {
	net.Conn
	cancelWatch context.CancelFunc
}

func (c watchedConn) Close() error {
	defer c.cancelWatch()
	return c.Conn.Close()
}
