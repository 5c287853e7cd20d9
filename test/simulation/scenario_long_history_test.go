package simulation

import (
	"strings"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node"
)

// countEvents returns zero if the directory has no leader.
func (s *scenario) countEvents() (count int) {
	isAnswered := false
	s.leader.Call(func(n *node.Node) {
		n.Directory().ListEvents(&pb.ListEventsRequest{}, func(response *pb.ListEventsResponse, _ error) {
			count, isAnswered = len(response.Events), true
		})
	})
	s.WaitUntil("the node answers", func() bool { return isAnswered })
	return count
}

func TestNewSystemLeaderReadsHistoryOfSeveralPages(t *testing.T) {
	t.Parallel()
	s, text := newScenario(t, *firstSeed, nil), strings.Repeat("e", 256)
	eventCount := pb.MaxSnapshotReadBytes/(4*len(text)) + 1
	s.leader.Call(func(n *node.Node) {
		for range eventCount {
			n.Directory().RecordEvent(&pb.Event{Actor: text, Action: text, Reason: text, Outcome: text})
		}
	})
	s.RunFor(5 * time.Second)
	for _, m := range s.Machines {
		m.Kill()
		m.Start()
	}
	s.RunFor(10 * time.Second)
	s.GreaterOrEqual(s.countEvents(), eventCount)
}
