package signals

import pb "github.com/finchline/splitkv/api/splitkv/v1"

// A cost estimates CPU time. Its unit is one small write that a follower applies.
const (
	leaderWriteCost = 3
	bytesPerCost    = 1 << 10
	// bulkBytesPerCost is the size of a typical record, each of which costs about as much as a small write.
	bulkBytesPerCost = 256
)

// GetRequestCost returns what request costs the leader, at least 1. A scan is
// taken to return meanReadBytes.
func GetRequestCost(request *pb.Request, meanReadBytes int) int {
	switch kind := request.Kind(); {
	case kind.IsWrite:
		return GetWriteCost(request.SummarizeWork())
	case kind.ReadsRange:
		return 1 + meanReadBytes/bytesPerCost
	default:
		return max(request.SummarizeWork().KeyCount, 1)
	}
}

// GetWriteCost returns what a write costs the leader.
func GetWriteCost(work pb.WorkSummary) int { return leaderWriteCost + work.ValueBytes/bytesPerCost }

// GetBulkCost returns what a shard's bulk loads cost each replica, per second.
func GetBulkCost(load *pb.ShardLoad) float64 { return load.GetBulkBytesPerSecond() / bulkBytesPerCost }

// GetForegroundWriteBytes returns the bytes that a shard writes per second, except for bulk loads.
// Those take whatever capacity is left, and end by themselves, so they are no demand that needs relief.
func GetForegroundWriteBytes(load *pb.ShardLoad) float64 {
	return load.GetWriteBytesPerSecond() - load.GetBulkBytesPerSecond()
}

// GetFollowerCost returns what the requests that a shard serves, except for bulk loads, cost each follower, per second.
func GetFollowerCost(load *pb.ShardLoad) float64 {
	return load.GetWritesPerSecond() + GetForegroundWriteBytes(load)/bytesPerCost
}

// GetLeaderCost returns what they cost the leader, per second.
func GetLeaderCost(load *pb.ShardLoad) float64 {
	return leaderWriteCost*load.GetWritesPerSecond() + load.GetReadsPerSecond() +
		(GetForegroundWriteBytes(load)+load.GetReadBytesPerSecond())/bytesPerCost
}

// GetDemandRatio returns how many requests arrive for each that is served. It is
// bounded, because retries arrive too, and a stalled shard serves nearly none.
func GetDemandRatio(load *pb.ShardLoad) float64 {
	const maxRatio = 16
	served, arriving := load.AdmittedPerSecond(), load.GetArrivalsPerSecond()
	if served == 0 || arriving == 0 {
		return 1
	}
	return min(arriving/served, maxRatio)
}
