package client

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/finchline/splitkv/internal/protocol/routing"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// recoveryEpochCarrier tells one node of the last recovery that the client's routes show,
// so that the node refuses to serve if that has retired it. Its sender's mutex guards it.
type recoveryEpochCarrier struct {
	// routes is nil for a sender without a client.
	routes    *routing.Table
	sentEpoch uint64
}

// appendIfNewer precedes each request of a batch, which may have begun before the client learned the route.
func (c *recoveryEpochCarrier) appendIfNewer(batch []byte) []byte {
	if c.routes == nil || c.routes.GetRecoveryEpoch() == c.sentEpoch {
		return batch
	}
	c.sentEpoch = c.routes.GetRecoveryEpoch()
	return protowire.AppendVarint(protowire.AppendTag(batch, rpc.BatchRecoveryEpochField, protowire.VarintType), c.sentEpoch)
}
