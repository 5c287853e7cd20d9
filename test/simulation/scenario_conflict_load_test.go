package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestIdempotentConflictsDoNotFloodLog(t *testing.T) {
	runScenario(t, func(s *scenario) { checkConflictsShareValue(s, 500) }, withLargeFiles)
}

func TestSilentNodeDoesNotDelaySharingOfValues(t *testing.T) {
	runScenario(t, func(s *scenario) {
		joined := s.AddMachine()
		joined.Start()
		s.WaitUntil("the node has joined", joined.IsRunning)
		s.RunFor(5 * time.Second)
		s.Zero(joined.Node().GetLoad().ReplicaCount)
		joined.LosePower(false)
		checkConflictsShareValue(s, 700)
	}, withLargeFiles)
}

func checkConflictsShareValue(s *scenario, conflictCount int) {
	const valueBytes = 32 << 10
	// These writes stay out of the history, which would add a mutation to each.
	s.leader.Send(NewPut("map#", strings.Repeat("x", valueBytes)), func(*pb.Response) {})
	s.RunFor(time.Second)
	// The log's written bytes would mostly count its syncs, each of which is padded to a block.
	entryBytes, reportedBytes := 0, 0
	s.Network.Drop(func(p *Packet) bool {
		for _, entry := range p.Message.Replica.GetRaft().GetEntries() {
			if p.To == s.follower {
				entryBytes += len(entry.Data)
			}
		}
		return false
	})
	for index := range conflictCount {
		hold := NewPut("map#", "1")
		hold.Txn.Conditions = []*pb.Condition{{Kind: pb.Condition_KIND_ABSENT, Key: hold.FirstKey()}}
		hold.Txn.IdempotencyKey = fmt.Append(nil, index)
		s.leader.Send(hold, func(response *pb.Response) { reportedBytes += len(response.Current.GetValue()) })
		s.RunFor(time.Millisecond)
	}
	s.RunFor(time.Second)
	s.Equal(conflictCount*valueBytes, reportedBytes)
	s.Positive(entryBytes)
	s.Less(entryBytes, reportedBytes/13)
}
