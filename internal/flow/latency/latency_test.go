package latency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
)

// fixture's cluster time is one second ahead of an interval's start at now = 0.
type fixture struct {
	*Recorder
	now time.Duration
}

func newFixture() *fixture {
	f := &fixture{}
	f.Recorder = NewRecorder(0, func() ids.Timestamp { return ids.Timestamp(0).Add(time.Hour + time.Second + f.now) })
	return f
}

func (f *fixture) addRequests(meter *ShardMeter, start, end string, kind *pb.RequestKind, duration time.Duration, count int) {
	batch := f.BeginBatch(meter, &pb.Shard{Start: []byte(start), End: []byte(end)}, f.now)
	batch.AddSample(&Sample{GetOperation(kind), Stages{Queue: duration / 4, Replication: duration - duration/4}}, count)
	batch.Flush()
}

func (f *fixture) addSlowRequest(total time.Duration) {
	if f.IsSlow(0, total, f.now) {
		f.RecordSlowRequest(SlowRequest{Sample: Sample{Stages: Stages{Queue: total}}}, f.now)
	}
}

func TestHistogramsSeparateOperationsAndStages(t *testing.T) {
	f, meter := newFixture(), &ShardMeter{}
	batch := f.BeginBatch(meter, &pb.Shard{}, 0)
	batch.AddSample(&Sample{GetOperation(pb.KindTxn), Stages{Queue: time.Second, Replication: time.Millisecond}}, 2)
	batch.AddSample(&Sample{GetOperation(pb.KindTxn), Stages{Queue: time.Millisecond, Replication: time.Millisecond}}, 3)
	batch.AddSample(&Sample{GetOperation(pb.KindLoad), Stages{Replication: time.Millisecond}}, 1)
	batch.Flush()
	visited := map[string]*Histograms{}
	f.VisitHistograms(func(operation Operation, histograms *Histograms) { visited[operation.String()] = histograms })
	require.Len(t, visited, 2)
	require.EqualValues(t, 1, visited["load"].Stages[Replication].Read().Count)
	require.EqualValues(t, 3, visited["txn"].Stages[Queue].Read().Buckets[0.001])
	require.InDelta(t, 0.005, visited["txn"].Stages[Replication].Read().Seconds, 1e-9)
	require.InDelta(t, 2.008, visited["txn"].Total.Read().Seconds, 1e-9)
}

func TestSlowLogKeepsTheSlowestOfEachWindow(t *testing.T) {
	f := newFixture()
	f.addSlowRequest(MinSlowDuration - 1)
	f.addSlowRequest(MinSlowDuration)
	f.now = time.Minute
	for index := range 1000 {
		f.addSlowRequest(time.Duration(index*7%1000+1) * time.Second)
	}
	listSeconds := func(query *pb.ListSlowRequestsRequest) (seconds []float64) {
		for _, request := range f.ListSlowRequests(query, 1, f.now) {
			seconds = append(seconds, request.TotalSeconds)
		}
		return seconds
	}
	require.Equal(t, []float64{1000, 999, 998, 997, 996, 995, 994, 993, 0.01}, listSeconds(&pb.ListSlowRequestsRequest{}))
	require.Equal(t, []float64{1000, 999}, listSeconds(&pb.ListSlowRequestsRequest{Limit: 2}))
	f.now += slowWindow
	f.addSlowRequest(time.Second)
	require.Equal(t, []float64{1}, listSeconds(&pb.ListSlowRequestsRequest{MaxAgeSeconds: 5}))
	f.now += Retention + time.Second
	require.Empty(t, listSeconds(&pb.ListSlowRequestsRequest{}))
	f.addSlowRequest(time.Second)
	require.Len(t, f.slowLogs[0].entries, 1)
}

func TestSlowScansHideNoSlowWrite(t *testing.T) {
	f := newFixture()
	for range 2 * slowRequestsPerWindow {
		f.RecordSlowRequest(SlowRequest{Sample: Sample{GetOperation(pb.KindScan), Stages{Reading: time.Minute}}}, 0)
	}
	f.addSlowRequest(time.Second)
	require.Len(t, f.ListSlowRequests(&pb.ListSlowRequestsRequest{Operation: "txn"}, 1, 0), 1)
	require.Len(t, f.ListSlowRequests(&pb.ListSlowRequestsRequest{}, 1, 0), slowRequestsPerWindow+1)
}

func TestHistoryFollowsRangeThroughSplit(t *testing.T) {
	first, second, parent := newFixture(), newFixture(), &ShardMeter{}
	first.addRequests(parent, "a", "z", pb.KindTxn, 80*time.Millisecond, 60)
	first.now = IntervalDuration - time.Second - 1
	first.addRequests(parent, "a", "z", pb.KindTxn, 80*time.Millisecond, 40)
	first.addRequests(&ShardMeter{}, "z", "", pb.KindTxn, time.Second, 1000)
	first.now, second.now = IntervalDuration-time.Second, IntervalDuration
	first.addRequests(&ShardMeter{}, "a", "m", pb.KindTxn, 3*time.Millisecond, 200)
	second.addRequests(&ShardMeter{}, "m", "z", pb.KindTxn, 3*time.Millisecond, 300)
	second.addRequests(&ShardMeter{}, "m", "z", pb.KindGet, time.Hour, 7)

	span := keys.Range{Start: []byte("a"), End: []byte("z")}
	total := first.GetHistory(span, first.now)
	AddHistory(total, second.GetHistory(span, second.now))
	require.Len(t, total.Intervals, 2)
	before, after := total.Intervals[0], total.Intervals[1]
	require.Equal(t, time.Hour.Microseconds(), before.StartMicros)
	require.Equal(t, []uint64{100, 500, 7}, []uint64{SumCounts(before.WriteCounts), SumCounts(after.WriteCounts), SumCounts(after.ReadCounts)})
	require.InEpsilon(t, 80*time.Millisecond, EstimateQuantile(before.WriteCounts, 0.99), 0.26)
	require.InEpsilon(t, 3*time.Millisecond, EstimateQuantile(after.WriteCounts, 0.99), 0.26)
	require.Zero(t, EstimateQuantile(before.ReadCounts, 0.99))
	require.Empty(t, first.GetHistory(span, first.now+2*Retention).Intervals)
}

func TestFullHistorySaysFromWhenItIsComplete(t *testing.T) {
	f := newFixture()
	for range maxIntervalCount + 1 {
		f.addRequests(&ShardMeter{}, "", "", pb.KindTxn, time.Millisecond, 1)
	}
	require.Len(t, f.history.intervals, maxIntervalCount)
	require.Equal(t, (time.Hour + IntervalDuration).Microseconds(), f.GetHistory(keys.Range{}, 0).CompleteSinceMicros)
}
