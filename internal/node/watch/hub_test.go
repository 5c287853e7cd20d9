package watch

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/routing"
)

const sourceNode = 2

// fakeSource is a remote node whose shards all end at lastIndex. Its replies share one link, and each has one event of the query's key.
type fakeSource struct {
	*sim.Scheduler
	t   *testing.T
	hub *Hub
	// A reply covers up to entriesPerReply entries, and takes the link for replyDuration.
	lastIndex, entriesPerReply uint64
	replyDuration              time.Duration
	value                      []byte
	// The replicas hold each query from stalledStart on, if that is set, and then refuse it.
	stalledStart []byte

	linkFreeTime, maxLinkDelay time.Duration
	replyCount                 int
}

func formatShardStart(index int) []byte { return fmt.Appendf(nil, "%03d", index) }

func newFakeSource(t *testing.T, shardCount int) *fakeSource {
	s, routes := &fakeSource{Scheduler: sim.NewScheduler(1), t: t}, routing.NewTable()
	for index := range shardCount {
		routes.Update(&pb.Route{Shard: &pb.Shard{
			Id: uint64(index + 2), Generation: 1, Start: formatShardStart(index), End: formatShardStart(index + 1), Replicas: []*pb.Replica{{NodeId: sourceNode}},
		}})
	}
	s.hub = NewHub(Options{
		Runtime: s.NewProcess("hub"), Self: 1, Routes: routes, Memory: budget.NewPool(16 << 20),
		GetClusterTime: s.Now, SendQuery: s.answerQuery, QueryTimeout: 2400 * time.Millisecond,
	})
	return s
}

func (s *fakeSource) answerQuery(node ids.NodeID, query *peerpb.WatchQuery) bool {
	if node != sourceNode {
		return false
	}
	if isIdle := query.Kind == peerpb.WatchQuery_KIND_FOLLOW && query.AfterIndex == s.lastIndex; isIdle || query.Key == nil ||
		s.stalledStart != nil && bytes.Compare(query.Key, s.stalledStart) >= 0 {
		s.After(max(s.linkFreeTime-s.Elapsed(), time.Second), func() { s.hub.ReceiveReply(&peerpb.WatchReply{Id: query.Id}) })
		return true
	}
	shard := s.hub.Routes.Lookup(query.Key).Shard
	covered := shard.Range().Intersect(keys.Range{Start: query.Start, End: query.End})
	reply := &peerpb.WatchReply{
		Id: query.Id, Status: peerpb.WatchReply_STATUS_SERVED, Shard: shard, Start: covered.Start, End: covered.End,
		ThroughIndex: min(query.AfterIndex+s.entriesPerReply, s.lastIndex), LogTimeMicros: int64(s.Now()), CompleteBeforeMicros: int64(s.Now()),
	}
	if query.IsStart() {
		reply.ThroughIndex = s.lastIndex
	}
	reply.Events = (&pb.WatchEvent{Record: &pb.Record{Key: query.Key, Value: s.value}}).AppendToResponse(nil)
	reply.EventIndexes, reply.IsCurrent = []uint64{reply.ThroughIndex}, reply.ThroughIndex == s.lastIndex
	s.linkFreeTime = max(s.linkFreeTime, s.Elapsed()) + s.replyDuration
	s.maxLinkDelay, s.replyCount = max(s.maxLinkDelay, s.linkFreeTime-s.Elapsed()), s.replyCount+1
	s.After(s.linkFreeTime-s.Elapsed(), func() { s.hub.ReceiveReply(reply) })
	return true
}

// openWatch watches the first shardCount shards from index, or starts with their records if that is zero. It returns whether the watch is current.
func (s *fakeSource) openWatch(shardCount int, index ids.Index) (isCurrent func() bool) {
	request := &pb.WatchRequest{Start: formatShardStart(0), End: formatShardStart(shardCount), IncludeExisting: true}
	codec := newCursorCodec("", request)
	if index != 0 {
		var resumed positions
		for shard := range shardCount {
			resumed = append(resumed, position{Range: keys.Range{Start: formatShardStart(shard), End: formatShardStart(shard + 1)}, index: index})
		}
		request.Cursor = codec.encode(nil, resumed)
	}
	w, err := s.hub.Open(request)
	require.NoError(s.t, err)
	var receiveResponse func([]byte, error)
	receiveResponse = func(encoded []byte, err error) {
		require.NoError(s.t, err)
		var response pb.WatchResponse
		require.NoError(s.t, response.UnmarshalVTUnsafe(encoded))
		index = codec.decode(response.Cursor).getOldest().index
		s.After(time.Millisecond, func() { w.Next(receiveResponse) })
	}
	w.Next(receiveResponse)
	return func() bool { return uint64(index) == s.lastIndex }
}

