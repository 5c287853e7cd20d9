package maxprocs

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/finchline/splitkv/internal/platform/runqueue"
)

const modelCoreCount = 4

// processModel feeds a scaler with the samples of a given load.
type processModel struct {
	scaler
	elapsed, cpuTime       time.Duration
	promptCount, slowCount uint64
}

// load is the cores that a process would use on each number of processors.
type load struct {
	coresByProcessorCount [modelCoreCount + 1]float64
	hasSlowWaits          bool
	timerDelay            time.Duration
}

func newSteadyLoad(cores float64) load {
	return load{coresByProcessorCount: [...]float64{0, cores, cores, cores, cores}}
}

// runFor returns how long the process had no limit.
func (m *processModel) runFor(duration time.Duration, l load) (unlimitedDuration time.Duration) {
	for end := m.elapsed + duration; m.elapsed < end; {
		processorCount, step := cmp.Or(m.limit, modelCoreCount), m.getSampleInterval()+l.timerDelay
		if m.limit == 0 {
			unlimitedDuration += step
		}
		m.elapsed += step
		m.cpuTime += time.Duration(min(l.coresByProcessorCount[processorCount], float64(processorCount)) * float64(step))
		if m.promptCount += 20; l.hasSlowWaits {
			m.slowCount++
		}
		delays := &runqueue.Delays{Counts: []uint64{m.promptCount, m.slowCount}, Buckets: []float64{0, 0.01, 1}}
		m.update(sample{time.Unix(0, 0).Add(m.elapsed), m.cpuTime, delays}, processorCount)
	}
	return unlimitedDuration
}

func TestLimitSettlesAtFewestProcessorsThatKeepUp(t *testing.T) {
	for usedCores, expectedLimit := range map[float64]int{0.01: 0, 0.1: 1, 0.7: 1, 0.9: 2, 1.8: 3, 2.5: 0, 6: 0} {
		var model processModel
		model.runFor(time.Second, newSteadyLoad(usedCores))
		unlimitedDuration := model.runFor(10*time.Second, newSteadyLoad(usedCores))
		assert.Equal(t, expectedLimit, model.limit, "%v cores", usedCores)
		assert.Equal(t, expectedLimit == 0, unlimitedDuration > 0, "%v cores", usedCores)
	}
}

func TestLimitFallsAsFewerProcessorsSaveCPU(t *testing.T) {
	var model processModel
	model.runFor(2*time.Second, load{coresByProcessorCount: [...]float64{0, 0.5, 0.7, 1.2, 1.6}})
	assert.Equal(t, 1, model.limit)
}

func TestSaturationLiftsLimitWithinTwoSamples(t *testing.T) {
	blocked := newSteadyLoad(0.3)
	blocked.hasSlowWaits = true
	for name, l := range map[string]load{"CPU": newSteadyLoad(3), "waits": blocked} {
		for phase := time.Duration(0); phase < windowDuration; phase += sampleInterval {
			var model processModel
			model.runFor(time.Second+phase, newSteadyLoad(0.3))
			assert.Equal(t, 1, model.limit, name)
			model.runFor(2*sampleInterval, l)
			assert.Zero(t, model.limit, name)
		}
	}
}

func TestLimitReturnsSoonAfterOneLateSample(t *testing.T) {
	var model processModel
	steady, late := newSteadyLoad(0.3), newSteadyLoad(0.3)
	late.timerDelay = maxDelay
	model.runFor(time.Second, steady)
	model.runFor(sampleInterval, late)
	assert.Zero(t, model.limit)
	model.runFor(windowDuration, steady)
	assert.Equal(t, 1, model.limit)
}

func TestFrequentBurstsRarelyMeetOneProcessor(t *testing.T) {
	var model processModel
	limitedBurstCount := 0
	for range 100 {
		if model.runFor(2*windowDuration, newSteadyLoad(0.3)); model.limit == 1 {
			limitedBurstCount++
		}
		model.runFor(2*sampleInterval, newSteadyLoad(1.2))
	}
	assert.Less(t, limitedBurstCount, 20)
	model.runFor(maxFloorDuration+2*windowDuration, newSteadyLoad(0.3))
	assert.Equal(t, 1, model.limit)
}

func TestSlowWaitsPreventLimit(t *testing.T) {
	var model processModel
	l := newSteadyLoad(0.3)
	l.hasSlowWaits = true
	assert.Equal(t, 5*time.Second, model.runFor(5*time.Second, l))
}

func TestIdleProcessLosesLimit(t *testing.T) {
	var model processModel
	model.runFor(time.Second, newSteadyLoad(0.3))
	model.runFor(time.Second, newSteadyLoad(0))
	assert.Zero(t, model.limit)
}

func TestProcessThatNeedsManyCoresGetsNoLimit(t *testing.T) {
	var s scaler
	delays := &runqueue.Delays{Counts: []uint64{0}, Buckets: []float64{0, 1}}
	s.update(sample{time.Unix(0, 0), 0, delays}, 16)
	s.update(sample{time.Unix(1, 0), 3 * time.Second, delays}, 16)
	assert.Zero(t, s.limit)
	s.update(sample{time.Unix(2, 0), 5 * time.Second, delays}, 16)
	assert.Equal(t, maxLimit, s.limit)
}
