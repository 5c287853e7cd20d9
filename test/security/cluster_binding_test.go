package security

import (
	"context"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

// Each caller is new and is given no cluster ID, so only its certificate distinguishes the clusters.
func TestOtherClusterAtLoneEndpointRefusesCertificate(t *testing.T) {
	t.Parallel()
	certs := createCerts(t)
	options := localcluster.Options{NodeCount: 1, CertsDirectory: string(certs)}
	first := harness.StartCluster(t, options)
	certs.runCert(t, "create-client", "shop", "--role", "admin", "--cluster-id", first.GetID()).RequireSuccess(t)
	require.Regexp(t, `client.shop.crt .* `+first.GetID()+` +valid`, certs.runCert(t, "list").RequireSuccess(t))
	endpoint, tlsConfig := first.Endpoints()[0], certs.loadTLS(t, "shop")
	dialGRPC := func() pb.KVClient {
		channel, err := grpc.NewClient(endpoint, grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig)))
		require.NoError(t, err)
		t.Cleanup(func() { channel.Close() })
		return pb.NewKVClient(channel)
	}
	callers := map[string]func() error{
		"Go client": func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second) // New retries until ctx ends.
			defer cancel()
			store, err := client.New(ctx, client.Config{Endpoints: []string{endpoint}, TLS: tlsConfig})
			if err == nil {
				defer store.Close()
				_, err = store.Put(t.Context(), "seat", []byte("held"))
			}
			return err
		},
		"unary call": func() error {
			_, err := dialGRPC().Put(t.Context(), &pb.PutRequest{Key: []byte("seat")})
			return err
		},
		"stream": func() error {
			stream, err := dialGRPC().Stream(harness.NewContext(t))
			require.NoError(t, err)
			// Recv reports the error of a failed Send.
			_ = stream.Send(&pb.RequestBatch{Requests: []*pb.Request{{Scan: &pb.ScanRequest{}}}})
			_, err = stream.Recv()
			return err
		},
	}
	getDashboardStatus := func(cluster *localcluster.Cluster) int {
		browser := http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
		response, err := browser.Get("https://" + cluster.HTTPAddress(0) + "/")
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	for name, call := range callers {
		require.NoError(t, call(), name)
	}
	certs.runAs(t, first, "shop", "cluster", "status").RequireSuccess(t)
	require.Equal(t, http.StatusOK, getDashboardStatus(first))

	require.NoError(t, first.Kill(0))
	options.BasePort = int(netip.MustParseAddrPort(endpoint).Port())
	second := harness.StartCluster(t, options)
	refusal := `certificate "shop" is for cluster "` + first.GetID() + `", but this node belongs to cluster "` + second.GetID()
	for name, call := range callers {
		err := call()
		require.ErrorContains(t, err, refusal, name)
		require.Equal(t, codes.Unavailable, status.Code(err), name)
	}
	certs.runAs(t, second, "shop", "put", "seat", "held").RequireFailure(t, exitUnavailable, refusal)
	certs.runAs(t, second, "shop", "cluster", "status").RequireFailure(t, exitUnavailable, refusal)
	require.Equal(t, http.StatusForbidden, getDashboardStatus(second))
	// A certificate that names no cluster, as those of 7502f6a, is still accepted.
	require.Empty(t, certs.runAs(t, second, "read-only", "scan").RequireSuccess(t))
}

func TestCreateClientTakesClusterIDFromEnvironment(t *testing.T) {
	certs := createCerts(t)
	certs.runCert(t, "create-client", "shop", "--cluster-id", "production").RequireFailure(t, exitUsage, `cluster ID is "production"`)
	t.Setenv("SPLITKV_CLUSTER_ID", "abcdefghijklmnop")
	result := certs.runCert(t, "create-client", "shop")
	result.RequireSuccess(t)
	require.Empty(t, result.Stderr)
	require.Contains(t, certs.runCert(t, "list", "-o", "json").RequireSuccess(t), `"abcdefghijklmnop"`)
}
