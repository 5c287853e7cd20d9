package simulation

import (
	"fmt"
	"testing"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/flow/latency"
)

func TestLatencyHistoryCountsEachFailedRequestOnce(t *testing.T) {
	const writeCount, readCount = 10, 4
	runScenario(t, func(s *scenario) {
		countFailures := func(span keys.Range) (counts [2]uint64) {
			total := &pb.GetLatencyHistoryResponse{}
			for _, m := range s.Machines {
				latency.AddHistory(total, m.Node().GetLatencyHistory(span))
			}
			for _, interval := range total.Intervals {
				counts = [2]uint64{counts[0] + interval.FailedWriteCount, counts[1] + interval.FailedReadCount}
			}
			return counts
		}
		s.completeSplit()
		s.executeThrough(s.other, NewPut(leftKey, "served"))
		s.Zero(countFailures(keys.Range{}))

		s.Network.Drop(matchShards(s.FindRoute(leftKey).Shard.Id))
		var operations []*Operation
		for index := range writeCount + readCount {
			request := NewGet(leftKey)
			if index < writeCount {
				request = NewPut(leftKey, fmt.Sprint(index))
			}
			operations = append(operations, s.sendOnce(s.Machines[index%len(s.Machines)], request))
		}
		for _, operation := range operations {
			s.NotEqual(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(operation).Outcome)
		}
		s.Equal([2]uint64{writeCount, readCount}, countFailures(keys.Range{}))
		s.Zero(countFailures(keys.Range{Start: []byte(splitKey)}))
	})
}
