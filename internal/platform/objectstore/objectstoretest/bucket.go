// Package objectstoretest gives tests a store in memory, or a bucket of the S3 server that scripts/s3-server.sh runs.
package objectstoretest

import (
	"crypto/rand"
	"net/netip"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	// SecretKey is that of scripts/s3-server.sh.
	SecretKey = "test-secret-key"

	accessKey, region, bucketName = "test-access-key", "us-east-1", "splitkv-test"
)

// GetAddress returns the server's host:port, and skips the test if there is none.
func GetAddress(t testing.TB) string {
	address := os.Getenv("TEST_S3_ADDRESS")
	if address == "" {
		t.Skip("TEST_S3_ADDRESS is not set; see scripts/s3-server.sh")
	}
	require.True(t, netip.MustParseAddrPort(address).Addr().IsLoopback(), "TEST_S3_ADDRESS is %s; expected a loopback address", address)
	return address
}

var environmentOnce sync.Once

// NewLocation returns an unused S3 URL. It directs this process and its later children to the server, and to no other source of credentials.
func NewLocation(t testing.TB) string {
	address := GetAddress(t)
	environmentOnce.Do(func() {
		for name, value := range map[string]string{
			"AWS_ENDPOINT_URL_S3": "http://" + address, "AWS_REGION": region, "AWS_EC2_METADATA_DISABLED": "true",
			"AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": SecretKey, "AWS_SESSION_TOKEN": "",
		} {
			require.NoError(t, os.Setenv(name, value)) // t.Setenv excludes parallel tests.
		}
	})
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, SecretKey, ""), Region: region})
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		if exists, _ := client.BucketExists(t.Context(), bucketName); !exists {
			assert.NoError(collector, client.MakeBucket(t.Context(), bucketName, minio.MakeBucketOptions{}))
		}
		// A new server has buckets some seconds before it can store data.
		_, err := client.PutObject(t.Context(), bucketName, "probe", strings.NewReader("."), 1, minio.PutObjectOptions{})
		assert.NoError(collector, err)
	}, 2*time.Minute, 100*time.Millisecond)
	return "s3://" + bucketName + "/" + rand.Text()
}
