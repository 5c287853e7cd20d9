package reportpath

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// A successor gets one probe for each probesPerSuccessorProbe of the members.
const probesPerSuccessorProbe = 4

// leaderSearch is the state of TakeSearchTargets.
type leaderSearch struct {
	probeCount, outageProbeCount int
	// memberSilence runs from the first probe that no member has answered.
	memberSilence    stopwatch
	successorID      ids.NodeID
	successorSilence stopwatch
}

// TakeSearchTargets returns the nodes that selfID asks now for a newer route to the
// system shard. Only a node without a relay searches. listKnownIDs ascends.
//
// The shard's members know the result of an election. Only if none of them answers
// may all have moved while this node was away. It then asks the next node by ID
// that answers. If that one knows no more, it is searching too, so each node
// needs just one such contact.
//
// Members that have all changed their addresses can elect no leader until they find each
// other through a third node. So in an outage the nodes at the join addresses are asked
// in turn, and a member also asks every node in turn.
func (p *Path) TakeSearchTargets(
	selfID ids.NodeID, system *pb.Shard, listKnownIDs func() []ids.NodeID, now time.Duration,
) (targets []ids.NodeID) {
	if p.GetRelayID() != 0 || !p.unaccepted.hasReached(replyTimeout, now) {
		return nil
	}
	s := &p.search
	s.probeCount++
	s.memberSilence.start(now)
	if members := system.GetReplicas(); len(members) > 0 {
		targets = append(targets, members[s.probeCount%len(members)].NodeID())
	}
	if p.IsCutOff(now) && s.probeCount%probesPerSuccessorProbe == 0 {
		if len(p.JoinIDs) > 0 {
			targets = append(targets, p.JoinIDs[s.outageProbeCount%len(p.JoinIDs)])
		}
		if system != nil && system.FindReplicaOnNode(selfID) != nil {
			known := listKnownIDs() // It includes selfID.
			targets = append(targets, known[s.outageProbeCount%len(known)])
		}
		s.outageProbeCount++
	}
	if !s.memberSilence.hasReached(outageTimeout, now) || s.probeCount%probesPerSuccessorProbe != 0 {
		return targets
	}
	if s.successorID == 0 || s.successorSilence.hasReached(replyTimeout, now) {
		others := slices.DeleteFunc(listKnownIDs(), func(id ids.NodeID) bool { return id == selfID })
		if len(others) == 0 {
			return targets
		}
		index, _ := slices.BinarySearch(others, cmp.Or(s.successorID, selfID)+1)
		s.successorID, s.successorSilence = others[index%len(others)], stopwatch{}
	}
	s.successorSilence.start(now)
	return append(targets, s.successorID)
}

// RecordReply notes any message from another node.
func (p *Path) RecordReply(from ids.NodeID, system *pb.Shard) {
	if from == p.search.successorID {
		p.search.successorSilence = stopwatch{}
	}
	if system != nil && system.FindReplicaOnNode(from) != nil {
		p.search.memberSilence = stopwatch{}
	}
}
