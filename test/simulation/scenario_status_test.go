package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/test/knownbugs"
)

func TestCutoverPauseIsRecordedOnlyByALeaderThatCommits(t *testing.T) {
	runScenario(t, func(s *scenario) {
		countPauses := func(m *Machine) uint64 { return m.Node().Stats().Counters.CutoverPauses.Read().Count }
		split, release := s.prepareSplit()
		s.Network.Drop(matchChildren(split).from(s.leader))
		release()
		s.waitForChildren(split, s.follower, s.other)
		s.RunFor(time.Second)
		s.Zero(countPauses(s.leader))
		s.EqualValues(2, countPauses(s.follower)+countPauses(s.other))
	})
}

func TestStatusQueryFindsChildrenWithoutTheDirectory(t *testing.T) {
	runScenario(t, func(s *scenario) {
		split, release := s.prepareSplit()
		s.Network.Drop(func(p *Packet) bool { return p.Message.Directory != nil })
		release()
		s.waitForChildren(split)
		query := &peerpb.Command{ShardId: s.parentID, Action: &peerpb.Command_GetStatus{GetStatus: &peerpb.GetStatus{}}}
		s.spare.SendCommand(query, func(*peerpb.CommandResult) {})
		s.RunFor(time.Second)
		s.NotNil(s.spare.Node().Routes().Get(ids.ShardID(split.RightId)))
	}, withNodeCount(4))
}

// The Admin service reports a shard as unavailable if this query fails.
func TestKnownBugOneBrokenLinkFailsStatusOfServingShard(t *testing.T) {
	s := newScenario(t, 1, nil)
	s.Network.Block(s.follower, s.leader)
	s.Network.Block(s.leader, s.follower)
	s.RunFor(5 * time.Second)
	_, err := s.follower.ExecuteCommand(&peerpb.Command{
		ShardId: s.parentID, Action: &peerpb.Command_GetStatus{GetStatus: &peerpb.GetStatus{}},
	})
	s.executeOnce(s.other, NewPut(leftKey, "1"))
	knownbugs.ExpectFailure(t, "TOOL-7", err != nil, fmt.Sprint("the status query of a serving shard returned the error ", err))
}
