package objectstore

import (
	"cmp"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// setConfig replaces all AWS variables, and rules out the instance's metadata service.
func setConfig(t *testing.T, config string) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_CONFIG_FILE", writeTemporaryFile(t, config))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", writeTemporaryFile(t, "[user]\naws_access_key_id = user\naws_secret_access_key = secret\n"))
}

func writeTemporaryFile(t *testing.T, content string) string {
	file := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(file, []byte(content), 0o600))
	return file
}

var credentialPattern = regexp.MustCompile(`Credential=([^/]+)/\d+/([^/]+)`)

// The key of a role is the name of the key that has assumed it, and its own. No request leaves the process.
func TestProfileSuppliesRoleAndRegion(t *testing.T) {
	const role = "[profile backup]\nregion = eu-west-1\nrole_arn = arn:aws:iam::1:role/backup\n"
	for name, test := range map[string]struct {
		config                     string
		environment                map[string]string
		expectedKey, expectedError string
	}{
		"source profile": {config: role + "source_profile = user\n", expectedKey: "user.backup"},
		"chain": {
			config:      role + "source_profile = jump\n[profile jump]\nrole_arn = arn:aws:iam::1:role/jump\nsource_profile = user\n",
			expectedKey: "user.jump.backup",
		},
		"own keys":     {config: role + "source_profile = backup\naws_access_key_id = own\naws_secret_access_key = secret\n", expectedKey: "own.backup"},
		"web identity": {config: role + "web_identity_token_file = " + writeTemporaryFile(t, "token") + "\n", expectedKey: "token.backup"},
		"container": {
			config: role + "credential_source = EcsContainer\n", expectedKey: "container.backup",
			environment: map[string]string{"AWS_CONTAINER_CREDENTIALS_FULL_URI": "http://127.0.0.1/container"},
		},
		"environment as source": {
			config: role + "credential_source = Environment\n", expectedKey: "variable.backup",
			environment: map[string]string{"AWS_ACCESS_KEY_ID": "variable", "AWS_SECRET_ACCESS_KEY": "secret"},
		},
		"environment first": {
			config: role + "source_profile = user\n", expectedKey: "variable",
			environment: map[string]string{"AWS_ACCESS_KEY_ID": "variable", "AWS_SECRET_ACCESS_KEY": "secret"},
		},
		"no source":     {config: role, expectedError: "needs a source_profile"},
		"absent source": {config: role + "source_profile = absent\n", expectedError: "get the source credentials"},
		"no metadata":   {config: role + "credential_source = Ec2InstanceMetadata\n", expectedError: "AWS_EC2_METADATA_DISABLED"},
		"cycle":         {config: role + "source_profile = jump\n[profile jump]\nrole_arn = jump\nsource_profile = backup\n", expectedError: "cycle"},
	} {
		t.Run(name, func(t *testing.T) {
			setConfig(t, test.config)
			t.Setenv("AWS_PROFILE", "backup")
			t.Setenv("AWS_ENDPOINT_URL_STS", "https://sts.test")
			for name, value := range test.environment {
				t.Setenv(name, value)
			}
			selected, err := readProfile("backup")
			require.NoError(t, err)
			var signature []string
			client, err := newClientWithTransport(&url.URL{Scheme: "https", Host: "s3.test"}, selected, transportFunc(func(request *http.Request) (*http.Response, error) {
				signature = credentialPattern.FindStringSubmatch(request.Header.Get("Authorization") + "Credential=none/0/none")
				switch request.URL.Host {
				case "127.0.0.1":
					return newResponse(http.StatusOK, `{"AccessKeyId":"container","SecretAccessKey":"secret","Expiration":"2100-01-01T00:00:00Z"}`), nil
				case "sts.test":
					key := cmp.Or(request.FormValue("WebIdentityToken"), signature[1]) + "." + path.Base(request.FormValue("RoleArn"))
					return newResponse(http.StatusOK, fmt.Sprintf(`<%[1]sResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/"><%[1]sResult><Credentials>`+
						"<AccessKeyId>%s</AccessKeyId><SecretAccessKey>secret</SecretAccessKey><Expiration>2100-01-01T00:00:00Z</Expiration>"+
						"</Credentials></%[1]sResult></%[1]sResponse>", request.FormValue("Action"), key)), nil
				}
				return newResponse(http.StatusOK, ""), nil
			}))
			if err == nil {
				_, err = (&bucket{client: client, name: "bucket"}).Stat(t.Context(), "object")
			}
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
				require.Empty(t, signature)
			} else {
				require.NoError(t, err)
				require.Equal(t, []string{test.expectedKey, "eu-west-1"}, signature[1:])
			}
		})
	}
}

func TestCABundleIsTrusted(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	setConfig(t, "[default]\nregion = us-east-1\n")
	t.Setenv("AWS_ENDPOINT_URL", server.URL)
	t.Setenv("AWS_CA_BUNDLE", writeTemporaryFile(t, "no certificate"))
	_, err := Open("s3://bucket")
	require.ErrorContains(t, err, "has no PEM certificate")

	t.Setenv("AWS_CA_BUNDLE", writeTemporaryFile(t, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))))
	store, err := Open("s3://bucket")
	require.NoError(t, err)
	require.NoError(t, WriteObject(t.Context(), store, "object", []byte("content")))
}
