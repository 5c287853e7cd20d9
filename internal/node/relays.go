package node

import (
	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node/relay"
)

// newRelayOptions may run before the directory exists.
func (n *Node) newRelayOptions() relay.Options {
	return relay.Options{
		Runtime: n.options.Runtime, Logger: n.options.Logger, Config: n.options.RelayConfig, Self: n.shared.NodeID,
		ListNodes:  func() []*pb.Node { return n.directory.ListRegisteredNodes() },
		GetAddress: func(id ids.NodeID) string { return n.directory.GetAddress(id) },
	}
}

func (n *Node) canRelay() bool {
	return !n.shared.Peers.IsDraining(n.shared.NodeID) && !n.isSlow()
}
