package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// pruneInterval is the log time between two passes over the whole table.
const pruneInterval = 5 * time.Second

type clientID struct{ high, low uint64 }

// result is the outcome of one write. Most writes need only the version.
type result struct {
	version ids.Version
	detail  []byte // if set, the whole pb.Response
}

func newResult(response *pb.Response) result {
	if response.Outcome == pb.Outcome_OUTCOME_APPLIED && len(response.Counters) == 0 && response.LoadedCount == 0 && !response.Replayed {
		return result{version: ids.Version(response.Version)}
	}
	detail, _ := response.MarshalVT() // cannot fail
	return result{detail: detail}
}

func (r result) fillResponse(response *pb.Response) error {
	if len(r.detail) > 0 {
		return response.UnmarshalVT(r.detail)
	}
	response.Outcome, response.Version = pb.Outcome_OUTCOME_APPLIED, uint64(r.version)
	return nil
}

func (r result) appendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(r.version))
	return append(binary.AppendUvarint(buffer, uint64(len(r.detail))), r.detail...)
}

// readResult copies the detail, so that a result does not pin its log entry.
func (d *decoder) readResult() result {
	r := result{version: ids.Version(d.readUvarint())}
	if size := d.readUvarint(); size > 0 {
		r.detail = bytes.Clone(d.readBytes(size))
	}
	return r
}

type storedResult struct {
	sequence uint64
	deadline ids.Timestamp
	result
}

type session struct {
	watermark uint64
	// deadline is the latest of the client's results, including discarded ones.
	// The watermark must stay until then, to refuse their delayed attempts.
	deadline ids.Timestamp
	results  []storedResult // ascending by sequence
}

func (s *session) search(sequence uint64) (int, bool) {
	if count := len(s.results); count == 0 || s.results[count-1].sequence < sequence {
		return count, false
	}
	return slices.BinarySearchFunc(s.results, sequence, func(r storedResult, sequence uint64) int {
		return cmp.Compare(r.sequence, sequence)
	})
}

// RetryTable holds the result of each write that its client may still retry.
// It is replicated state, and both children of a split inherit all of it.
//
// A result leaves once the client acknowledges it or log time passes its
// deadline. Either way later attempts are refused, so no write runs twice.
// A RetryTable is not safe for concurrent use.
type RetryTable struct {
	sessions map[clientID]*session
	// shared holds, newest first, immutable sessions that clones may read too. A
	// session is copied to sessions when it changes, or at the next prune.
	shared    []map[clientID]*session
	nextPrune ids.Timestamp
}

// DecodeRetryTable is the inverse of Encode. Empty data is the empty table.
func DecodeRetryTable(data []byte) (*RetryTable, error) {
	table := &RetryTable{sessions: make(map[clientID]*session)}
	return table, table.Apply(data, 0)
}

// Apply adds the results of a log entry, which advances log time to logTime.
func (t *RetryTable) Apply(results []byte, logTime ids.Timestamp) error {
	t.prune(logTime)
	for d := (decoder{data: results}); len(d.data) > 0; {
		client := clientID{d.readUint64(), d.readUint64()}
		watermark := d.readUvarint()
		stored := storedResult{d.readUvarint(), ids.Timestamp(d.readUvarint()), d.readResult()}
		if d.err != nil {
			return d.err
		}
		t.add(client, watermark, stored)
	}
	return nil
}

// Encode returns results that rebuild the table when applied to an empty one.
// Equal tables have equal encodings, so that a simulation repeats exactly.
func (t *RetryTable) Encode() []byte {
	const typicalSessionBytes = 80
	clients := slices.AppendSeq(make([]clientID, 0, len(t.sessions)), maps.Keys(t.sessions))
	for _, layer := range t.shared {
		clients = slices.AppendSeq(clients, maps.Keys(layer))
	}
	slices.SortFunc(clients, func(a, b clientID) int {
		if a.high != b.high {
			return cmp.Compare(a.high, b.high)
		}
		return cmp.Compare(a.low, b.low)
	})
	clients = slices.Compact(clients)
	data := make([]byte, 0, typicalSessionBytes*len(clients))
	for _, client := range clients {
		s := t.getSession(client)
		// Sequence 0 is no write. It carries the session's watermark and deadline.
		data = appendResult(data, client, s.watermark, storedResult{deadline: s.deadline})
		for _, stored := range s.results {
			data = appendResult(data, client, s.watermark, stored)
		}
	}
	return data
}

func appendResult(buffer []byte, client clientID, watermark uint64, stored storedResult) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, client.high)
	buffer = binary.LittleEndian.AppendUint64(buffer, client.low)
	buffer = binary.AppendUvarint(buffer, watermark)
	buffer = binary.AppendUvarint(buffer, stored.sequence)
	buffer = binary.AppendUvarint(buffer, uint64(stored.deadline))
	return stored.appendTo(buffer)
}

// Clone returns an independent table. It runs inside a cutover's pause and an
// election's, so it copies no session: both tables copy on write.
func (t *RetryTable) Clone() *RetryTable {
	if len(t.sessions) > 0 {
		t.shared = append([]map[clientID]*session{t.sessions}, t.shared...)
		t.sessions = make(map[clientID]*session)
	}
	return &RetryTable{sessions: make(map[clientID]*session), shared: t.shared, nextPrune: t.nextPrune}
}

// getSession returns nil for an unknown client. The caller must not change the session.
func (t *RetryTable) getSession(client clientID) *session {
	s := t.sessions[client]
	for index := 0; s == nil && index < len(t.shared); index++ {
		s = t.shared[index][client]
	}
	return s
}

func (t *RetryTable) getMutableSession(client clientID) *session {
	s := t.sessions[client]
	if s == nil {
		s = &session{}
		if shared := t.getSession(client); shared != nil {
			*s = session{shared.watermark, shared.deadline, slices.Clone(shared.results)}
		}
		t.sessions[client] = s
	}
	return s
}

func (t *RetryTable) add(client clientID, watermark uint64, stored storedResult) {
	s := t.getMutableSession(client)
	s.deadline = max(s.deadline, stored.deadline)
	if watermark > s.watermark {
		s.watermark = watermark
		// Moving the rest keeps the capacity, but is worth it only while they are few.
		if acknowledged, _ := s.search(watermark); len(s.results)-acknowledged <= max(acknowledged, 64) {
			s.results = slices.Delete(s.results, 0, acknowledged)
		} else {
			s.results = s.results[acknowledged:]
		}
	}
	if index, exists := s.search(stored.sequence); !exists && stored.sequence != 0 {
		s.results = slices.Insert(s.results, index, stored)
	}
}

// find returns the write's result if the table has it, and whether the client
// has acknowledged the write.
func (t *RetryTable) find(id *pb.WriteID) (stored *result, acknowledged bool) {
	s := t.getSession(clientID{id.ClientHigh, id.ClientLow})
	if s == nil {
		return nil, false
	}
	if index, exists := s.search(id.Sequence); exists {
		return &s.results[index].result, false
	}
	return nil, id.Sequence < s.watermark
}

func (t *RetryTable) prune(logTime ids.Timestamp) {
	if logTime < t.nextPrune {
		return
	}
	t.nextPrune = logTime.Add(pruneInterval)
	for _, layer := range t.shared {
		for client := range layer {
			t.getMutableSession(client)
		}
	}
	t.shared = nil
	for client, s := range t.sessions {
		if s.deadline < logTime {
			delete(t.sessions, client)
			continue
		}
		s.results = slices.DeleteFunc(s.results, func(r storedResult) bool { return r.deadline < logTime })
	}
}
