package server

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sort"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/partitionread"
	"github.com/finchline/splitkv/internal/protocol/routing"
)

// A shard answers only for its own keys. Unary callers keep no routes, so the
// server continues their reads across shards, within these limits.
const (
	maxBatchGetBytes = 16 << 20
	maxParallelReads = 16
	// A scan page is complete once it has this many bytes, or has taken this
	// many reads. The last read still fits the 4 MiB that gRPC clients accept.
	scanPageBytes    = 512 << 10
	maxScanPageReads = 64
)

// read is execute for a request whose failure is a gRPC error.
func (k *kvService) read(ctx context.Context, request *pb.Request, partial *partialResult) (*pb.Response, error) {
	response, err := k.execute(ctx, request, partial)
	switch {
	case err != nil || response.Outcome == pb.Outcome_OUTCOME_APPLIED:
		return response, err
	case response.Failure.GetReason() == pb.Failure_REASON_OVERLOADED:
		return nil, status.Error(codes.ResourceExhausted, response.Failure.Message)
	default:
		return nil, status.Error(codes.Unavailable, response.Failure.GetMessage())
	}
}

func (k *kvService) Get(ctx context.Context, request *pb.GetRequest) (*pb.GetResponse, error) {
	if err := convertInvalid(pb.ValidateKnownFields(request)); err != nil {
		return nil, err
	}
	response, err := k.read(ctx, &pb.Request{Get: &pb.BatchGetRequest{Keys: [][]byte{request.Key}}}, nil)
	if err != nil {
		return nil, err
	}
	if record := response.Records[0]; record.Version != 0 {
		return &pb.GetResponse{Record: record}, nil
	}
	return &pb.GetResponse{}, nil
}

func (k *kvService) BatchGet(ctx context.Context, request *pb.BatchGetRequest) (*pb.BatchGetResponse, error) {
	node, err := k.server.getNode()
	if err != nil {
		return nil, err
	}
	if err := validate(&pb.Request{Get: request}); err != nil {
		return nil, err
	}
	if request.SnapshotId != 0 {
		return nil, status.Error(codes.InvalidArgument, "snapshot_id is only valid on a stream")
	}
	records := make([]*pb.Record, len(request.Keys))
	var totalBytes atomic.Int64
	partial := &partialResult{caller: getCaller(ctx).connection}
	defer partial.release()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelReads)
	for _, indexes := range groupByShard(node.Routes(), request.Keys) {
		group.Go(func() error {
			ascending := make([][]byte, len(indexes))
			for position, index := range indexes {
				ascending[position] = request.Keys[index]
			}
			// A stale route or a full response leaves a remainder.
			for len(indexes) > 0 && ctx.Err() == nil {
				prefix, err := k.readBatchPrefix(ctx, ascending, partial, &totalBytes)
				if err != nil {
					return err
				}
				for position, record := range prefix {
					records[indexes[position]] = record
				}
				indexes, ascending = indexes[len(prefix):], ascending[len(prefix):]
			}
			if len(indexes) > 0 {
				return status.FromContextError(ctx.Err()).Err()
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return &pb.BatchGetResponse{Records: records}, nil
}

// readBatchPrefix reads whole partitions from the start of the ascending keys, and adds their size to totalBytes.
func (k *kvService) readBatchPrefix(ctx context.Context, ascending [][]byte, partial *partialResult, totalBytes *atomic.Int64) ([]*pb.Record, error) {
	var prefixBytes int64
	return partitionread.ReadBatch(ascending, func(get *pb.BatchGetRequest) (*pb.Response, error) {
		response, err := k.read(ctx, &pb.Request{Get: get}, partial)
		if err != nil {
			return response, err
		}
		partial.addResponse(response)
		byteCount := int64(response.SizeVT())
		if prefixBytes += byteCount; totalBytes.Add(byteCount) > maxBatchGetBytes {
			return nil, status.Errorf(codes.OutOfRange, "the records exceed %d bytes; ask for fewer keys", maxBatchGetBytes)
		}
		return response, nil
	}, func() {
		totalBytes.Add(-prefixBytes)
		prefixBytes = 0
	})
}

// groupByShard returns the indexes of the keys of each route, in key order, so
// that each shard's keys are consecutive even if the route has since split. The
// keys of a partition share a group even if routes change meanwhile.
func groupByShard(routes *routing.Table, batch [][]byte) (groups [][]int) {
	order := make([]int, len(batch))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int { return bytes.Compare(batch[a], batch[b]) })
	for len(order) > 0 {
		count := len(order)
		if route := routes.Lookup(batch[order[0]]); route != nil {
			count = sort.Search(count, func(position int) bool { return !route.Shard.Range().Contains(batch[order[position]]) })
		}
		groups, order = append(groups, order[:count]), order[count:]
	}
	return groups
}

func (k *kvService) Scan(ctx context.Context, request *pb.ScanRequest) (*pb.ScanResponse, error) {
	if err := validate(&pb.Request{Scan: request}); err != nil {
		return nil, err
	}
	limit := int(cmp.Or(request.Limit, pb.DefaultScanLimit))
	page, size := &pb.ScanResponse{NextStart: request.Start, Cursor: request.Cursor}, 0
	pinsSnapshot := request.PinSnapshot || len(request.Cursor) > 0
	partial := &partialResult{caller: getCaller(ctx).connection}
	defer partial.release()
	for range maxScanPageReads {
		scan := &pb.ScanRequest{
			Start: page.NextStart, End: request.End, Limit: request.Limit, PinSnapshot: pinsSnapshot, Cursor: page.Cursor, KeysOnly: request.KeysOnly,
		}
		if len(page.Records) > 0 {
			scan.Limit, scan.PinSnapshot = uint32(limit-len(page.Records)), false
		}
		response, err := k.readPage(ctx, scan, partial)
		if err != nil {
			return nil, err
		}
		if len(page.Records) > 0 && !keys.IsPartitionBoundary(response.NextStart) {
			break // the next page may hold that partition whole
		}
		partial.addResponse(response)
		page.Records, page.NextStart, page.Cursor = append(page.Records, response.Records...), response.NextStart, response.Cursor
		if size += response.SizeVT(); size >= scanPageBytes || len(page.Records) >= limit || len(page.NextStart) == 0 {
			break
		}
		if !keys.IsPartitionBoundary(page.NextStart) {
			break // absent rows have used up the work of one page
		}
	}
	page.DividesPartition = !keys.IsPartitionBoundary(page.NextStart) && len(page.Cursor) == 0
	return page, nil
}

func (k *kvService) readPage(ctx context.Context, request *pb.ScanRequest, partial *partialResult) (*pb.Response, error) {
	response, err := k.read(ctx, &pb.Request{Scan: request}, partial)
	if response.GetFailure().GetSnapshotLost() {
		return nil, status.Error(codes.Aborted, response.Failure.Message)
	}
	return response, err
}
