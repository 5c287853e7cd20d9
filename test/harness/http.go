package harness

import (
	"crypto/tls"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// FetchURL returns the status code and body of a GET request over a new connection.
func FetchURL(t testing.TB, url string, tlsConfig *tls.Config) (int, string) {
	t.Helper()
	request, err := http.NewRequestWithContext(NewContext(t), http.MethodGet, url, nil)
	require.NoError(t, err)
	transport := &http.Transport{TLSClientConfig: tlsConfig.Clone(), ForceAttemptHTTP2: true, DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(body)
}
