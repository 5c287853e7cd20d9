package replica

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/latency"
)

func BenchmarkRecordServed(b *testing.B) {
	for _, shape := range []struct{ callCount, batchLength int }{{1, 1}, {256, 1}, {256, 8}, {256, 128}} {
		b.Run(fmt.Sprintf("%+v", shape), func(b *testing.B) {
			r := &Replica{shared: &Shared{Latency: latency.NewRecorder(0, func() ids.Timestamp { return 0 })}}
			shard, calls := &pb.Shard{Id: 2}, make([]Call, shape.callCount)
			for index := range calls {
				call := &submittedCall{callTimes: callTimes{submitTime: time.Millisecond}}
				call.deadline.Arrival, calls[index] = time.Duration(index/shape.batchLength)*time.Microsecond, call
			}
			for b.Loop() {
				r.recordServed(shard, calls, nil, latency.Stages{latency.Replication: time.Millisecond}, 3*time.Millisecond)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*shape.callCount), "ns/request")
		})
	}
}
