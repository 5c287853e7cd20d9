package simulation

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

const (
	counterLinkDelay = 10 * time.Millisecond
	checkoutInterval = time.Second / 1500
)

// counterLoad sends checkouts through every node. Each has a home partition of its own, led by s.other, and increments one counter.
type counterLoad struct {
	txnScenario
	sentCount int
}

func newCounterLoad(s txnScenario, isWatched bool) *counterLoad {
	if isWatched {
		s.establishWatch(s.other, &pb.WatchRequest{})
	}
	s.transferLeader(s.FindRoute(homeSeat).Shard.Id, s.other)
	s.delayAllLinks(counterLinkDelay)
	return &counterLoad{txnScenario: s}
}

// sendCheckouts returns how long a checkout held its reservation on average, by Little's law.
func (l *counterLoad) sendCheckouts(duration time.Duration) (meanLockDuration time.Duration) {
	checkoutCount, lockCountSum := int(duration/checkoutInterval), 0
	for range checkoutCount {
		l.sentCount++
		checkout := addOperations(newCheckout("buyer", fmt.Sprint("order", l.sentCount)), newBoundedIncrement(leftPartition, math.MaxInt32))
		l.Machines[l.sentCount%len(l.Machines)].Send(checkout, func(*pb.Response) {})
		l.RunFor(checkoutInterval)
		for _, m := range l.Machines {
			lockCountSum += m.Node().GetTxnStats().LockCount
		}
	}
	return checkoutInterval * time.Duration(lockCountSum) / time.Duration(checkoutCount)
}

func TestWatchedCounterHoldsReservationsNoLonger(t *testing.T) {
	t.Parallel()
	measureLockDuration := func(isWatched bool) time.Duration {
		load := newCounterLoad(newTxnScenario(newScenario(t, 1, []scenarioOption{withHomeShard, withUniformDisks, withReservations})), isWatched)
		load.sendCheckouts(300 * time.Millisecond)
		return load.sendCheckouts(700 * time.Millisecond)
	}
	watched, unwatched := measureLockDuration(true), measureLockDuration(false)
	require.Less(t, watched, unwatched*11/10)
}

// After one release had failed, each round relied on the last one's releases, and failed behind them. A reservation then lasted about 220 ms.
// About half of the seeds showed that.
func TestWatchedCounterRecoversFromPauseOfHomes(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1, 3, 4} {
		load := newCounterLoad(newTxnScenario(newScenario(t, seed, []scenarioOption{withHomeShard, withUniformDisks, withReservations})), true)
		load.sendCheckouts(800 * time.Millisecond)
		resume := load.other.Pause()
		load.sendCheckouts(time.Second)
		resume()
		load.sendCheckouts(time.Second)
		load.Less(load.sendCheckouts(500*time.Millisecond), 17*counterLinkDelay, "seed %d", seed)
	}
}
