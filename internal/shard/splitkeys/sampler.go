// Package splitkeys chooses where a busy shard splits.
//
// A Sampler keeps the partitions of recent requests, in proportion to their
// cost. They are cut at quantiles of that cost, after cuts around
// what quantiles divide badly:
//
//   - a hot partition, which no split divides, gets a child of its own;
//   - so does the growing end of sequential keys, whose past load says nothing
//     about the keys that it has passed;
//   - a large range without load is cut off, so that no move of a hot child copies it.
package splitkeys

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/keys"
)

const (
	sampleCapacity   = 2048
	samplesPerSecond = 1024
	sampleLifetime   = 10 * time.Second
	// minSampleCount is the fewest samples that say how the load is distributed.
	minSampleCount = 32
)

// Sampler is not safe for concurrent use.
type Sampler struct {
	random  *rand.Rand
	samples []sample // oldest first
	// stride is the mean cost between two samples, and remainingCost that until the next.
	stride, remainingCost float64
}

type sample struct {
	// partition is a prefix of key.
	key, partition []byte
	elapsed        time.Duration
	// weight is the request's cost in strides, divided by its probability of being sampled.
	weight float64
}

// NewSampler returns an empty Sampler.
func NewSampler(random rand.Source) *Sampler { return &Sampler{random: rand.New(random), stride: 1} }

// SkipRequest is Observe for a request that is not sampled, and so needs no key.
// It returns false, and does nothing, if the request is to be sampled.
func (s *Sampler) SkipRequest(cost int) bool {
	isSkipped := s.remainingCost > float64(cost)
	if isSkipped {
		s.remainingCost -= float64(cost)
	}
	return isSkipped
}

// Observe counts a request for key at the monotonic time elapsed. cost must be positive.
func (s *Sampler) Observe(key []byte, cost int, elapsed time.Duration) {
	if s.SkipRequest(cost) {
		return
	}
	// A gap without memory cannot fall into step with a periodic workload.
	s.remainingCost = s.stride * s.random.ExpFloat64()
	strideCount := float64(cost) / s.stride
	if len(s.samples) == sampleCapacity {
		s.samples = s.samples[1:]
	}
	key = bytes.Clone(key)
	s.samples = append(s.samples, sample{key, slices.Clip(keys.Partition(key)), elapsed, strideCount / -math.Expm1(-strideCount)})
}

// Adjust sets the sampling rate for the given load and drops old samples.
func (s *Sampler) Adjust(costPerSecond float64, elapsed time.Duration) {
	s.stride = max(costPerSecond/samplesPerSecond, 1)
	s.remainingCost = min(s.remainingCost, 2*s.stride)
	for len(s.samples) > 0 && elapsed-s.samples[0].elapsed > sampleLifetime {
		s.samples = s.samples[1:]
	}
}

// GetSamples returns the present samples, which later calls do not change.
func (s *Sampler) GetSamples() Samples { return Samples{s.samples} }

// Samples is immutable, so any task may use it.
type Samples struct{ list []sample }
