package simulation

import (
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestSlowRequestNamesTheDelayedStage(t *testing.T) {
	const delay = 150 * time.Millisecond
	type variant struct {
		request *pb.Request
		// delayStage calls send, and returns what ends the delay.
		delayStage func(s *scenario, send func()) (resume func())
		getSeconds func(*pb.SlowRequest) float64
		isRemote   bool
	}
	suspendAt := func(failpoint string) func(*scenario, func()) func() {
		return func(s *scenario, send func()) func() { return s.suspendTask(s.leader, failpoint, send) }
	}
	holdPackets := func(matches func(*Packet) bool) func(*scenario, func()) func() {
		return func(s *scenario, send func()) func() {
			defer send()
			return s.Network.Hold(matches).Release
		}
	}
	holdAll := holdPackets(func(*Packet) bool { return true })
	runScenarios(t, map[string]variant{
		"write's reading":     {NewIncrement(seatKey), suspendAt("fetch.after"), (*pb.SlowRequest).GetReadingSeconds, false},
		"write's replication": {NewPut(seatKey, "1"), holdAll, (*pb.SlowRequest).GetReplicationSeconds, false},
		"write's time":        {newPutIfAbsent(seatKey, "held", time.Minute), holdAll, (*pb.SlowRequest).GetTimeConfirmationSeconds, false},
		"read's round":        {NewGet(seatKey), holdAll, (*pb.SlowRequest).GetReplicationSeconds, false},
		"read's queue":        {NewGet(seatKey), suspendAt("read.before"), (*pb.SlowRequest).GetQueueSeconds, false},
		"forward": {
			NewPut(seatKey, "1"), holdPackets(func(p *Packet) bool { return p.Message.ForwardReply != nil }), (*pb.SlowRequest).GetForwardSeconds, true,
		},
	}, func(s *scenario, v variant) {
		receiver := s.leader
		if v.isRemote {
			receiver = s.follower
		}
		s.executeOnce(s.leader, NewPut(rightKey, "1"))
		var operation *Operation
		resume := v.delayStage(s, func() { operation = s.sendOnce(receiver, v.request.CloneVT()) })
		s.RunFor(delay)
		resume()
		s.Equal(pb.Outcome_OUTCOME_APPLIED, s.waitForResponse(operation).Outcome)

		slowest := receiver.Node().ListSlowRequests(&pb.ListSlowRequestsRequest{MaxAgeSeconds: 1})[0]
		s.Equal(seatKey, string(slowest.Key))
		s.Equal(v.request.Kind().Name, slowest.Operation)
		s.Greater(v.getSeconds(slowest), 0.9*delay.Seconds(), "%v", slowest)
		s.Less(slowest.TotalSeconds, v.getSeconds(slowest)+0.5*delay.Seconds(), "%v", slowest)
	})
}

func TestFailedRequestIsAmongTheSlowOnes(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.Network.Isolate(s.follower)
		s.RunFor(5 * time.Second)
		response := s.waitForResponse(s.sendOnce(s.follower, NewGet(seatKey)))
		s.NotNil(response.Failure)
		slowest := s.follower.Node().ListSlowRequests(&pb.ListSlowRequestsRequest{})[0]
		s.Equal(response.Failure.Message, slowest.Failure)
		s.Equal(slowest.TotalSeconds, slowest.GatewaySeconds)
		s.Network.Heal()
	})
}
