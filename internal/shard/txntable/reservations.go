package txntable

import (
	"bytes"

	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// maxReservationCount bounds the work of CanReserve.
const maxReservationCount = 4096

// CanReserve reports whether the increment of requested, whose counter has the given value, may run beside the
// locks on its key. It may if they are all reservations, and every increment stays within its own
// bounds, whichever of the others commit before it.
func (t *Table) CanReserve(requested *statepb.TxnLock, value int64) bool {
	const typicalCount = 64
	reservations, isCompatible := append(make([]*statepb.TxnLock, 0, typicalCount), requested), true
	t.VisitLocks(requested.Key, func(lock HeldLock) bool {
		if !bytes.Equal(lock.Key, requested.Key) {
			return false
		}
		reservations = append(reservations, lock.TxnLock)
		isCompatible = lock.Mode == statepb.TxnLock_MODE_RESERVED && len(reservations) <= maxReservationCount
		return isCompatible
	})
	return isCompatible && holdsInEveryOrder(reservations, value)
}

func holdsInEveryOrder(reservations []*statepb.TxnLock, value int64) bool {
	lowest, highest := value, value
	for _, r := range reservations {
		nextLowest, nextHighest := lowest+min(r.Delta, 0), highest+max(r.Delta, 0)
		if nextLowest > lowest || nextHighest < highest { // overflow
			return false
		}
		lowest, highest = nextLowest, nextHighest
	}
	for _, r := range reservations {
		// The result of r includes its own delta, which only one of the extremes does.
		if r.Min != nil && lowest+max(r.Delta, 0) < *r.Min || r.Max != nil && highest+min(r.Delta, 0) > *r.Max {
			return false
		}
	}
	return true
}

// SumReservations returns the sum of the deltas that are reserved on key.
func (t *Table) SumReservations(key []byte) (sum int64) {
	t.VisitLocks(key, func(lock HeldLock) bool {
		if !bytes.Equal(lock.Key, key) {
			return false
		}
		sum += lock.Delta
		return true
	})
	return sum
}
