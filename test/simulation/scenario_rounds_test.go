package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestHoldsUnderLoadTakeTwoRoundTrips(t *testing.T) {
	// localDuration covers the sync, the tasks' delays, and the links' own delays, which take 7 ms without load.
	const roundTrip, roundInterval, localDuration = 40 * time.Millisecond, 8 * time.Millisecond, 10 * time.Millisecond
	runScenario(t, func(s *scenario) {
		for _, from := range s.Machines {
			for _, to := range s.Machines {
				s.Network.Congest(from, to, Congestion{Delay: roundTrip / 2})
			}
		}
		s.RunFor(11 * time.Minute) // Until the shortest round trip expires, the delay counts as queueing.
		var totalDuration, holdCount time.Duration
		isStopped := false
		s.repeat(roundInterval, &isStopped, func() {
			for index := range 32 {
				start, hold := s.Elapsed(), NewPut(fmt.Sprint("bulk", index), strings.Repeat("x", 300))
				hold.Txn.Mutations[0].TtlMs = 1000
				s.leader.Send(hold, func(response *pb.Response) {
					s.Equal(pb.Outcome_OUTCOME_APPLIED, response.Outcome)
					totalDuration, holdCount = totalDuration+s.Elapsed()-start, holdCount+1
				})
			}
		})
		s.RunFor(time.Second) // The windows grow meanwhile.
		totalDuration, holdCount = 0, 0
		s.RunFor(time.Second)
		isStopped = true
		t.Log("mean duration of a hold:", totalDuration/holdCount)
		s.Less(totalDuration/holdCount, 2*roundTrip+localDuration)
	}, withLargeFiles)
}
