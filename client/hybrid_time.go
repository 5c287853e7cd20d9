package client

import (
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// hybridTimeCarrier takes the hybrid time of every node's responses to one node, so that a restore
// to a point in time keeps the order of the client's writes. Its sender's mutex guards it.
type hybridTimeCarrier struct {
	// highest is shared by the client's connections.
	highest *atomic.Int64
	// known is the highest that this connection has carried, in either direction.
	known int64
}

func (c *hybridTimeCarrier) observeResponse(hybridTime int64) {
	for c.known = max(c.known, hybridTime); hybridTime > 0; {
		if highest := c.highest.Load(); hybridTime <= highest || c.highest.CompareAndSwap(highest, hybridTime) {
			return
		}
	}
}

// appendIfNewer precedes each request of a batch, which may have begun before the last response arrived.
func (c *hybridTimeCarrier) appendIfNewer(batch []byte) []byte {
	highest := c.highest.Load()
	if highest <= c.known {
		return batch
	}
	c.known = highest
	return protowire.AppendFixed64(protowire.AppendTag(batch, rpc.BatchHybridTimeField, protowire.Fixed64Type), uint64(highest))
}
