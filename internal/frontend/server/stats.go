package server

import (
	"sync/atomic"

	"github.com/finchline/splitkv/internal/base/histogram"
)

type counters struct {
	streams                         atomic.Int64
	refusedConnections, deniedCalls atomic.Uint64
	requestDurations, transits      histogram.Durations
}

// Stats holds the server's counters.
type Stats struct {
	// StreamCount counts open KV streams, over gRPC or frames.
	StreamCount int64
	// RefusedConnectionCount counts failed TLS and frame handshakes.
	RefusedConnectionCount uint64
	// ConnectionCount includes peers. EvictedConnectionCount counts those closed to free descriptors or memory.
	ConnectionCount, ConnectionLimit int
	EvictedConnectionCount           uint64
	// DeniedCallCount counts calls and requests that the caller's role forbids.
	DeniedCallCount uint64
	// RequestDurations gives every request of a batch the duration of the slowest.
	RequestDurations histogram.Reading
	// Transits has the results of admission.MeasureTransit, for the requests whose clients allow that.
	Transits histogram.Reading
}

// Stats returns the current counters.
func (s *Server) Stats() Stats {
	connectionCount, connectionLimit := s.connections.getCount()
	return Stats{
		ConnectionCount:        connectionCount,
		ConnectionLimit:        connectionLimit,
		EvictedConnectionCount: s.connections.evictedCount.Load(),
		StreamCount:            s.counters.streams.Load(),
		RefusedConnectionCount: s.counters.refusedConnections.Load(),
		DeniedCallCount:        s.counters.deniedCalls.Load(),
		RequestDurations:       s.counters.requestDurations.Read(),
		Transits:               s.counters.transits.Read(),
	}
}
