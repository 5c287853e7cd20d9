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
	return response.Outcome == pb.Outcome_OUTCOME_APPLIED && len(response.Counters) == 0 && response.LoadedCount == 0 &&
		!response.Replayed && response.Session == nil && response.Mark == nil && len(response.ValueSequences) == 0 &&
		len(response.Records) == 0 && response.TxnState == 0 && response.Participant == nil && response.Remainder == nil && response.RestoreStatus == nil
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

// readResult returns a detail that aliases the decoder's data.
func (d *decoder) readResult() result {
	r := result{version: ids.Version(d.readUvarint())}
	if size := d.readUvarint(); size > 0 {
		r.detail = d.readBytes(size)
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
	// generations are ordered oldest first, and so the shared ones precede the others. A client's newest
	// session has its watermark. Its sessions in shared generations may hold further results.
	generations []*generation
	logTime     ids.Timestamp
	// The sums over generations. ownBytes and ownSessionCount omit the shared ones.
	byteCount, ownBytes, sessionCount, ownSessionCount int
	// recent saves most lookups, because one client's writes come in runs. conflictValuesClient interrupts those, and has the second.
	recent [2]locatedSession
}

type locatedSession struct {
	client     clientID
	session    *session
	generation *generation
}

// DecodeRetryTable is the inverse of Encode. Empty data is the empty table.
func DecodeRetryTable(data []byte) (*RetryTable, error) {
	table := &RetryTable{}
	for len(data) > 0 {
		byteCount, err := measureGeneration(data)
		if err != nil {
			return nil, err
		}
		g, err := decodeGeneration(data[:byteCount])
		if err != nil {
			return nil, err
		}
		table.generations = append(table.generations, g)
		table.byteCount, table.sessionCount = table.byteCount+g.byteCount, table.sessionCount+len(g.sessions)
		data = bytes.TrimPrefix(data[byteCount:], generationSeparator)
	}
	return table, nil
}

// Apply adds the results of a log entry, which advances log time to logTime.
func (t *RetryTable) Apply(results []byte, logTime ids.Timestamp) error {
	t.prune(logTime)
	for d := (decoder{data: results}); len(d.data) > 0; {
		client, watermark, stored := d.readStoredResult()
		if d.err != nil {
			return d.err
		}
		t.add(client, watermark, stored)
	}
	return nil
}

// Encode returns results that rebuild the table when applied to an empty one.
func (t *RetryTable) Encode() []byte { return t.NewEncoder()() }

// NewEncoder returns a function that encodes the table as it is now, from any task.
// The function holds no copy of a shared generation.
func (t *RetryTable) NewEncoder() func() []byte {
	listSharedParts := t.NewSharedPartLister()
	var ownParts [][]byte
	for _, g := range t.generations[len(t.listSharedGenerations()):] {
		ownParts = append(ownParts, g.encode())
	}
	return func() []byte {
		parts := slices.DeleteFunc(append(listSharedParts(), ownParts...), func(part []byte) bool { return len(part) == 0 })
		return bytes.Join(parts, generationSeparator)
	}
}

// NewSharedPartLister returns a function, for any task, that lists the parts of the table's present encoding which never
// change. The encoding of a clone has them too.
func (t *RetryTable) NewSharedPartLister() func() [][]byte {
	shared := slices.Clone(t.listSharedGenerations())
	return func() (parts [][]byte) {
		for _, g := range shared {
			parts = append(parts, g.getSharedEncoding())
		}
		return parts
	}
}

func (t *RetryTable) listSharedGenerations() []*generation {
	count := 0
	for count < len(t.generations) && t.generations[count].isShared() {
		count++
	}
	return t.generations[:count]
}

// readStoredResult is the inverse of appendResult.
func (d *decoder) readStoredResult() (client clientID, watermark uint64, stored storedResult) {
	return clientID{d.readUint64(), d.readUint64()}, d.readUvarint(), storedResult{d.readUvarint(), ids.Timestamp(d.readUvarint()), d.readResult()}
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
// election's, so it copies no session: both tables add to new generations.
func (t *RetryTable) Clone() *RetryTable {
	for _, g := range t.generations {
		g.share()
	}
	t.ownBytes, t.ownSessionCount = 0, 0
	clone := *t
	clone.generations = slices.Clone(t.generations)
	return &clone
}

// GetSize estimates the table's memory, including what it shares.
func (t *RetryTable) GetSize() int { return t.byteCount }

func (t *RetryTable) getRecent(client clientID) *locatedSession {
	if client == conflictValuesClient {
		return &t.recent[1]
	}
	return &t.recent[0]
}

// findSession returns nil for an unknown client. The caller must not change the session.
func (t *RetryTable) findSession(client clientID) (*session, *generation) {
	recent := t.getRecent(client)
	if recent.client == client && recent.session != nil {
		return recent.session, recent.generation
	}
	for _, g := range slices.Backward(t.generations) {
		if s := g.sessions[client]; s != nil {
			*recent = locatedSession{client, s, g}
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
		s = &session{watermark: s.watermark, deadline: s.deadline, maxSharedSequence: t.findMaxSharedSequence(client)}
	default:
		delete(holder.sessions, client)
		t.countChange(holder, -s.byteCount, -1)
	}
	s.removeExpired(t.logTime)
	newest.sessions[client], *t.getRecent(client) = s, locatedSession{client, s, newest}
	newest.recordWatermark(client, s.watermark)
	t.countChange(newest, s.byteCount, 1)
	return s, newest
}

func (t *RetryTable) findMaxSharedSequence(client clientID) (sequence uint64) {
	for _, g := range t.listSharedGenerations() {
		if s := g.sessions[client]; s != nil && len(s.results) > 0 {
			sequence = max(sequence, s.results[len(s.results)-1].sequence)
		}
	}
	return sequence
}

func (t *RetryTable) countChange(g *generation, byteCount, sessionCount int) {
	g.byteCount += byteCount
	t.byteCount += byteCount
	t.ownBytes += byteCount
	t.sessionCount += sessionCount
	t.ownSessionCount += sessionCount
}

func (t *RetryTable) add(client clientID, watermark uint64, stored storedResult) {
	if !t.canKeepValue(len(stored.detail)) && !client.isReserved() { // earlier releases logged and stored every value
		stored.result = stored.omitConflictValue()
	}
	s, g := t.getMutableSession(client)
	if s.watermark <= 1 {
		g.recordWatermark(client, watermark)
	}
	previousBytes := s.byteCount
	s.add(watermark, stored)
	g.deadline = max(g.deadline, s.deadline)
	t.countChange(g, s.byteCount-previousBytes, 0)
}

// find returns the write's result if the table has it, and whether the client
// has acknowledged the write.
func (t *RetryTable) find(id *writeID) (_ *result, acknowledged bool) {
	stored, acknowledged := t.findLatestResult(id)
	if stored == nil {
		return nil, acknowledged
	}
	return &stored.result, false
}

// findLatestResult is find with the result's deadline. A rejected write may renew that, so of several results the latest counts.
func (t *RetryTable) findLatestResult(id *writeID) (stored *storedResult, acknowledged bool) {
	s, holder := t.findSession(id.client)
	if s == nil || id.sequence < s.watermark {
		return nil, s != nil
	}
	if stored = s.findResult(id.sequence); !holder.isShared() && id.sequence > s.maxSharedSequence {
		return stored, false
	}
	for _, g := range t.listSharedGenerations() {
		if older := g.sessions[id.client]; older != nil {
			if other := older.findResult(id.sequence); other != nil && (stored == nil || other.deadline > stored.deadline) {
				stored = other
			}
		}
	}
	return stored, false
}

func (t *RetryTable) prune(logTime ids.Timestamp) {
	t.logTime, t.recent = logTime, [2]locatedSession{}
	for index, g := range slices.Backward(t.generations) {
		if g.deadline < logTime || len(g.sessions) == 0 {
			t.byteCount, t.sessionCount = t.byteCount-g.byteCount, t.sessionCount-len(g.sessions)
			if t.generations = slices.Delete(t.generations, index, index+1); !g.isShared() {
				t.ownBytes, t.ownSessionCount = t.ownBytes-g.byteCount, t.ownSessionCount-len(g.sessions)
			}
		}
	}
}
