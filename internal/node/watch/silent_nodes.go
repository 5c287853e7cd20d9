package watch

import (
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// A node is silent from the timeout of a query until its next reply. Searches skip it, or each position that names it would take a timeout.

// probeInterval separates the probes of a silent node that searches need.
const probeInterval = 100 * time.Millisecond

// probeIfSilent reports whether node is silent. Any node refuses a probe at once, with the probe's ID, which is that of the node.
func (h *Hub) probeIfSilent(node ids.NodeID) bool {
	probeTime, isSilent := h.silentNodes[node]
	if now := h.Runtime.Elapsed(); isSilent && now >= probeTime {
		h.silentNodes[node] = now + probeInterval
		h.SendQuery(node, &peerpb.WatchQuery{Id: uint64(node), Kind: peerpb.WatchQuery_KIND_CATCH_UP})
	}
	return isSilent
}
