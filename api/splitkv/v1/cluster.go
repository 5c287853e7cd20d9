package splitkvv1

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/finchline/splitkv/internal/base/ids"
)

// FindNode returns the node with the given ID, or a NotFound status error.
func (r *GetClusterResponse) FindNode(id ids.NodeID) (*NodeStatus, error) {
	for _, node := range r.GetNodes() {
		if ids.NodeID(node.GetNode().GetId()) == id {
			return node, nil
		}
	}
	return nil, status.Errorf(codes.NotFound, "the cluster has no node %d", id)
}
