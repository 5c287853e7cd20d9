package simulation

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/test/knownbugs"
)

// The first checkout has an exact reservation when its home loses its majority. The later ones have no key in that shard.
func TestKnownBugUncontendedCounterWaitsForUnavailableHome(t *testing.T) {
	t.Parallel()
	const limit = 10
	s := newTxnScenario(newScenario(t, 1, []scenarioOption{withHomeShard, withUniformDisks}))
	s.prepareTxn(newAdmission(0, limit))
	homeID, startTime := s.FindRoute(homeSeat).Shard.Id, s.Elapsed()
	s.Network.Drop(func(p *Packet) bool { return p.Message.Replica.GetShardId() == homeID })
	s.executeTxn(newCheckout("without the counter", leftSeat, rightSeat))

	failureCount := 0
	s.waitForSuccess("a checkout increments the counter", func() error {
		order := FormatTxnKey(leftPartition, fmt.Sprint("order", failureCount))
		checkout := s.sendTxn(s.other, addOperations(newCheckout("buyer", order), newBoundedIncrement(rightPartition, limit)))
		if response := s.waitForResponse(&checkout.Operation); response.Outcome != pb.Outcome_OUTCOME_APPLIED {
			failureCount++
			return fmt.Errorf("the checkout ended with %v", response)
		}
		return nil
	})
	pause := (s.Elapsed() - startTime).Round(100 * time.Millisecond)
	knownbugs.ExpectFailure(t, "HANG-76", pause > maxLockDelay,
		fmt.Sprintf("increments of a counter in a healthy shard paused for %v, and %d checkouts failed", pause, failureCount))
}
