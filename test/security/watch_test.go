package security

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

func TestWatchFailsOnceItsCertificateIsRevoked(t *testing.T) {
	t.Parallel()
	certs, ctx := createCerts(t), harness.NewContext(t)
	cluster := harness.StartCluster(t, localcluster.Options{NodeCount: 1, CertsDirectory: string(certs)})
	store, err := client.New(ctx, client.Config{Endpoints: cluster.Endpoints(), TLS: certs.loadTLS(t, "read-only")})
	require.NoError(t, err)
	t.Cleanup(store.Close)
	isRevoked := false
	for _, err = range store.Watch(ctx, "a", "b", client.WatchOptions{}) {
		if !isRevoked {
			require.NoError(t, err)
			certs.runCert(t, "revoke", certs.getPath("client.read-only.crt")).RequireSuccess(t)
			isRevoked = true
		}
	}
	var rejected *client.RejectedError
	require.ErrorAs(t, err, &rejected)
	require.Equal(t, client.ReasonPermissionDenied, rejected.Reason, "%v", err)
}
