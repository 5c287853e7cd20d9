package latency

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

const (
	// IntervalDuration is that of a pb.LatencyInterval. Intervals start at its multiples in cluster time, so those of all nodes add up.
	IntervalDuration = 5 * time.Second
	// maxIntervalCount takes 16 MB, and covers Retention for 180 shards that are both read and written.
	maxIntervalCount = 1 << 16

	firstBucketBound = 125 * time.Microsecond
	bucketsPerOctave = 3
	bucketCount      = 48
)

// interval has the reads or the writes of one shard. It names keys and not the shard's
// descendants, so a range's history needs no record of splits and merges.
type interval struct {
	shard       *pb.Shard
	start       ids.Timestamp
	endTime     time.Duration
	isWrite     bool
	counts      [bucketCount]atomic.Uint32
	failedCount atomic.Uint32
}

// ShardMeter has the open intervals of one replica. Its zero value is ready.
type ShardMeter struct{ reads, writes atomic.Pointer[interval] }

type history struct {
	mutex sync.Mutex
	// intervals are in order of their creation. Their elements are never overwritten, so a copy of the slice is a snapshot.
	intervals     []*interval
	completeSince time.Duration
	// failureMeters maps a shard's ID to a *ShardMeter, until one of its intervals expires.
	failureMeters sync.Map
}

func findBucket(duration time.Duration) int {
	return min(int(math.Ceil(bucketsPerOctave*math.Log2(float64(max(duration, firstBucketBound))/float64(firstBucketBound)))), bucketCount-1)
}

// EstimateQuantile takes the counts of a pb.LatencyInterval, and interpolates within a bucket. It returns zero if all are zero.
func EstimateQuantile(counts []uint64, fraction float64) time.Duration {
	rank := fraction * float64(SumCounts(counts))
	for index, count := range counts {
		if count > 0 && rank <= float64(count) {
			return time.Duration(float64(firstBucketBound) * math.Exp2((float64(index-1)+rank/float64(count))/bucketsPerOctave))
		}
		rank -= float64(count)
	}
	return 0
}

// SumCounts returns the number of requests in the counts of a pb.LatencyInterval.
func SumCounts(counts []uint64) (total uint64) {
	for _, count := range counts {
		total += count
	}
	return total
}

func (b *Batch) getInterval(isWrite bool) *interval {
	open := &b.meter.reads
	if isWrite {
		open = &b.meter.writes
	}
	previous := open.Load()
	if previous != nil && b.now < previous.endTime {
		return previous
	}
	clusterTime := b.recorder.readClusterTime()
	age := time.Duration(int64(clusterTime)%IntervalDuration.Microseconds()) * time.Microsecond
	next := &interval{shard: b.shard, start: clusterTime.Add(-age), endTime: b.now - age + IntervalDuration, isWrite: isWrite}
	if !open.CompareAndSwap(previous, next) {
		return open.Load()
	}
	b.recorder.history.addInterval(next, b.now)
	return next
}

func (h *history) addInterval(added *interval, now time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for len(h.intervals) >= maxIntervalCount || len(h.intervals) > 0 && now-h.intervals[0].endTime > Retention {
		h.failureMeters.Delete(h.intervals[0].shard.ShardID())
		h.intervals, h.completeSince = h.intervals[1:], max(h.completeSince, h.intervals[0].endTime)
	}
	h.intervals = append(h.intervals, added)
}

// CountFailure records an attempt for shard that this node, its first, has failed.
func (r *Recorder) CountFailure(shard *pb.Shard, isWrite bool, now time.Duration) {
	meter, isFound := r.history.failureMeters.Load(shard.ShardID())
	if !isFound {
		meter, _ = r.history.failureMeters.LoadOrStore(shard.ShardID(), &ShardMeter{})
	}
	batch := Batch{recorder: r, meter: meter.(*ShardMeter), shard: shard, now: now}
	batch.getInterval(isWrite).failedCount.Add(1)
}

// GetHistory returns what this node has served or failed in the shards that overlapped span.
func (r *Recorder) GetHistory(span keys.Range, now time.Duration) *pb.GetLatencyHistoryResponse {
	r.history.mutex.Lock()
	intervals, completeSince := r.history.intervals, r.history.completeSince
	r.history.mutex.Unlock()
	clusterTime, sums, shardIDs := r.readClusterTime(), intervalSums{}, map[uint64]bool{}
	for _, stored := range intervals {
		if now-stored.endTime <= Retention && stored.shard.Range().Overlaps(span) {
			sum := sums.getOrCreate(int64(stored.start))
			shardIDs[stored.shard.Id] = true
			counts, failedCount := sum.ReadCounts, &sum.FailedReadCount
			if stored.isWrite {
				counts, failedCount = sum.WriteCounts, &sum.FailedWriteCount
			}
			*failedCount += uint64(stored.failedCount.Load())
			for index := range counts {
				counts[index] += uint64(stored.counts[index].Load())
			}
		}
	}
	return &pb.GetLatencyHistoryResponse{
		Intervals: sums.listInOrder(), TimeMicros: int64(clusterTime), CompleteSinceMicros: int64(clusterTime.Add(completeSince - now)),
		ShardIds: slices.Sorted(maps.Keys(shardIDs)),
	}
}

// AddHistory adds another node's history to total.
func AddHistory(total, added *pb.GetLatencyHistoryResponse) {
	sums := intervalSums{}
	for _, part := range slices.Concat(total.Intervals, added.Intervals) {
		sum := sums.getOrCreate(part.StartMicros)
		addCounts(sum.WriteCounts, part.WriteCounts)
		addCounts(sum.ReadCounts, part.ReadCounts)
		sum.FailedWriteCount, sum.FailedReadCount = sum.FailedWriteCount+part.FailedWriteCount, sum.FailedReadCount+part.FailedReadCount
	}
	total.Intervals = sums.listInOrder()
	total.ShardIds = slices.Compact(slices.Sorted(slices.Values(append(total.ShardIds, added.ShardIds...))))
	total.TimeMicros, total.CompleteSinceMicros = cmp.Or(total.TimeMicros, added.TimeMicros), max(total.CompleteSinceMicros, added.CompleteSinceMicros)
}

func addCounts(sums, counts []uint64) {
	for index, count := range counts {
		sums[min(index, bucketCount-1)] += count
	}
}

// intervalSums is indexed by start_micros.
type intervalSums map[int64]*pb.LatencyInterval

func (s intervalSums) getOrCreate(startMicros int64) *pb.LatencyInterval {
	if s[startMicros] == nil {
		s[startMicros] = &pb.LatencyInterval{StartMicros: startMicros, WriteCounts: make([]uint64, bucketCount), ReadCounts: make([]uint64, bucketCount)}
	}
	return s[startMicros]
}

func (s intervalSums) listInOrder() []*pb.LatencyInterval {
	return slices.SortedFunc(maps.Values(s), func(a, b *pb.LatencyInterval) int { return cmp.Compare(a.StartMicros, b.StartMicros) })
}
