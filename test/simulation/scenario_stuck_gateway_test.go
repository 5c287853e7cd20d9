package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/node/fanin"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// stallRaftQueue uses the callback of a command, which runs on the leader's Raft queue.
func (s *scenario) stallRaftQueue() (release func()) {
	isStuck := true
	s.leader.SendCommand(&peerpb.Command{ShardId: s.parentID, Action: &peerpb.Command_GetStatus{GetStatus: &peerpb.GetStatus{}}},
		func(*peerpb.CommandResult) {
			for isStuck && s.leader.running.process.Sleep(time.Millisecond) {
				continue
			}
		})
	return func() { isStuck = false }
}

// The stuck leader's node answers pings, and is the home of a third of the clients.
func TestRequestsLeaveStuckReplicaOfTheirGateway(t *testing.T) {
	runScenarios(t, map[string]func(*scenario) func(){
		"Raft queue": (*scenario).stallRaftQueue,
		"disk":       func(s *scenario) func() { return s.leader.Stall("") },
	}, func(s *scenario, stall func(*scenario) func()) {
		isStopped, requestCount, maxLatency := false, 0, time.Duration(0)
		for range 12 {
			client := s.NewSelectingClient()
			s.repeat(100*time.Millisecond, &isStopped, func() {
				key, start := fmt.Sprint("key", requestCount%128, "#", requestCount), s.Elapsed()
				request, finish := NewIncrement(key), func(response *pb.Response) { s.Equal([]int64{1, 1}, response.Counters) }
				if requestCount++; requestCount%5 == 0 { // It needs a coordinator, and the History models only single partitions.
					request.Txn.Mutations = slices.Concat(NewIncrement("a"+key).Txn.Mutations, NewIncrement("b"+key).Txn.Mutations)
				} else {
					begun := s.History.Begin([]*pb.Request{request, NewGet(key)}[s.Rand().IntN(2)])
					request, finish = begun.Request, begun.Finish
				}
				client.retry(request, requestTimeout, func(response *pb.Response) {
					finish(response)
					maxLatency = max(maxLatency, s.Elapsed()-start)
				})
			})
		}
		s.RunFor(time.Second)
		release := stall(s)
		s.RunFor(2 * time.Second)
		isStopped = true
		release() // The replica then answers the calls that were recalled.
		s.RunFor(time.Second)
		s.Less(maxLatency, 1300*time.Millisecond)
	}, withUniformDisks, withNodeOptions(func(options *node.Options) { options.FanInConfig = fanin.Config{MaxDirectClients: 0.01} }))
}

// A plain gRPC caller makes one attempt, so its gateway repeats what it can.
func TestPlainCallsLeaveStuckReplicaOfTheirGateway(t *testing.T) {
	runScenarios(t, map[string]func(*scenario) func(){
		"Raft queue": (*scenario).stallRaftQueue,
		"disk":       func(s *scenario) func() { return s.leader.Stall("") },
	}, func(s *scenario, stall func(*scenario) func()) {
		identified := NewIncrement("identified")
		identified.Txn.WriteId = s.NewClient().NewWriteID(requestTimeout)
		release, responses := stall(s), map[string][]*pb.Response{}
		s.RunFor(10 * time.Millisecond)
		for _, request := range []*pb.Request{identified, NewIncrement("anonymous"), NewGet("absent")} {
			key := string(request.FirstKey())
			s.leader.Send(request, func(response *pb.Response) { responses[key] = append(responses[key], response) })
		}
		s.RunFor(2 * time.Second)
		for _, key := range []string{"identified", "absent"} {
			s.Len(responses[key], 1, key)
			s.Equal(pb.Outcome_OUTCOME_APPLIED, responses[key][0].Outcome, "%v", responses[key])
		}
		s.Empty(responses["anonymous"], "its result may only be late")
		s.RunFor(2500 * time.Millisecond)
		s.Len(responses["anonymous"], 1)
		s.Equal(pb.Outcome_OUTCOME_UNKNOWN, responses["anonymous"][0].Outcome)

		release()
		s.RunFor(time.Second)
		for key, received := range responses {
			s.Len(received, 1, key)
		}
		s.Equal("1", string(s.executeUnrecordedThrough(s.follower, NewGet("identified")).Records[0].Value))
	}, withUniformDisks)
}
