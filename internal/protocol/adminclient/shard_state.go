package adminclient

import (
	"fmt"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/enumname"
)

// DescribeShardState returns what a shard is doing, and why.
func DescribeShardState(status *pb.ShardStatus) string {
	var problems string
	if resource := status.Load.GetSaturatedResource(); resource != pb.Resource_RESOURCE_UNSPECIFIED {
		problems = "; saturates the " + FormatResource(resource)
	}
	if status.Degraded {
		problems += "; degraded: a voter is down or catching up"
	}
	switch {
	case status.UnavailableReason != "":
		return "unavailable: " + status.UnavailableReason
	case status.Split.GetState() == pb.Split_STATE_RUNNING && status.Split.IsMerge():
		return fmt.Sprintf("merging (merge %d)%s", status.Split.Id, problems)
	case status.Split.GetState() == pb.Split_STATE_RUNNING:
		return fmt.Sprintf("splitting (split %d)%s", status.Split.Id, problems)
	case status.Moving:
		return "moving" + problems
	case status.SplitDeclinedReason != "":
		return "serving" + problems + "; not split: " + status.SplitDeclinedReason
	}
	return "serving" + problems
}

// FormatResource returns "-" for an unspecified resource.
func FormatResource(resource pb.Resource) string {
	switch resource {
	case pb.Resource_RESOURCE_UNSPECIFIED:
		return "-"
	case pb.Resource_RESOURCE_CPU:
		return "CPU"
	default:
		return enumname.Format(resource)
	}
}
