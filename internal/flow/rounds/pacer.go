package rounds

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// An interval is zero, or minInterval times a power of two, so nodes with different ones still share starts.
	minInterval, maxInterval = 2 * time.Millisecond, 16 * time.Millisecond
	// From busyRate requests a second on, a node without rounds would use most of a core, and outgrow one processor. It stays busy down to lightRate.
	busyRate, lightRate = 2750, 2400
	// A round of under minRoundRequests saves too little for its delay. One of maxRoundRequests needs to grow no further.
	minRoundRequests, maxRoundRequests = 6, 768
	// With crowdedShardCount busy shards for each core, requests seldom meet by themselves, and each costs its own entry, sync and frames.
	// From crowdedRate a second for each core, those take a quarter of the CPU, so the node takes maxInterval.
	crowdedShardCount, crowdedRate = 5, 200
	// Packets cost most where round trips are long, and a hold waits for three of those anyway. So with
	// minExtendedShardCount busy shards, the interval grows to roundTripFactor times the round trip, up to maxExtendedInterval.
	minExtendedShardCount, roundTripFactor, maxExtendedInterval = 4, 12, 2 * maxInterval
	// Clients then gather requests for clientDelayShare of the interval.
	// That divides no round, and is short enough that each probe sees some of their frames.
	clientDelayShare = 0.2875
	// The average round trip spans about roundTripSampleCount samples. Each counts as at
	// most maxRoundTripSample, so that one stall lengthens no round.
	roundTripSampleCount, maxRoundTripSample = 32, 5 * time.Millisecond

	// batchPhase is the share of an interval that a gateway has to read its clients and reach the leaders.
	batchPhase = 0.375

	// Each window chooses the interval of the next.
	windowDuration = 16 * maxInterval
	// A shard is busy if it has minShardSamples of a window's first maxSampleCount requests.
	minShardSamples, maxSampleCount = 3, 256

	// One round in probePeriod measures what arrives in its last 1/probeDivisor.
	probePeriod, probeDivisor = 4, 4
	// Pacing begins with a trial, in each trialPeriod-th window: each round is probed until trialRequestCount requests are due.
	trialPeriod, trialRequestCount = 4, 24
	// Pacing ends if its first window has under minRateShare of the rate before, less noiseDeviations standard deviations.
	minRateShare, noiseDeviations = 0.9, 3
	// A check divides the interval by checkDivisor for checkDuration, and ends pacing if the rate then rises as much.
	// It follows each fall of the rate by checkRateFactor, and begins each checkPeriod-th window.
	checkDivisor, checkDuration  = 4, 4 * maxInterval
	checkRateFactor, checkPeriod = 1.25, 16
)

// Pacer chooses when a node reads its clients' requests. It is safe for concurrent use.
//
// Rounds start at multiples of the interval on the wall clock. Nodes with synchronized clocks
// therefore send their entries together, and a follower syncs those of all its leaders at once.
//
// Callers that wait for a response before their next request would lose throughput to any
// interval. Their requests arrive in one part of a round, and the node is then not paced.
// One trial can miss that, so pacing also ends if the rate falls as it begins, or rises while rounds are shorter.
type Pacer struct {
	// Cork, if set before the first call, is bypassed during a flood of gets.
	Cork *Cork

	coreCount int
	// clientDelay holds a time.Duration. It and isPaced are as of the last window.
	clientDelay atomic.Int64
	isPaced     atomic.Bool
	saturation  saturationDelay

	mutex    sync.Mutex
	interval time.Duration
	isTrial  bool
	trialEnd time.Time
	// unpacedRate is the rate before trialStart. It is zero after the first window of pacing.
	unpacedRate float64
	trialStart  time.Time
	// wasUnsteady is the result of the previous window's probes. One such window can be a client's pause.
	wasUnsteady bool
	isBusy      bool
	// checkedRate is the highest rate since just before the last check or trial. checkStart is zero unless a check is running.
	checkedRate float64
	checkStart  time.Time
	// roundTrip is a moving average.
	roundTrip time.Duration

	windowStart               time.Time
	requestCount, sampleCount int
	getCount                  int
	shardSamples              map[ids.ShardID]int
	earlyBytes, lateBytes     int
}

// NewPacer returns the Pacer of an idle node.
func NewPacer(coreCount int) *Pacer {
	return &Pacer{coreCount: coreCount, shardSamples: make(map[ids.ShardID]int)}
}

