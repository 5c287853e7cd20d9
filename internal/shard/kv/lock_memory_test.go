package kv

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/budget"
)

func TestLocksOfAllShardsShareOnePool(t *testing.T) {
	const poolMiB = 4
	pool := budget.NewPool(poolMiB << 20)
	var releaseFirst func()
	for index := range 2 * poolMiB {
		s, key := newTestShard(t), fmt.Sprint("large", index)
		s.base.LockPool, s.base.LockAccount = pool, pool.NewAccount()
		s.changeLeader()
		s.execute(newSizedPut(key, pb.MaxValueBytes))
		setTTL := &pb.TxnRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_KIND_SET_TTL, Key: []byte(key), TtlMs: 1000}}}
		prepared := s.prepareTxn(setTTL)
		require.Equal(t, index >= poolMiB, prepared.Failure == txnTableFull, "shard %d", index)
		require.Nil(t, s.prepareTxn(newIncrement("small", 1)).Failure)
		switch index {
		case 0:
			releaseFirst = func() {
				s.executeRequest(&pb.Request{Resolution: pb.NewRelease(setTTL.Phase.Attempt, prepared.Participant, pb.TxnCommit{})})
			}
		case 2*poolMiB - 1:
			releaseFirst()
			require.Nil(t, s.prepareTxn(setTTL).Failure)
		}
	}
}
