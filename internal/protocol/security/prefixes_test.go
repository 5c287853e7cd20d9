package security

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPrefixesSurviveCertificate(t *testing.T) {
	options := IssueOptions{Directory: t.TempDir()}
	_, err := CreateCA(options)
	require.NoError(t, err)
	identity := Identity{Name: "reports", Role: RoleReadOnly, Prefixes: []string{"\x00\xff", "%2F", "a, b+c", "admin", "seat/é#"}}
	files, err := CreateClientCert(options, identity)
	require.NoError(t, err)
	chain, err := readCertificates(files.CertFile)
	require.NoError(t, err)
	require.Equal(t, identity, GetIdentity(chain[0]))
	require.Greater(t, len(chain[0].Subject.OrganizationalUnit), 1, "release 7502f6a grants the role of a single unit")

	for message, invalid := range map[string]Identity{
		"role admin":   {Name: "a", Role: RoleAdmin, Prefixes: []string{"a"}},
		"is empty":     {Name: "a", Role: RoleReadOnly, Prefixes: []string{"a", ""}},
		"the limit is": {Name: "a", Role: RoleReadOnly, Prefixes: []string{strings.Repeat("\xff", 4096)}},
	} {
		_, err := CreateClientCert(options, invalid)
		require.ErrorContains(t, err, message)
	}
}

func TestMalformedPrefixUnitsGrantNoRole(t *testing.T) {
	for _, units := range []string{
		"prefix:a", "admin prefix:a", "node prefix:a", "read-only prefix:", "read-only prefix:%", "read-only prefix=a", "read-only admin prefix:a",
	} {
		certificate := &x509.Certificate{Subject: pkix.Name{OrganizationalUnit: strings.Fields(units)}}
		require.Equal(t, RoleNone, GetIdentity(certificate).Role, units)
	}
}

func FuzzPrefixUnit(f *testing.F) {
	f.Add("seat/%2F#\xff")
	f.Fuzz(func(t *testing.T, prefix string) {
		decoded, isPrefix := decodePrefixUnit(Identity{Prefixes: []string{prefix}}.listPrefixUnits()[0])
		require.True(t, isPrefix)
		require.Equal(t, prefix, decoded)
	})
}
