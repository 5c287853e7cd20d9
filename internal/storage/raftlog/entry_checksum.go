package raftlog

import (
	"go.etcd.io/raft/v3"

	"github.com/finchline/splitkv/internal/base/ids"
)

// ComputeEntryChecksum returns what GetEntryChecksum returns for an entry with data.
func ComputeEntryChecksum(data []byte) uint32 { return computeChecksum(data) }

// GetEntryChecksum returns the checksum of the data of the entry id, which may be the last truncated one. It does no I/O.
// The error is raft.ErrCompacted if only its ID is known, and raft.ErrUnavailable if the log has no such entry.
func (g *Group) GetEntryChecksum(id ids.EntryID) (uint32, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch checksum, isLive := g.findLiveChecksum(id); {
	case isLive:
		return checksum, nil
	case id != g.truncated:
		return 0, raft.ErrUnavailable
	case id != g.droppedEntry:
		return 0, raft.ErrCompacted
	default:
		return g.droppedChecksum, nil
	}
}

// SetTruncatedChecksum supplies the checksum of the entry id, which a restart or a snapshot may have left unknown.
// It has no effect if checksum is zero, or id is not the last truncated entry.
func (g *Group) SetTruncatedChecksum(id ids.EntryID, checksum uint32) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if id == g.truncated && checksum != 0 {
		g.droppedEntry, g.droppedChecksum = id, checksum
	}
}

// retainChecksum requires g.mu, and precedes the truncation through last.
// A zero checksum, that of no data, counts as unknown: a replay also finds it for an entry whose data a shrink has dropped.
func (g *Group) retainChecksum(last ids.EntryID) {
	if checksum, isLive := g.findLiveChecksum(last); isLive && checksum != 0 {
		g.droppedEntry, g.droppedChecksum = last, checksum
	}
}

// findLiveChecksum requires g.mu.
func (g *Group) findLiveChecksum(id ids.EntryID) (checksum uint32, isLive bool) {
	for index, s := range g.iterateSlots(id.Index) {
		switch {
		case index != id.Index || s.term != id.Term:
			return 0, false
		case s.segment == nil:
			return ComputeEntryChecksum(s.cached.Data), true
		default:
			return s.extent.checksum, true
		}
	}
	return 0, false
}
