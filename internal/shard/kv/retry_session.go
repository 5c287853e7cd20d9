package kv

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/finchline/splitkv/internal/base/ids"
)

// The memory of a session with its map entry, and of a result without its detail.
const sessionBytes, storedResultBytes = 112, 56

// session holds one client's results.
type session struct {
	watermark uint64
	// deadline is the latest of the client's results, including discarded ones.
	// The watermark must stay until then, to refuse their delayed attempts.
	deadline  ids.Timestamp
	results   []storedResult // ascending by sequence
	byteCount int
}

func (s *session) search(sequence uint64) (int, bool) {
	if count := len(s.results); count == 0 || s.results[count-1].sequence < sequence {
		return count, false
	}
	return slices.BinarySearchFunc(s.results, sequence, func(r storedResult, sequence uint64) int {
		return cmp.Compare(r.sequence, sequence)
	})
}

func (s *session) add(watermark uint64, stored storedResult) {
	s.deadline = max(s.deadline, stored.deadline)
	if watermark > s.watermark {
		s.watermark = watermark
		acknowledged, _ := s.search(watermark)
		s.byteCount -= countResultBytes(s.results[:acknowledged])
		// Moving the rest keeps the capacity, but is worth it only while they are few.
		if len(s.results)-acknowledged <= max(acknowledged, 64) {
			s.results = slices.Delete(s.results, 0, acknowledged)
		} else {
			s.results = s.results[acknowledged:]
		}
	}
	if index, exists := s.search(stored.sequence); !exists && stored.sequence != 0 {
		s.results = slices.Insert(s.results, index, stored)
		s.byteCount += storedResultBytes + len(stored.detail)
	}
}

func (s *session) removeExpired(logTime ids.Timestamp) {
	s.results = slices.DeleteFunc(s.results, func(r storedResult) bool { return r.deadline < logTime })
	s.byteCount = sessionBytes + countResultBytes(s.results)
}

func countResultBytes(results []storedResult) (byteCount int) {
	for index := range results {
		byteCount += storedResultBytes + len(results[index].detail)
	}
	return byteCount
}

// generation holds the sessions that last changed in one interval of log time.
type generation struct {
	sessions map[clientID]*session
	// endTime ends the interval, and deadline is the latest of any session.
	endTime, deadline ids.Timestamp
	byteCount         int
	// getSharedEncoding is set once several tables hold the generation, which is then immutable.
	getSharedEncoding func() []byte
}

func newGeneration(endTime ids.Timestamp) *generation {
	return &generation{sessions: make(map[clientID]*session), endTime: endTime}
}

func (g *generation) isShared() bool { return g.getSharedEncoding != nil }

func (g *generation) share() {
	if !g.isShared() {
		g.getSharedEncoding = sync.OnceValue(g.encode)
	}
}

// encode sorts the sessions, so that a simulation repeats exactly.
func (g *generation) encode() []byte {
	clients := slices.AppendSeq(make([]clientID, 0, len(g.sessions)), maps.Keys(g.sessions))
	slices.SortFunc(clients, func(a, b clientID) int { return cmp.Or(cmp.Compare(a.high, b.high), cmp.Compare(a.low, b.low)) })
	data := make([]byte, 0, g.byteCount/4)
	for _, client := range clients {
		s := g.sessions[client]
		if count := len(s.results); count == 0 || s.results[count-1].deadline != s.deadline {
			// Sequence 0 is no write. It carries the session's watermark and deadline.
			data = appendResult(data, client, s.watermark, storedResult{deadline: s.deadline})
		}
		for _, stored := range s.results {
			data = appendResult(data, client, s.watermark, stored)
		}
	}
	return data
}
