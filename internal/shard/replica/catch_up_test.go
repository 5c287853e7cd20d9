package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/shard/raftgroup"
)

func TestCatchUpIsPacedOnlyAfterDelayedWrites(t *testing.T) {
	const now = time.Minute
	for name, test := range map[string]struct {
		lastDelayTime       time.Duration
		writeBytesPerSecond float64
		isMoving            bool
		expectedRate        float64 // in bytes per second; zero if unpaced
	}{
		"no write was delayed": {},
		"the delay is old":     {lastDelayTime: now - yieldDuration - 1},
		"the shard moves":      {lastDelayTime: now, isMoving: true},
		"the log grows slowly": {lastDelayTime: now, expectedRate: minCatchUpBytesPerSecond},
		"the log grows fast":   {lastDelayTime: now, writeBytesPerSecond: 100 << 20, expectedRate: catchUpMultiple * 100 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			l := &leader{replica: &Replica{}, now: now}
			l.replica.applied.Shard = &pb.Shard{}
			if test.isMoving {
				l.replica.applied.Shard.Replicas = []*pb.Replica{{Role: pb.Replica_ROLE_LEARNER}}
			}
			l.load.lastDelayTime, l.load.load = test.lastDelayTime, &pb.ShardLoad{WriteBytesPerSecond: test.writeBytesPerSecond}
			reader := catchUpReader{leader: l}

			require.Zero(t, reader.reserveRead(), "the first read never waits")
			delay := reader.reserveRead()
			if test.expectedRate == 0 {
				require.Zero(t, delay)
				return
			}
			require.InEpsilon(t, test.expectedRate, raftgroup.MaxMessageBytes/delay.Seconds(), 0.001)
			l.now += time.Second
			require.Zero(t, reader.reserveRead())
			require.Equal(t, delay, reader.reserveRead(), "a pause saves no budget")
		})
	}
}
