package backup

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

// fakeCluster is a sharded Store and Source in memory.
type fakeCluster struct {
	mutex        sync.Mutex
	records      map[string]client.Record
	lastVersions map[string]uint64 // by the shard's start
	// beforeLoad and beforeRead run under mutex, and may fail the call.
	beforeLoad func() error
	beforeRead func() error
	// listedStarts is what ListRoutes reports, however the shards split later.
	listedStarts []string
	id           string
	captures     map[uint64]*fakeCluster
	logTime      time.Time
	results      []*pb.IdempotencyResult
	// injectFault runs under mutex for each shard's part of a load. An UnknownError may come with isApplied.
	injectFault func(part []client.Record) (isApplied bool, err error)
	// clockOffset is the error of GetClusterTime.
	clockOffset time.Duration
	// marks is keyed by getMarkRowKey.
	marks map[string]*pb.LoadMark
	// fenceCount counts the probes of all shards, and stands in for the version in a response to a mark.
	fenceCount             uint64
	missingResultsDuration time.Duration
}

func newFakeCluster(splitKeys ...string) *fakeCluster {
	succeed := func() error { return nil }
	c := &fakeCluster{
		records: map[string]client.Record{}, lastVersions: map[string]uint64{"": 0}, beforeLoad: succeed,
		beforeRead: succeed, captures: map[uint64]*fakeCluster{}, logTime: time.Unix(1e9, 0),
		marks: map[string]*pb.LoadMark{},
	}
	for _, key := range splitKeys {
		c.split(key)
	}
	c.listedStarts = slices.Sorted(maps.Keys(c.lastVersions))
	return c
}

func (c *fakeCluster) split(key string) {
	start, _ := c.findShard(key)
	c.lastVersions[key] = c.lastVersions[start]
}

func (c *fakeCluster) findShard(key string) (start, end string) {
	for boundary := range c.lastVersions {
		if boundary <= key {
			start = max(start, boundary)
		} else if end == "" || boundary < end {
			end = boundary
		}
	}
	return start, end
}

func (c *fakeCluster) listRecords(start, end string) []client.Record {
	var records []client.Record
	for _, key := range slices.Sorted(maps.Keys(c.records)) {
		if key >= start && (end == "" || key < end) {
			records = append(records, c.records[key])
		}
	}
	return records
}

func (c *fakeCluster) RaiseVersions(_ context.Context, version uint64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.fenceCount++
	for start, lastVersion := range c.lastVersions {
		c.lastVersions[start] = max(lastVersion, version)
	}
	return nil
}

func (c *fakeCluster) ScanPage(_ context.Context, start, end string, limit int) (client.Page, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var page client.Page
	if _, shardEnd := c.findShard(start); shardEnd != "" && (end == "" || shardEnd < end) {
		end, page.NextStart = shardEnd, shardEnd
	}
	if page.Records = c.listRecords(start, end); len(page.Records) > limit {
		page.Records, page.NextStart = page.Records[:limit], page.Records[limit].Key
	}
	return page, nil
}

func (c *fakeCluster) ScanSnapshotPage(ctx context.Context, start, end, _ string, limit int) (client.Page, error) {
	return c.ScanPage(ctx, start, end, limit)
}

func (c *fakeCluster) GetClusterID(context.Context) (string, error) { return c.id, nil }

func (c *fakeCluster) ListRoutes(_ context.Context, span keys.Range) ([]*pb.Route, error) {
	var routes []*pb.Route
	for _, start := range c.listedStarts {
		if len(routes) == 0 || span.Contains([]byte(start)) {
			shard := &pb.Shard{Start: []byte(start), Replicas: []*pb.Replica{{NodeId: 1}, {NodeId: 2}}}
			routes = append(routes, &pb.Route{Shard: shard, LeaderNodeId: 1})
		}
	}
	return routes, nil
}

func (c *fakeCluster) ListCachedRoutes() []*pb.Route { return nil }

func (c *fakeCluster) Submit(request *pb.Request, _ time.Duration, done func(*pb.Response)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	response := &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED}
	if request.GetRoutes != nil {
		response.Routes, _ = c.ListRoutes(context.Background(), keys.Range{Start: request.GetRoutes.Start, End: request.GetRoutes.End})
	} else if request.RestoreStep != nil {
		response.RestoreStatus = &pb.RestoreStatus{}
	} else if request.Load.Mark != nil {
		response = c.submitMarkedLoad(request.Load)
	} else {
		c.results = append(c.results, request.Load.IdempotencyResults...)
		response.LoadedCount = uint32(len(request.Load.IdempotencyResults))
	}
	done(response)
}

// leaderNodeID leads every shard, although ListRoutes names another node.
const leaderNodeID = 2

func (c *fakeCluster) CaptureCluster(context.Context) (*pb.CaptureClusterResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	response := &pb.CaptureClusterResponse{CaptureId: rand.Uint64() | 1}
	c.captures[response.CaptureId] = &fakeCluster{records: maps.Clone(c.records), lastVersions: maps.Clone(c.lastVersions)}
	for index, start := range slices.Sorted(maps.Keys(c.lastVersions)) {
		shard := &pb.Shard{Id: uint64(2 + index), Start: []byte(start)}
		response.Shards = append(response.Shards, &pb.ShardStatus{Route: &pb.Route{Shard: shard, LeaderNodeId: leaderNodeID}})
	}
	return response, nil
}

func (c *fakeCluster) RetainCapture(_ context.Context, _ ids.NodeID, request *pb.RetainCaptureRequest) (*pb.RetainCaptureResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if request.Discard {
		delete(c.captures, request.CaptureId)
	}
	return &pb.RetainCaptureResponse{}, nil
}

func (c *fakeCluster) ReadShard(
	_ context.Context, node ids.NodeID, request *pb.ReadShardRequest, visit func(*pb.ReadShardResponse) error,
) error {
	if node != leaderNodeID {
		return status.Error(codes.Unavailable, "not the leader")
	}
	c.mutex.Lock()
	streamErr, state := c.beforeRead(), c
	if request.CaptureId != 0 {
		state = c.captures[request.CaptureId]
	}
	if state == nil {
		c.mutex.Unlock()
		return status.Error(codes.NotFound, "the capture has expired")
	}
	shardStart, end := state.findShard(string(request.Start))
	message := &pb.ReadShardResponse{
		Shard:       &pb.Shard{Id: max(request.ShardId, 2), Start: []byte(shardStart), End: []byte(end)},
		LastVersion: state.lastVersions[shardStart], NamesLockedKeys: true,
	}
	if request.CaptureId == 0 {
		message.Index = 1
	}
	records := state.listRecords(string(request.Start), end)
	c.mutex.Unlock()

	for _, record := range records {
		converted := &pb.Record{Key: []byte(record.Key), Value: record.Value, Version: record.Version}
		if !record.ExpiresAt.IsZero() {
			converted.ExpiresAtMicros = record.ExpiresAt.UnixMicro()
		}
		if message.Records = append(message.Records, converted); len(message.Records) == 3 {
			if err := visit(message); err != nil {
				return err
			}
			if streamErr != nil {
				return streamErr
			}
			message = &pb.ReadShardResponse{}
		}
	}
	if len(request.Start) == 0 {
		message.IdempotencyResults = c.results
	}
	return visit(message)
}

// listContents returns the records without their versions, which a load changes.
func (c *fakeCluster) listContents() []client.Record {
	records := c.listRecords("", "")
	for index := range records {
		records[index].Version = 0
	}
	return records
}

func newRandomKey(random *rand.Rand) string {
	return string([]byte{byte(random.IntN(256)), byte(random.IntN(256))})
}
