package security

import (
	"crypto/x509"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyExactClusterURIIsAccepted(t *testing.T) {
	const clusterID = "abcdefghijklmnop"
	for names, isAccepted := range map[string]bool{
		"":                               true,
		"spiffe://example.com/shop":      true,
		"splitkv://cluster/" + clusterID: true,
		"spiffe://example.com/shop splitkv://cluster/" + clusterID:          true,
		"splitkv://cluster/ponmlkjihgfedcba":                                false,
		"splitkv://cluster/":                                                false,
		"splitkv://" + clusterID:                                            false,
		"splitkv://cluster/ponmlkjihgfedcba splitkv://cluster/" + clusterID: false,
	} {
		var certificate x509.Certificate
		for name := range strings.FieldsSeq(names) {
			uri, err := url.Parse(name)
			require.NoError(t, err)
			certificate.URIs = append(certificate.URIs, uri)
		}
		require.Equal(t, isAccepted, GetIdentity(&certificate).CheckCluster(clusterID) == nil, names)
	}
	require.ErrorContains(t, Identity{ClusterID: clusterID}.CheckCluster(""), "belongs to no cluster")
}
