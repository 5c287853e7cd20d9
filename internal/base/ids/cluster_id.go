package ids

import (
	"fmt"
	"strings"
)

// A cluster ID is ClusterIDLength random characters of clusterIDAlphabet, which is that of base32.
const (
	ClusterIDLength   = 16
	clusterIDAlphabet = "abcdefghijklmnopqrstuvwxyz234567"
)

// ValidateClusterID returns an error if no cluster can have clusterID.
func ValidateClusterID(clusterID string) error {
	if len(clusterID) != ClusterIDLength || strings.Trim(clusterID, clusterIDAlphabet) != "" {
		return fmt.Errorf("cluster ID is %.64q; expected the %d characters of a-z and 2-7 that 'cluster status' shows", clusterID, ClusterIDLength)
	}
	return nil
}