// CountRequests records count requests, of which getCount are gets. It calls getShard for a sample of their indexes.
func (p *Pacer) CountRequests(count, getCount int, getShard func(index int) ids.ShardID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requestCount, p.getCount = p.requestCount+count, p.getCount+getCount
	for index := range min(count, maxSampleCount-p.sampleCount) {
		p.shardSamples[getShard(index)]++
		p.sampleCount++
	}
}

// RecordProbe takes the bytes of one round that arrived before its probeTime, and after.
func (p *Pacer) RecordProbe(earlyBytes, lateBytes int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.earlyBytes, p.lateBytes = p.earlyBytes+earlyBytes, p.lateBytes+lateBytes
}

// RecordRoundTrip takes the present round trip to the node's peers, with its waits for links and cores. The caller runs it at each tick.
func (p *Pacer) RecordRoundTrip(roundTrip time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.roundTrip += (min(roundTrip, maxRoundTripSample) - p.roundTrip) / roundTripSampleCount
}

// IsPaced reports whether the node has rounds.
func (p *Pacer) IsPaced() bool { return p.isPaced.Load() }

// ScheduleRound returns the start of the next round, or zero if each request starts one
// at once. Unless probeTime is zero, the caller should call RecordProbe for that round.
func (p *Pacer) ScheduleRound(now time.Time) (start, probeTime time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.updateInterval(now); p.interval == 0 {
		return time.Time{}, time.Time{}
	}
	interval, wall := p.getRoundInterval(), time.Duration(now.UnixNano())
	// Add keeps the monotonic reading, so a step of the wall clock cannot lengthen the wait.
	start = now.Add(interval - wall%interval)
	if wall%interval < interval/probeDivisor && (p.isTrial || p.checkStart.IsZero() && isProbed(uint64(wall/interval))) {
		probeTime = start.Add(-interval / probeDivisor)
	}
	return start, probeTime
}

// GetBatchDelay returns the time until leaders next take their forwarded calls, or zero if they take them at once.
//
// That is batchPhase into each round, when the gateways' forwards have arrived, and again half
// a round later, which serves late forwards and gateways with wrong clocks.
func (p *Pacer) GetBatchDelay(now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// Only ScheduleRound renews the interval, and a node without clients or with a backlog does not call it.
	if p.interval == 0 || now.Sub(p.windowStart).Abs() > 2*windowDuration {
		return 0
	}
	period := p.getRoundInterval() / 2
	return period - (time.Duration(now.UnixNano())-time.Duration(batchPhase*float64(2*period)))%period
}

func (p *Pacer) getRoundInterval() time.Duration {
	if !p.checkStart.IsZero() {
		return p.interval / checkDivisor
	}
	return p.interval
}

// isProbed hashes roundNumber, because callers that return every second round would evade a fixed period.
func isProbed(roundNumber uint64) bool {
	const goldenRatio = 0x9e3779b97f4a7c15
	return roundNumber*goldenRatio < math.MaxUint64/probePeriod
}

func (p *Pacer) updateInterval(now time.Time) {
	age, wall := now.Sub(p.windowStart), time.Duration(now.UnixNano())
	if p.isTrial && !now.Before(p.trialEnd) {
		if p.isTrial = false; p.isUnsteady() {
			p.interval = 0
		}
	}
	if p.hasRateFallen(now) {
		p.interval = 0
	}
	if !p.checkStart.IsZero() && now.Sub(p.checkStart) >= checkDuration {
		if p.hasRateRisen(now) {
			p.interval = 0
		}
		p.checkStart = time.Time{}
	}
	if age < windowDuration {
		return
	}
	rate := float64(p.requestCount) / age.Seconds()
	p.isBusy = rate >= busyRate || p.isBusy && rate >= lightRate
	shardCount := p.countBusyShards()
	unextended := p.chooseInterval(rate, shardCount)
	// Gets share no entry or sync, and at this rate they fill their frames by themselves.
	// Callers that wait for them span several rounds of minInterval, and so pass for steady ones.
	isGetFlood := 2*p.getCount > p.requestCount && float64(p.getCount)*minInterval.Seconds() >= maxRoundRequests*age.Seconds()
	if isGetFlood {
		unextended = 0
	}
	if p.Cork != nil { // Some task is always running then, so each flush would wait for maxCorkDuration.
		p.Cork.isBypassed.Store(isGetFlood)
	}
	target, isUnsteady := p.extendInterval(unextended, rate, shardCount), p.isUnsteady()
	p.unpacedRate = 0
	switch {
	case isUnsteady && p.wasUnsteady:
		p.interval = 0
	case p.interval > 0:
		if p.interval = target; rate*checkRateFactor < p.checkedRate || wall/windowDuration%checkPeriod == 0 {
			p.checkedRate, p.checkStart = rate, now
		}
		p.checkedRate = max(p.checkedRate, rate)
	case target > 0 && wall/windowDuration%trialPeriod == 0: // All nodes try together, because their callers are the same.
		p.interval, p.isTrial, p.trialStart, p.unpacedRate, p.checkedRate = target, true, now, rate, rate
		p.trialEnd = now.Add(time.Duration(trialRequestCount/rate*float64(time.Second)) + p.interval*(probeDivisor-1)/probeDivisor)
	}
	p.isPaced.Store(p.interval > 0)
	if p.interval > unextended && !p.isTrial {
		p.clientDelay.Store(int64(clientDelayShare * float64(p.interval)))
	} else {
		p.clientDelay.Store(0)
	}
	p.windowStart, p.wasUnsteady = now.Add(-wall%windowDuration), isUnsteady
	p.requestCount, p.getCount, p.sampleCount, p.earlyBytes, p.lateBytes = 0, 0, 0, 0, 0
	clear(p.shardSamples)
}

