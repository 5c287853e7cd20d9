package diskio

import (
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// SlowReadTime is the least time of a probe that may mean a slow disk.
	SlowReadTime = 20 * time.Millisecond
	// A disk hangs once it has finished neither a probe nor a request's read for hungReadTimeout.
	hungReadTimeout = 800 * time.Millisecond
	// Rounds of probes are readProbeInterval apart, or overloadProbeInterval once an isolated one was fast.
	readProbeInterval, overloadProbeInterval = 250 * time.Millisecond, time.Second
	readProbeLifetime                        = 2 * overloadProbeInterval
	// The first isolated probe waits behind the running reads, and the second may wait for a cap's next period.
	isolatedProbeCount = 3
)

// ReadProbeRequest says which probes the caller needs. The zero value probes only while requests read the disk.
type ReadProbeRequest struct {
	IsRequired bool
	// MustIsolate suspends the reads of requests, so that the result excludes the wait behind them.
	MustIsolate bool
}

// ReadProbeResult is the zero value if there has been no recent probe.
type ReadProbeResult struct {
	// Duration is how long a read of one block takes, or has taken so far.
	Duration time.Duration
	// IsIsolated means that Duration excludes the wait behind the reads of requests.
	IsIsolated, IsHung bool
}

// readProber times a read that bypasses the page cache. The reads of requests cannot be compared between nodes:
// a follower has none, and those of an overloaded leader wait for each other, as they would on any node.
// Isolation costs an overloaded disk little throughput, because the disk works off its queue meanwhile.
type readProber struct {
	// Requests only load these, except for one store after each round, and during a probe.
	hasRead, isProbing atomic.Bool
	// resumed is nil unless the reads of requests are suspended. It is closed when they resume.
	resumed atomic.Pointer[chan struct{}]
	// hasProgressed is set by a read that finishes during a probe.
	hasProgressed atomic.Bool

	mu                                                 sync.Mutex
	result                                             ReadProbeResult
	resultTime, probeStart, progressTime, nextRoundDue time.Time
}

// readForRequest is file.ReadAt for a request that may have to wait for the disk.
func (p *readProber) readForRequest(file vfs.File, buffer []byte, offset int64) (int, error) {
	if !p.hasRead.Load() {
		p.hasRead.Store(true)
	}
	if resumed := p.resumed.Load(); resumed != nil {
		<-*resumed
	}
	count, err := file.ReadAt(buffer, offset)
	if p.isProbing.Load() && !p.hasProgressed.Load() {
		p.hasProgressed.Store(true)
	}
	return count, err
}

// ProbeReads starts a probe of the file at path if one is due, and returns the latest result.
// It does not block. After a request with MustIsolate, it must be called several times a second.
func (s *Scheduler) ProbeReads(path string, request ReadProbeRequest) ReadProbeResult {
	p, now := &s.prober, time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.isProbing.Load() && !now.Before(p.nextRoundDue) && (p.hasRead.Swap(false) || request != ReadProbeRequest{}) {
		p.isProbing.Store(true)
		p.probeStart, p.progressTime = now, now
		go p.runRound(func() (time.Duration, error) { return timeUncachedRead(s.FS, path) })
	}
	if now.Sub(p.resultTime) > readProbeLifetime && (!p.isProbing.Load() || p.result.Duration < SlowReadTime) {
		p.result = ReadProbeResult{}
	}
	if !p.isProbing.Load() {
		return p.result
	}
	if p.hasProgressed.Swap(false) {
		p.progressTime = now
	}
	result := p.result
	if pending := now.Sub(p.probeStart); pending >= max(SlowReadTime, 2*result.Duration) {
		result = ReadProbeResult{Duration: pending}
	}
	if now.Sub(p.progressTime) >= hungReadTimeout {
		result.IsIsolated, result.IsHung = true, true
		p.resumeReads()
	} else if request.MustIsolate && p.resumed.Load() == nil {
		p.resumed.Store(new(make(chan struct{})))
	}
	return result
}

// runRound probes once, or during a suspension until a probe is fast or isolatedProbeCount were slow.
func (p *readProber) runRound(probe func() (time.Duration, error)) {
	var result ReadProbeResult
	for isolatedCount, isDone := 0, false; !isDone; {
		wasSuspended := p.resumed.Load() != nil
		duration, err := probe()
		p.mu.Lock()
		now, isSuspended := time.Now(), p.resumed.Load() != nil
		if wasSuspended && isSuspended {
			isolatedCount++
		}
		if duration = max(duration, time.Microsecond); isolatedCount <= 1 || duration < result.Duration {
			result.Duration = duration
		}
		isHung := !p.hasProgressed.Swap(false) && now.Sub(p.progressTime) >= hungReadTimeout
		result.IsIsolated, p.probeStart, p.progressTime = isSuspended || isHung, now, now
		if isDone = err != nil || !isSuspended || duration < SlowReadTime || isolatedCount == isolatedProbeCount; isDone {
			if err != nil { // The store reports the errors of its own reads.
				result = ReadProbeResult{}
			}
			p.finishRound(result, now)
		}
		p.mu.Unlock()
	}
}

func (p *readProber) finishRound(result ReadProbeResult, now time.Time) {
	p.result, p.resultTime, p.nextRoundDue = result, now, now.Add(readProbeInterval)
	if result.IsIsolated && result.Duration < SlowReadTime {
		p.nextRoundDue = now.Add(overloadProbeInterval)
	}
	p.isProbing.Store(false)
	p.resumeReads()
}

func (p *readProber) resumeReads() {
	if resumed := p.resumed.Swap(nil); resumed != nil {
		close(*resumed)
	}
}

func timeUncachedRead(fs vfs.FS, path string) (time.Duration, error) {
	file, err := fs.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close() // it was only read
	buffer := make([]byte, 2*directAlignment)
	buffer = buffer[-uintptr(unsafe.Pointer(&buffer[0]))%directAlignment:][:directAlignment]
	start := time.Now()
	err = readFirstBlock(file, buffer)
	return time.Since(start), err
}
