package security

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/finchline/splitkv/internal/base/keys"
)

// Each prefix is a further organizational unit. Release 7502f6a gives a certificate
// with several units RoleNone, so it cannot mistake one for an unrestricted certificate.
const prefixUnitTag = "prefix:"

// maxPrefixUnitBytes keeps a certificate within the size that nodes allow for a handshake.
const maxPrefixUnitBytes = 6 << 10

// escapePrefix percent-encodes the bytes that a certificate or a list cannot hold.
func escapePrefix(prefix string) string {
	return strings.NewReplacer("%2F", "/", "%23", "#").Replace(url.PathEscape(prefix))
}

func decodePrefixUnit(unit string) (prefix string, isPrefix bool) {
	escaped, hasTag := strings.CutPrefix(unit, prefixUnitTag)
	prefix, err := url.PathUnescape(escaped)
	return prefix, hasTag && err == nil
}

func (i Identity) listPrefixUnits() (units []string) {
	for _, prefix := range i.Prefixes {
		units = append(units, prefixUnitTag+escapePrefix(prefix))
	}
	return units
}

func (i Identity) validatePrefixes() error {
	const unitOverheadBytes = 10
	byteCount := len(strings.Join(i.listPrefixUnits(), "")) + unitOverheadBytes*len(i.Prefixes)
	switch {
	case len(i.Prefixes) > 0 && i.Role > RoleReadWrite:
		return fmt.Errorf("role %s can read every key, so only read-only and read-write may have a prefix", i.Role)
	case slices.Contains(i.Prefixes, ""):
		return errors.New("a prefix is empty, which would allow every key")
	case byteCount > maxPrefixUnitBytes:
		return fmt.Errorf("the %d prefixes take %d bytes of the certificate; the limit is %d", len(i.Prefixes), byteCount, maxPrefixUnitBytes)
	}
	return nil
}

// ListAllowedKeys returns nil if the identity has no prefixes, and so may use every key.
func (i Identity) ListAllowedKeys() (allowed keys.RangeSet) {
	for _, prefix := range i.Prefixes {
		allowed = allowed.Add(keys.Range{Start: []byte(prefix), End: keys.PrefixEnd([]byte(prefix))})
	}
	return allowed
}

// ExplainKeyDenial adds the identity's prefixes to cause.
func (i Identity) ExplainKeyDenial(cause error) error {
	return fmt.Errorf("%w: certificate %q is limited to the prefixes %.500s", cause, i.Name, fmt.Sprintf("%q", i.Prefixes))
}

// GetClientIdentity takes nil, or a result of LoadClientTLS.
func GetClientIdentity(config *tls.Config) Identity {
	if config == nil || len(config.Certificates) == 0 {
		return InsecureIdentity
	}
	return GetIdentity(config.Certificates[0].Leaf)
}
