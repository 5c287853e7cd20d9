package storage

import (
	"bytes"
	"sync"
)

const (
	// BytesPerSample of applied rows yield one sample.
	BytesPerSample = 256 << 10
	// A sample is the start of a row's value, which has room for two varints.
	maxSampleBytes = 20
	maxSampleCount = 1 << 15
)

// rowSampler picks applied rows in proportion to their size.
type rowSampler struct {
	unsampledBytes int // only the writer uses it

	mu      sync.Mutex
	samples [][]byte
}

func (r *rowSampler) observeRow(key, value []byte) {
	for r.unsampledBytes += len(key) + len(value); r.unsampledBytes >= BytesPerSample; r.unsampledBytes -= BytesPerSample {
		r.mu.Lock()
		if len(r.samples) < maxSampleCount {
			r.samples = append(r.samples, bytes.Clone(value[:min(len(value), maxSampleBytes)]))
		}
		r.mu.Unlock()
	}
}

// TakeSamples returns the samples of the rows that were applied since the last call.
func (s *Store) TakeSamples() (samples [][]byte) {
	s.sampler.mu.Lock()
	defer s.sampler.mu.Unlock()
	samples, s.sampler.samples = s.sampler.samples, nil
	return samples
}
