package simulation

import (
	"testing"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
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
