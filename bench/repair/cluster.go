//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/storage/catalog"
	"github.com/finchline/splitkv/internal/tools/localcluster"
)

type cluster struct{ *localcluster.Cluster }

// addSpareNode also stops automatic moves, and makes node 0 lead.
func (c cluster) addSpareNode(ctx context.Context) error {
	_, freezeErr := c.Admin().SetAutomation(ctx, &pb.SetAutomationRequest{Frozen: true})
	_, addErr := c.AddNode(ctx)
	_, transferErr := c.Admin().TransferLeader(ctx, &pb.TransferLeaderRequest{ShardId: shardID, NodeId: uint64(c.NodeID(0))})
	return errors.Join(freezeErr, addErr, transferErr)
}

func (c cluster) listTables(index int, shard uint64) []string {
	paths, _ := filepath.Glob(catalog.Layout(c.NodeDirectory(index)).Store(fmt.Sprint(shard, "-*")) + "/*.sst") // the pattern is valid
	return paths
}

// evictFiles drops paths from the page cache, and returns their size in GiB.
func evictFiles(paths []string) (sizeGiB float64) {
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			continue // a compaction has deleted it
		}
		if info, err := file.Stat(); err == nil {
			sizeGiB += float64(info.Size()) / (1 << 30)
		}
		_ = errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()) // a hint
	}
	return sizeGiB
}

func printResult(name string, sizeGiB float64, elapsed time.Duration, coreSeconds float64) {
	fmt.Printf("%s: %.2f GiB in %.1f s, %.0f MiB/s, %.2f core-s/GiB\n",
		name, sizeGiB, elapsed.Seconds(), 1024*sizeGiB/elapsed.Seconds(), coreSeconds/sizeGiB)
}

func (c cluster) measurePlainCopy() error {
	directory, err := os.MkdirTemp("", "copy")
	if err != nil {
		return err
	}
	paths := c.listTables(1, shardID)
	sizeGiB, start := evictFiles(paths), time.Now()
	command := exec.Command("sh", append([]string{"-c", `cp --reflink=never "$@" "$0" && sync "$0"/*`, directory}, paths...)...)
	command.Stderr = os.Stderr
	if err = command.Run(); err == nil {
		printResult("plain copy", sizeGiB, time.Since(start), (command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds())
	}
	return errors.Join(err, os.RemoveAll(directory))
}

// sumNodeCPUSeconds covers all children of this process.
func sumNodeCPUSeconds() (seconds float64) {
	processes, _ := procfs.AllProcs() // the result is then zero
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && stat.PPID == os.Getpid() {
			seconds += stat.CPUTime()
		}
	}
	return seconds
}

// waitUntilIdle lets the flushes, compactions and deletions of one step end before the next.
func waitUntilIdle() {
	const interval, maxIdleCoreCount = 3 * time.Second, 0.2
	for isIdle := false; !isIdle; {
		startSeconds := sumNodeCPUSeconds()
		time.Sleep(interval)
		isIdle = sumNodeCPUSeconds()-startSeconds < maxIdleCoreCount*interval.Seconds()
	}
}

func (c cluster) measureIdleMove(ctx context.Context, name string, shard uint64, from, to int) error {
	evictFiles(c.listTables(1, shard))
	evictFiles(c.listTables(0, shard))
	return c.measureMove(ctx, name, shard, from, to)
}

func (c cluster) measureMove(ctx context.Context, name string, shard uint64, from, to int) error {
	startSeconds, start := sumNodeCPUSeconds(), time.Now()
	if err := c.moveReplica(ctx, shard, from, to); err != nil {
		return err
	}
	elapsed, coreSeconds := time.Since(start), sumNodeCPUSeconds()-startSeconds
	printResult(name, evictFiles(c.listTables(to, shard)), elapsed, coreSeconds)
	return nil
}

func (c cluster) moveReplica(ctx context.Context, shard uint64, from, to int) error {
	status, err := c.Admin().MoveShard(ctx, &pb.MoveShardRequest{ShardId: shard, FromNodeId: uint64(c.NodeID(from)), ToNodeId: uint64(c.NodeID(to))})
	for err == nil && status.Moving {
		time.Sleep(20 * time.Millisecond)
		var response *pb.ListShardsResponse
		if response, err = c.Admin().ListShards(ctx, &pb.ListShardsRequest{ShardId: shard}); err == nil {
			status = response.Shards[0]
		}
	}
	if err == nil && !status.Route.Shard.FindReplicaOnNode(c.NodeID(to)).IsVoter() {
		return fmt.Errorf("the move of shard %d failed: %s", shard, status.MoveFailureReason)
	}
	return err
}

func (c cluster) splitBefore(ctx context.Context, shard uint64, row int) (leftID uint64, err error) {
	key := formatKey(row)
	response, err := c.Admin().SplitShard(ctx, &pb.SplitShardRequest{ShardId: shard, Key: []byte(key[:len(key)-len("000")])})
	if err != nil {
		return 0, err
	}
	_, err = c.Admin().WaitForSplit(ctx, response.Split.Id, func(*pb.GetSplitResponse) {})
	return response.Split.LeftId, err
}

func (c cluster) verifyShard(ctx context.Context, shard uint64) error {
	if output, err := exec.CommandContext(ctx, *binary, "shard", "verify", fmt.Sprint(shard), "--endpoints", c.Endpoints()[0]).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}
