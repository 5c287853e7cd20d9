package security

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/protocol/security"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

// connectionUses has, for each protocol, a function that uses one lasting connection.
type connectionUses map[string]func(context.Context) error

func openConnections(t *testing.T, cluster *localcluster.Cluster, config *tls.Config) connectionUses {
	store, err := client.New(harness.NewContext(t), client.Config{Endpoints: cluster.Endpoints(), TLS: config})
	require.NoError(t, err)
	t.Cleanup(store.Close)
	channel, err := rpc.Dial(cluster.Endpoints()[0], config)
	require.NoError(t, err)
	t.Cleanup(func() { channel.Close() })
	browser := &http.Client{Transport: &http.Transport{TLSClientConfig: config.Clone(), ForceAttemptHTTP2: true}}
	uses := connectionUses{
		"frames": func(ctx context.Context) error {
			_, err := store.Put(ctx, "key", nil)
			return err
		},
		"gRPC": func(ctx context.Context) error {
			_, err := pb.NewKVClient(channel).Put(ctx, &pb.PutRequest{Key: []byte("key")})
			return err
		},
		"HTTPS": func(context.Context) error {
			response, err := browser.Head("https://" + cluster.HTTPAddress(0) + "/")
			if err != nil {
				return err
			}
			return response.Body.Close()
		},
	}
	requireOpen(t, uses)
	return uses
}

func requireOpen(t *testing.T, uses connectionUses) {
	for protocol, use := range uses {
		require.NoError(t, use(harness.NewContext(t)), protocol)
	}
}

// isConnectionError is false for the timeout of a request to a node that is only slow.
func isConnectionError(err error) bool {
	return err != nil && (strings.Contains(err.Error(), "without a connection") || status.Code(err) == codes.Unavailable || errors.As(err, new(*url.Error)))
}

func waitUntilClosed(t *testing.T, uses connectionUses) {
	for protocol, use := range uses {
		useBriefly := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return use(ctx)
		}
		require.Eventually(t, func() bool { return isConnectionError(useBriefly()) }, harness.Timeout, 50*time.Millisecond, protocol)
		require.Error(t, useBriefly(), "%s has reconnected", protocol)
	}
}

func TestConnectionEndsWithItsCertificate(t *testing.T) {
	t.Parallel()
	certs, second := createCerts(t), createCerts(t)
	firstAuthority := readFile(t, certs.getPath("ca.crt"))
	both := slices.Concat(firstAuthority, readFile(t, second.getPath("ca.crt")))
	require.NoError(t, os.WriteFile(certs.getPath("ca.crt"), both, 0o600))
	require.NoError(t, os.WriteFile(second.getPath("ca.crt"), both, 0o600))
	cluster := harness.StartCluster(t, localcluster.Options{NodeCount: 1, CertsDirectory: string(certs)})
	certs.runCert(t, "create-client", "expiring", "--lifetime", "5s").RequireSuccess(t)
	expiring := openConnections(t, cluster, certs.loadTLS(t, "expiring"))
	valid := openConnections(t, cluster, certs.loadTLS(t, "admin"))
	revoked := openConnections(t, cluster, certs.loadTLS(t, "read-write"))
	untrusted := openConnections(t, cluster, second.loadTLS(t, "admin"))

	// A broken key pair must not keep the other files from taking effect.
	require.NoError(t, os.WriteFile(certs.getPath("node.key"), nil, 0o600))
	require.NoError(t, os.WriteFile(certs.getPath("ca.crt"), firstAuthority, 0o600))
	waitUntilClosed(t, untrusted)
	waitUntilClosed(t, expiring)
	requireOpen(t, revoked)
	certs.runCert(t, "revoke", certs.getPath("client.read-write.crt")).RequireSuccess(t)
	waitUntilClosed(t, revoked)
	requireOpen(t, valid)
}

func TestRevokeCommand(t *testing.T) {
	t.Parallel()
	certs := createCerts(t)
	infos, err := security.ListCertificates(string(certs))
	require.NoError(t, err)
	certs.runCert(t, "revoke", infos[1].SerialNumber).RequireSuccess(t)
	certs.runCert(t, "revoke", certs.getPath("client.read-only.crt")).RequireSuccess(t)
	certs.runCert(t, "revoke", "missing.crt").RequireFailure(t, exitUsage, "neither a certificate file")
	certs.runCert(t, "revoke", createCerts(t).getPath("node.crt")).RequireFailure(t, exitUsage, "was not issued")
	listing := certs.runCert(t, "list").RequireSuccess(t)
	require.Contains(t, listing, `"admin" is revoked`)
	require.Contains(t, listing, `"read-only" is revoked`)
	require.Equal(t, 2, strings.Count(listing, "revoked"))
}

func TestPeersReconnectWhenReplacedCertificateIsRevoked(t *testing.T) {
	t.Parallel()
	certs := createCerts(t)
	cluster := harness.StartCluster(t, localcluster.Options{CertsDirectory: string(certs)})
	require.NoError(t, os.WriteFile(certs.getPath("replaced.pem"), readFile(t, certs.getPath("node.crt")), 0o600))
	certs.runCert(t, "create-node", "127.0.0.1", "--overwrite").RequireSuccess(t)
	certs.runCert(t, "revoke", certs.getPath("replaced.pem")).RequireSuccess(t)
	// Only the end that closes a connection first logs that.
	hasClosed := func(index int) bool {
		return bytes.Contains(readFile(t, cluster.LogPath(index)), []byte("closed connections"))
	}
	require.Eventually(t, func() bool { return slices.ContainsFunc([]int{0, 1, 2}, hasClosed) }, harness.Timeout, 50*time.Millisecond)
	certs.runAs(t, cluster, "admin", "put", "key", "value").RequireSuccess(t)
}

// The node never learns of the change, as one with a stolen key would not.
func TestRunningClientLeavesNodeThatItNoLongerTrusts(t *testing.T) {
	t.Parallel()
	for name, withdrawTrust := range map[string]func(*testing.T, certsDirectory){
		"revoked": func(t *testing.T, certs certsDirectory) {
			certs.runCert(t, "revoke", certs.getPath("node.crt")).RequireSuccess(t)
		},
		"CA removed": func(t *testing.T, certs certsDirectory) {
			require.NoError(t, os.Rename(createCerts(t).getPath("ca.crt"), certs.getPath("ca.crt")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			certs, nodeDirectory := createCerts(t), t.TempDir()
			require.NoError(t, os.CopyFS(nodeDirectory, os.DirFS(string(certs))))
			cluster := harness.StartCluster(t, localcluster.Options{NodeCount: 1, CertsDirectory: nodeDirectory})
			uses := openConnections(t, cluster, certs.loadTLS(t, "admin"))
			delete(uses, "HTTPS") // A browser has its own rules.
			withdrawTrust(t, certs)
			waitUntilClosed(t, uses)
		})
	}
}
