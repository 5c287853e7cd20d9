package security

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"
	"weak"
)

// reloadInterval is the least time between two reads of a certs directory.
const reloadInterval = time.Second

// LoadClientTLS returns the configuration of a client that trusts the
// authorities in caFile and presents the certificate in certFile. It refuses the
// certificates in the RevocationFile beside caFile. Its VerifyConnection notices a later
// revocation, or the removal of an authority, within reloadInterval.
func LoadClientTLS(caFile, certFile, keyFile string) (*tls.Config, error) {
	if caFile == "" || certFile == "" || keyFile == "" {
		return nil, errors.New("mutual TLS needs all three of a CA certificate, a client certificate and its key")
	}
	authorities, err := loadAuthorities(caFile)
	if err != nil {
		return nil, err
	}
	certificate, err := loadKeyPair(certFile, keyFile)
	if err != nil {
		return nil, err
	}
	revoked, err := loadRevocations(filepath.Dir(caFile))
	if err != nil {
		return nil, err
	}
	trust := &clientTrust{caFile: caFile, material: nodeMaterial{authorities: authorities, revoked: revoked}, checkedAt: time.Now()}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, RootCAs: newCertPool(authorities), Certificates: []tls.Certificate{certificate},
		VerifyConnection: trust.checkConnection,
	}, nil
}

func loadAuthorities(caFile string) ([]*x509.Certificate, error) {
	certificates, err := readCertificates(caFile)
	if err != nil {
		return nil, fmt.Errorf("load CA certificate: %w", err)
	}
	return certificates, nil
}

func loadKeyPair(certFile, keyFile string) (tls.Certificate, error) {
	certificate, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		return certificate, fmt.Errorf("load certificate %s with key %s: %w", certFile, keyFile, err)
	}
	return certificate, nil
}

// NodeCredentials supplies a node's TLS configurations from a certs directory.
// New connections use replaced files within reloadInterval; while the files are
// unusable, as in the middle of a replacement, the previous ones stay in force.
//
// A nil *NodeCredentials means plaintext, and its configurations are nil.
type NodeCredentials struct {
	directory string
	logger    *slog.Logger

	mutex     sync.Mutex
	current   *nodeMaterial
	checkedAt time.Time
	lastError string
	watched   map[weak.Pointer[tls.Conn]]watchedConnection
}

// nodeMaterial is a consistent reading of a certs directory.
type nodeMaterial struct {
	authorities   []*x509.Certificate
	authorityPool *x509.CertPool
	revoked       revocations
	certificate   tls.Certificate
	chains        chains // of certificate
	// advertisedHost is empty if any host will do.
	advertisedHost string
}

// LoadNodeCredentials reads ca.crt, node.crt, node.key and any ca.crl from directory.
func LoadNodeCredentials(directory string, logger *slog.Logger) (*NodeCredentials, error) {
	material := &nodeMaterial{}
	if err := material.update(directory); err != nil {
		return nil, err
	}
	return &NodeCredentials{
		directory: directory, logger: logger, current: material, checkedAt: time.Now(),
		watched: map[weak.Pointer[tls.Conn]]watchedConnection{},
	}, nil
}

// SetAdvertisedHost makes reloads refuse a certificate that callers of host could not verify, if they can verify the current one.
func (c *NodeCredentials) SetAdvertisedHost(host string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	material := *c.current
	material.advertisedHost, c.current = host, &material
}

// update adopts each usable part of directory, so that an unusable key pair does
// not keep a removed authority or a revoked certificate trusted.
func (m *nodeMaterial) update(directory string) error {
	revoked, revocationErr := loadRevocations(directory)
	if revocationErr == nil {
		m.revoked = revoked
	}
	authorities, err := loadAuthorities(filepath.Join(directory, CACertFile))
	if err != nil {
		return err
	}
	certFile := filepath.Join(directory, NodeCertFile)
	certificate, err := loadKeyPair(certFile, filepath.Join(directory, NodeKeyFile))
	if err == nil {
		err = m.setCertificates(authorities, certificate, certFile)
	}
	if err != nil && m.certificate.Leaf != nil {
		err = errors.Join(err, m.setCertificates(authorities, m.certificate, "the previous "+NodeCertFile))
	}
	return errors.Join(err, revocationErr, m.chains.checkAny(m.revoked.checkChain))
}

