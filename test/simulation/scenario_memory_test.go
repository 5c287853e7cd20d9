package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/node"
)

func withBudget(change func(*budget.Budget)) scenarioOption {
	return withNodeOptions(func(options *node.Options) {
		options.Budget = budget.New(budget.Limits{MemoryBytes: 8 << 30, CoreCount: 4})
		change(options.Budget)
	})
}

func TestLogIsTruncatedOnceItsIndexFillsItsShare(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.other.Kill()
		s.StartWorkload()
		s.waitForTruncation(s.other)
	}, withBudget(func(b *budget.Budget) { b.LogIndexBytes = 16 << 10 }))
}

func TestUncommittedEntriesStayWithinTheNodesPool(t *testing.T) {
	const poolBytes, valueBytes, writeCount = 1 << 20, 128 << 10, 40
	runScenario(t, func(s *scenario) {
		s.put(leftKey, strings.Repeat("v", valueBytes))
		releaseFirst, releaseSecond := s.follower.Stall("raftlog.before-sync"), s.other.Stall("raftlog.before-sync")
		startBytes := s.leader.Node().Stats().Log.WrittenBytes
		var operations []*Operation
		// The check of linearizability takes exponential memory for concurrent writes to one partition.
		for index := range writeCount {
			operations = append(operations, s.sendOnce(s.leader, &pb.Request{Txn: &pb.TxnRequest{Mutations: []*pb.Mutation{
				{Kind: pb.Mutation_KIND_PUT, Key: fmt.Appendf(nil, "large%d#", index), Value: make([]byte, valueBytes)},
			}}}))
			s.RunFor(5 * time.Millisecond)
		}
		s.Less(s.leader.Node().Stats().Log.WrittenBytes-startBytes, uint64(poolBytes))
		releaseFirst()
		releaseSecond()
		response := s.waitForResponse(operations[0])
		s.Equal(pb.Outcome_OUTCOME_APPLIED, response.Outcome, response.Failure.GetMessage())
		s.put(leftKey, strings.Repeat("w", valueBytes))
	}, withBudget(func(b *budget.Budget) { b.UnappliedEntries = budget.NewPool(poolBytes) }))
}
