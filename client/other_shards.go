package client

import (
	"bytes"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/routing"
)

// A transaction waits for all its shards. In its home's flow, or under its home's watermark,
// it would make the home's other writes wait for them too.

// windowsPerShard bounds the client IDs for a shard's transactions across shards, because the
// shard keeps the last result of each until its deadline. The first 12 powers of 2 differ modulo it.
const windowsPerShard = 13

// computeOtherShards returns retry.Flow.OtherShards for txn, which may be nil. It has one bit for each shard, and one for unknown routes.
func computeOtherShards(txn *pb.TxnRequest, routes *routing.Table) (mask uint64) {
	if !txn.NeedsCoordinator() {
		return 0
	}
	homeKey := txn.GetFirstKey()
	home := routes.Lookup(homeKey)
	addKey := func(key []byte) {
		if route := routes.Lookup(key); route != nil && route.Shard.Id != home.GetShard().GetId() {
			mask |= 2 << (route.Shard.Id % 63)
		} else if route == nil && !bytes.Equal(keys.Partition(key), keys.Partition(homeKey)) {
			mask |= 1
		}
	}
	for _, mutation := range txn.Mutations {
		addKey(mutation.Key)
	}
	for _, condition := range txn.Conditions {
		addKey(condition.Key)
	}
	return mask
}

// getWindowKey is equal for the writes that share a client ID.
func (c *call) getWindowKey() uint64 {
	if c.otherShards == 0 {
		return uint64(c.GetShardID())
	}
	return uint64(c.GetShardID()) + (1+c.otherShards%windowsPerShard)<<56
}
