package health

import (
	"cmp"
	"sync"
	"sync/atomic"
)

// Operation is a kind of work that a store retries until it succeeds.
type Operation int

// The operations whose failures a Monitor keeps.
const (
	Read Operation = iota
	Flush
	Cut
	Compaction
	// Scrub fails with a LatentDamage.
	Scrub
	operationCount
)

// Monitor collects a store's failures and the evidence that it is damaged. It is safe for concurrent use.
type Monitor struct {
	// HasBadBlock is set inside the read that finds corruption, before any hook runs.
	HasBadBlock atomic.Bool

	mu           sync.Mutex
	failures     [operationCount]error
	corruption   error
	onCorruption func(error)
}

// SetHook reports at once the corruption that was found before the call.
func (m *Monitor) SetHook(onCorruption func(error)) {
	m.mu.Lock()
	corruption := m.corruption
	m.onCorruption = onCorruption
	m.mu.Unlock()
	if corruption != nil && onCorruption != nil {
		onCorruption(corruption)
	}
}

// HasHook reports whether the store is in service.
func (m *Monitor) HasHook() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.onCorruption != nil
}

// ReportCorruption calls the hook, for the first error only. err must come from a read of the store's own files.
func (m *Monitor) ReportCorruption(err error) {
	m.mu.Lock()
	isFirst, onCorruption := m.corruption == nil, m.onCorruption
	m.corruption = err
	m.mu.Unlock()
	if isFirst && onCorruption != nil {
		onCorruption(err)
	}
}

// RecordResult takes the result of one attempt. The first error stays until an attempt succeeds.
func (m *Monitor) RecordResult(operation Operation, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err != nil {
		err = cmp.Or(m.failures[operation], err)
	}
	m.failures[operation] = err
}

// GetFailure returns nil unless the last attempt of operation failed.
func (m *Monitor) GetFailure(operation Operation) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.failures[operation]
}