func TestWideWatchCatchesUpWithoutFillingLink(t *testing.T) {
	const shardCount, repliesPerShard = 128, 3
	s := newFakeSource(t, shardCount)
	s.lastIndex, s.entriesPerReply, s.replyDuration = 1+repliesPerShard, 1, 40*time.Millisecond
	isCurrent := s.openWatch(shardCount, 1)
	s.RunFor(time.Second)
	require.True(t, s.RunUntil(s.openWatch(1, 0), 500*time.Millisecond), "a new watch waited for the wide one")
	require.True(t, s.RunUntil(isCurrent, time.Minute))
	require.Equal(t, shardCount*repliesPerShard+1, s.replyCount)
	require.Less(t, s.maxLinkDelay, 400*time.Millisecond)
}

func TestReplyThatOutlastsTimeoutIsApplied(t *testing.T) {
	s := newFakeSource(t, 1)
	s.lastIndex, s.entriesPerReply, s.replyDuration = 6, 1, 3*time.Second
	require.True(t, s.RunUntil(s.openWatch(1, 1), time.Minute))
}

func TestResumedWatchesShareReadsAndDelayNoRecentOne(t *testing.T) {
	const watchCount, repliesApart = 100, 3
	s := newFakeSource(t, 1)
	s.lastIndex, s.entriesPerReply, s.replyDuration = 100+watchCount*repliesApart*10, 10, 5*time.Millisecond
	var resumed []func() bool
	for count := range watchCount {
		resumed = append(resumed, s.openWatch(1, ids.Index(1+count*repliesApart*10)))
	}
	s.RunFor(100 * time.Millisecond)
	require.True(t, s.RunUntil(s.openWatch(1, ids.Index(s.lastIndex-30)), 100*time.Millisecond), "a recent cursor waited for the old ones")
	for _, isCurrent := range resumed {
		require.True(t, s.RunUntil(isCurrent, time.Minute))
	}
	require.Less(t, s.replyCount, 4*watchCount*repliesApart)
}

func TestStartsInStalledShardDelayNoOtherShard(t *testing.T) {
	s := newFakeSource(t, 2)
	s.lastIndex, s.replyDuration, s.stalledStart = 5, time.Millisecond, formatShardStart(1)
	var stalled []*Watcher
	for section := range 100 {
		w, err := s.hub.Open(&pb.WatchRequest{Start: fmt.Append(formatShardStart(1), section), End: formatShardStart(2), IncludeExisting: true})
		require.NoError(t, err)
		w.Next(func([]byte, error) { t.Error("a start in the stalled shard had a response") })
		stalled = append(stalled, w)
	}
	s.RunFor(100 * time.Millisecond)
	require.True(t, s.RunUntil(s.openWatch(1, 0), 10*time.Millisecond))
	for _, w := range stalled {
		w.Close()
	}
	s.RunFor(5 * time.Second)
	require.Len(t, s.hub.feeds, 1)
	require.Empty(t, s.hub.startSlots)
	require.Zero(t, s.hub.reads.reservedBytes)
}

func TestStartsInSeveralStalledShardsDelayNoOtherShard(t *testing.T) {
	const shardCount = 4
	s := newFakeSource(t, shardCount)
	s.lastIndex, s.replyDuration, s.stalledStart = 5, time.Millisecond, formatShardStart(1)
	for section := range 30 {
		start := fmt.Append(formatShardStart(1+section%(shardCount-1)), section)
		w, err := s.hub.Open(&pb.WatchRequest{Start: start, End: keys.PrefixEnd(start), IncludeExisting: true})
		require.NoError(t, err)
		w.Next(func([]byte, error) { t.Error("a start in a stalled shard had a response") })
	}
	s.RunFor(2100 * time.Millisecond)
	for range 10 {
		require.True(t, s.RunUntil(s.openWatch(1, 0), 10*time.Millisecond))
		s.RunFor(300 * time.Millisecond)
	}
}

// The pool holds 64 copies of the page.
func TestCrowdOfStartsSharesPagesAndLeavesMemory(t *testing.T) {
	const watchCount = 200
	s := newFakeSource(t, 1)
	s.lastIndex, s.replyDuration, s.value = 5, 5*time.Millisecond, make([]byte, 256<<10)
	var started []func() bool
	for range watchCount {
		started = append(started, s.openWatch(1, 0))
	}
	for _, isCurrent := range started {
		require.True(t, s.RunUntil(isCurrent, time.Second))
	}
	require.Less(t, s.replyCount, watchCount/8)
}
