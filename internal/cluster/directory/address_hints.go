package directory

import (
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// learnedAddressTimeout lets a node's report of a new address reach the registry, and the record reach every node.
const learnedAddressTimeout = 2 * liveTimeout

// addressHints passes on the addresses of the system shard's members. The registry
// cannot, while those members need each other's addresses to elect its leader.
type addressHints struct {
	service *Service
	// keepUntil protects the address of a member that has just answered, or whose hint is being tried.
	keepUntil map[ids.NodeID]time.Duration
	// expiryTime is that of the learned addresses, as of the address book's learnCount.
	expiryTime time.Duration
	learnCount uint64
}

// expireLearnedAddresses returns to the registry's addresses once it has had time to confirm the learned
// ones. A node that is back at its registered address causes no record that would correct them.
func (h *addressHints) expireLearnedAddresses() {
	s, now := h.service, h.service.getElapsed()
	if learnCount := s.cache.addresses.learnCount.Load(); h.expiryTime == 0 || learnCount != h.learnCount || s.upstream.path.IsCutOff(now) {
		h.expiryTime, h.learnCount = now+learnedAddressTimeout, learnCount
	} else if now >= h.expiryTime && !s.upstream.path.IsWaiting() {
		s.cache.addresses.revertToRegistry(s.selfID)
	}
}

// listHints returns the addresses for a node that searches for the leader.
// A node that is cut off too omits those of its registry, which may be stale.
func (h *addressHints) listHints() (hints []*pb.Node) {
	s := h.service
	learnedIDs, isCutOff := s.cache.addresses.listLearned(), s.upstream.path.IsCutOff(s.getElapsed())
	for _, member := range s.cache.getSystemRoute().GetShard().GetReplicas() {
		if id := member.NodeID(); !isCutOff || slices.Contains(learnedIDs, id) {
			hints = append(hints, &pb.Node{Id: member.NodeId, Address: s.GetAddress(id)})
		}
	}
	return hints
}

// applyHints takes each update. A stale hint expires, and a connection verifies the node's ID.
func (h *addressHints) applyHints(from ids.NodeID, hints []*pb.Node) {
	s, now := h.service, h.service.getElapsed()
	h.keepUntil[from] = now + liveTimeout
	if !s.upstream.path.IsCutOff(now) {
		return
	}
	for _, hint := range hints {
		if id := ids.NodeID(hint.Id); id != s.selfID && now >= h.keepUntil[id] && hint.Address != s.GetAddress(id) {
			s.LearnAddress(id, hint.Address)
			h.keepUntil[id] = now + liveTimeout
		}
	}
}
