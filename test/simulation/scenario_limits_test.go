package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func (s *scenario) requireMessagesBelow(limit int) {
	for _, packet := range s.packets {
		s.Less(packet.Message.SizeVT(), limit)
	}
}

func TestTransactionThatKeepsTooManyBytesIsRefused(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.put(seatKey, strings.Repeat("v", 300<<10))
		mutations := make([]*pb.Mutation, 120)
		for index := range mutations {
			mutations[index] = &pb.Mutation{Kind: pb.Mutation_KIND_SET_TTL, Key: []byte(seatKey)}
		}
		response := s.waitForResponse(s.sendOnce(s.leader, &pb.Request{Txn: &pb.TxnRequest{Mutations: mutations}}))
		s.Equal(pb.Failure_REASON_INVALID, response.Failure.GetReason())
		s.put(seatKey, "small")
		s.requireMessagesBelow(1 << 20)
	})
}

// Each conflict stores the record that it saw under its idempotency key.
func TestEntryEndsAtItsEvaluatedSize(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.put(seatKey, strings.Repeat("v", 64<<10))
		var holds []*Operation
		for index := range 60 {
			request := newPutIfAbsent(seatKey, "late", 0)
			request.Txn.IdempotencyKey = fmt.Append(nil, "order", index)
			holds = append(holds, s.sendOnce(s.leader, request))
		}
		for _, hold := range holds {
			s.Equal(pb.Outcome_OUTCOME_CONFLICT, s.waitForResponse(hold).Outcome)
		}
		s.requireMessagesBelow(1100 << 10)
	})
}

func TestReadAfterDeadlineSettlesUnknownWrite(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.follower.Stall("raftlog.before-sync")
		s.other.Stall("raftlog.before-sync")
		write := s.begin(NewPut(leftKey, "1"))
		write.Request.Txn.WriteId.DeadlineMicros = int64(s.Now().Add(10 * time.Millisecond))
		s.leader.Send(write.Request, write.Finish)
		s.RunFor(10*time.Millisecond + pb.SettleDelay)
		write.Finish(&pb.Response{Outcome: pb.Outcome_OUTCOME_UNKNOWN})

		read := s.NewClient().Submit(NewGet(leftKey))
		s.RunFor(time.Second)
		s.Heal()
		settled := s.waitForResponse(read).Records[0]
		s.put(rightKey, "1")
		s.requireValue(leftKey, string(settled.Value))
	})
}

func TestResultOutlivesItsGenerationUntilItsDeadline(t *testing.T) {
	runScenario(t, func(s *scenario) {
		increment := s.incrementOnce(leftKey)
		s.RunFor(requestTimeout / 2)
		s.put(rightKey, "1")
		s.Equal(increment.Response.Version, s.retryInDoubt(increment).Version)
	})
}
