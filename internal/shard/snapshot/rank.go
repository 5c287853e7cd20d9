package snapshot

import (
	"cmp"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// rank decides which of a node's transfers gets a core or a disk that they share. Each finished
// move relieves a node or repairs a shard, and equal shares would make all of them end late.
type rank struct {
	isUrgent bool
	// dueTime is when the transfer would end by itself, so a small one passes a large one, and none waits for ever.
	dueTime time.Duration
}

func newRank(offer *peerpb.SnapshotOffer, now time.Duration) rank {
	return rank{
		isUrgent: offer.Shard.FindReplica(ids.ReplicaID(offer.ToReplicaId)).GetUrgent(),
		dueTime:  now + time.Duration(float64(offer.EstimatedBytes)/initialBytesPerSecond*float64(time.Second)),
	}
}

// compare is negative if r goes first.
func (r rank) compare(other rank) int {
	switch {
	case r.isUrgent == other.isUrgent:
		return cmp.Compare(r.dueTime, other.dueTime)
	case r.isUrgent:
		return -1
	default:
		return 1
	}
}
