package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/test/knownbugs"
)

func TestKnownBugWatchReportsTransactionAfterLaterWrite(t *testing.T) {
	t.Parallel()
	s := newTxnScenario(newScenario(t, 1, []scenarioOption{withHomeShard, withUniformDisks}))
	watcher := s.establishMultiplexedWatches(s.other, &pb.WatchRequest{}, 1)[0]
	checkout, held := s.holdStep(txnSteps["release"], newCheckout("first", homeSeat, leftSeat))
	s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, checkout)
	neighbor := leftSeat + "-neighbor"
	s.requireOutcome(pb.Outcome_OUTCOME_APPLIED, s.sendTxn(s.other, newCheckout("second", neighbor)))
	s.RunFor(100 * time.Millisecond)
	held.Release()
	s.requireEventWithin(maxLockDelay, watcher, pb.WatchEvent_KIND_PUT, leftSeat, "first")
	s.requireEventWithin(maxLockDelay, watcher, pb.WatchEvent_KIND_PUT, neighbor, "second")
	findEvent := func(key string) int {
		return slices.IndexFunc(watcher.Events, func(event *pb.WatchEvent) bool { return string(event.Record.Key) == key })
	}
	knownbugs.ExpectFailure(t, "WATCH-3", findEvent(leftSeat) > findEvent(neighbor),
		fmt.Sprintf("the transaction is event %d, and a later write to its partition is event %d", findEvent(leftSeat), findEvent(neighbor)))
}
