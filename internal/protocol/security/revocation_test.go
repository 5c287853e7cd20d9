package security

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// A list that was skipped would make its certificates valid again.
func FuzzReadRevocationLists(f *testing.F) {
	path, err := RevokeCertificates(createNodeDirectory(f), []string{"1f"})
	require.NoError(f, err)
	list, err := os.ReadFile(path)
	require.NoError(f, err)
	f.Add(list)
	f.Add(slices.Concat(list, list[:len(list)/2]))
	f.Add(slices.Concat([]byte("\ufeff"), list, list))
	f.Add(slices.Concat(list, bytes.TrimSpace(list), list))
	f.Fuzz(func(t *testing.T, data []byte) {
		require.NoError(t, os.WriteFile(path, data, 0o600))
		if lists, err := readRevocationLists(path); err == nil {
			require.Len(t, lists, max(1, bytes.Count(data, []byte("-----BEGIN "+revocationBlockType+"-----"))))
		}
	})
}

func TestRevocationByAppendedCAKeepsEarlierRevocations(t *testing.T) {
	oldCA, newCA := createNodeDirectory(t), createNodeDirectory(t)
	var bundle []byte
	for _, ca := range []IssueOptions{oldCA, newCA} {
		certificate, err := os.ReadFile(ca.getCAFiles().CertFile)
		require.NoError(t, err)
		bundle = append(bundle, certificate...)
		require.NoError(t, os.WriteFile(oldCA.getCAFiles().CertFile, bundle, 0o600))
		options := IssueOptions{Directory: oldCA.Directory, CAKeyPath: ca.getCAFiles().KeyFile}
		_, err = RevokeCertificates(options, []string{filepath.Join(ca.Directory, NodeCertFile)})
		require.NoError(t, err)
	}
	revoked, err := loadRevocations(oldCA.Directory)
	require.NoError(t, err)
	require.Len(t, revoked, 2)
}

func TestReloadRefusesRevokedNodeCertificate(t *testing.T) {
	directory := createNodeDirectory(t)
	revokedFiles := map[string][]byte{}
	for _, name := range []string{NodeCertFile, NodeKeyFile} {
		data, err := os.ReadFile(filepath.Join(directory.Directory, name))
		require.NoError(t, err)
		revokedFiles[name] = data
	}
	_, err := RevokeCertificates(directory, []string{filepath.Join(directory.Directory, NodeCertFile)})
	require.NoError(t, err)
	directory.Overwrite = true
	_, err = CreateNodeCert(directory, []string{"127.0.0.1"})
	require.NoError(t, err)
	var material nodeMaterial
	require.NoError(t, material.update(directory.Directory))
	expected := material.certificate.Leaf.SerialNumber

	for name, data := range revokedFiles {
		require.NoError(t, os.WriteFile(filepath.Join(directory.Directory, name), data, 0o600))
	}
	require.ErrorContains(t, material.update(directory.Directory), "revoked")
	require.Equal(t, expected, material.certificate.Leaf.SerialNumber)
}
