package capture

import (
	"bytes"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

const (
	// DefaultPauseLimit leaves a late timer 5 ms within a pause of 50 ms.
	DefaultPauseLimit = 45 * time.Millisecond
	maxPauseLimit     = time.Second
	// The limit doubles after attemptsPerPauseLimit attempts in which the leaders
	// answered, but too late. A fault that silences a leader does not raise it.
	attemptsPerPauseLimit = 3
	// Attempts are spaced by retryDelayFactor times the limit, so that backlogs drain.
	retryDelayFactor = 4
)

func getPauseLimit(slowAttemptCount int) time.Duration {
	return min(DefaultPauseLimit<<min(slowAttemptCount/attemptsPerPauseLimit, 10), maxPauseLimit)
}

// groupByLoad returns the shards in the groups that pause one after the other.
// The busiest come last, so that they pause for one round trip only, and not at
// all in an attempt that another shard voids.
func groupByLoad(shards []*pb.ShardStatus) [][]*pb.ShardStatus {
	var highestRate float64
	for _, shard := range shards {
		highestRate = max(highestRate, shard.Load.GetWritesPerSecond())
	}
	var quiet, busy []*pb.ShardStatus
	for _, shard := range shards {
		if shard.Load.GetWritesPerSecond() < highestRate/4 {
			quiet = append(quiet, shard)
		} else {
			busy = append(busy, shard)
		}
	}
	if len(quiet) == 0 {
		return [][]*pb.ShardStatus{busy}
	}
	return [][]*pb.ShardStatus{quiet, busy}
}

// findGap returns the first key at which routes, in key order, do not tile the key space.
func findGap(routes []*pb.Route) (key []byte, hasGap bool) {
	for index, route := range routes {
		if !bytes.Equal(route.Shard.Start, key) {
			break
		}
		if key = route.Shard.End; len(key) == 0 {
			return nil, index < len(routes)-1
		}
	}
	return key, true
}
