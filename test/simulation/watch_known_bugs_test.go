package simulation

import (
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/test/knownbugs"
)

// The first transaction prepares in the watched partition, and then commits on the condition that the second has committed.
func TestKnownBugWatchContradictsSerialOrder(t *testing.T) {
	t.Parallel()
	s := newTxnScenario(newScenario(t, 1, []scenarioOption{withHomeShard, withUniformDisks}))
	watcher, required := s.establishWatch(s.other, &pb.WatchRequest{}), FormatTxnKey(homePartition, "required")
	first, resume := s.prepareTxn(addOperations(newCheckout("first", homeSeat, leftSeat), newCheck(pb.Condition_KIND_PRESENT, required)))
	held := s.Network.Hold(func(p *Packet) bool { return p.From == s.other && txnSteps["release"].matchPacket(p) })
	second := s.sendTxn(s.other, newCheckout("second", required, neighborSeat))
	s.RunFor(100 * time.Millisecond)
	resume()
	s.RunFor(100 * time.Millisecond)
	held.Release()
	s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, second)
	isInverted := s.waitForResponse(&first.Operation).Outcome == pb.Outcome_OUTCOME_APPLIED &&
		s.waitForEvent(watcher, pb.WatchEvent_KIND_PUT, leftSeat) < s.waitForEvent(watcher, pb.WatchEvent_KIND_PUT, neighborSeat)
	knownbugs.ExpectFailure(t, "LOSS-85", isInverted, "the watch reported a transaction before the one whose write it had read")
}
