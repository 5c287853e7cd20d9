package signals

import pb "github.com/finchline/splitkv/api/splitkv/v1"

// A cost estimates CPU time. Its unit is one small write that a follower applies.
const (
	leaderWriteCost = 3
	bytesPerCost    = 1 << 10
)

// GetRequestCost returns what request costs the leader, at least 1. A scan is
// taken to return meanReadBytes.
func GetRequestCost(request *pb.Request, meanReadBytes int) int {
	switch {
	case request.Txn != nil:
		byteCount := 0
		for _, mutation := range request.Txn.Mutations {
			byteCount += len(mutation.Value)
		}
		return leaderWriteCost + byteCount/bytesPerCost
	case request.Get != nil:
		return len(request.Get.Keys)
	case request.Scan != nil:
		return 1 + meanReadBytes/bytesPerCost
	default:
		return leaderWriteCost + request.Load.SizeVT()/bytesPerCost
	}
}
