package security

import (
	"context"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
	"github.com/finchline/splitkv/test/knownbugs"
)

// replaceCluster kills cluster, and starts another of one node at its first endpoint.
func replaceCluster(t *testing.T, cluster *localcluster.Cluster, options localcluster.Options) {
	for index := range cluster.Endpoints() {
		require.NoError(t, cluster.Kill(index))
	}
	options.NodeCount, options.BasePort = 1, int(netip.MustParseAddrPort(cluster.Endpoints()[0]).Port())
	harness.StartCluster(t, options)
}

func TestKnownBugNonAdminClientFollowsAddressIntoClusterOfOldRelease(t *testing.T) {
	t.Parallel()
	certs := createCerts(t)
	options := localcluster.Options{Binary: harness.BuildRelease(t, "7744f2b"), NodeCount: 1, CertsDirectory: string(certs)}
	cluster := harness.StartCluster(t, options)
	store, err := client.New(harness.NewContext(t), client.Config{Endpoints: cluster.Endpoints(), TLS: certs.loadTLS(t, "read-write")})
	require.NoError(t, err)
	defer store.Close()
	_, err = store.Put(harness.NewContext(t), "seat", []byte("first"), client.IfAbsent())
	require.NoError(t, err)

	replaceCluster(t, cluster, options)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, err = store.Put(ctx, "seat", []byte("second"), client.IfAbsent())
	knownbugs.ExpectFailure(t, "LOSS-23", err == nil, fmt.Sprint("a second hold of the seat returned the error ", err))
}
