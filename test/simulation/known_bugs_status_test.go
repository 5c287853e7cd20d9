package simulation

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/flow/latency"
	"github.com/finchline/splitkv/test/knownbugs"
)

// The dashboard plots the sum of the nodes' intervals. A served write changes those, and failed writes should too.
func TestKnownBugLatencyHistoryOmitsFailedRequests(t *testing.T) {
	t.Parallel()
	const writeCount = 10
	s := newScenario(t, 1, nil)
	getIntervals := func() *pb.GetLatencyHistoryResponse {
		total := &pb.GetLatencyHistoryResponse{}
		for _, m := range s.Machines {
			latency.AddHistory(total, m.Node().GetLatencyHistory(keys.Range{}))
		}
		return &pb.GetLatencyHistoryResponse{Intervals: total.Intervals}
	}
	initial := getIntervals()
	s.executeOnce(s.other, NewPut(leftSeat, "served"))
	beforeOutage := getIntervals()
	s.False(proto.Equal(initial, beforeOutage), "the history lacks a served write")

	shardID := s.FindRoute(leftSeat).Shard.Id
	s.Network.Drop(func(p *Packet) bool { return p.Message.Replica.GetShardId() == shardID })
	startTime := s.Elapsed()
	var writes []*Operation
	for index := range writeCount {
		writes = append(writes, s.sendOnce(s.Machines[index%len(s.Machines)], NewPut(leftSeat, fmt.Sprint(index))))
	}
	for _, write := range writes {
		s.NotEqual(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(write).Outcome)
	}
	duration := (s.Elapsed() - startTime).Round(100 * time.Millisecond)
	s.RunFor(latency.IntervalDuration)
	isUnchanged := proto.Equal(beforeOutage, getIntervals())
	knownbugs.ExpectFailure(t, "TOOL-35", isUnchanged,
		fmt.Sprintf("%d writes to a shard without a majority failed within %v; the history is unchanged: %t", writeCount, duration, isUnchanged))
}
