package security

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const revocationBlockType = "X509 CRL"

// revocations is the set of certificates in a RevocationFile. The file is trusted
// like the CACertFile beside it, so a list needs no signature check, and stays in
// force past its next update.
type revocations map[certificateKey]bool

type certificateKey struct{ issuer, serialNumber string }

// loadRevocations reads the RevocationFile of directory, if there is one.
func loadRevocations(directory string) (revocations, error) {
	lists, err := readRevocationLists(filepath.Join(directory, RevocationFile))
	revoked := revocations{}
	for _, list := range lists {
		for _, entry := range list.RevokedCertificateEntries {
			revoked[certificateKey{string(list.RawIssuer), string(entry.SerialNumber.Bytes())}] = true
		}
	}
	return revoked, err
}

// readRevocationLists reads any number of lists in PEM form, or one in DER form.
func readRevocationLists(path string) (lists []*x509.RevocationList, err error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	encodings, err := decodePEM(data, revocationBlockType)
	if err != nil {
		return nil, fmt.Errorf("parse the revocation list %s: %w", path, err)
	} else if len(encodings) == 0 {
		encodings = [][]byte{data}
	}
	for _, encoding := range encodings {
		list, err := x509.ParseRevocationList(encoding)
		if err != nil {
			return nil, fmt.Errorf("parse the revocation list %s: %w", path, err)
		}
		lists = append(lists, list)
	}
	return lists, nil
}

// checkChain returns an error if a certificate of chain is revoked.
func (r revocations) checkChain(chain []*x509.Certificate) error {
	for _, certificate := range chain {
		if len(r) > 0 && r[certificateKey{string(certificate.RawIssuer), string(certificate.SerialNumber.Bytes())}] {
			return fmt.Errorf("certificate %q is revoked", certificate.Subject.CommonName)
		}
	}
	return nil
}

// checkConnection implements tls.Config.VerifyConnection.
func (r revocations) checkConnection(state tls.ConnectionState) error {
	return chains(state.VerifiedChains).checkAny(r.checkChain)
}

// RevokeCertificates adds certificates to the RevocationFile of options.Directory, and
// returns its path. Each target is a certificate's file, or its serial number in hexadecimal.
func RevokeCertificates(options IssueOptions, targets []string) (string, error) {
	caFiles, path := options.getCAFiles(), filepath.Join(options.Directory, RevocationFile)
	authority, err := loadAuthority(caFiles)
	if err != nil {
		return "", err
	}
	lists, err := readRevocationLists(path)
	if err != nil {
		return "", err
	}
	template := &x509.RevocationList{Number: big.NewInt(1), ThisUpdate: time.Now(), NextUpdate: authority.Leaf.NotAfter}
	var otherLists [][]byte
	for _, list := range lists {
		if authority.Leaf.CheckSignature(list.SignatureAlgorithm, list.RawTBSRevocationList, list.Signature) != nil {
			otherLists = append(otherLists, list.Raw)
			continue
		}
		if list.Number != nil {
			template.Number.Add(template.Number, list.Number)
		}
		template.RevokedCertificateEntries = append(template.RevokedCertificateEntries, list.RevokedCertificateEntries...)
	}
	for _, target := range targets {
		serialNumber, err := findSerialNumber(target, authority.Leaf)
		if err != nil {
			return "", err
		}
		isTarget := func(entry x509.RevocationListEntry) bool { return entry.SerialNumber.Cmp(serialNumber) == 0 }
		if !slices.ContainsFunc(template.RevokedCertificateEntries, isTarget) {
			template.RevokedCertificateEntries = append(template.RevokedCertificateEntries,
				x509.RevocationListEntry{SerialNumber: serialNumber, RevocationTime: template.ThisUpdate})
		}
	}
	// An authority that an earlier release created lacks this usage.
	authority.Leaf.KeyUsage |= x509.KeyUsageCRLSign
	list, err := x509.CreateRevocationList(rand.Reader, template, authority.Leaf, authority.PrivateKey.(crypto.Signer))
	if err != nil {
		return "", err
	}
	return path, writePEM(path, 0o644, revocationBlockType, append(otherLists, list)...)
}

func findSerialNumber(target string, authority *x509.Certificate) (*big.Int, error) {
	chain, err := readCertificates(target)
	if errors.Is(err, fs.ErrNotExist) {
		if number, ok := new(big.Int).SetString(strings.ReplaceAll(target, ":", ""), 16); ok && number.Sign() > 0 {
			return number, nil
		}
		return nil, fmt.Errorf("%q is neither a certificate file nor a hexadecimal serial number", target)
	} else if err != nil {
		return nil, err
	}
	if chain[0].Equal(authority) {
		return nil, fmt.Errorf("%s is the CA; to withdraw a CA, remove it from %s", target, CACertFile)
	}
	if err := chain[0].CheckSignatureFrom(authority); err != nil {
		return nil, fmt.Errorf("%s was not issued by the CA of the given key: %w", target, err)
	}
	return chain[0].SerialNumber, nil
}
