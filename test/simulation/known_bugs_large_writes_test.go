package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/test/knownbugs"
)

const rewrittenKey, rewrittenValueBytes = "map#", 32 << 10

// countFailedSmallPuts sends 200 small puts beside newRequest's writes, which rewrite one value at four times the log's bandwidth.
func (s *scenario) countFailedSmallPuts(newRequest func() *pb.Request) (failedCount int) {
	s.executeUnrecorded(NewPut(rewrittenKey, strings.Repeat("x", rewrittenValueBytes)))
	defer s.throttleLogs(2 << 20)()
	for index := range 1000 {
		s.leader.Send(newRequest(), func(*pb.Response) {})
		if index%5 == 0 {
			failedCount++
			put := NewPut(seatKey, "held")
			put.RemainingMs = 10_000
			s.leader.Send(put, func(response *pb.Response) {
				if response.Outcome == pb.Outcome_OUTCOME_APPLIED {
					failedCount--
				}
			})
		}
		s.RunFor(4 * time.Millisecond)
	}
	s.RunFor(5 * time.Second)
	return failedCount
}

func TestKnownBugSetTTLAndPutsOfLargeValuesOverloadSmallWrites(t *testing.T) {
	t.Parallel()
	besidePuts := newScenario(t, *firstSeed, []scenarioOption{withLargeFiles}).countFailedSmallPuts(func() *pb.Request {
		return NewPut(rewrittenKey, strings.Repeat("x", rewrittenValueBytes))
	})
	besideSetTTL := newScenario(t, *firstSeed, []scenarioOption{withLargeFiles}).countFailedSmallPuts(func() *pb.Request {
		return newWrite(&pb.Mutation{Kind: pb.Mutation_KIND_SET_TTL, Key: []byte(rewrittenKey), TtlMs: 600_000})
	})
	knownbugs.ExpectFailure(t, "LOAD-24", besideSetTTL+besidePuts > 0,
		fmt.Sprintf("%d small puts failed beside SetTTL, and %d beside puts of the same value", besideSetTTL, besidePuts))
}