// hasRateFallen compares the requests since trialStart with Poisson arrivals at unpacedRate.
// It allows for one round that other event loops have not counted yet.
func (p *Pacer) hasRateFallen(now time.Time) bool {
	expectedCount := p.unpacedRate * max(now.Sub(p.trialStart)-p.interval, 0).Seconds()
	return float64(p.requestCount) < minRateShare*expectedCount-noiseDeviations*math.Sqrt(expectedCount)
}

// hasRateRisen compares the requests since checkStart with Poisson arrivals at checkedRate.
// It allows for the long round at checkStart, which the last of several event loops counts later.
func (p *Pacer) hasRateRisen(now time.Time) bool {
	expectedCount := p.checkedRate * (now.Sub(p.checkStart) + p.interval).Seconds()
	return float64(p.requestCount) > expectedCount/minRateShare+noiseDeviations*math.Sqrt(expectedCount)
}

// isUnsteady reports whether the window's probes found under half, or over twice, the late bytes of steady arrivals.
func (p *Pacer) isUnsteady() bool {
	totalBytes := p.earlyBytes + p.lateBytes
	return 2*probeDivisor*p.lateBytes < totalBytes || probeDivisor*p.lateBytes > 2*totalBytes
}

func (p *Pacer) countBusyShards() (shardCount int) {
	for _, count := range p.shardSamples {
		if count >= minShardSamples {
			shardCount++
		}
	}
	return shardCount
}

// extendInterval returns interval, or a multiple of it if round trips are long. A node that is not busy only doubles it.
func (p *Pacer) extendInterval(interval time.Duration, rate float64, shardCount int) time.Duration {
	limit := min(roundTripFactor*p.roundTrip, maxExtendedInterval)
	if shardCount < minExtendedShardCount {
		return interval
	} else if !p.isBusy {
		limit = min(limit, 2*interval)
	}
	for interval > 0 && 2*interval <= limit && 2*rate*interval.Seconds() <= maxRoundRequests {
		interval *= 2
	}
	return interval
}

// chooseInterval returns the interval for rate requests a second, if that rate does not depend on it.
// On a busy node it grows with each busy shard, which keeps the rate of entries constant.
// Any other, unless it is crowded, has cores to spare, and takes the shortest that gathers minRoundRequests.
func (p *Pacer) chooseInterval(rate float64, shardCount int) time.Duration {
	if !p.isBusy && shardCount >= crowdedShardCount*p.coreCount && rate >= float64(crowdedRate*p.coreCount) {
		return maxInterval
	}
	limit := min(2*time.Duration(shardCount)*minInterval, maxInterval)
	if !p.isBusy {
		limit /= 2
	} else if shardCount < 2*p.coreCount { // The longest interval raises the p99, unless shards would otherwise queue for cores.
		limit = min(limit, maxInterval/2)
	}
	interval := minInterval
	for interval < limit && (rate*interval.Seconds() < minRoundRequests || p.isBusy && 2*rate*interval.Seconds() <= maxRoundRequests) {
		interval *= 2
	}
	if rate*interval.Seconds() < minRoundRequests {
		return 0
	}
	return interval
}
