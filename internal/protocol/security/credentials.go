package security

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// reloadInterval is the least time between two reads of a certs directory.
const reloadInterval = time.Second

// LoadClientTLS returns the configuration of a client that trusts the
// authorities in caFile and presents the certificate in certFile.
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
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: authorities, Certificates: []tls.Certificate{certificate}}, nil
}

func loadAuthorities(caFile string) (*x509.CertPool, error) {
	certificates, err := readCertificates(caFile)
	if err != nil {
		return nil, fmt.Errorf("load CA certificate: %w", err)
	}
	return newCertPool(certificates), nil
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
}

// nodeMaterial is one consistent reading of a certs directory.
type nodeMaterial struct {
	authorities *x509.CertPool
	certificate tls.Certificate
}

// LoadNodeCredentials reads ca.crt, node.crt and node.key from directory.
func LoadNodeCredentials(directory string, logger *slog.Logger) (*NodeCredentials, error) {
	material, err := loadNodeMaterial(directory)
	if err != nil {
		return nil, err
	}
	return &NodeCredentials{directory: directory, logger: logger, current: material, checkedAt: time.Now()}, nil
}

func loadNodeMaterial(directory string) (*nodeMaterial, error) {
	authorities, err := loadAuthorities(filepath.Join(directory, CACertFile))
	if err != nil {
		return nil, err
	}
	certFile := filepath.Join(directory, NodeCertFile)
	certificate, err := loadKeyPair(certFile, filepath.Join(directory, NodeKeyFile))
	if err != nil {
		return nil, err
	}
	if err := GetIdentity(certificate.Leaf).Authorize("use as "+certFile, RoleNode); err != nil {
		return nil, err
	}
	chain, err := x509.ParseCertificates(slices.Concat(certificate.Certificate...))
	if err != nil {
		return nil, fmt.Errorf("parse the chain in %s: %w", certFile, err)
	}
	if err := verifyChain(chain, authorities); err != nil {
		return nil, fmt.Errorf("verify %s against %s: %w", certFile, CACertFile, err)
	}
	return &nodeMaterial{authorities: authorities, certificate: certificate}, nil
}

func (c *NodeCredentials) getMaterial() *nodeMaterial {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.checkedAt) < reloadInterval {
		return c.current
	}
	c.checkedAt = time.Now()
	material, err := loadNodeMaterial(c.directory)
	if err != nil {
		if err.Error() != c.lastError {
			c.logger.Error("cannot reload certificates; the previous ones stay in use", "error", err)
		}
		c.lastError = err.Error()
		return c.current
	}
	if !material.authorities.Equal(c.current.authorities) ||
		!slices.EqualFunc(material.certificate.Certificate, c.current.certificate.Certificate, slices.Equal) {
		c.logger.Info("reloaded certificates", "expires", material.certificate.Leaf.NotAfter)
	}
	c.current, c.lastError = material, ""
	return material
}

// GetCertificate returns the node's current certificate.
func (c *NodeCredentials) GetCertificate() *x509.Certificate { return c.getMaterial().certificate.Leaf }

// ServerTLS returns the configuration of a listener that verifies client
// certificates as clientAuth says.
func (c *NodeCredentials) ServerTLS(clientAuth tls.ClientAuthType) *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		material := c.getMaterial()
		return &tls.Config{
			MinVersion:   tls.VersionTLS13,
			Certificates: []tls.Certificate{material.certificate},
			ClientCAs:    material.authorities,
			ClientAuth:   clientAuth,
			NextProtos:   []string{"h2", "http/1.1"},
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
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		RootCAs:    c.getMaterial().authorities,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &c.getMaterial().certificate, nil
		},
	}
}
