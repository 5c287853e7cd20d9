package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/tools/bench/checker"
	"github.com/finchline/splitkv/internal/tools/bench/driver"
	"github.com/finchline/splitkv/internal/tools/bench/workload"
)

const (
	neighborMix          = "single-key"
	neighborPreloadBytes = 16 << 20
)

// traffic is a set of sales that share connections and statistics.
type traffic struct {
	mix             workload.Mix
	sales           []*workload.Sale
	baseRate, rate  float64
	connectionCount int
	callerCount     int
	connections     *pool
	recorder        *driver.Recorder
	report          checker.Report
}

// run is the state of one benchmark.
type run struct {
	options Options
	target  Target
	// cluster is nil unless the target is splitkv.
	cluster *cluster
	// traffic holds those of onSales, neighbor and background that are not nil.
	onSales, neighbor, background *traffic
	traffic                       []*traffic
	scans                         *driver.Recorder
	watchers                      *watcherGroup
	// start and stopTime bound the load.
	start    time.Time
	stopTime time.Duration
	samples  []resourceSample

	runningSplit atomic.Pointer[pb.GetSplitResponse]

	mutex      sync.Mutex
	splits     []*SplitResult
	injections []*injection
}

// Run runs the benchmark on splitkv. Violations are part of the result; an
// error means that the run could not be completed.
func Run(ctx context.Context, options Options) (result *Result, err error) {
	r, err := newRun(options)
	if err != nil {
		return nil, err
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	r.cluster = &cluster{options: &r.options, endpoints: options.Endpoints, tls: options.TLS}
	defer func() {
		if err != nil {
			err = cmp.Or(context.Cause(ctx), err)
		}
		err = errors.Join(err, r.cluster.releaseResources())
	}()
	isLocal, sales := options.Local.NodeCount > 0, r.listSales()
	if isLocal {
		if err := r.cluster.startLocal(ctx, sales, abort); err != nil {
			return nil, err
		}
	}
	if err := r.cluster.dialAdmins(ctx); err != nil {
		return nil, err
	}
	if !isLocal && len(sales) > 1 {
		if err := r.cluster.separateSales(ctx, sales); err != nil {
			return nil, err
		}
	}
	if r.target, err = r.cluster.getTarget(); err != nil {
		return nil, err
	}
	if result, err = r.measureTarget(ctx); err != nil {
		return nil, err
	}
	result.AutomaticSplitCount, err = r.cluster.countAutomaticSplits(ctx, sales)
	return result, err
}

// RunOnTarget runs the same load and checks on another store, without a split.
func RunOnTarget(ctx context.Context, options Options, target Target) (*Result, error) {
	options.NoSplit, options.InitialPartCount = true, 0
	r, err := newRun(options)
	if err != nil {
		return nil, err
	}
	r.target = target
	return r.measureTarget(ctx)
}

func newRun(options Options) (*run, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	options.fillDerived()
	r := &run{options: options, scans: driver.NewRecorder(options.LatencyLimit)}
	// addTraffic numbers the Prefix and varies the Seed of saleOptions.
	addTraffic := func(t *traffic, mixName string, saleCount int, saleOptions workload.Options) {
		t.mix, _ = workload.FindMix(mixName) // validated
		t.recorder = driver.NewRecorder(options.LatencyLimit)
		firstNumber, prefix := len(r.listSales()), saleOptions.Prefix
		for number := firstNumber; number < firstNumber+saleCount; number++ {
			saleOptions.Prefix, saleOptions.Seed = fmt.Sprintf("%s/%03d/", prefix, number), options.Seed+uint64(number)<<32
			saleOptions.Mix, saleOptions.Report = t.mix, &t.report
			sale := workload.NewSale(saleOptions)
			sale.SetMassExpiryTime(options.SplitAt)
			t.sales = append(t.sales, sale)
		}
		r.traffic = append(r.traffic, t)
	}
	r.onSales = &traffic{
		baseRate: options.BaseRate, rate: options.Rate, connectionCount: options.ConnectionCount, callerCount: options.CallerCount,
	}
	addTraffic(r.onSales, options.Mix, options.SaleCount, workload.Options{Prefix: options.KeyPrefix, PreloadBytes: options.ShardBytes})
	if rate := options.NeighborRate; rate > 0 {
		r.neighbor = &traffic{baseRate: rate, rate: rate, connectionCount: workload.GeneratorCount}
		addTraffic(r.neighbor, neighborMix, 1, workload.Options{Prefix: options.KeyPrefix, PreloadBytes: neighborPreloadBytes})
	}
	if background := options.Background; background.ShardCount > 0 {
		r.background = &traffic{baseRate: background.Rate, rate: background.Rate, connectionCount: backgroundConnectionCount}
		addTraffic(r.background, backgroundMix, background.ShardCount, workload.Options{
			Prefix: backgroundKeyMark + options.KeyPrefix, PreloadBytes: background.ShardBytes, SeatRowCount: backgroundSeatRowCount,
		})
	}
	return r, nil
}

// listSales returns all sales in key order.
func (r *run) listSales() (sales []*workload.Sale) {
	for _, t := range r.traffic {
		sales = append(sales, t.sales...)
	}
	slices.SortFunc(sales, func(a, b *workload.Sale) int { return bytes.Compare(a.GetRange().Start, b.GetRange().Start) })
	return sales
}

func (r *run) getTime() time.Duration { return time.Since(r.start) }

func (r *run) getSurgeEnd() time.Duration { return cmp.Or(r.options.SurgeEnd, r.stopTime) }

func sleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *run) measureTarget(ctx context.Context) (*Result, error) {
	result := &Result{}
	bulk, err := openPool(ctx, r.target.ConnectBulk, bulkConnectionCount)
	if err != nil {
		return nil, err
	}
	defer bulk.closeAll()
	if !r.options.Local.SharePreload {
		if err := r.preloadSales(ctx, bulk, result); err != nil {
			return nil, fmt.Errorf("preload: %w", err)
		}
	}
	if r.cluster != nil && r.cluster.local != nil && !r.options.Local.FreezeAutomation {
		if err := r.cluster.setAutomationFrozen(ctx, false); err != nil {
			return nil, err
		}
	}
	for _, t := range r.traffic {
		if t.connections, err = openPool(ctx, r.target.ConnectLoad, t.connectionCount); err != nil {
			return nil, err
		}
		defer t.connections.closeAll()
		for _, sale := range t.sales {
			if err := t.connections.learnRoutes(ctx, sale.GetRange().Start); err != nil {
				return nil, fmt.Errorf("first read: %w", err)
			}
		}
	}
	if r.watchers, err = r.startWatchers(ctx); err != nil {
		return nil, err
	}
	defer r.watchers.stopProcess()
	if err := r.offerLoad(ctx, result); err != nil {
		return nil, err
	}
	r.options.reportEvent("Checking every row")
	for _, sale := range r.listSales() {
		rowCount, err := sale.CheckFinalState(ctx, bulk.executeRequest, r.getTime)
		if err != nil {
			return nil, fmt.Errorf("final scan: %w", err)
		}
		result.CheckedRowCount += rowCount
	}
	if result.Watch, err = r.watchers.checkFinalState(ctx, bulk.executeRequest); err != nil {
		return nil, err
	}
	for _, split := range r.splits {
		if r.options.Verify && split.State == SplitCompleted {
			if err := r.checkVerifications(ctx, split); err != nil {
				return nil, err
			}
		}
	}
	r.fillResult(result)
	return result, nil
}

// preloadSales also waits for the compactions that would still slow writes,
// which a shard that grew over months does not have.
func (r *run) preloadSales(ctx context.Context, bulk *pool, result *Result) error {
	r.options.reportEvent("Preloading %s with seed %d",
		humanize.IBytes(uint64(r.options.ShardBytes)*uint64(r.options.SaleCount)), r.options.Seed)
	start := time.Now()
	for _, sale := range r.listSales() {
		if err := sale.Preload(ctx, bulk.executeRequest); err != nil {
			return err
		}
	}
	result.PreloadSeconds = toSeconds(time.Since(start))
	deadline := time.Now().Add(bulkTimeout)
	hasPressure := func(node *pb.GetNodeResponse) bool { return node.GetLoad().GetStoragePressure() > 0 }
	return adminclient.Poll(ctx, func() (bool, error) {
		return !slices.ContainsFunc(r.target.SampleNodes(ctx), hasPressure) || time.Now().After(deadline), nil
	})
}
