package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/finchline/splitkv/client"
)

const probeInterval = 10 * time.Millisecond

// drawProbeKey returns the start of a shard. A key inside the loaded ranges makes their tables overlap, and so causes compactions.
func drawProbeKey() string {
	if *probesInside {
		return formatSection(rand.IntN(sectionCount)) + "probe"
	}
	return formatSection(rand.IntN(*shardCount) * sectionCount / *shardCount)
}

// startProbe acts as another client, which deletes absent keys in an open loop. stop describes their latency.
func startProbe(endpoints []string) (stop func() string) {
	var group errgroup.Group
	var mutex sync.Mutex
	var latencies []time.Duration
	ctx, cancel := context.WithCancel(context.Background())
	store, err := client.New(ctx, client.Config{Endpoints: endpoints})
	group.Go(func() error {
		for ; err == nil && ctx.Err() == nil; time.Sleep(probeInterval) {
			group.Go(func() error {
				startedAt := time.Now()
				err := store.Delete(context.Background(), drawProbeKey())
				mutex.Lock()
				defer mutex.Unlock()
				latencies = append(latencies, time.Since(startedAt).Round(time.Millisecond))
				return err
			})
		}
		return err
	})
	return func() string {
		cancel()
		if store != nil {
			defer store.Close()
		}
		if err := group.Wait(); err != nil || len(latencies) == 0 {
			return fmt.Sprint("other writes failed: ", err)
		}
		slices.Sort(latencies)
		return fmt.Sprintf("other writes: p50 %v, p99 %v", latencies[len(latencies)/2], latencies[len(latencies)*99/100])
	}
}
