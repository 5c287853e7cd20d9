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
	// locksSeats replaces the counter with a seat for each checkout, all in the counter's partition.
	locksSeats bool
}

// runForEachLockMode runs test with the reservations of cluster version 3, and with the seats of one section at the latest version.
func runForEachLockMode(t *testing.T, test func(t *testing.T, locksSeats bool)) {
	t.Parallel()
	t.Run("reservations", func(t *testing.T) { test(t, false) })
	t.Run("seats", func(t *testing.T) { test(t, true) })
}

func newCounterLoad(t *testing.T, seed uint64, isWatched, locksSeats bool) *counterLoad {
	options := []scenarioOption{withHomeShard, withUniformDisks}
	if !locksSeats {
		options = append(options, withReservations)
	}
	s := newTxnScenario(newScenario(t, seed, options))
	if isWatched {
		s.establishWatch(s.other, &pb.WatchRequest{})
	}
	s.transferLeader(s.FindRoute(homeSeat).Shard.Id, s.other)
	s.delayAllLinks(counterLinkDelay)
	return &counterLoad{txnScenario: s, locksSeats: locksSeats}
}

// sendCheckouts returns how long a checkout held its reservation on average, by Little's law.
func (l *counterLoad) sendCheckouts(duration time.Duration) (meanLockDuration time.Duration) {
	checkoutCount, lockCountSum := int(duration/checkoutInterval), 0
	for range checkoutCount {
		l.sentCount++
		ticket := newBoundedIncrement(leftPartition, math.MaxInt32)
		if l.locksSeats {
			ticket = newCheckout("buyer", FormatTxnKey(leftPartition, fmt.Sprint("seat", l.sentCount)))
		}
		checkout := addOperations(newCheckout("buyer", fmt.Sprint("order", l.sentCount)), ticket)
		l.Machines[l.sentCount%len(l.Machines)].Send(checkout, func(*pb.Response) {})
		l.RunFor(checkoutInterval)
		for _, m := range l.Machines {
			lockCountSum += m.Node().GetTxnStats().LockCount
		}
	}
	return checkoutInterval * time.Duration(lockCountSum) / time.Duration(checkoutCount)
}

func TestWatchedCounterHoldsReservationsNoLonger(t *testing.T) {
	runForEachLockMode(t, func(t *testing.T, locksSeats bool) {
		t.Parallel()
		measureLockDuration := func(isWatched bool) time.Duration {
			load := newCounterLoad(t, 1, isWatched, locksSeats)
			load.sendCheckouts(300 * time.Millisecond)
			return load.sendCheckouts(700 * time.Millisecond)
		}
		watched, unwatched := measureLockDuration(true), measureLockDuration(false)
		require.Less(t, watched, unwatched*11/10)
	})
}

// After one release had failed, each round relied on the last one's releases, and failed behind them. A reservation then lasted about 220 ms.
// About half of the seeds showed that.
func TestWatchedCounterRecoversFromPauseOfHomes(t *testing.T) {
	runForEachLockMode(t, func(t *testing.T, locksSeats bool) {
		t.Parallel()
		for _, seed := range []uint64{1, 3, 4} {
			load := newCounterLoad(t, seed, true, locksSeats)
			load.sendCheckouts(800 * time.Millisecond)
			resume := load.other.Pause()
			load.sendCheckouts(time.Second)
			resume()
			load.sendCheckouts(time.Second)
			load.Less(load.sendCheckouts(500*time.Millisecond), 17*counterLinkDelay, "seed %d", seed)
		}
	})
}
