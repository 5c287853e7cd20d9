package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestSweepsKeepUpWithRowsThatKeepExpiring(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const holdCount = 300
		value := strings.Repeat("x", 32<<10)
		for index := range holdCount {
			s.executeOnce(s.leader, newPutIfAbsent(fmt.Sprint("hold", index, "#"), value, time.Second))
			s.RunFor(200 * time.Millisecond)
		}
		// No compaction runs in a simulation, so purged rows still count towards the store's size.
		s.Less(s.countRows()-holdCount, uint64(holdCount*2/3)) // each write also leaves a counter
	})
}

// With the default reserve, a full disk refuses writes as a leader, and an exhausted one also as a follower.
const fullDiskBytes, exhaustedDiskBytes = 400 << 20, 100 << 20

func newDelete(key string) *pb.Request {
	return newWrite(&pb.Mutation{Kind: pb.Mutation_KIND_DELETE, Key: []byte(key)})
}

// executeUnrecorded bypasses the history, which would add a counter to the write.
func (s *scenario) executeUnrecorded(request *pb.Request) {
	var response *pb.Response
	s.leader.Send(request, func(received *pb.Response) { response = received })
	s.WaitUntil("the request is answered", func() bool { return response != nil })
	s.Equal(pb.Outcome_OUTCOME_APPLIED, response.Outcome, "%v", response)
}

func TestFullDisksSweepAndDeleteAfterARestart(t *testing.T) {
	runScenarios(t, map[string]int64{"full": fullDiskBytes, "exhausted": exhaustedDiskBytes}, func(s *scenario, freeBytes int64) {
		const holdCount = 40
		for index := range holdCount {
			s.executeOnce(s.leader, newPutIfAbsent(formatPartition(index)+"expired", "held", 15*time.Second))
		}
		s.executeUnrecorded(NewPut(seatKey, "sold"))
		rowCount := s.countRows()
		for _, m := range s.Machines {
			m.Kill()
			m.Start()
			defer m.FillDisk(freeBytes)()
		}
		s.RunFor(time.Minute)
		s.executeUnrecorded(newDelete(seatKey))
		s.Equal(rowCount-holdCount-1, s.countRows())
		s.Equal(pb.Failure_REASON_DISK_FULL, s.waitForResponse(s.sendOnce(s.leader, NewPut(leftKey, "1"))).Failure.GetReason())
	})
}

func TestExhaustedFollowersCommitTheWriteThatPrecedesADeletion(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.executeUnrecorded(NewPut(seatKey, "sold"))
		appends := s.Network.Drop(matchShards(s.parentID).and(hasEntries))
		write := s.sendOnce(s.leader, NewPut(leftKey, "1"))
		defer s.follower.FillDisk(exhaustedDiskBytes)()
		defer s.other.FillDisk(exhaustedDiskBytes)()
		s.RunFor(500 * time.Millisecond)
		appends.Release()
		s.Equal(pb.Failure_REASON_DISK_FULL, s.waitForResponse(s.sendOnce(s.leader, NewPut(rightKey, "1"))).Failure.GetReason())
		s.executeUnrecorded(newDelete(seatKey))
		s.Equal(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(write).Outcome)
	})
}
