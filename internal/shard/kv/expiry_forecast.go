package kv

import (
	"math/bits"

	"github.com/finchline/splitkv/internal/base/ids"
)

// ExpiryForecast estimates how many bytes of rows expire, from samples of the
// rows that were written. It does not learn of a row that is replaced before it
// expires. Its zero value is empty.
type ExpiryForecast struct {
	// byteCounts holds expiry times that are rounded up by at most a quarter of the TTL, which keeps them few.
	byteCounts map[ids.Timestamp]int64
}

// Add counts byteCount for the stored row that starts with rowPrefix.
func (f *ExpiryForecast) Add(rowPrefix []byte, byteCount int64, logTime ids.Timestamp) {
	stored, err := decodeRecord(rowPrefix)
	if err != nil || stored.expiry == 0 {
		return
	}
	if f.byteCounts == nil {
		f.byteCounts = make(map[ids.Timestamp]int64)
	}
	f.byteCounts[stored.expiry|(1<<bits.Len64(uint64(max(stored.expiry-logTime, 0))/8)-1)] += byteCount
}

// TakeExpired returns the bytes that have expired at logTime, and forgets them.
func (f *ExpiryForecast) TakeExpired(logTime ids.Timestamp) (expiredBytes int64) {
	for expiry, byteCount := range f.byteCounts {
		if expiry <= logTime {
			expiredBytes += byteCount
			delete(f.byteCounts, expiry)
		}
	}
	return expiredBytes
}
