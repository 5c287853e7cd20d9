package node

import (
	"sync"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// GetVerification returns the local result of a split comparison or shard
// checksum, or nil if the node has not started it.
func (n *Node) GetVerification(id uint64) *pb.Verification {
	n.verifications.mu.Lock()
	defer n.verifications.mu.Unlock()
	return n.verifications.results[id]
}

const maxVerifications = 1024

// verifications keeps the most recent results, in memory.
type verifications struct {
	mu      sync.Mutex
	results map[uint64]*pb.Verification
	order   []uint64
}

func (v *verifications) record(id uint64, result *pb.Verification) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.results == nil {
		v.results = make(map[uint64]*pb.Verification)
	}
	if v.results[id] == nil {
		v.order = append(v.order, id)
	}
	// Children that start at different times are compared separately, and a mismatch must stay.
	if earlier := v.results[id]; earlier.GetError() == "" || earlier.GetIndex() == 0 {
		v.results[id] = result
	}
	if len(v.order) > maxVerifications {
		delete(v.results, v.order[0])
		v.order = v.order[1:]
	}
}
