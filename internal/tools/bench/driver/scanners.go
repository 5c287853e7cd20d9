package driver

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/tools/bench/workload"
)

// RunScanners scans seat maps of sale during the surge: at SurgeRate in an
// open loop, and from CallerCount callers that each scan again as soon as a scan ends.
func RunScanners(ctx context.Context, sale *workload.Sale, options Options, stop <-chan struct{}) {
	// sleepUntil returns false once the surge has ended.
	sleepUntil := func(wakeTime time.Duration) bool {
		select {
		case <-time.After(wakeTime - options.GetTime()):
			return !options.hasSurgeEnded(wakeTime)
		case <-stop:
		case <-ctx.Done():
		}
		return false
	}
	var group sync.WaitGroup
	defer group.Wait()
	for index := range options.CallerCount {
		group.Go(func() {
			random := rand.NewPCG(options.Seed, uint64(index))
			for scheduled := options.SurgeTime; sleepUntil(scheduled); scheduled = options.GetTime() {
				options.scanSeatMap(sale, random.Uint64(), scheduled)
			}
		})
	}
	random := rand.New(rand.NewPCG(^options.Seed, 0))
	for next := options.SurgeTime; options.SurgeRate > 0 && sleepUntil(next); {
		choice, scheduled := random.Uint64(), next
		group.Go(func() { options.scanSeatMap(sale, choice, scheduled) })
		next += time.Duration(random.ExpFloat64() / options.SurgeRate * float64(time.Second))
	}
}

func (o *Options) scanSeatMap(sale *workload.Sale, random uint64, scheduled time.Duration) {
	responses, start := make(chan *pb.Response, 1), o.GetTime()
	client := o.Clients[(random>>32)%uint64(len(o.Clients))]
	client.Submit(sale.NewSeatMapScan(random), o.Timeout, func(response *pb.Response) { responses <- response })
	response := <-responses
	o.Recorder.addSamples([]sample{{
		class: classifyResponse(false, response.Outcome), scheduled: scheduled, start: start, end: o.GetTime(), failure: response.Failure,
	}})
	sale.CheckSeatMap(response.Records)
}
