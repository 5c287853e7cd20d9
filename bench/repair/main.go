//go:build linux

// Command repair measures how fast a replica is rebuilt, on four nodes of one machine.
//
// It loads one shard, and times a plain copy of a replica's files. It then moves a replica:
// idle, under load, as the child of a split, and as a new child that writes saturate.
// The idle copies read from a cold page cache.
// At the end, the replicas must be equal.
//
//	go run ./bench/repair -binary ./splitkv -value-bytes 64
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"strings"
	"time"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/bench"
	"github.com/finchline/splitkv/internal/tools/localcluster"
)

var (
	binary        = flag.String("binary", "splitkv", "the splitkv executable")
	dataMiB       = flag.Int("data-mib", 1024, "size of the shard's keys and values")
	valueBytes    = flag.Int("value-bytes", 256, "size of each value")
	writeRate     = flag.Int("rate", 10_000, "conditional writes per second during the move under load")
	writerCount   = flag.Int("writers", 4000, "concurrent writers during the move of the busy child")
	idleCount     = flag.Int("idle-moves", 1, "idle moves, each after a plain copy")
	isIdleOnly    = flag.Bool("idle-only", false, "stop after the idle moves")
	coresPerNode  = flag.Int("cores", 4, "cores of each node; 0 pins none")
	nodeArguments = flag.String("node-arguments", "", "added to each `node start`")
)

const (
	shardID = 2
	// idleFlushDelay after its last write, a store has begun to flush its memory tables.
	idleFlushDelay = 12 * time.Second
)

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) (err error) {
	started, err := localcluster.Start(ctx, localcluster.Options{
		Binary: *binary, CoresPerNode: *coresPerNode, NodeArguments: strings.Fields(*nodeArguments),
	})
	if err != nil {
		return err
	}
	c := cluster{started}
	defer func() { err = errors.Join(err, c.Destroy()) }()
	if *coresPerNode > 0 {
		if err := bench.PinProcess(c.ListSpareCores()[min(*coresPerNode, len(c.ListSpareCores())):]); err != nil {
			return fmt.Errorf("-cores %d leaves no core for the load: %w", *coresPerNode, err)
		}
	}
	store, err := client.New(ctx, client.Config{Endpoints: c.Endpoints()})
	if err != nil {
		return err
	}
	defer store.Close()
	if err := errors.Join(c.addSpareNode(ctx), loadRows(ctx, store)); err != nil {
		return err
	}
	time.Sleep(idleFlushDelay)
	from, to := 2, 3
	for range *idleCount {
		waitUntilIdle()
		if err := errors.Join(c.measurePlainCopy(), c.measureIdleMove(ctx, "idle", shardID, from, to)); err != nil {
			return err
		}
		from, to = to, from
	}
	if *isIdleOnly {
		return c.verifyShard(ctx, shardID)
	}
	var childID uint64
	for _, step := range []func() error{
		func() error {
			return measureLatency(ctx, store, func() error { return c.moveReplica(ctx, shardID, from, to) })
		},
		func() (err error) { childID, err = c.splitBefore(ctx, shardID, getRowCount()/2); return err },
		func() error { return c.measureIdleMove(ctx, "child", childID, to, from) },
		func() error {
			rowCount := getRowCount() / 4
			return measureSaturatedMove(ctx, store, rowCount,
				func() (err error) { childID, err = c.splitBefore(ctx, childID, rowCount); return err },
				func() error { return c.measureMove(ctx, "busy child", childID, from, to) })
		},
	} {
		waitUntilIdle()
		if err := step(); err != nil {
			return err
		}
	}
	waitUntilIdle()
	return c.verifyShard(ctx, childID)
}
