// Package latency records where a node's requests spend their time: histograms by operation
// and stage, the slowest recent requests, and a short history of each shard.
//
// It reads no clock for a request. Its callers pass the times that they take
// once for each batch or entry, and consecutive requests with equal times form one Sample.
package latency

import (
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/histogram"
	"github.com/finchline/splitkv/internal/base/ids"
)

// Retention is how long slow requests and the history are kept.
const Retention = 15 * time.Minute

// Stage is a part of a request's time in the cluster.
type Stage int

// The stages. A node that serves a request itself has no Forward.
const (
	Gateway Stage = iota
	Queue
	TimeConfirmation
	Replication
	Reading
	Forward
	stageCount
)

var stageNames = [stageCount]string{"gateway", "queue", "time_confirmation", "replication", "reading", "forward"}

func (s Stage) String() string { return stageNames[s] }

// Stages has a request's time in each Stage.
type Stages [stageCount]time.Duration

// Sum returns the request's latency.
func (s *Stages) Sum() (total time.Duration) {
	for _, duration := range s {
		total += duration
	}
	return total
}

// Operation is a compact pb.RequestKind.
type Operation uint8

var operationKinds = append(pb.ListRequestKinds(), pb.KindNone)

// GetOperation returns the Operation of kind.
func GetOperation(kind *pb.RequestKind) Operation {
	return Operation(slices.Index(operationKinds, kind))
}

func (o Operation) String() string { return operationKinds[o].Name }

// ListOperationNames returns the names of the valid operations.
func ListOperationNames() (names []string) {
	for _, kind := range pb.ListRequestKinds() {
		names = append(names, kind.Name)
	}
	return names
}

// Sample describes requests that took the same times.
type Sample struct {
	Operation Operation
	Stages    Stages
}

// Histograms has the served requests of one operation.
type Histograms struct {
	Total  histogram.Durations
	Stages [Forward]histogram.Durations
}

// Recorder belongs to one node, and is safe for concurrent use.
type Recorder struct {
	// readClusterTime is called only for a slow request, a new interval or a query.
	readClusterTime func() ids.Timestamp
	histograms      []Histograms // by Operation
	// slowLogs are by Operation too, so that an import or an export hides no slow write.
	slowLogs []slowLog
	history  history
}

// NewRecorder takes the present reading of the monotonic clock that all its methods' parameter now uses.
func NewRecorder(now time.Duration, readClusterTime func() ids.Timestamp) *Recorder {
	return &Recorder{
		readClusterTime: readClusterTime, history: history{completeSince: now},
		histograms: make([]Histograms, len(operationKinds)), slowLogs: make([]slowLog, len(operationKinds)),
	}
}

// VisitHistograms skips the operations that the node has never served.
func (r *Recorder) VisitHistograms(visit func(Operation, *Histograms)) {
	for index := range r.histograms {
		if histograms := &r.histograms[index]; histograms.Total.Read().Count > 0 {
			visit(Operation(index), histograms)
		}
	}
}

// Batch adds the served requests of one entry, or of one batch of reads.
type Batch struct {
	recorder *Recorder
	meter    *ShardMeter
	shard    *pb.Shard
	now      time.Duration
	total    histogram.Accumulator
	stages   [Forward]histogram.Accumulator
}

// BeginBatch returns a Batch, which the caller must flush. meter belongs to shard.
func (r *Recorder) BeginBatch(meter *ShardMeter, shard *pb.Shard, now time.Duration) Batch {
	return Batch{recorder: r, meter: meter, shard: shard, now: now}
}

// AddSample counts requestCount requests.
func (b *Batch) AddSample(sample *Sample, requestCount int) {
	histograms, total := &b.recorder.histograms[sample.Operation], sample.Stages.Sum()
	b.total.Observe(&histograms.Total, total, requestCount)
	for stage := range b.stages {
		b.stages[stage].Observe(&histograms.Stages[stage], sample.Stages[stage], requestCount)
	}
	b.getInterval(operationKinds[sample.Operation].IsWrite).counts[findBucket(total)].Add(uint32(requestCount))
}

// Flush ends the batch.
func (b *Batch) Flush() {
	b.total.Flush()
	for stage := range b.stages {
		b.stages[stage].Flush()
	}
}