// setCertificates changes nothing unless authorities vouch for certificate as a node's.
func (m *nodeMaterial) setCertificates(authorities []*x509.Certificate, certificate tls.Certificate, certFile string) error {
	if err := GetIdentity(certificate.Leaf).Authorize("use as "+certFile, RoleNode); err != nil {
		return err
	}
	chain, err := x509.ParseCertificates(slices.Concat(certificate.Certificate...))
	if err != nil {
		return fmt.Errorf("parse the chain in %s: %w", certFile, err)
	}
	pool := newCertPool(authorities)
	verified, err := verifyChain(chain, pool)
	if err != nil {
		return fmt.Errorf("verify %s against %s: %w", certFile, CACertFile, err)
	}
	if err := m.checkReplacement(verified, m.verifyServer); err != nil {
		return fmt.Errorf("%s cannot serve the advertised host %q: %w", certFile, m.advertisedHost, err)
	}
	if err := m.checkReplacement(verified, m.revoked.checkChain); err != nil {
		return fmt.Errorf("check %s: %w", certFile, err)
	}
	m.authorities, m.authorityPool, m.certificate, m.chains = authorities, pool, certificate, verified
	return nil
}

// checkReplacement applies check to replacement only if the current certificate passes it.
func (m *nodeMaterial) checkReplacement(replacement chains, check func([]*x509.Certificate) error) error {
	if len(m.chains) > 0 && m.chains.checkAny(check) == nil {
		return replacement.checkAny(check)
	}
	return nil
}

// verifyServer checks the host and the key usage of a verified chain, which may since have expired.
func (m *nodeMaterial) verifyServer(chain []*x509.Certificate) error {
	_, err := chain[0].Verify(x509.VerifyOptions{
		DNSName: m.advertisedHost, Roots: newCertPool(chain[len(chain)-1:]), Intermediates: newCertPool(chain),
		CurrentTime: GetExpiry(chains{chain}),
	})
	return err
}

func (c *NodeCredentials) getMaterial() *nodeMaterial {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.checkedAt) >= reloadInterval {
		c.reload()
	}
	return c.current
}

func (c *NodeCredentials) reload() {
	c.checkedAt = time.Now()
	material, previousError := *c.current, c.lastError
	c.lastError = ""
	if err := material.update(c.directory); err != nil {
		if c.lastError = err.Error(); c.lastError != previousError {
			c.logger.Error("cannot reload certificates; the previous ones stay in use", "error", err)
		}
	}
	if !material.authorityPool.Equal(c.current.authorityPool) || !maps.Equal(material.revoked, c.current.revoked) ||
		!slices.EqualFunc(material.certificate.Certificate, c.current.certificate.Certificate, slices.Equal) {
		c.logger.Info("reloaded certificates", "expires", GetExpiry(material.chains), "revoked", len(material.revoked))
	}
	c.current = &material
}

// GetExpiry returns when the node's certificate, or one that vouches for it, expires.
func (c *NodeCredentials) GetExpiry() time.Time { return GetExpiry(c.getMaterial().chains) }

// ServerTLS returns the configuration of a listener that verifies client
// certificates as clientAuth says.
func (c *NodeCredentials) ServerTLS(clientAuth tls.ClientAuthType) *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		material := c.getMaterial()
		return &tls.Config{
			MinVersion:       tls.VersionTLS13,
			Certificates:     []tls.Certificate{material.certificate},
			ClientCAs:        material.authorityPool,
			VerifyConnection: material.revoked.checkConnection,
			ClientAuth:       clientAuth,
			NextProtos:       []string{"h2", "http/1.1"},
			// Every connection presents a certificate to the current authorities.
			SessionTicketsDisabled: true,
		}, nil
	}}
}

// ClientTLS returns the configuration with which the node dials another node.
// It trusts the authorities of this moment, so call it for each dial.
func (c *NodeCredentials) ClientTLS() *tls.Config {
	if c == nil {
		return nil
	}
	material := c.getMaterial()
	return &tls.Config{
		MinVersion:       tls.VersionTLS13,
		RootCAs:          material.authorityPool,
		VerifyConnection: material.revoked.checkConnection,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &c.getMaterial().certificate, nil
		},
	}
}
