package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

const rewrittenKey, rewrittenValueBytes = "map#", 32 << 10

// requireSeparateOverload sends 200 small puts beside newRequest's writes, which rewrite one value at four times the log's bandwidth.
func (s *scenario) requireSeparateOverload(newRequest func() *pb.Request) {
	s.executeUnrecorded(NewPut(rewrittenKey, strings.Repeat("x", rewrittenValueBytes)))
	defer s.throttleLogs(2 << 20)()
	var latencies []time.Duration
	overloadRefusalCount := 0
	for index := range 1000 {
		s.leader.Send(newRequest(), func(response *pb.Response) {
			if response.Failure.GetReason() == pb.Failure_REASON_OVERLOADED && !response.Failure.Transient {
				overloadRefusalCount++
			}
		})
		if index%5 == 0 {
			put, start := NewPut(seatKey, "held"), s.Elapsed()
			put.RemainingMs = 10_000
			s.leader.Send(put, func(response *pb.Response) {
				if response.Outcome == pb.Outcome_OUTCOME_APPLIED {
					latencies = append(latencies, s.Elapsed()-start)
				}
			})
		}
		s.RunFor(4 * time.Millisecond)
	}
	s.RunFor(5 * time.Second)
	s.Len(latencies, 200, "small puts that applied")
	// Earlier puts also wait for the entries that were proposed before the first slow commit.
	s.Less(slices.Max(latencies[150:]), time.Second)
	s.Positive(overloadRefusalCount, "the backlog of large writes must stay in their queue")
	// The history has none of these puts, so Check must not find their record.
	s.executeUnrecorded(newWrite(&pb.Mutation{Kind: pb.Mutation_KIND_DELETE, Key: []byte(seatKey)}))
}

func TestOverloadOfLargeValuesFailsNoSmallWrite(t *testing.T) {
	runScenarios(t, map[string]func() *pb.Request{
		"put": func() *pb.Request { return NewPut(rewrittenKey, strings.Repeat("x", rewrittenValueBytes)) },
		"SetTTL": func() *pb.Request {
			return newWrite(&pb.Mutation{Kind: pb.Mutation_KIND_SET_TTL, Key: []byte(rewrittenKey), TtlMs: 600_000})
		},
	}, (*scenario).requireSeparateOverload, withLargeFiles)
}

func newIdempotentPutIfAbsent(key string, index int) *pb.Request {
	put := NewPut(key, "1")
	put.Txn.Conditions = []*pb.Condition{{Kind: pb.Condition_KIND_ABSENT, Key: put.FirstKey()}}
	put.Txn.IdempotencyKey = fmt.Append(nil, index)
	return put
}

// Each such read takes a fetch of its own, for which the small writes behind it wait.
func TestKnownLargeValueIsNotFetchedAmongSmallWrites(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const writeCount = 10
		setTTL := func() {
			s.executeUnrecorded(newWrite(&pb.Mutation{Kind: pb.Mutation_KIND_SET_TTL, Key: []byte(rewrittenKey), TtlMs: 600_000}))
		}
		s.executeUnrecorded(NewPut(rewrittenKey, strings.Repeat("x", rewrittenValueBytes)))
		setTTL()
		fetchCount := 0
		cancel := s.OnEachFailpoint(s.leader, "fetch.after", func(*Machine, string) { fetchCount++ })
		for range writeCount {
			setTTL()
		}
		cancel()
		s.Less(fetchCount, 2*writeCount)
	}, withLargeFiles)
}
