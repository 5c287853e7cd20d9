package objectstore

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// roleRetryInterval separates failed requests for a role's credentials.
const roleRetryInterval = 10 * time.Second

// clients maps the AWS variables of the environment to a *minio.Client, so that a process shares its connections and its role's credentials.
var clients sync.Map

func getClient() (*minio.Client, error) {
	key := strings.Join(slices.DeleteFunc(os.Environ(), func(variable string) bool { return !strings.HasPrefix(variable, "AWS_") }), "\x00")
	client, isFound := clients.Load(key)
	if !isFound {
		created, err := newClient()
		if err != nil {
			return nil, err
		}
		client, _ = clients.LoadOrStore(key, created)
	}
	return client.(*minio.Client), nil
}

func newClient() (*minio.Client, error) {
	endpointText := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"))
	endpoint, err := url.Parse(cmp.Or(endpointText, "https://s3.amazonaws.com"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("%w: AWS_ENDPOINT_URL must be http://HOST[:PORT] or https://HOST[:PORT]", ErrInvalidLocation)
	}
	transport, _ := minio.DefaultTransport(true) // cannot fail
	client, err := newClientWithTransport(endpoint, transport)
	if err != nil {
		return nil, fmt.Errorf("%w: AWS_ENDPOINT_URL: %w", ErrInvalidLocation, err)
	}
	// The library replaces any of Amazon's hosts by the dual-stack one, which a firewall or a private zone may not cover.
	client.SetS3EnableDualstack(endpointText == "" || strings.Contains(endpoint.Host, ".dualstack."))
	return client, nil
}

func newClientWithTransport(endpoint *url.URL, transport http.RoundTripper) (*minio.Client, error) {
	return minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.New(newCredentialChain(transport)), Secure: endpoint.Scheme == "https", Transport: callTransport{transport},
		Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		// The transport ends the retries.
		MaxRetries: math.MaxInt32,
	})
}

// credentialChain replaces the library's chain, which answers any failure with anonymous requests. The library serializes its calls.
type credentialChain struct {
	// role may be nil.
	file, role credentials.Provider
	// needsRole is set if the environment names a role, or one has supplied credentials.
	needsRole bool

	roleValue     credentials.Value
	roleError     error
	nextRoleRetry time.Time
	current       credentials.Provider
}

func newCredentialChain(transport http.RoundTripper) *credentialChain {
	chain := &credentialChain{file: &credentials.FileAWSCredentials{}}
	chain.needsRole = cmp.Or(os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE"),
		os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"), os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI")) != ""
	if chain.needsRole || os.Getenv("AWS_EC2_METADATA_DISABLED") != "true" {
		chain.role = &credentials.IAM{Client: &http.Client{Transport: transport, Timeout: stallTimeout}}
	}
	return chain
}

func (c *credentialChain) Retrieve() (credentials.Value, error) {
	return c.RetrieveWithCredContext(nil)
}

func (c *credentialChain) IsExpired() bool { return c.current == nil || c.current.IsExpired() }

func (c *credentialChain) RetrieveWithCredContext(credContext *credentials.CredContext) (value credentials.Value, _ error) {
	for _, c.current = range []credentials.Provider{&credentials.EnvAWS{}, c.file} {
		if value, _ = c.current.RetrieveWithCredContext(credContext); value.AccessKeyID != "" {
			return value, nil
		}
	}
	c.current = nil
	if c.role != nil && !time.Now().Before(c.nextRoleRetry) {
		if value, c.roleError = c.role.RetrieveWithCredContext(credContext); c.roleError == nil {
			c.current, c.roleValue, c.needsRole = c.role, value, true
			return value, nil
		}
		if c.needsRole { // A canceled call must not make the next ones anonymous.
			c.nextRoleRetry = time.Now().Add(roleRetryInterval)
		}
	}
	switch {
	case time.Now().Before(c.roleValue.Expiration): // A refresh begins well before that.
		return c.roleValue, nil
	case c.needsRole:
		return credentials.Value{}, fmt.Errorf("get the credentials of the IAM role: %w", c.roleError)
	}
	return credentials.Value{SignerType: credentials.SignatureAnonymous}, nil
}
