package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node"
)

// surge is an open loop of writes, each sent straight to its shard's leader.
type surge struct {
	*Cluster
	// slowTime is when a write last failed, or was answered late.
	slowTime     time.Duration
	pendingCount int
	hasEnded     bool
}

const (
	surgeRate       = 500
	surgeValueBytes = 8 << 10
	surgeByteRate   = surgeRate * surgeValueBytes
	maxSurgeLatency = 300 * time.Millisecond
)

func (s *surge) sendWrites() {
	if s.hasEnded {
		return
	}
	s.After(time.Second/surgeRate, s.sendWrites)
	key := fmt.Sprintf("p%03d#", s.Rand().IntN(400))
	operation, start := s.History.Begin(NewPut(key, strings.Repeat("v", surgeValueBytes))), s.Elapsed()
	target := s.Machines[0]
	if leader := s.FindLeader(key); leader != nil {
		target = leader
	}
	s.pendingCount++
	target.SendWithCost(operation.Request, func(response *pb.Response) {
		s.pendingCount--
		if operation.Finish(response); !operation.IsApplied() || s.Elapsed()-start > maxSurgeLatency {
			s.slowTime = s.Elapsed()
		}
	})
}

func (c *Cluster) listEvents() (events []*pb.Event) {
	c.Machines[0].Call(func(n *node.Node) {
		n.Directory().ListEvents(&pb.ListEventsRequest{}, func(response *pb.ListEventsResponse, _ error) {
			events = append([]*pb.Event{}, response.Events...)
		})
	})
	c.WaitUntil("the events are listed", func() bool { return events != nil })
	return events
}

func TestOverloadEndsAndPlacementComesToRest(t *testing.T) {
	t.Parallel()
	const overload = 1.5
	for expectedReason, test := range map[string]struct {
		Capacity
		maxDuration time.Duration
	}{
		"saturated CPU":  {Capacity{CPUBytesPerSecond: 3 * surgeByteRate / overload}, 8 * time.Second},
		"saturated disk": {Capacity{DiskBytesPerSecond: 2 * surgeByteRate / overload}, 15 * time.Second},
		// The first leader counts as slow, and the moves share the saturated links.
		"saturated network": {Capacity{NetworkBytesPerSecond: 2 * surgeByteRate / overload}, 40 * time.Second},
	} {
		t.Run(expectedReason, func(t *testing.T) {
			t.Parallel()
			s := &surge{Cluster: NewCluster(t, Options{
				Seed: *firstSeed, NodeCount: 9, Automation: true, HasUniformDisks: true, Log: getLogWriter(),
				Configure: func(options *node.Options) {
					options.Storage.TableBytes, options.Log.SegmentBytes = 2<<20, 2<<20
					options.Log.CacheBytes, options.Config.LogRetainBytes = 32<<20, 8<<20
				},
			})}
			limits, start := s.SetCapacity(test.Capacity), s.Elapsed()
			s.sendWrites()
			for s.Elapsed() < max(s.slowTime, start)+6*time.Second {
				s.RunFor(time.Second)
				require.Less(t, s.slowTime-start, test.maxDuration)
			}
			events := s.listEvents()
			for _, event := range events {
				t.Logf("shard %d: %s, for %s: %s", event.ShardId, event.Action, event.Reason, event.Outcome)
			}
			t.Logf("the overload ended after %v", s.slowTime-start)
			require.True(t, slices.ContainsFunc(events, func(event *pb.Event) bool { return event.Reason == expectedReason }))
			restTime := s.Elapsed()
			s.RunFor(10 * time.Second)
			require.Greater(t, s.slowTime, start+time.Second, "the surge caused no overload")
			require.Less(t, s.slowTime, restTime)
			require.Less(t, s.pendingCount, int(surgeRate*maxSurgeLatency/time.Second))
			counts := map[string]int{}
			for _, event := range s.listEvents() {
				action := fmt.Sprint(event.ShardId, " ", event.Action)
				counts[action]++
				require.LessOrEqual(t, counts[action], 2, "shard %s keeps repeating", action)
				isRecent := s.Now().Sub(ids.Timestamp(event.BeginTimeMicros)) < 3*time.Second
				require.False(t, isRecent && event.Reason != "balance", event)
			}
			s.hasEnded = true
			limits.Release()
			s.RunFor(time.Second)
			s.Check()
		})
	}
}
