package storage

import (
	"bytes"
	"sync"
	"sync/atomic"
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
	samples []Sample
	// needsStoredRows is set from RequestStoredSamples until CollectGarbage has drawn them.
	needsStoredRows atomic.Bool
}

// Sample is the start of a row's value, and stands for ByteCount of rows.
type Sample struct {
	Value     []byte
	ByteCount int64
}

func (r *rowSampler) observeRow(key, value []byte) {
	for r.unsampledBytes += len(key) + len(value); r.unsampledBytes >= BytesPerSample; r.unsampledBytes -= BytesPerSample {
		r.addSample(value, BytesPerSample)
	}
}

func (r *rowSampler) addSample(value []byte, byteCount int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.samples) < maxSampleCount {
		r.samples = append(r.samples, Sample{bytes.Clone(value[:min(len(value), maxSampleBytes)]), byteCount})
	}
}

// RequestStoredSamples makes a later TakeSamples also cover the rows in the files, once.
func (s *Store) RequestStoredSamples() { s.sampler.needsStoredRows.Store(true) }

// sampleStoredRows answers RequestStoredSamples. It blocks on I/O, and the caller must keep the database open.
func (s *Store) sampleStoredRows() {
	if !s.sampler.needsStoredRows.Load() || s.defersGarbageSampling() {
		return
	}
	snapshot, err := s.Snapshot()
	if err != nil {
		return
	}
	defer snapshot.Close()
	var samples []Sample
	if s.db.SampleRows(garbageSampleCount, func(key, sampled []byte, byteCount int64) {
		s.engine.scanYielder.Yield()
		if newest, _ := snapshot.Get(key); bytes.Equal(newest, sampled) { // Pebble reports corruption by itself.
			samples = append(samples, Sample{bytes.Clone(sampled[:min(len(sampled), maxSampleBytes)]), byteCount})
		}
	}) != nil {
		return // A compaction may have deleted a table, so the next call tries again.
	}
	s.sampler.needsStoredRows.Store(false)
	for _, sample := range samples {
		s.sampler.addSample(sample.Value, sample.ByteCount)
	}
}

// TakeSamples returns the samples of the rows that were applied since the last call.
func (s *Store) TakeSamples() (samples []Sample) {
	s.sampler.mu.Lock()
	defer s.sampler.mu.Unlock()
	samples, s.sampler.samples = s.sampler.samples, nil
	return samples
}
