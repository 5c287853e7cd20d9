// Package securitytest creates certificates for tests.
package securitytest

import (
	"crypto/tls"
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/protocol/security"
)

// Authority is a temporary certs directory with a node certificate for 127.0.0.1.
type Authority struct {
	Directory string
	Node      *security.NodeCredentials
}

// NewAuthority creates a certificate authority that lasts as long as the test.
func NewAuthority(t testing.TB) *Authority {
	options := security.IssueOptions{Directory: t.TempDir()}
	_, err := security.CreateCA(options)
	require.NoError(t, err)
	_, err = security.CreateNodeCert(options, []string{"127.0.0.1"})
	require.NoError(t, err)
	node, err := security.LoadNodeCredentials(options.Directory, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return &Authority{Directory: options.Directory, Node: node}
}

// NewClientTLS issues a certificate with role to a client named "test-<role>".
func (a *Authority) NewClientTLS(t testing.TB, role security.Role, prefixes ...string) *tls.Config {
	identity := security.Identity{Name: "test-" + role.String(), Role: role, Prefixes: prefixes}
	files, err := security.CreateClientCert(security.IssueOptions{Directory: a.Directory, Overwrite: true}, identity)
	require.NoError(t, err)
	config, err := security.LoadClientTLS(filepath.Join(a.Directory, security.CACertFile), files.CertFile, files.KeyFile)
	require.NoError(t, err)
	return config
}
