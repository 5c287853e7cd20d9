// Package security issues and loads the certificates of mutual TLS, and says
// what the holder of each may do.
//
// One certificate authority signs the certificates of nodes and of clients, so
// a valid chain alone proves little: the role in the certificate's
// organizational unit decides whether its holder may read, write, administer, or
// act as a node. Only node certificates are valid for server authentication, so
// a client certificate cannot impersonate a node in either direction.
package security

import (
	"cmp"
	"crypto/x509"
	"fmt"
	"net/url"
	"slices"
	"strings"
)

// Role is a level of access. Each role includes all lower ones.
type Role int

// The roles, in ascending order.
const (
	// RoleNone may do nothing.
	RoleNone Role = iota
	// RoleReadOnly may read records and routes.
	RoleReadOnly
	// RoleReadWrite may also write records.
	RoleReadWrite
	// RoleAdmin may also operate the cluster and read profiles.
	RoleAdmin
	// RoleNode may also join the cluster and send peer messages.
	RoleNode
)

var roleNames = []string{"none", "read-only", "read-write", "admin", "node"}

func (r Role) String() string { return roleNames[r] }

// ParseRole is the inverse of String, for every role but RoleNone.
func ParseRole(name string) (Role, error) {
	if index := slices.Index(roleNames, name); index > 0 {
		return Role(index), nil
	}
	return RoleNone, fmt.Errorf("unknown role %q; the roles are read-only, read-write, admin and node", name)
}

// Identity is the authenticated caller of a connection.
type Identity struct {
	Name string
	Role Role
	// ClusterID, if set, is the only cluster that may serve the caller.
	ClusterID string
	// Prefixes, if there are any, confine the caller to the keys that start with one.
	Prefixes []string
}

// A certificate names its cluster in the subject alternative name splitkv://cluster/ID.
const (
	clusterURIScheme = "splitkv"
	clusterURIHost   = "cluster"
)

func newClusterURI(clusterID string) *url.URL {
	return &url.URL{Scheme: clusterURIScheme, Host: clusterURIHost, Path: "/" + clusterID}
}

// decodeClusterID returns "" only if no URI has clusterURIScheme. A malformed URI, or
// several, yield a string that is no cluster's ID, so every node refuses the certificate.
func decodeClusterID(uris []*url.URL) string {
	var clusterIDs []string
	for _, uri := range uris {
		if uri.Scheme == clusterURIScheme {
			clusterIDs = append(clusterIDs, cmp.Or(strings.TrimPrefix(uri.String(), newClusterURI("").String()), uri.String()))
		}
	}
	return strings.Join(clusterIDs, ",")
}

// InsecureIdentity is every caller of a node that runs without TLS.
var InsecureIdentity = Identity{Name: "anonymous", Role: RoleNode}

// GetIdentity reads the identity from a verified certificate. Unless the
// certificate names exactly one known role, and otherwise only prefixes that the role may have, the identity has RoleNone.
func GetIdentity(certificate *x509.Certificate) Identity {
	identity := Identity{Name: certificate.Subject.CommonName, ClusterID: decodeClusterID(certificate.URIs)}
	var otherUnits []string
	for _, unit := range certificate.Subject.OrganizationalUnit {
		if prefix, isPrefix := decodePrefixUnit(unit); isPrefix {
			identity.Prefixes = append(identity.Prefixes, prefix)
		} else {
			otherUnits = append(otherUnits, unit)
		}
	}
	slices.Sort(identity.Prefixes)
	if len(otherUnits) == 1 {
		identity.Role, _ = ParseRole(otherUnits[0])
	}
	if identity.validatePrefixes() != nil {
		identity.Role = RoleNone
	}
	return identity
}

// Authorize returns an error that names action unless the identity has at
// least the required role.
func (i Identity) Authorize(action string, required Role) error {
	if i.Role < required {
		return fmt.Errorf("%s requires role %s, but certificate %q has role %s", action, required, i.Name, i.Role)
	}
	return nil
}

// CheckCluster returns an error unless a node of clusterID may serve the identity. A node of
// no cluster may not serve one that names a cluster, because it can join another during the call.
func (i Identity) CheckCluster(clusterID string) error {
	switch {
	case i.ClusterID == "" || i.ClusterID == clusterID:
		return nil
	case clusterID == "":
		return fmt.Errorf("certificate %q is for cluster %.64q, but this node belongs to no cluster yet", i.Name, i.ClusterID)
	}
	return fmt.Errorf("certificate %q is for cluster %.64q, but this node belongs to cluster %q", i.Name, i.ClusterID, clusterID)
}
