package client

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

// LoadSession identifies the loads of one import, across processes. Each shard keeps a receipt for
// them, and refuses those that were sent before its last probe; see pb.LoadSession. A node
// of an earlier release rejects them as invalid. A LoadSession must not be copied after its first use.
type LoadSession struct {
	// ID has 1 to 64 bytes.
	ID string
	// shardVersions maps a shard's start to a version that the shard has reported.
	shardVersions sync.Map
}

// LoadInSession is LoadEach within session. The records get versions with versionTag; see pb.HasVersionTag.
func (c *Client) LoadInSession(
	ctx context.Context, session *LoadSession, versionTag uint16, records []Record, expectedVersions []uint64,
) ([]LoadResult, error) {
	return c.loadParts(ctx, records, expectedVersions, func(part []*pb.Record, versions []uint64, timeout time.Duration) (*pb.Response, error) {
		fields := &pb.LoadSession{VersionTag: uint32(versionTag), Unconditional: expectedVersions == nil}
		if route := c.routes.Lookup(part[0].Key); route != nil {
			fields.ShardStart = route.Shard.Start
		}
		return c.executeInSession(ctx, session, fields, part, versions, timeout)
	})
}

// executeInSession repeats a load that its shard refuses, with the start and the version that the refusal reports.
func (c *Client) executeInSession(
	ctx context.Context, session *LoadSession, fields *pb.LoadSession, records []*pb.Record, versions []uint64, timeout time.Duration,
) (*pb.Response, error) {
	fields.Id = []byte(session.ID)
	for deadline := readClock() + timeout; ; {
		stored, _ := session.shardVersions.Load(string(fields.ShardStart))
		shardVersion, _ := stored.(uint64)
		response, err := c.executeWithin(ctx, &pb.Request{Load: &pb.LoadRequest{
			ConditionalRecords: records, ExpectedVersions: append(versions[:len(versions):len(versions)], shardVersion), Session: fields,
		}}, deadline-readClock())
		if err != nil {
			return response, err
		}
		if response.Session != nil {
			fields = fields.CloneVT()
			fields.ShardStart = response.Session.ShardStart
		}
		session.shardVersions.Store(string(fields.ShardStart), response.Version)
		if response.LoadedCount > 0 {
			return response, nil
		}
	}
}

// FenceLoads returns the receipts of session from all shards. Afterwards, no request
// that any session sent before the call can apply. It changes no record.
func (c *Client) FenceLoads(ctx context.Context, session *LoadSession) ([]*pb.LoadReceipt, error) {
	return c.probeShards(ctx, session, &pb.LoadSession{})
}

// DeleteLoadReceipts ends session, whose ID must not be used again.
func (c *Client) DeleteLoadReceipts(ctx context.Context, session *LoadSession) error {
	_, err := c.probeShards(ctx, session, &pb.LoadSession{DeleteReceipt: true})
	return err
}

// MarkResultsMissing makes every shard reject, for duration, the writes whose idempotency keys it
// has no result for. A restore calls it if its backup lacks results. duration is at most 10 minutes.
func (c *Client) MarkResultsMissing(ctx context.Context, duration time.Duration) error {
	if duration < 0 || duration > pb.IdempotencyWindow {
		return newInvalidError(fmt.Errorf("duration is %v; it must be from 0 to %v", duration, pb.IdempotencyWindow))
	}
	_, err := c.probeShards(ctx, &LoadSession{ID: "restore"}, &pb.LoadSession{MissingResultsMs: uint32(duration.Milliseconds())})
	return err
}

// probeShards misses no shard, because each response names the start of the next. The routes only add parallelism.
func (c *Client) probeShards(ctx context.Context, session *LoadSession, template *pb.LoadSession) (receipts []*pb.LoadReceipt, _ error) {
	starts := []string{""}
	for _, route := range c.routes.List(keys.Range{}) {
		starts = append(starts, string(route.Shard.Start))
	}
	for isVisited := map[string]bool{}; len(starts) > 0; {
		var group errgroup.Group
		group.SetLimit(maxParallelParts)
		statuses, deadline := make([]*pb.LoadSessionStatus, len(starts)), readClock()+min(c.getTimeout(ctx), maxReadTimeout)
		for index, start := range starts {
			if isVisited[start] {
				continue
			}
			isVisited[start] = true
			group.Go(func() error {
				fields, probe := template.CloneVT(), []*pb.Record{{Key: []byte(max(start, "\x00"))}}
				fields.ShardStart = []byte(start)
				response, err := c.executeInSession(ctx, session, fields, probe, []uint64{pb.ProbeVersion}, deadline-readClock())
				statuses[index] = response.Session
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return nil, fmt.Errorf("probe all shards: %w", err)
		}
		starts = nil
		for _, status := range statuses {
			if status.GetReceipt() != nil {
				receipts = append(receipts, status.Receipt)
			}
			if end := string(status.GetShardEnd()); !isVisited[end] {
				starts = append(starts, end)
			}
		}
	}
	return receipts, nil
}
