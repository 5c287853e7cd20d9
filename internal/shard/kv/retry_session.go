package kv

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sort"
	"sync"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/slab"
	"github.com/finchline/splitkv/internal/flow/budget"
)

// The memory of a session with its map entry, and of a result without its detail.
const sessionBytes, storedResultBytes = 136, 56

const minBusyResultCount, detailChunkBytes = 64, 1 << 10

// session holds one client's results.
type session struct {
	watermark uint64
	// deadline is the latest of the client's results, including discarded ones.
	// The watermark must stay until then, to refuse their delayed attempts.
	deadline ids.Timestamp
	// Both lists ascend by sequence. Most results have no detail, and so no pointer.
	results   []resultHeader
	details   []resultDetail
	byteCount int
	// buffers is nil until a client that acknowledges results has had minBusyResultCount.
	buffers *sessionBuffers
	// maxSharedSequence bounds the client's results in shared generations. It is valid until the session is shared.
	maxSharedSequence uint64
}

// sessionBuffers spare the results of a busy client their allocations.
type sessionBuffers struct {
	results slab.FIFOStorage[resultHeader]
	details slab.FIFOStorage[resultDetail]
	// detailChunk's spare capacity takes the next small details. Results leave roughly in the
	// order in which they came, so a chunk is retained little longer than each of its details.
	detailChunk []byte
}

type (
	resultHeader = sequenced[resultFields]
	resultDetail = sequenced[[]byte]

	resultFields struct {
		deadline ids.Timestamp
		version  ids.Version
	}
	sequenced[T any] struct {
		sequence uint64
		value    T
	}
)

func searchSequence[T any](list []sequenced[T], sequence uint64) (index int, exists bool) {
	if count := len(list); count == 0 || list[count-1].sequence < sequence {
		return count, false
	}
	// Sequences are distinct, which bounds the index. A watermark is near the start.
	list = list[:min(max(sequence, list[0].sequence)-list[0].sequence, uint64(len(list)-1))+1]
	index = sort.Search(len(list), func(index int) bool { return list[index].sequence >= sequence })
	return index, list[index].sequence == sequence
}

// insertSequence reports whether element was new.
func insertSequence[T any](list *[]sequenced[T], element sequenced[T]) bool {
	index, exists := searchSequence(*list, element.sequence)
	if index == len(*list) {
		*list = append(*list, element)
	} else if !exists {
		*list = slices.Insert(*list, index, element)
	}
	return !exists
}

func removeFirst[T any](list []T, count int) []T {
	// Moving the rest keeps the capacity, but is worth it only while they are few.
	if len(list)-count <= max(count, 64) {
		return slices.Delete(list, 0, count)
	}
	clear(list[:count])
	return list[count:]
}

// add does not retain stored.detail. It replaces a result with an earlier deadline, which only some replicas may still hold.
func (s *session) add(watermark uint64, stored storedResult) {
	s.deadline = max(s.deadline, stored.deadline)
	if watermark > s.watermark {
		s.watermark = watermark
		resultCount, detailCount, byteCount := s.measureAcknowledged(watermark)
		s.byteCount -= byteCount
		s.results, s.details = removeFirst(s.results, resultCount), removeFirst(s.details, detailCount)
	}
	if stored.sequence == 0 {
		return
	}
	s.removeEarlierResult(stored)
	if s.buffers == nil && len(s.results) >= minBusyResultCount && watermark > 1 {
		s.buffers = &sessionBuffers{}
	}
	if s.buffers != nil {
		s.results = s.buffers.results.Grow(s.results, 1)
	}
	if insertSequence(&s.results, resultHeader{stored.sequence, resultFields{stored.deadline, stored.version}}) {
		if s.byteCount += storedResultBytes + len(stored.detail); len(stored.detail) > 0 {
			s.addDetail(stored.sequence, stored.detail)
		}
	}
}

func (s *session) removeEarlierResult(stored storedResult) {
	index, exists := searchSequence(s.results, stored.sequence)
	if !exists || s.results[index].value.deadline >= stored.deadline {
		return
	}
	s.results, s.byteCount = slices.Delete(s.results, index, index+1), s.byteCount-storedResultBytes
	if index, exists := searchSequence(s.details, stored.sequence); exists {
		s.byteCount -= len(s.details[index].value)
		s.details = slices.Delete(s.details, index, index+1)
	}
}

