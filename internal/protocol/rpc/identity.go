package rpc

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/grpc/metadata"

	"github.com/finchline/splitkv/internal/base/ids"
)

// The gRPC metadata keys of an Identity. In a request they state what the caller
// expects, and in a response's header what it reached.
const (
	clusterIDKey = "splitkv-cluster-id"
	nodeIDKey    = "splitkv-node-id"
)

// Identity names the node at one end of a connection. An address cannot: another
// node, even of another cluster, may listen there after a restart.
//
// The zero Identity is that of a node that belongs to no cluster yet.
// In an expected Identity, a zero field matches any value.
type Identity struct {
	ClusterID string
	NodeID    ids.NodeID
	// ClusterVersion is the version that the node knows its cluster to have reached.
	ClusterVersion ids.ClusterVersion
}

// CheckExpected returns an error unless i is the node that a caller expects. A
// node of no cluster passes the test of the cluster: it holds no data, and a
// repeated `cluster init` must reach it.
func (i Identity) CheckExpected(expected Identity) error {
	switch {
	case expected.ClusterID != "" && i.ClusterID != "" && expected.ClusterID != i.ClusterID:
		return fmt.Errorf("expected cluster %.64q, but reached cluster %.64q", expected.ClusterID, i.ClusterID)
	case expected.NodeID != 0 && expected.NodeID != i.NodeID:
		return fmt.Errorf("node %d is not running; its address answers as node %d", expected.NodeID, i.NodeID)
	}
	return nil
}

// IsOtherCluster recognizes that error of CheckExpected. A node sends only its text, with the code of any other outage.
func IsOtherCluster(err error) bool { return strings.Contains(err.Error(), ", but reached cluster ") }

// EncodeMetadata returns the header of a node's gRPC responses: its release, and the IDs that are set.
func (i Identity) EncodeMetadata() metadata.MD {
	encoded := i.encodeIDs()
	encoded.Set(releaseKey, encodedRelease)
	return encoded
}

func (i Identity) encodeIDs() metadata.MD {
	encoded := metadata.MD{}
	if i.ClusterID != "" {
		encoded[clusterIDKey] = []string{i.ClusterID}
	}
	if i.NodeID != 0 {
		encoded[nodeIDKey] = []string{strconv.FormatUint(uint64(i.NodeID), 10)}
	}
	return encoded
}

// WithExpectedIdentity returns a context whose gRPC calls any other node refuses.
func WithExpectedIdentity(ctx context.Context, expected Identity) context.Context {
	return metadata.NewOutgoingContext(ctx, expected.encodeIDs())
}

// GetExpectedIdentity returns what the caller of an incoming gRPC call expects.
func GetExpectedIdentity(ctx context.Context) (expected Identity, err error) {
	clusterIDs, nodeIDs := metadata.ValueFromIncomingContext(ctx, clusterIDKey), metadata.ValueFromIncomingContext(ctx, nodeIDKey)
	if len(clusterIDs) > 1 || len(nodeIDs) > 1 {
		return expected, fmt.Errorf("metadata %s and %s may each have one value", clusterIDKey, nodeIDKey)
	}
	if len(clusterIDs) == 1 {
		expected.ClusterID = clusterIDs[0]
	}
	if len(nodeIDs) == 1 {
		id, err := strconv.ParseUint(nodeIDs[0], 10, 64)
		if err != nil {
			return expected, fmt.Errorf("metadata %s is %.64q; expected a decimal node ID", nodeIDKey, nodeIDs[0])
		}
		expected.NodeID = ids.NodeID(id)
	}
	return expected, nil
}
