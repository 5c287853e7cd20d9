//go:build linux

package main

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/finchline/splitkv/client"
)

const baselineDuration = 3 * time.Second

func formatKey(row int) string { return fmt.Sprintf("seat/%07d#%03d", row/500, row%500) }

func getRowCount() int { return *dataMiB << 20 / (len(formatKey(0)) + *valueBytes) }

func makeValue() []byte {
	value := make([]byte, *valueBytes)
	_, _ = cryptorand.Read(value) // cannot fail
	return value
}

func loadRows(ctx context.Context, store *client.Client) error {
	const batchRowCount = 2000
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(8)
	for start := 0; start < getRowCount(); start += batchRowCount {
		group.Go(func() error {
			records := make([]client.Record, min(batchRowCount, getRowCount()-start))
			for index := range records {
				records[index] = client.Record{Key: formatKey(start + index), Value: makeValue()}
			}
			return store.Load(ctx, records)
		})
	}
	return group.Wait()
}

// writeRandomRow updates one of the first rowCount rows, of which a few are much busier than the rest.
func writeRandomRow(ctx context.Context, store *client.Client, rowCount int) error {
	const scatterFactor = 2654435761
	row := rand.IntN(rand.IntN(rand.IntN(rowCount)+1)+1) * scatterFactor % rowCount
	_, err := store.Put(ctx, formatKey(row), makeValue(), client.IfPresent())
	return err
}

// measureSaturatedMove runs split, and at once move, while a closed loop keeps the leader of the first rowCount rows busy.
func measureSaturatedMove(ctx context.Context, store *client.Client, rowCount int, split, move func() error) error {
	var writers errgroup.Group
	var writeCount atomic.Int64
	var isFinished atomic.Bool
	for range *writerCount {
		writers.Go(func() (err error) {
			for ; err == nil && !isFinished.Load(); writeCount.Add(1) {
				err = writeRandomRow(ctx, store, rowCount)
			}
			return err
		})
	}
	time.Sleep(baselineDuration)
	earlierRate, err := float64(writeCount.Load())/baselineDuration.Seconds(), split()
	if start, startCount := time.Now(), writeCount.Load(); err == nil {
		err = move()
		fmt.Printf("writes/s: %.0f before, %.0f during\n", earlierRate, float64(writeCount.Load()-startCount)/time.Since(start).Seconds())
	}
	isFinished.Store(true)
	return errors.Join(err, writers.Wait())
}

// measureLatency compares the p99 of conditional writes before and during move.
func measureLatency(ctx context.Context, store *client.Client, move func() error) error {
	var p99s []time.Duration
	var elapsed time.Duration
	sleep := func() error { time.Sleep(baselineDuration); return nil }
	for _, phase := range []func() error{sleep, sleep, move} { // The first warms the caches.
		start := time.Now()
		p99, err := writeDuring(ctx, store, phase)
		if err != nil {
			return err
		}
		p99s, elapsed = append(p99s, p99), time.Since(start)
	}
	fmt.Printf("under load: %.1f s; p99 %.1f ms before, %.1f ms during\n", elapsed.Seconds(), 1e3*p99s[1].Seconds(), 1e3*p99s[2].Seconds())
	return nil
}

// writeDuring sends an open loop of skewed writes while phase runs. Latency counts from each scheduled time.
func writeDuring(ctx context.Context, store *client.Client, phase func() error) (p99 time.Duration, err error) {
	result := make(chan error, 1)
	go func() { result <- phase() }()
	var writes errgroup.Group
	var mutex sync.Mutex
	var latencies []time.Duration
	rowCount := getRowCount()
	for scheduled, isLast := time.Now(), false; !isLast; scheduled = scheduled.Add(time.Second / time.Duration(*writeRate)) {
		time.Sleep(time.Until(scheduled))
		writes.Go(func() error {
			err := writeRandomRow(ctx, store, rowCount)
			mutex.Lock()
			defer mutex.Unlock()
			latencies = append(latencies, time.Since(scheduled))
			return err
		})
		isLast = len(result) > 0
	}
	err = errors.Join(<-result, writes.Wait())
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100], err
}
