package kv

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// generationInterval is the log time for which one generation takes changes.
const generationInterval = 10 * time.Second

type clientID struct{ high, low uint64 }

// result is the outcome of one write. Most writes need only the version.
type result struct {
	version ids.Version
	detail  []byte // if set, the whole pb.Response
}

// IsOnlyVersion reports whether an evaluated write applied, and its response holds nothing but the version.
func IsOnlyVersion(response *pb.Response) bool {
	return response.Outcome == pb.Outcome_OUTCOME_APPLIED && len(response.Counters) == 0 && response.LoadedCount == 0 && !response.Replayed
}

func newResult(response *pb.Response) result {
	if IsOnlyVersion(response) {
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

// RetryTable holds the result of each write that its client may still retry.
// It is replicated state, and every child of a split inherits all of it.
//
// A result leaves once the client acknowledges it or log time passes its
// deadline. Either way later attempts are refused, so no write runs twice.
//
// Only Encode takes time in proportion to the number of clients. A session moves
// to the newest generation when it changes, and a generation is dropped whole.
// A RetryTable is not safe for concurrent use.
type RetryTable struct {
	// generations are ordered oldest first. A client's newest session is the valid one.
	generations []*generation
	// The first inheritedCount of them came from the table of which this is a clone.
	inheritedCount int
	logTime        ids.Timestamp
	// The sums over generations.
	byteCount, sessionCount int
	// recent saves most lookups, because one client's writes come in runs.
	recent locatedSession
}

type locatedSession struct {
	client     clientID
	session    *session
	generation *generation
}

// DecodeRetryTable is the inverse of Encode. Empty data is the empty table.
func DecodeRetryTable(data []byte) (*RetryTable, error) {
	table := &RetryTable{}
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
func (t *RetryTable) Encode() []byte {
	parts := make([][]byte, len(t.generations))
	for index, g := range t.generations {
		if g.isShared() {
			parts[index] = g.getSharedEncoding()
		} else {
			parts[index] = g.encode()
		}
	}
	return slices.Concat(parts...)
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
	for _, g := range t.generations {
		g.share()
	}
	clone := *t
	clone.generations, clone.inheritedCount = slices.Clone(t.generations), len(t.generations)
	return &clone
}

// GetSize estimates the table's memory, and the part that it has not inherited.
func (t *RetryTable) GetSize() (totalBytes, ownBytes int) {
	for _, g := range t.generations[t.inheritedCount:] {
		ownBytes += g.byteCount
	}
	return t.byteCount, ownBytes
}

// findSession returns nil for an unknown client. The caller must not change the session.
func (t *RetryTable) findSession(client clientID) (*session, *generation) {
	if t.recent.client == client && t.recent.session != nil {
		return t.recent.session, t.recent.generation
	}
	for _, g := range slices.Backward(t.generations) {
		if s := g.sessions[client]; s != nil {
			t.recent = locatedSession{client, s, g}
			return s, g
		}
	}
	return nil, nil
}

// getMutableSession returns the client's session in the newest generation.
func (t *RetryTable) getMutableSession(client clientID) (*session, *generation) {
	last := len(t.generations) - 1
	if last < 0 || t.generations[last].isShared() || t.generations[last].endTime <= t.logTime {
		t.generations, last = append(t.generations, newGeneration(t.logTime.Add(generationInterval))), last+1
	}
	newest := t.generations[last]
	s, holder := t.findSession(client)
	switch {
	case holder == newest:
		return s, newest
	case s == nil:
		s = &session{}
	case holder.isShared():
		s = &session{watermark: s.watermark, deadline: s.deadline, results: slices.Clone(s.results), details: slices.Clone(s.details)}
	default:
		delete(holder.sessions, client)
		t.countChange(holder, -s.byteCount, -1)
	}
	s.removeExpired(t.logTime)
	newest.sessions[client], t.recent = s, locatedSession{client, s, newest}
	t.countChange(newest, s.byteCount, 1)
	return s, newest
}

func (t *RetryTable) countChange(g *generation, byteCount, sessionCount int) {
	g.byteCount += byteCount
	t.byteCount += byteCount
	t.sessionCount += sessionCount
}

func (t *RetryTable) add(client clientID, watermark uint64, stored storedResult) {
	s, g := t.getMutableSession(client)
	previousBytes := s.byteCount
	s.add(watermark, stored)
	g.deadline = max(g.deadline, s.deadline)
	t.countChange(g, s.byteCount-previousBytes, 0)
}

// find returns the write's result if the table has it, and whether the client
// has acknowledged the write.
func (t *RetryTable) find(id *writeID) (stored *result, acknowledged bool) {
	s, _ := t.findSession(id.client)
	if s == nil {
		return nil, false
	}
	if index, exists := searchSequence(s.results, id.sequence); exists {
		return new(s.getResult(index).result), false
	}
	return nil, id.sequence < s.watermark
}

func (t *RetryTable) prune(logTime ids.Timestamp) {
	t.logTime, t.recent = logTime, locatedSession{}
	for index, g := range slices.Backward(t.generations) {
		if g.deadline < logTime || len(g.sessions) == 0 {
			t.byteCount, t.sessionCount = t.byteCount-g.byteCount, t.sessionCount-len(g.sessions)
			if t.generations = slices.Delete(t.generations, index, index+1); index < t.inheritedCount {
				t.inheritedCount--
			}
		}
	}
}
