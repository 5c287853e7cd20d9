package security

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

func TestExpiryOfRenewedCertificateFailsNoCall(t *testing.T) {
	t.Parallel()
	const lifetime = 16 * time.Second
	ctx, certs := harness.NewContext(t), createCerts(t)
	cluster := harness.StartCluster(t, localcluster.Options{CertsDirectory: string(certs)})
	// Restarts give every connection the short-lived certificate. A node that has started keeps it in memory.
	certs.runCert(t, "create-node", "127.0.0.1", "--overwrite", "--lifetime", lifetime.String()).RequireSuccess(t)
	expiry := time.Now().Add(lifetime)
	for index := range 2 {
		require.NoError(t, cluster.Stop(index))
		require.NoError(t, cluster.Restart(ctx, index))
	}
	require.NoError(t, cluster.WaitUntilServing(ctx))
	var callers []pb.KVClient
	var streams []pb.KV_StreamClient
	for _, endpoint := range cluster.Endpoints() {
		channel, err := grpc.NewClient("passthrough:///"+endpoint, grpc.WithTransportCredentials(credentials.NewTLS(certs.loadTLS(t, "read-write"))))
		require.NoError(t, err)
		defer channel.Close()
		stream, err := pb.NewKVClient(channel).Stream(ctx)
		require.NoError(t, err)
		callers, streams = append(callers, pb.NewKVClient(channel)), append(streams, stream)
	}
	certs.runCert(t, "create-node", "127.0.0.1", "--overwrite").RequireSuccess(t)
	if time.Until(expiry) < lifetime/4 {
		t.Skip("the machine was too slow to renew the certificate before the last drain")
	}
	var logLengths []int
	for index := range callers {
		logLengths = append(logLengths, len(readFile(t, cluster.LogPath(index))))
	}

	var writers errgroup.Group
	for _, caller := range callers {
		writers.Go(func() error {
			for time.Since(expiry) < 2*time.Second {
				if _, err := caller.Put(ctx, &pb.PutRequest{Key: []byte("key")}); err != nil {
					return fmt.Errorf("%v after the expiry: %w", time.Since(expiry), err)
				}
			}
			return nil
		})
	}
	require.NoError(t, writers.Wait())
	_, err := streams[0].Recv()
	require.ErrorContains(t, err, "expires soon")
	for index, length := range logLengths {
		log, err := os.ReadFile(cluster.LogPath(index))
		require.NoError(t, err)
		require.NotContains(t, string(log[length:]), "closed connections", "a peer's connection was not drained")
	}
}
