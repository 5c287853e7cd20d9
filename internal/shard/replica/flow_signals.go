package replica

import (
	"sync/atomic"
	"time"

	"github.com/finchline/splitkv/internal/flow/credit"
	"github.com/finchline/splitkv/internal/flow/signals"
)

// A step that no request has taken for stepMemory is not part of the service.
const stepMemory = time.Second

// flowSignals is what a leader and its node's gateway tell each other about credits.
type flowSignals struct {
	commit, timeConfirmation, fetch, readRound stepDuration
	withheldCount                              atomic.Int64
	// saturatedMillicores is credit.Service.SaturatedCoreCount in thousandths.
	saturatedMillicores atomic.Int64
	isUnavailable       atomic.Bool
}

// stepDuration has the exponentially weighted mean and the recent minimum of one step of requests. It has one writer.
type stepDuration struct {
	meanNanoseconds, minNanoseconds atomic.Int64
	recentMinimum                   signals.RecentMinimum
	sampleTime                      time.Duration
}

func (d *stepDuration) addSample(sample, now time.Duration) {
	d.minNanoseconds.Store(int64(d.recentMinimum.AddSample(sample, now)))
	if mean := d.getMean(); mean != 0 {
		sample = mean + (sample-mean)/8
	}
	d.meanNanoseconds.Store(int64(sample))
	d.sampleTime = now
}

func (d *stepDuration) getMean() time.Duration { return time.Duration(d.meanNanoseconds.Load()) }

func (d *stepDuration) getMin() time.Duration { return time.Duration(d.minNanoseconds.Load()) }

func (s *flowSignals) recordCommit(commitDuration, fetchDuration, now time.Duration) {
	s.commit.addSample(commitDuration, now)
	s.fetch.addSample(fetchDuration, now)
	if confirmation := &s.timeConfirmation; now-confirmation.sampleTime > stepMemory+commitDuration+fetchDuration {
		confirmation.meanNanoseconds.Store(0)
		confirmation.minNanoseconds.Store(0)
	}
}

// recordResources takes the node's last reading. coreCount is the number of its cores.
func (s *flowSignals) recordResources(resources signals.Resources, coreCount float64) {
	var millicores int64
	if resources.HasNoIdleCore() {
		millicores = max(int64(1000*coreCount*resources.CPUUtilization), 1)
	} else if signals.LacksCores(resources.CoreUtilization, resources.RunQueueDelay) { // Other processes leave it little.
		millicores = int64(1000 * coreCount * resources.AvailableCPUShare)
	}
	s.saturatedMillicores.Store(millicores)
}

func (s *flowSignals) isCoreSaturated() bool { return s.saturatedMillicores.Load() > 0 }

// GetService returns how the replica, as the leader, has lately served writes or reads.
func (r *Replica) GetService(isWrite bool) credit.Service {
	s := &r.flowSignals
	service := credit.Service{SaturatedCoreCount: float64(s.saturatedMillicores.Load()) / 1000}
	if !isWrite {
		service.RoundDuration, service.MinDuration = s.readRound.getMean(), s.readRound.getMin()
		return service
	}
	commitDuration := s.commit.getMean()
	service.RoundDuration = max(commitDuration, (commitDuration+s.timeConfirmation.getMean())/2)
	service.MinDuration, service.FetchDuration = s.commit.getMin()+s.timeConfirmation.getMin(), s.fetch.getMean()
	return service
}

// IsUnavailable reports whether the replica was a stalled or isolated leader at its last tick.
func (r *Replica) IsUnavailable() bool { return r.flowSignals.isUnavailable.Load() }

// CountWithheld adds requests that a gateway has not forwarded, for lack of credit, to the
// shard's demand, by which placement sizes its relief. count is negative while a backlog drains.
func (r *Replica) CountWithheld(count int) {
	if count != 0 && r.View().IsLeader {
		r.flowSignals.withheldCount.Add(int64(count))
	}
}
