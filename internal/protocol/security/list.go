package security

import (
	"cmp"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// CertificateInfo describes one certificate of a certs directory.
type CertificateInfo struct {
	File string `json:"file"`
	Name string `json:"name"`
	// Role is a Role's name, or "ca" for an authority.
	Role string `json:"role"`
	// Prefixes are percent-encoded, as in the certificate.
	Prefixes  []string  `json:"prefixes,omitempty"`
	Hosts     []string  `json:"hosts,omitempty"`
	ClusterID string    `json:"cluster_id,omitempty"`
	ExpiresAt time.Time `json:"expires_at"`
	// SerialNumber is hexadecimal.
	SerialNumber string `json:"serial_number"`
	// Problem says why a node would refuse the certificate, if it would.
	Problem string `json:"problem,omitempty"`
}

// ListCertificates describes every certificate in the .crt files of directory,
// and verifies each against the directory's authorities.
func ListCertificates(directory string) ([]CertificateInfo, error) {
	authorities, err := loadAuthorities(filepath.Join(directory, CACertFile))
	if err != nil {
		return nil, err
	}
	revoked, err := loadRevocations(directory)
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	var infos []CertificateInfo
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".crt" {
			continue
		}
		chain, err := readCertificates(filepath.Join(directory, entry.Name()))
		if err != nil {
			return nil, err
		}
		for index, certificate := range chain {
			info := describeCertificate(entry.Name(), certificate)
			verified, err := verifyChain(chain[index:], newCertPool(authorities))
			if err = cmp.Or(err, verified.checkAny(revoked.checkChain)); err != nil {
				info.Problem = err.Error()
			}
			infos = append(infos, info)
		}
	}
	return infos, nil
}

func describeCertificate(file string, certificate *x509.Certificate) CertificateInfo {
	identity := GetIdentity(certificate)
	info := CertificateInfo{
		File: file, Name: identity.Name, Role: identity.Role.String(), Hosts: slices.Clone(certificate.DNSNames),
		ClusterID: identity.ClusterID, ExpiresAt: certificate.NotAfter, SerialNumber: certificate.SerialNumber.Text(16),
	}
	for _, prefix := range identity.Prefixes {
		info.Prefixes = append(info.Prefixes, escapePrefix(prefix))
	}
	if certificate.IsCA {
		info.Role = "ca"
	}
	for _, address := range certificate.IPAddresses {
		info.Hosts = append(info.Hosts, address.String())
	}
	return info
}

// readCertificates returns the certificates of a PEM file, at least one.
func readCertificates(path string) ([]*x509.Certificate, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	blocks, err := decodePEM(data, "CERTIFICATE")
	if err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	var chain []*x509.Certificate
	for _, block := range blocks {
		certificate, err := x509.ParseCertificate(block)
		if err != nil {
			return nil, fmt.Errorf("parse %s: %w", path, err)
		}
		chain = append(chain, certificate)
	}
	if len(chain) == 0 {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return chain, nil
}

// decodePEM returns the contents of the blocks of blockType. pem.Decode alone would skip
// one that is damaged, or that follows a byte order mark or a file without a final newline.
func decodePEM(data []byte, blockType string) (blocks [][]byte, err error) {
	const blockStart = "-----BEGIN "
	for _, text := range strings.Split(string(data), blockStart)[1:] {
		if !strings.HasPrefix(text, blockType+"-----") {
			continue
		}
		block, _ := pem.Decode([]byte(blockStart + text))
		if block == nil {
			return nil, fmt.Errorf("%s block %d is damaged", blockType, len(blocks)+1)
		}
		blocks = append(blocks, block.Bytes)
	}
	return blocks, nil
}

// verifyChain verifies chain[0] as a caller's certificate; the rest are intermediates.
func verifyChain(chain []*x509.Certificate, authorities *x509.CertPool) (chains, error) {
	return chain[0].Verify(x509.VerifyOptions{
		Roots:         authorities,
		Intermediates: newCertPool(chain[1:]),
		KeyUsages:     []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	})
}

func newCertPool(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}
