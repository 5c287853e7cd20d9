package simulation

import (
	"strings"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// sendDuringStall stalls the followers' logs for duration, in which it sends more
// writes than the leader's pipeline holds. It returns their responses.
func (s *scenario) sendDuringStall(duration time.Duration, remainingMs uint32) (responses []*pb.Response) {
	const writeCount = 120
	resumeFollower, resumeOther := s.follower.Stall("raftlog.before-sync"), s.other.Stall("raftlog.before-sync")
	padding := []byte(strings.Repeat("v", 128<<10))
	for range writeCount {
		request := NewPut(leftKey, "1")
		request.RemainingMs = remainingMs
		request.Txn.Conditions = []*pb.Condition{{Kind: pb.Condition_KIND_VALUE_EQUALS, Key: []byte(leftKey), Value: padding}}
		s.leader.Send(request, func(response *pb.Response) { responses = append(responses, response) })
		s.RunFor(duration / writeCount)
	}
	resumeFollower()
	resumeOther()
	s.WaitUntil("every write is answered", func() bool { return len(responses) == writeCount })
	return responses
}

func TestStallRefusesNoWriteThatHasTimeLeft(t *testing.T) {
	runScenario(t, func(s *scenario) {
		for _, response := range s.sendDuringStall(1500*time.Millisecond, 10_000) {
			s.Equal(pb.Outcome_OUTCOME_CONFLICT, response.Outcome, "%v", response.Failure)
		}
	})
}

func TestStallCommitsFewWritesAfterTheirTimeout(t *testing.T) {
	runScenario(t, func(s *scenario) {
		evaluatedCount := 0
		for _, response := range s.sendDuringStall(1200*time.Millisecond, 100) {
			if response.Outcome != pb.Outcome_OUTCOME_REJECTED {
				evaluatedCount++
			}
		}
		s.LessOrEqual(evaluatedCount, 10, "only those of the first 100 ms")
	})
}

func TestSlowScansDelayNoGetAndExpiredOnesDoNotRun(t *testing.T) {
	runScenario(t, func(s *scenario) {
		sendScan := func() *Operation {
			return s.sendOnce(s.leader, &pb.Request{Scan: &pb.ScanRequest{Start: []byte(leftKey)}, RemainingMs: 200})
		}
		// These take both of the node's tasks for scans.
		resumeFirst := s.suspendTask(s.leader, "read.before", func() { sendScan() })
		resumeSecond := s.suspendTask(s.leader, "read.before", func() { sendScan() })
		var scans []*Operation
		for range 100 {
			scans = append(scans, sendScan())
		}
		s.executeOnce(s.leader, NewGet(leftKey))
		s.RunFor(200 * time.Millisecond)
		resumeFirst()
		resumeSecond()
		for _, scan := range scans {
			s.Equal(pb.Outcome_OUTCOME_REJECTED, s.waitForResponse(scan).Outcome)
		}
		s.Equal(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(sendScan()).Outcome)
	})
}
