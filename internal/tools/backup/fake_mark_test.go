package backup

import (
	"cmp"
	"errors"
	"fmt"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
)

// submitMarkedLoad passes only advances to the fault hooks. The caller holds mutex.
func (c *fakeCluster) submitMarkedLoad(load *pb.LoadRequest) (response *pb.Response) {
	if err := (&pb.Request{Load: load}).Validate(); err != nil {
		panic(err)
	}
	isApplied, err := true, error(nil)
	if records := convertRecords(load.ListRecords()); len(records) > 0 {
		if err = c.beforeLoad(); err != nil {
			isApplied = false
		} else if c.injectFault != nil {
			isApplied, err = c.injectFault(records)
		}
	}
	if isApplied {
		response = c.applyMarkedLoad(load)
	}
	if rejected, isRejection := errors.AsType[*client.RejectedError](err); isRejection {
		return &pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: &pb.Failure{Reason: rejected.Reason}}
	} else if errors.Is(err, errInterrupted) {
		return &pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: &pb.Failure{Message: err.Error()}}
	} else if err != nil {
		return &pb.Response{Outcome: pb.Outcome_OUTCOME_UNKNOWN}
	}
	return response
}

func getMarkRowKey(mark *pb.LoadMarkRequest) string {
	return fmt.Sprintf("%x %x", keys.Partition(mark.Start), mark.Id)
}

func (c *fakeCluster) applyMarkedLoad(load *pb.LoadRequest) *pb.Response {
	request, id := load.Mark, getMarkRowKey(load.Mark)
	mark := cmp.Or(c.marks[id], &pb.LoadMark{})
	start, end := c.findShard(string(request.Start))
	switch {
	case request.Action == pb.LoadMarkRequest_ACTION_CREATE && mark.Generation == 0:
		c.lastVersions[start]++
		mark.Generation, c.marks[id] = c.lastVersions[start], mark
	case request.Action == pb.LoadMarkRequest_ACTION_DELETE && mark.Generation == request.Generation:
		delete(c.marks, id)
	case !mark.CanContinueWith(load):
	case request.Action == pb.LoadMarkRequest_ACTION_DIVIDE:
		mark.ChildStarts = request.CloneVT().ChildStarts
	case end != "" && string(load.GetFirstMarkedKey()) >= end:
		mark.ChildStarts = [][]byte{load.CloneVT().GetFirstMarkedKey()}
	case request.ShardVersion == c.fenceCount:
		for _, record := range convertRecords(load.CloneVT().ListRecords()) {
			if end == "" || record.Key < end {
				c.advanceMark(mark, record, len(load.Records) > 0)
			}
		}
	}
	return &pb.Response{Outcome: pb.Outcome_OUTCOME_APPLIED, Version: c.fenceCount, Mark: c.marks[id].CloneVT()}
}

func (c *fakeCluster) advanceMark(mark *pb.LoadMark, record client.Record, overwrite bool) {
	mark.LastKey = []byte(record.Key)
	switch current, isPresent := c.records[record.Key]; {
	case !record.ExpiresAt.IsZero() && !record.ExpiresAt.After(c.logTime):
		mark.ExpiredCount++
	case overwrite || !isPresent:
		c.applyLoad([]client.Record{record}, nil)
	case !hasEqualContent(current, record):
		if mark.ConflictCount++; mark.ConflictCount == 1 {
			mark.FirstConflictingKey = mark.LastKey
		}
	}
}

// mergeShards joins the shard of key with the previous one, if there is one.
func (c *fakeCluster) mergeShards(key string) {
	if start, _ := c.findShard(key); start != "" {
		lastVersion := c.lastVersions[start]
		delete(c.lastVersions, start)
		start, _ = c.findShard(key)
		c.lastVersions[start] = max(c.lastVersions[start], lastVersion)
	}
}
