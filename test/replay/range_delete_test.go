package replay

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/test/harness"
)

const (
	rangeWorkerCount = 6
	// rangeKeyPrefix lies among the other partitions, so range deletes share their shards, caches and files.
	rangeKeyPrefix      = "p1237r"
	rangePartitionCount = 6
)

func listRangePartitions() (partitions []string) {
	for index := range rangePartitionCount {
		partitions = append(partitions, fmt.Sprint(rangeKeyPrefix, index, "#"))
	}
	return partitions
}

func (r *run) runRangeOperation() {
	operation := r.rangeHistory.DrawOperation(rand.New(rand.NewPCG(rand.Uint64(), 0)))
	for operation.RecordResponse(r.sendRangeRequest(operation.Request.CloneVT())) && !r.t.Failed() && time.Since(r.start) < *duration+harness.Timeout {
		time.Sleep(rand.N(200 * time.Millisecond))
	}
	time.Sleep(rand.N(40 * time.Millisecond))
}

// splitRangePartitions ignores errors: the boundary may exist, or a fault may be active.
func (r *run) splitRangePartitions() {
	time.Sleep(rand.N(4 * time.Second))
	ctx, cancel := context.WithTimeout(r.t.Context(), 3*time.Second)
	defer cancel()
	key := []byte(chooseOne(r.rangeHistory.Partitions...))
	if routes, err := chooseOne(r.unaryClients...).GetRoutes(ctx, &pb.GetRoutesRequest{Start: key, Limit: 1}); err == nil && len(routes.Routes) > 0 {
		_, _ = r.cluster.Admin().SplitShard(ctx, &pb.SplitShardRequest{
			ShardId: routes.Routes[0].Shard.Id, Key: key, Cut: chooseOne(pb.Cut_CUT_LINK, pb.Cut_CUT_COPY), Verify: true,
		})
	}
}

func (r *run) sendRangeRequest(request *pb.Request) *pb.Response {
	submit := func(part *pb.Request) (*pb.Response, error) {
		responses := make(chan *pb.Response, 1)
		timeout := time.Duration(chooseOne(5, 200, 3000)) * time.Millisecond
		chooseOne(r.clients...).Submit(part, timeout, func(response *pb.Response) { responses <- response.CloneVT() })
		return <-responses, nil
	}
	var response *pb.Response
	if request.DeleteRange != nil {
		response, _ = request.DeleteRange.ExecuteParts(submit)
	} else {
		response, _ = submit(request)
	}
	return response
}
