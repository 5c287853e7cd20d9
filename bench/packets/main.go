// Command packets counts the TCP segments that nodes send, and the CPU that they use,
// when they are idle and for each write to many shards with little load each.
// It runs on Linux, and needs ss.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/localcluster"
)

const settlingTime = 3 * time.Second

var (
	binary     = flag.String("binary", "bin/splitkv", "the splitkv executable")
	nodeCount  = flag.Int("nodes", 31, "the number of nodes")
	shardCount = flag.Int("shards", 155, "the number of shards")
	rates      = flag.String("rates", "0,1,20,200", "writes a second to each shard, one run for each; 0 is idle")
	duration   = flag.Duration("duration", 10*time.Second, "the length of each run")
)

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func formatShardPrefix(index int) string { return fmt.Sprintf("shard%06d/", index) }

func run(ctx context.Context) (err error) {
	options := localcluster.Options{Binary: *binary, NodeCount: *nodeCount, NodeArguments: []string{"--cache-size", "64MiB"}}
	for index := 1; index < *shardCount; index++ {
		options.SplitKeys = append(options.SplitKeys, []byte(formatShardPrefix(index)))
	}
	cluster, err := localcluster.Start(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Destroy()) }()
	store, err := client.New(ctx, client.Config{Endpoints: cluster.Endpoints()})
	if err != nil {
		return err
	}
	defer store.Close()
	if _, err := holdSeats(ctx, store, 5, settlingTime); err != nil { // connects to every leader
		return err
	}
	for text := range strings.SplitSeq(*rates, ",") {
		rate, err := strconv.ParseFloat(text, 64)
		if err != nil {
			return fmt.Errorf("-rates: %w", err)
		}
		time.Sleep(settlingTime)
		if err := measureRate(ctx, cluster, store, rate); err != nil {
			return err
		}
	}
	return nil
}

func measureRate(ctx context.Context, cluster *localcluster.Cluster, store *client.Client, rate float64) error {
	processIDs, err := listProcessIDs(ctx, cluster)
	if err != nil {
		return err
	}
	before, beforeErr := readUsage(processIDs)
	writeCount, writeErr := holdSeats(ctx, store, rate, *duration)
	after, afterErr := readUsage(processIDs)
	if err := errors.Join(beforeErr, writeErr, afterErr); err != nil {
		return err
	}
	packetCount, cpuTime := float64(after.countSegmentsSince(before)), after.cpuTime-before.cpuTime
	nodeSeconds := float64(*nodeCount) * after.time.Sub(before.time).Seconds()
	fmt.Printf("%5v writes/s a shard: each node has %5.1f sockets, sends %6.0f packets/s, uses %5.2f%% of a core",
		rate, float64(len(after.segmentCounts))/float64(*nodeCount), packetCount/nodeSeconds, 100*cpuTime.Seconds()/nodeSeconds)
	if writeCount > 0 {
		fmt.Printf("; each write takes %5.1f packets and %5d us", packetCount/float64(writeCount), cpuTime.Microseconds()/int64(writeCount))
	}
	fmt.Println()
	return nil
}

// holdSeats puts new keys with a TTL into random shards, as a Poisson process. Each must apply.
func holdSeats(ctx context.Context, store *client.Client, rate float64, duration time.Duration) (writeCount int, _ error) {
	var writes errgroup.Group
	start, value := time.Now(), make([]byte, 100)
	for due := time.Duration(0); rate > 0 && due < duration; writeCount++ {
		time.Sleep(due - time.Since(start))
		writes.Go(func() error {
			key := formatShardPrefix(rand.IntN(*shardCount)) + strconv.FormatUint(rand.Uint64(), 16)
			_, err := store.Put(ctx, key, value, client.IfAbsent(), client.WithTTL(10*time.Minute))
			return err
		})
		due += time.Duration(rand.ExpFloat64() / rate / float64(*shardCount) * float64(time.Second))
	}
	time.Sleep(duration - time.Since(start))
	return writeCount, writes.Wait()
}
