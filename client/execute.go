package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

const (
	// maxParallelParts bounds the requests in flight for one BatchGet or Load.
	maxParallelParts = 64
	// maxUnroutedKeyCount cuts keys with no known route into parts, which then
	// discover their shards in parallel.
	maxUnroutedKeyCount = 256
)

// SettleDelay is how long after the end of its timeout a write is settled; see UnknownError.SettledAt.
// The last second covers a monotonic clock that runs fast.
const SettleDelay = deadlineSlack + pb.SettleDelay + time.Second

// execute is the blocking form of Submit. The response is never nil.
func (c *Client) execute(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	return c.executeWithin(ctx, request, c.getTimeout(ctx))
}

func (c *Client) executeWithin(ctx context.Context, request *pb.Request, timeout time.Duration) (*pb.Response, error) {
	if err := ctx.Err(); err != nil {
		rejection := newRejection(ReasonUnavailable, err.Error())
		return rejection, convertOutcome(ctx, rejection)
	}
	result := make(chan *pb.Response, 1)
	call := c.dispatcher.startCall(request, timeout, func(response *pb.Response) { result <- response })
	var response *pb.Response
	select {
	case response = <-result:
	case <-ctx.Done():
		c.dispatcher.cancelCall(call, ctx.Err())
		response = <-result
	}
	err := convertOutcome(ctx, response)
	if unknown, ok := errors.AsType[*UnknownError](err); ok {
		unknown.SettledAt = c.dispatcher.copyClock().getSettleTime(call)
	}
	return response, err
}

// executeByShard covers ascending keys with requests, in parallel across shards and within one
// timeout. executePart sends keys[start:end] and returns the length of the prefix that the shard
// handled, which is short if the cached route was stale.
func (c *Client) executeByShard(
	ctx context.Context, keys [][]byte, executePart func(start, end int, timeout time.Duration) (int, error),
) error {
	deadline := readClock() + min(c.getTimeout(ctx), maxReadTimeout)
	// executeFirst leaves the routes of keys[next:end] current, as far as one page holds them.
	executeFirst := func(start, end int) (next int, _ error) {
		sentCount := c.countShardKeys(keys[start:end])
		handledCount, err := executePart(start, start+sentCount, deadline-readClock())
		switch next = start + handledCount; {
		case err == nil && handledCount == 0:
			err = fmt.Errorf("node handled no key of the request that starts at %.100q", keys[start])
		case err == nil && sentCount-handledCount > 1:
			// If this fails, each response still brings the route of one shard.
			query := &pb.GetRoutesRequest{Start: keys[next], End: keys[start+sentCount-1]}
			_, _ = c.executeWithin(ctx, &pb.Request{GetRoutes: query}, deadline-readClock())
		}
		return next, err
	}
	next := 0
	if c.countShardKeys(keys) == len(keys) {
		var err error
		if next, err = executeFirst(0, len(keys)); err != nil || next >= len(keys) {
			return err
		}
	}
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(maxParallelParts)
	var mutex sync.Mutex
	var lastUnknown *UnknownError
	var executeAll func(start, end int) error
	executeAll = func(start, end int) (err error) {
		for start < end && err == nil {
			partStart, partEnd := start, start+c.countShardKeys(keys[start:end])
			if partEnd < end && failed.Err() == nil && group.TryGo(func() error { return executeAll(partStart, partEnd) }) {
				start = partEnd
			} else {
				start, err = executeFirst(start, end)
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		if unknown, ok := errors.AsType[*UnknownError](err); ok && (lastUnknown == nil || unknown.SettledAt.After(lastUnknown.SettledAt)) {
			lastUnknown = unknown
		}
		return err
	}
	for next < len(keys) && failed.Err() == nil {
		start, end := next, next+c.countShardKeys(keys[next:])
		group.Go(func() error { return executeAll(start, end) })
		next = end
	}
	// The error must cover every part that may still apply.
	if err := group.Wait(); lastUnknown == nil {
		return err
	}
	return lastUnknown
}

// countShardKeys returns how many of the ascending keys to send with the first.
// It never divides a partition, whose keys must be read from one snapshot.
func (c *Client) countShardKeys(ascending [][]byte) int {
	if route := c.routes.Lookup(ascending[0]); route != nil {
		return sort.Search(len(ascending), func(index int) bool { return !route.Shard.Range().Contains(ascending[index]) })
	}
	return extendToPartitionEnd(ascending, min(len(ascending), maxUnroutedKeyCount))
}

// extendToPartitionEnd raises a positive count until that many of the ascending keys end a partition.
func extendToPartitionEnd(ascending [][]byte, count int) int {
	for count < len(ascending) && bytes.Equal(keys.Partition(ascending[count-1]), keys.Partition(ascending[count])) {
		count++
	}
	return count
}

// sortByKey returns the indexes below count, ordered by key and then by index.
func sortByKey(count int, getKey func(index int) string) []int {
	order := make([]int, count)
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Or(strings.Compare(getKey(a), getKey(b)), a-b) })
	return order
}
