package replica

import (
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/shard/reshard"
	"github.com/finchline/splitkv/internal/shard/split"
)

// chooseKeys passes at most request.CountChildren()-1 ascending keys to done, on the Raft queue.
func (c *splitCoordinator) chooseKeys(request *pb.SplitShardRequest, automatic bool, done func([][]byte, error)) {
	if given := request.ListKeys(); len(given) > 0 {
		done(given, nil)
		return
	}
	if request.CountChildren() > 2 {
		done(nil, status.Error(codes.FailedPrecondition, "the leader chooses only one split key; give the keys"))
		return
	}
	l := c.leader
	applied := l.replica.applied
	key, err := l.load.sampler.ChooseKey()
	if err == nil && automatic {
		err = l.load.sampler.CheckStable(key)
	}
	if isOversized := applied.store.DiskBytes() > l.shared.Config.AutoSplitBytes; !isOversized && !errors.Is(err, split.ErrIdle) {
		if err != nil {
			err = status.Error(codes.FailedPrecondition, err.Error())
		}
		done([][]byte{key}, err)
		return
	}
	l.shared.Runtime.Go(func() {
		middle, err := applied.store.MiddleKey()
		key := keys.Partition(middle)
		if err == nil && reshard.CheckKeys(applied.Shard.Range(), key) != nil {
			err = status.Errorf(codes.FailedPrecondition, "shard %d has too little load and data to choose a split key; give one",
				applied.Shard.Id)
		}
		l.replica.queue.Post(func() { done([][]byte{key}, err) })
	})
}

// getLoadShares returns each child's fraction of recent requests, or nil if there are too few.
func (c *splitCoordinator) getLoadShares(splitKeys [][]byte) (shares []float64) {
	var precedingShare float64
	for _, key := range splitKeys {
		share, ok := c.leader.load.sampler.GetLeftShare(key)
		if !ok {
			return nil
		}
		shares, precedingShare = append(shares, share-precedingShare), share
	}
	return append(shares, 1-precedingShare)
}
