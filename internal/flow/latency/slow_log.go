package latency

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// MinSlowDuration is the latency from which a request can enter the slow log.
	MinSlowDuration = 10 * time.Millisecond
	// The log keeps the slowest requests of each window, so that a long overload cannot evict its own beginning.
	slowWindow            = 10 * time.Second
	slowRequestsPerWindow = 8
	maxSlowKeyBytes       = 256
	maxListedCount        = 1000
)

// SlowRequest is the argument of RecordSlowRequest, which retains none of it.
type SlowRequest struct {
	Sample
	Shard       ids.ShardID
	Key         []byte
	Failure     *pb.Failure
	ForwardedTo ids.NodeID
}

type slowEntry struct {
	endTime, total time.Duration
	// request does not change.
	request *pb.SlowRequest
}

type slowLog struct {
	// Until windowEnd, a request must exceed minTotal. They spare an overloaded node the mutex.
	windowEnd, minTotal atomic.Int64

	mutex sync.Mutex
	// entries has the earlier windows, oldest first, and then windowCount entries of the present one.
	entries     []slowEntry
	windowCount int
}

// IsSlow reports whether RecordSlowRequest would keep a request that took total.
func (r *Recorder) IsSlow(operation Operation, total, now time.Duration) bool {
	log := &r.slowLogs[operation]
	return total >= MinSlowDuration && (int64(total) > log.minTotal.Load() || int64(now) >= log.windowEnd.Load())
}

// RecordSlowRequest follows IsSlow, for a request that has ended at now.
func (r *Recorder) RecordSlowRequest(request SlowRequest, now time.Duration) {
	stages := &request.Stages
	r.slowLogs[request.Operation].addEntry(slowEntry{now, stages.Sum(), &pb.SlowRequest{
		EndTimeMicros: int64(r.readClusterTime()), ShardId: uint64(request.Shard), Operation: request.Operation.String(),
		Key: bytes.Clone(request.Key[:min(len(request.Key), maxSlowKeyBytes)]), ForwardedToNodeId: uint64(request.ForwardedTo),
		Failure:      strings.Clone(strings.ToValidUTF8(request.Failure.GetMessage(), "?")),
		TotalSeconds: stages.Sum().Seconds(), GatewaySeconds: stages[Gateway].Seconds(), ForwardSeconds: stages[Forward].Seconds(),
		QueueSeconds: stages[Queue].Seconds(), TimeConfirmationSeconds: stages[TimeConfirmation].Seconds(),
		ReplicationSeconds: stages[Replication].Seconds(), ReadingSeconds: stages[Reading].Seconds(),
	}})
}

func (l *slowLog) addEntry(added slowEntry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now := added.endTime; int64(now) >= l.windowEnd.Load() {
		l.entries, l.windowCount = slices.DeleteFunc(l.entries, func(entry slowEntry) bool { return now-entry.endTime > Retention }), 0
		l.minTotal.Store(0)
		l.windowEnd.Store(int64(now + slowWindow))
	}
	l.entries, l.windowCount = append(l.entries, added), l.windowCount+1
	slices.SortStableFunc(l.entries[len(l.entries)-l.windowCount:], func(a, b slowEntry) int { return cmp.Compare(b.total, a.total) })
	if l.windowCount > slowRequestsPerWindow {
		l.entries, l.windowCount = l.entries[:len(l.entries)-1], slowRequestsPerWindow
	}
	if l.windowCount == slowRequestsPerWindow {
		l.minTotal.Store(int64(l.entries[len(l.entries)-1].total))
	}
}

// ListSlowRequests answers query for this node, which has nodeID.
func (r *Recorder) ListSlowRequests(query *pb.ListSlowRequestsRequest, nodeID ids.NodeID, now time.Duration) []*pb.SlowRequest {
	maxAge := min(cmp.Or(time.Duration(query.MaxAgeSeconds)*time.Second, Retention), Retention)
	var entries []slowEntry
	for operation := range r.slowLogs {
		if log := &r.slowLogs[operation]; query.Operation == "" || query.Operation == Operation(operation).String() {
			log.mutex.Lock()
			entries = append(entries, log.entries...)
			log.mutex.Unlock()
		}
	}
	var requests []*pb.SlowRequest
	for _, entry := range entries {
		if now-entry.endTime <= maxAge {
			request := entry.request.CloneVT()
			request.NodeId, requests = uint64(nodeID), append(requests, request)
		}
	}
	return SelectSlowest(requests, query.Limit)
}

// SelectSlowest sorts requests, and applies the limit of a pb.ListSlowRequestsRequest.
func SelectSlowest(requests []*pb.SlowRequest, limit uint32) []*pb.SlowRequest {
	slices.SortStableFunc(requests, func(a, b *pb.SlowRequest) int { return cmp.Compare(b.TotalSeconds, a.TotalSeconds) })
	return requests[:min(len(requests), int(min(cmp.Or(limit, maxListedCount), maxListedCount)))]
}
