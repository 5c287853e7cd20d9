package security

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func createNodeDirectory(t testing.TB) IssueOptions {
	options := IssueOptions{Directory: filepath.Join(t.TempDir(), "certs")}
	_, err := CreateCA(options)
	require.NoError(t, err)
	_, err = CreateNodeCert(options, []string{"db1.example.com", "127.0.0.1"})
	require.NoError(t, err)
	return options
}

func loadCredentials(directory string) (*NodeCredentials, error) {
	return LoadNodeCredentials(directory, slog.New(slog.DiscardHandler))
}

func TestCreateAndList(t *testing.T) {
	options := createNodeDirectory(t)
	options.Lifetime = 2 * DefaultCALifetime
	files, err := CreateClientCert(options, Identity{Name: "alice", Role: RoleAdmin})
	require.NoError(t, err)
	keyInfo, err := os.Stat(files.KeyFile)
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o600), keyInfo.Mode())
	require.NoError(t, os.Rename(filepath.Join(createNodeDirectory(t).Directory, NodeCertFile),
		filepath.Join(options.Directory, "other.crt")))

	infos, err := ListCertificates(options.Directory)
	require.NoError(t, err)
	require.Len(t, infos, 4)
	require.Equal(t, "ca", infos[0].Role)
	require.Equal(t, CertificateInfo{File: "client.alice.crt", Name: "alice", Role: "admin",
		ExpiresAt: infos[0].ExpiresAt, SerialNumber: infos[1].SerialNumber}, infos[1])
	require.Equal(t, []string{"db1.example.com", "127.0.0.1"}, infos[2].Hosts)
	require.Empty(t, infos[0].Problem+infos[2].Problem)
	require.Contains(t, infos[3].Problem, "unknown authority")
}

func TestCreateRefusesBadInput(t *testing.T) {
	options := createNodeDirectory(t)
	getError := func(_ Files, err error) error { return err }
	require.ErrorIs(t, getError(CreateCA(options)), fs.ErrExist)
	require.ErrorIs(t, getError(CreateNodeCert(options, []string{"db2"})), fs.ErrExist)
	require.ErrorContains(t, getError(CreateNodeCert(options, []string{"db2:7400"})), "without a port")
	require.ErrorContains(t, getError(CreateClientCert(options, Identity{Name: "../alice", Role: RoleAdmin})), "must match")
	require.ErrorContains(t, getError(CreateClientCert(options, Identity{Name: "alice", Role: RoleNode})), "not node")
	require.ErrorIs(t, getError(CreateNodeCert(IssueOptions{Directory: t.TempDir()}, []string{"db2"})), fs.ErrNotExist)
	_, err := loadCredentials(options.Directory)
	require.NoError(t, err, "a refusal changes nothing")
}

func TestClientCertificateCannotServe(t *testing.T) {
	options := createNodeDirectory(t)
	files, err := CreateClientCert(options, Identity{Name: "alice", Role: RoleAdmin})
	require.NoError(t, err)
	config, err := LoadClientTLS(filepath.Join(options.Directory, CACertFile), files.CertFile, files.KeyFile)
	require.NoError(t, err)
	_, err = config.Certificates[0].Leaf.Verify(x509.VerifyOptions{
		Roots: config.RootCAs, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	})
	require.ErrorContains(t, err, "key usage")

	require.NoError(t, os.Rename(files.CertFile, filepath.Join(options.Directory, NodeCertFile)))
	require.NoError(t, os.Rename(files.KeyFile, filepath.Join(options.Directory, NodeKeyFile)))
	_, err = loadCredentials(options.Directory)
	require.ErrorContains(t, err, "requires role node")
}

func TestAmbiguousRoleGrantsNothing(t *testing.T) {
	for _, units := range [][]string{nil, {"engineering"}, {"read-only", "admin"}} {
		require.Equal(t, RoleNone, GetIdentity(&x509.Certificate{Subject: pkix.Name{OrganizationalUnit: units}}).Role)
	}
}

func TestReloadKeepsLastUsableCertificates(t *testing.T) {
	options := createNodeDirectory(t)
	options.Overwrite = true
	credentials, err := loadCredentials(options.Directory)
	require.NoError(t, err)
	serverTLS, clientTLS := credentials.ServerTLS(tls.RequireAndVerifyClientCert), credentials.ClientTLS()
	requirePresentedName := func(expected string) {
		t.Helper()
		credentials.checkedAt = time.Time{}
		config, err := serverTLS.GetConfigForClient(nil)
		require.NoError(t, err)
		require.Equal(t, expected, config.Certificates[0].Leaf.Subject.CommonName)
		_, err = verifyChain([]*x509.Certificate{config.Certificates[0].Leaf}, config.ClientCAs)
		require.NoError(t, err)
		certificate, err := clientTLS.GetClientCertificate(nil)
		require.NoError(t, err)
		require.Equal(t, expected, certificate.Leaf.Subject.CommonName)
	}

	_, err = CreateCA(options)
	require.NoError(t, err)
	requirePresentedName("db1.example.com")
	_, err = CreateNodeCert(options, []string{"renewed"})
	require.NoError(t, err)
	requirePresentedName("renewed")
	require.NoError(t, os.WriteFile(filepath.Join(options.Directory, NodeKeyFile), []byte("truncated"), 0o600))
	requirePresentedName("renewed")
}

func TestReloadRefusesCertificateOfAnotherHost(t *testing.T) {
	options := createNodeDirectory(t)
	options.Overwrite = true
	credentials, err := loadCredentials(options.Directory)
	require.NoError(t, err)
	credentials.SetAdvertisedHost("db1.example.com")
	renewCertificate := func(hosts ...string) (presentedHosts []string) {
		_, err := CreateNodeCert(options, hosts)
		require.NoError(t, err)
		credentials.reload()
		return credentials.current.certificate.Leaf.DNSNames
	}
	require.NotContains(t, renewCertificate("db2.example.com"), "db2.example.com")
	require.Contains(t, credentials.lastError, "db1.example.com")
	require.Contains(t, renewCertificate("db2.example.com", "db1.example.com"), "db2.example.com")
}
