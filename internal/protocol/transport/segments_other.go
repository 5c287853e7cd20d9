//go:build !linux

package transport

import "github.com/finchline/splitkv/internal/protocol/rpc"

// readSegmentCounts fails: it needs Linux's TCP_INFO.
func readSegmentCounts(*rpc.Conn) (reading segmentReading, ok bool) { return reading, false }

// restartIfStale does nothing: it concerns Linux's BBR.
func (*pacingCheck) restartIfStale(*rpc.Conn) {}
