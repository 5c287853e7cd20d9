package replay

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/test/harness"
)

const (
	backupSource = "backup"
	// maxChildCount paces the splits over a run.
	maxChildCount = 150
)

func (r *run) findShard(ctx context.Context, partition int) *pb.Shard {
	key := formatPartition(partition)
	response, err := r.cluster.Admin().ListShards(ctx, &pb.ListShardsRequest{Start: []byte(key), End: []byte(key + "c")})
	if err != nil || len(response.Shards) == 0 {
		return nil
	}
	return response.Shards[0].Route.GetShard()
}

// runCommand ignores failures, because its commands race with each other and with the faults.
func (r *run) runCommand() {
	time.Sleep(rand.N(700 * time.Millisecond))
	ctx, cancel := context.WithTimeout(r.t.Context(), 4*time.Second)
	defer cancel()
	admin, partition := r.cluster.Admin(), choosePartition()
	shard := r.findShard(ctx, partition)
	if shard == nil {
		return
	}
	var err error
	name, member := chooseOne("split", "split", "move", "move", "transfer", "merge"), chooseOne(shard.Replicas...).NodeId
	switch name {
	case "split":
		r.splitRepeatedly(ctx, partition)
		return
	case "move":
		target := uint64(r.cluster.NodeID(rand.IntN(nodeCount)))
		_, err = admin.MoveShard(ctx, &pb.MoveShardRequest{ShardId: shard.Id, FromNodeId: member, ToNodeId: target})
	case "merge":
		r.mergeWithPrevious(ctx, shard.Id)
		return
	case "transfer":
		_, err = admin.TransferLeader(ctx, &pb.TransferLeaderRequest{ShardId: shard.Id, NodeId: member})
	}
	if err == nil {
		r.logEvent(name, shard.Id)
	}
}

// mergeWithPrevious repeats its request through the moves that the merge needs.
func (r *run) mergeWithPrevious(ctx context.Context, shardID uint64) *pb.Split {
	for ; ; time.Sleep(20 * time.Millisecond) {
		if response, err := r.cluster.Admin().MergeShards(ctx, &pb.MergeShardsRequest{ShardId: shardID}); err != nil {
			return nil
		} else if response.Merge != nil {
			r.logEvent("merge", shardID)
			return response.Merge
		}
	}
}

// splitRepeatedly splits each child at once, which is usually before its first flush.
func (r *run) splitRepeatedly(ctx context.Context, partition int) {
	if float64(r.childCount.Load()) > maxChildCount*float64(time.Since(r.start)-5*time.Second)/float64(*duration) {
		return
	}
	for remainingCount := 1 + rand.IntN(4); remainingCount > 0 && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		shard := r.findShard(ctx, partition)
		if shard == nil {
			continue
		}
		splitKeys := chooseSplitKeys(shard)
		if len(splitKeys) == 0 {
			return
		}
		request := &pb.SplitShardRequest{ShardId: shard.Id, Verify: rand.IntN(2) == 0}
		if request.SetKeys(splitKeys); rand.IntN(5) == 0 {
			request.Cut = pb.Cut_CUT_COPY
		}
		response, err := r.cluster.Admin().SplitShard(ctx, request)
		if err != nil {
			continue
		}
		remainingCount--
		r.childCount.Add(int64(len(splitKeys) + 1))
		r.logEvent("split", shard.Id)
		if rand.IntN(8) == 0 {
			if _, err := r.cluster.Admin().AbortSplit(ctx, &pb.AbortSplitRequest{SplitId: response.Split.Id}); err == nil {
				r.logEvent("abort", shard.Id)
			}
		}
	}
}

func chooseSplitKeys(shard *pb.Shard) (splitKeys [][]byte) {
	for partition := range partitionCount {
		if key := formatPartition(partition); shard.Range().Contains([]byte(key)) && key != string(shard.Start) {
			splitKeys = append(splitKeys, []byte(key))
		}
	}
	for count := chooseOne(1, 1, 1, 2, 3, 7); len(splitKeys) > count; {
		index := rand.IntN(len(splitKeys))
		splitKeys = append(splitKeys[:index], splitKeys[index+1:]...)
	}
	return splitKeys
}

// takeBackup decodes the pieces as docs/formats.md describes them.
func (r *run) takeBackup() {
	time.Sleep(rand.N(8 * time.Second))
	directory, start := r.t.TempDir(), getTime()
	defer os.RemoveAll(directory)
	output, err := exec.CommandContext(harness.NewContext(r.t), harness.GetBinary(r.t),
		"backup", directory, "--endpoints", strings.Join(r.cluster.Endpoints(), ",")).CombinedOutput()
	if err != nil {
		r.logEvent("failed backup", fmt.Sprintf("%v: %s", err, output))
		return
	}
	state, end := &clusterState{}, getTime()
	paths, err := filepath.Glob(filepath.Join(directory, "*.piece"))
	r.checkSteps(err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		for r.checkSteps(err); len(data) > 0; {
			block, size := &pb.LoadRequest{}, 4+binary.LittleEndian.Uint32(data)
			r.checkSteps(block.UnmarshalVTUnsafe(data[4:size]))
			for _, record := range block.Records {
				state.addRecord(convertRecord(record))
			}
			data = data[size:]
		}
	}
	r.addState(state, backupSource, start, end)
	r.backups = append(r.backups, state)
	r.logEvent(backupSource, end-start)
}
