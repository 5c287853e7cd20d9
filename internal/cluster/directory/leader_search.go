package directory

import (
	"cmp"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

// leaderSearch chooses whom to ask for a newer route to the system shard while
// the leader accepts no report.
//
// The shard's members know the result of an election. Only if none of them answers
// may all have moved while this node was away. It then asks the next node by ID
// that answers. If that one knows no more, it is searching too, so each node
// needs just one such contact.
type leaderSearch struct {
	probeCount int
	// memberSilence runs from the first probe that no member has answered.
	memberSilence    stopwatch
	successorID      ids.NodeID
	successorSilence stopwatch
}

// takeTargets returns the nodes to ask at this tick.
func (s *leaderSearch) takeTargets(c *cache, now time.Duration) (targets []ids.NodeID) {
	s.probeCount++
	s.memberSilence.start(now)
	if members := c.getSystemRoute().GetShard().GetReplicas(); len(members) > 0 {
		targets = append(targets, members[s.probeCount%len(members)].NodeID())
	}
	if !s.memberSilence.hasReached(liveTimeout, now) || s.probeCount%int(heartbeatInterval/tickInterval) != 0 {
		return targets
	}
	if s.successorID == 0 || s.successorSilence.hasReached(replyTimeout, now) {
		known := c.addresses.listKnownIDs()
		index, _ := slices.BinarySearch(known, cmp.Or(s.successorID, ids.NodeID(c.options.Self.Id))+1)
		known = slices.DeleteFunc(slices.Concat(known[index:], known[:index]), c.isSelf)
		if len(known) == 0 {
			return targets
		}
		s.successorID, s.successorSilence = known[0], stopwatch{}
	}
	s.successorSilence.start(now)
	return append(targets, s.successorID)
}

func (s *leaderSearch) recordReply(c *cache, from ids.NodeID) {
	if from == s.successorID {
		s.successorSilence = stopwatch{}
	}
	if system := c.getSystemRoute().GetShard(); system != nil && !c.isSelf(from) && system.FindReplicaOnNode(from) != nil {
		s.memberSilence = stopwatch{}
	}
}