func (s *session) addDetail(sequence uint64, detail []byte) {
	b := s.buffers
	if b != nil {
		s.details = b.details.Grow(s.details, 1)
	}
	if b == nil || len(detail) > detailChunkBytes/4 {
		insertSequence(&s.details, resultDetail{sequence, bytes.Clone(detail)})
		return
	}
	if len(detail) > cap(b.detailChunk) {
		b.detailChunk = make([]byte, 0, detailChunkBytes)
	}
	copied := append(b.detailChunk, detail...)
	b.detailChunk = copied[len(copied):]
	insertSequence(&s.details, resultDetail{sequence, slices.Clip(copied)})
}

func (s *session) getResult(index int) storedResult {
	header := s.results[index]
	stored := storedResult{header.sequence, header.value.deadline, result{version: header.value.version}}
	if index, exists := searchSequence(s.details, header.sequence); exists {
		stored.detail = s.details[index].value
	}
	return stored
}

func (s *session) findResult(sequence uint64) *storedResult {
	if index, exists := searchSequence(s.results, sequence); exists {
		return new(s.getResult(index))
	}
	return nil
}

// measureAcknowledged returns the counts and the memory of the results below watermark.
func (s *session) measureAcknowledged(watermark uint64) (resultCount, detailCount, byteCount int) {
	resultCount, _ = searchSequence(s.results, watermark)
	detailCount, _ = searchSequence(s.details, watermark)
	return resultCount, detailCount, countResultBytes(resultCount, s.details[:detailCount])
}

func (s *session) removeExpired(logTime ids.Timestamp) {
	s.results = slices.DeleteFunc(s.results, func(r resultHeader) bool { return r.value.deadline < logTime })
	s.details = slices.DeleteFunc(s.details, func(d resultDetail) bool {
		_, exists := searchSequence(s.results, d.sequence)
		return !exists
	})
	s.byteCount = sessionBytes + countResultBytes(len(s.results), s.details)
}

func countResultBytes(resultCount int, details []resultDetail) int {
	byteCount := resultCount * storedResultBytes
	for _, detail := range details {
		byteCount += len(detail.value)
	}
	return byteCount
}

// generation holds the sessions that last changed in one interval of log time.
type generation struct {
	sessions map[clientID]*session
	// acknowledgingClients has the high half of each client ID that has acknowledged a result.
	acknowledgingClients map[uint64]bool
	// endTime ends the interval, and deadline is the latest of any session.
	endTime, deadline ids.Timestamp
	byteCount         int
	// getSharedEncoding is set once several tables hold the generation, which is then immutable.
	getSharedEncoding func() []byte
	charges           sharedCharges
}

func newGeneration(endTime ids.Timestamp) *generation {
	return &generation{sessions: make(map[clientID]*session), acknowledgingClients: make(map[uint64]bool), endTime: endTime}
}

func (g *generation) recordWatermark(client clientID, watermark uint64) {
	if watermark > 1 {
		g.acknowledgingClients[client.high] = true
	}
}

func (g *generation) isShared() bool { return g.getSharedEncoding != nil }

func (g *generation) share() {
	if !g.isShared() {
		g.getSharedEncoding = sync.OnceValue(g.encode)
		g.charges.byPool = map[*budget.Pool]sharedCharge{}
	}
}

func compareClients(a, b clientID) int {
	return cmp.Or(cmp.Compare(a.high, b.high), cmp.Compare(a.low, b.low))
}

// encode sorts the sessions, so that equal generations have equal encodings.
func (g *generation) encode() []byte {
	clients := slices.AppendSeq(make([]clientID, 0, len(g.sessions)), maps.Keys(g.sessions))
	slices.SortFunc(clients, compareClients)
	data := make([]byte, 0, g.byteCount/4)
	for _, client := range clients {
		s := g.sessions[client]
		if count := len(s.results); count == 0 || s.results[count-1].value.deadline != s.deadline {
			// Sequence 0 is no write. It carries the session's watermark and deadline.
			data = appendResult(data, client, s.watermark, storedResult{deadline: s.deadline})
		}
		for index := range s.results {
			data = appendResult(data, client, s.watermark, s.getResult(index))
		}
	}
	return data
}
