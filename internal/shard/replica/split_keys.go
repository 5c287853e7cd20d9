package replica

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/shard/splitkeys"
)

// chooseKeys passes ascending keys to done, on the Raft queue. Only an automatic
// split may get more children than request asks for, and only if the node has the resources for them.
func (c *splitCoordinator) chooseKeys(request *pb.SplitShardRequest, automatic bool, done func([][]byte, error)) {
	if given := request.ListKeys(); len(given) > 0 {
		done(given, nil)
		return
	}
	l := c.leader
	applied, samples := l.replica.applied, l.load.sampler.GetSamples()
	allowExtraParts := automatic && pb.GetMaxSplitChildren(l.shared.Host.GetClusterVersion()) == pb.MaxSplitChildren
	l.shared.Runtime.Go(func() {
		var splitKeys [][]byte
		var err error
		if samples.IsIdle() || applied.store.DiskBytes() > l.shared.Config.AutoSplitBytes {
			splitKeys, err = chooseKeysBySize(&applied, request.CountChildren(), l.shared.Config.AutoSplitBytes)
		} else if splitKeys, err = samples.ChooseKeys(splitkeys.Request{
			Range: applied.Shard.Range(), PartCount: request.CountChildren(), AllowExtraParts: allowExtraParts,
			EstimateBytes: func(keyRange keys.Range) int64 {
				byteCount, _ := applied.store.EstimateFileBytes(keyRange) // Without an estimate, no cold range is cut off.
				return int64(byteCount)
			},
		}); err != nil {
			err = status.Error(codes.FailedPrecondition, err.Error())
		}
		l.replica.queue.Post(func() {
			if childCount := len(splitKeys) + 1; allowExtraParts && childCount > request.CountChildren() &&
				c.checkResources(request.Cut, childCount) != nil {
				c.chooseKeys(request, false, done)
			} else {
				done(splitKeys, err)
			}
		})
	})
}

func chooseKeysBySize(applied *appliedReport, partCount int, autoSplitBytes int64) ([][]byte, error) {
	quantiles, err := applied.store.ListSizeQuantiles(partCount)
	splitKeys := splitkeys.AlignKeys(applied.Shard.Range(), quantiles)
	if len(splitKeys) == 0 && len(quantiles) > 0 && applied.store.DiskBytes() > autoSplitBytes {
		// The first partition holds every quantile. The rows after it can still be split off.
		splitKeys, err = chooseKeyAfterPartition(applied, quantiles[0])
	}
	if err == nil && len(splitKeys) == 0 {
		err = status.Errorf(codes.FailedPrecondition, "shard %d has too little load and data to choose a split key; give one", applied.Shard.Id)
	}
	return splitKeys, err
}

// chooseKeyAfterPartition returns the split key that follows the partition of recordKey, or none if no row does.
func chooseKeyAfterPartition(applied *appliedReport, recordKey []byte) (splitKeys [][]byte, err error) {
	key := splitkeys.FindKeyAfterPartition(applied.Shard.Range(), recordKey)
	if key == nil {
		return nil, nil
	}
	snapshot, err := applied.store.Snapshot()
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	err = snapshot.Scan(keys.Range{Start: key, End: applied.Shard.End}.RecordSpan(), func(_, _ []byte) bool {
		splitKeys = [][]byte{key}
		return false
	})
	return splitKeys, err
}

// getLoadShares returns each child's fraction of the recent load, or nil if the shard is idle.
func (c *splitCoordinator) getLoadShares(splitKeys [][]byte) []float64 {
	return c.leader.load.sampler.GetSamples().GetShares(splitKeys)
}
