package signals

import "time"

// GetMinDeferrableRate returns the bytes per second below which a snapshot of byteCount never yields
// to requests. So a repair ends within about a minute, or no later than any paced snapshot.
func GetMinDeferrableRate(byteCount uint64) float64 {
	const minBytesPerSecond, maxDuration = 4 << 20, time.Minute
	return max(float64(byteCount)/maxDuration.Seconds(), minBytesPerSecond)
}
