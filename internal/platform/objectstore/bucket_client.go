package objectstore

import (
	"cmp"
	"crypto/x509"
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
	selected, err := readProfile(cmp.Or(os.Getenv("AWS_PROFILE"), "default"))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidLocation, err)
	}
	transport, _ := minio.DefaultTransport(true) // cannot fail
	if path := cmp.Or(os.Getenv("AWS_CA_BUNDLE"), selected.settings["ca_bundle"]); path != "" {
		if transport.TLSClientConfig.RootCAs, err = addCABundle(path); err != nil {
			return nil, fmt.Errorf("%w: AWS_CA_BUNDLE or ca_bundle: %w", ErrInvalidLocation, err)
		}
	}
	client, err := newClientWithTransport(endpoint, selected, transport)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidLocation, err)
	}
	// The library replaces any of Amazon's hosts by the dual-stack one, which a firewall or a private zone may not cover.
	client.SetS3EnableDualstack(endpointText == "" || strings.Contains(endpoint.Host, ".dualstack."))
	return client, nil
}

// addCABundle returns the system's roots, which include SSL_CERT_FILE, with those at path.
func addCABundle(path string) (*x509.CertPool, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pool, err := x509.SystemCertPool()
	if err != nil {
		pool = x509.NewCertPool()
	}
	if !pool.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("%s has no PEM certificate", path)
	}
	return pool, nil
}

func newClientWithTransport(endpoint *url.URL, selected profile, transport http.RoundTripper) (*minio.Client, error) {
	chain, err := newCredentialChain(selected, transport)
	if err != nil {
		return nil, err
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.New(chain), Secure: endpoint.Scheme == "https", Transport: callTransport{transport},
		Region: selected.getRegion(),
		// The transport ends the retries.
		MaxRetries: math.MaxInt32,
	})
	if err != nil {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL: %w", err)
	}
	return client, nil
}

// credentialChain replaces the library's chain, which answers any failure with anonymous requests. The library serializes its calls.
type credentialChain struct {
	// keys are tried before role, which may be nil.
	keys []credentials.Provider
	role credentials.Provider
	// needsRole is set if the environment or the profile names a role, or one has supplied credentials.
	needsRole bool

	roleValue     credentials.Value
	roleError     error
	nextRoleRetry time.Time
	current       credentials.Provider
}

func newCredentialChain(selected profile, transport http.RoundTripper) (_ *credentialChain, err error) {
	chain := &credentialChain{keys: []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}}
	options := roleOptions{client: &http.Client{Transport: transport, Timeout: stallTimeout}, region: selected.getRegion()}
	chain.needsRole = cmp.Or(os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE"),
		os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"), os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI")) != ""
	if chain.needsRole || os.Getenv("AWS_EC2_METADATA_DISABLED") != "true" {
		options.machineRole = &credentials.IAM{Client: options.client, Region: options.region}
	}
	// Keys in the environment replace the profile, unless it names them as its source. Its own keys are at most a source.
	environment, _ := (&credentials.EnvAWS{}).RetrieveWithCredContext(nil) // cannot fail
	if chain.role = options.machineRole; selected.settings["role_arn"] != "" &&
		(environment.AccessKeyID == "" || selected.settings["credential_source"] == "Environment") {
		chain.keys, chain.needsRole = nil, true
		chain.role, err = selected.newRoleProvider(options, nil)
	}
	return chain, err
}

func (c *credentialChain) Retrieve() (credentials.Value, error) {
	return c.RetrieveWithCredContext(nil)
}

func (c *credentialChain) IsExpired() bool { return c.current == nil || c.current.IsExpired() }

func (c *credentialChain) RetrieveWithCredContext(credContext *credentials.CredContext) (value credentials.Value, _ error) {
	for _, c.current = range c.keys {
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
