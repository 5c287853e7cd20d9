package security

import (
	"bytes"
	"os"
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
