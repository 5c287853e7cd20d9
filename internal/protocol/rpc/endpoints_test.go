package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNameOfSeveralNodesIsExpanded(t *testing.T) {
	resolver := &hostResolver{lookUpHost: func(_ context.Context, host string) ([]string, error) {
		if addresses := map[string][]string{
			"all": {"fd00::1", "127.0.0.1", "fd00::2", "127.0.0.2"}, "dual": {"::1", "127.0.0.1"}, "six": {"fd00::1", "fd00::2"},
		}[host]; addresses != nil {
			return addresses, nil
		}
		return nil, errors.New("no such host")
	}}
	require.Equal(t,
		[]string{"all:1@127.0.0.1", "all:1@127.0.0.2", "dual:1", "six:1@fd00::1", "six:1@fd00::2", "absent:1", "127.0.0.3:1"},
		resolver.expandEndpoints(t.Context(), []string{"all:1", "dual:1", "six:1", "absent:1", "127.0.0.3:1"}))

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	endpoint := "absent:" + port + "@127.0.0.1"
	connection, err := resolver.dialTCP(t.Context(), net.Dialer{}, endpoint)
	require.NoError(t, err)
	defer connection.Close()
	require.Equal(t, "absent", addServerName(&tls.Config{}, endpoint).ServerName)
}
