package security

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

// The files of a certs directory. A node needs all but CAKeyFile and RevocationFile.
const (
	CACertFile     = "ca.crt"
	CAKeyFile      = "ca.key"
	RevocationFile = "ca.crl"
	NodeCertFile   = "node.crt"
	NodeKeyFile    = "node.key"
)

// Default lifetimes of certificates.
const (
	DefaultCALifetime   = 10 * 365 * 24 * time.Hour
	DefaultCertLifetime = 365 * 24 * time.Hour
)

// clockSkewAllowance backdates certificates for machines whose clocks are behind.
const clockSkewAllowance = time.Hour

var (
	// A client's name is part of a file name.
	clientNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`)
	hostNamePattern   = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9][A-Za-z0-9._-]*$`)
)

// IssueOptions says where a new certificate goes and how long it is valid.
type IssueOptions struct {
	// Directory receives the certificate and its key. For a node or client
	// certificate it must hold CACertFile.
	Directory string
	// CAKeyPath defaults to CAKeyFile in Directory.
	CAKeyPath string
	// Lifetime defaults to DefaultCALifetime or DefaultCertLifetime. A
	// certificate never outlives its authority.
	Lifetime time.Duration
	// Overwrite permits replacing an existing certificate and key.
	Overwrite bool
}

// Files names a certificate and its key.
type Files struct {
	CertFile string `json:"cert_file"`
	KeyFile  string `json:"key_file"`
}

// GetClientFiles returns the paths that CreateClientCert uses for name.
func GetClientFiles(directory, name string) Files {
	base := filepath.Join(directory, "client."+name)
	return Files{CertFile: base + ".crt", KeyFile: base + ".key"}
}

func (o IssueOptions) getCAFiles() Files {
	files := Files{CertFile: filepath.Join(o.Directory, CACertFile), KeyFile: o.CAKeyPath}
	if files.KeyFile == "" {
		files.KeyFile = filepath.Join(o.Directory, CAKeyFile)
	}
	return files
}

// CreateCA creates a self-signed certificate authority.
func CreateCA(options IssueOptions) (Files, error) {
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "splitkv CA"},
		KeyUsage:              x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}
	files := options.getCAFiles()
	return files, issueCertificate(template, nil, DefaultCALifetime, options, files)
}

// CreateNodeCert creates the certificate of a node that is reached at any of
// hosts, which are DNS names or IP addresses.
func CreateNodeCert(options IssueOptions, hosts []string) (Files, error) {
	if len(hosts) == 0 {
		return Files{}, errors.New("a node certificate needs at least one host name or IP address")
	}
	template := newLeafTemplate(Identity{Name: hosts[0], Role: RoleNode})
	template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	for _, host := range hosts {
		switch address := net.ParseIP(host); {
		case address != nil:
			template.IPAddresses = append(template.IPAddresses, address)
		case hostNamePattern.MatchString(host):
			template.DNSNames = append(template.DNSNames, host)
		default:
			return Files{}, fmt.Errorf("host %q is not a DNS name or an IP address without a port", host)
		}
	}
	files := Files{
		CertFile: filepath.Join(options.Directory, NodeCertFile),
		KeyFile:  filepath.Join(options.Directory, NodeKeyFile),
	}
	return files, issueLeaf(template, options, files)
}

// CreateClientCert creates the certificate of a client.
func CreateClientCert(options IssueOptions, identity Identity) (Files, error) {
	if !clientNamePattern.MatchString(identity.Name) {
		return Files{}, fmt.Errorf("client name %q must match %s", identity.Name, clientNamePattern)
	}
	if identity.Role == RoleNone || identity.Role == RoleNode {
		return Files{}, fmt.Errorf("a client's role must be read-only, read-write or admin, not %s", identity.Role)
	}
	if err := identity.validatePrefixes(); err != nil {
		return Files{}, err
	}
	template := newLeafTemplate(identity)
	if identity.ClusterID != "" {
		if err := ids.ValidateClusterID(identity.ClusterID); err != nil {
			return Files{}, err
		}
		template.URIs = append(template.URIs, newClusterURI(identity.ClusterID))
	}
	files := GetClientFiles(options.Directory, identity.Name)
	return files, issueLeaf(template, options, files)
}

func newLeafTemplate(identity Identity) *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: identity.Name, OrganizationalUnit: append(identity.listPrefixUnits(), identity.Role.String())},
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
	}
}

// loadAuthority returns the CA of files.CertFile that has the key in files.KeyFile. While a CA is replaced, the file lists two.
func loadAuthority(files Files) (authority tls.Certificate, err error) {
	certificates, err := readCertificates(files.CertFile)
	if err != nil {
		return authority, err
	}
	key, err := os.ReadFile(files.KeyFile)
	if err != nil {
		return authority, err
	}
	for _, certificate := range certificates {
		if authority, err = tls.X509KeyPair(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw}), key); err == nil {
			return authority, nil
		}
	}
	return authority, fmt.Errorf("load certificate %s with key %s: %w", files.CertFile, files.KeyFile, err)
}

func issueLeaf(template *x509.Certificate, options IssueOptions, files Files) error {
	caFiles := options.getCAFiles()
	authority, err := loadAuthority(caFiles)
	if err != nil {
		return err
	}
	if time.Now().After(authority.Leaf.NotAfter) {
		return fmt.Errorf("%s expired at %s", caFiles.CertFile, authority.Leaf.NotAfter)
	}
	return issueCertificate(template, &authority, DefaultCertLifetime, options, files)
}

// issueCertificate signs template with authority, or with its own new key if
// authority is nil, and writes the result to files.
func issueCertificate(
	template *x509.Certificate, authority *tls.Certificate, lifetime time.Duration, options IssueOptions, files Files,
) error {
	if options.Lifetime < 0 {
		return fmt.Errorf("lifetime %s is negative", options.Lifetime)
	}
	if options.Lifetime > 0 {
		lifetime = options.Lifetime
	}
	for _, path := range []string{files.CertFile, files.KeyFile} {
		if _, err := os.Lstat(path); err == nil && !options.Overwrite {
			return &fs.PathError{Op: "create", Path: path, Err: fs.ErrExist}
		}
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-clockSkewAllowance), time.Now().Add(lifetime)
	if authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	if template.NotAfter.After(authority.Leaf.NotAfter) {
		template.NotAfter = authority.Leaf.NotAfter
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, key.Public(), authority.PrivateKey)
	if err != nil {
		return err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := writePEM(files.KeyFile, 0o600, "PRIVATE KEY", keyDER); err != nil {
		return err
	}
	return writePEM(files.CertFile, 0o644, "CERTIFICATE", certificateDER)
}

// writePEM replaces path by rename, so a running node never reads half a file.
func writePEM(path string, mode fs.FileMode, blockType string, blocks ...[]byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), ".new-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	for _, block := range blocks {
		err = errors.Join(err, pem.Encode(file, &pem.Block{Type: blockType, Bytes: block}))
	}
	if err = errors.Join(err, file.Chmod(mode), file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
