package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
)

const (
	// importVersionStep is the mean distance between the versions of an import's loads. For at least half
	// as many other writes, a shard's counter proves that a load has not applied.
	importVersionStep = 1 << 20
	// maxConditionalRounds loads of a line are conditional under --overwrite, so that one which
	// outlives its command replaces no later record. A key that keeps changing needs an unconditional one.
	maxConditionalRounds = 4
)

// LineStore is the part of client.Client that import and export use.
type LineStore interface {
	Store
	ClusterID() string
	LoadInSession(
		ctx context.Context, session *client.LoadSession, versionTag uint16, records []client.Record, expectedVersions []uint64,
	) ([]client.LoadResult, error)
	FenceLoads(ctx context.Context, session *client.LoadSession) ([]*pb.LoadReceipt, error)
	DeleteLoadReceipts(ctx context.Context, session *client.LoadSession) error
}

// importLine is the last line of a chunk for one key.
type importLine struct {
	client.Record
	state keyState
	// storedByteCount is the size of the value that the line would replace.
	storedByteCount int
	// hasUnexpiredLine is true if any of the key's lines in the chunk is unexpired.
	hasUnexpiredLine bool
	// superseded is the key's previous line in the chunk, or nil.
	superseded *importLine
}

// hasContentOf reports whether record equals the line, or one that it supersedes.
func (l *importLine) hasContentOf(record client.Record) bool {
	for l != nil && !hasEqualContent(record, l.Record) {
		l = l.superseded
	}
	return l != nil
}

func (l *importLine) isExpired() bool { return l.ExpiresAt.Equal(pastExpiry) }

// setHandled records the line's result, given the key's record.
func (l *importLine) setHandled(status keyStatus, version uint64, expiry time.Time) {
	if l.state = (keyState{status: status, version: version}); !expiry.IsZero() {
		l.state.expiryMicros = expiry.UnixMicro()
	}
}

// listLastLines returns the last record of each key, in key order.
func listLastLines(records []client.Record, isExpired func(client.Record) bool) []*importLine {
	storage, lines := make([]importLine, len(records)), make([]*importLine, 0, len(records))
	for index, record := range slices.Backward(records) {
		if isExpired(record) {
			record.ExpiresAt = pastExpiry
		}
		storage[index] = importLine{Record: record, hasUnexpiredLine: !record.ExpiresAt.Equal(pastExpiry)}
		lines = append(lines, &storage[index])
	}
	slices.SortStableFunc(lines, func(a, b *importLine) int { return cmp.Compare(a.Key, b.Key) })
	for index := len(lines) - 1; index > 0; index-- {
		if earlier, later := lines[index], lines[index-1]; earlier.Key == later.Key {
			later.superseded = earlier
			later.hasUnexpiredLine = later.hasUnexpiredLine || earlier.hasUnexpiredLine
		}
	}
	return slices.CompactFunc(lines, func(a, b *importLine) bool { return a.Key == b.Key })
}

func filterLines(lines []*importLine, isSelected func(keyState) bool) []*importLine {
	return slices.DeleteFunc(slices.Clone(lines), func(line *importLine) bool { return !isSelected(line.state) })
}

// lineLoader writes the chunks of an import, one after the other.
type lineLoader struct {
	store     LineStore
	session   *client.LoadSession
	state     *importState
	expiry    expiryChecker
	overwrite bool
	notify    func(message string)
	// offset is added to the input's versions, not to the shards' counters, so
	// repeated and resumed imports of one input do not accumulate offsets.
	offset         epochOffset
	isEpochStarted bool
	hasSentRecords bool
	// lastVersion is the highest counter that a shard has reported.
	lastVersion uint64
	// hasOldRelease means that a node refuses conditional loads.
	hasOldRelease bool
	// versionTag marks the records that the current chunk writes.
	versionTag uint16
	// earlierTags mark those that the runs which this import repeats wrote for that chunk.
	earlierTags []uint16
}

// getVersionTag returns the tag of the chunk with records, given that of the previous chunk. Tags count up from a
// hash of sessionID and skip zero, so every run with one checkpoint gives a chunk the same tag.
func getVersionTag(sessionID string, previousTag uint16, records []client.Record) uint16 {
	if len(records) == 0 {
		return previousTag
	}
	if previousTag == 0 {
		previousTag = uint16(crc32.ChecksumIEEE([]byte(sessionID)))
	}
	return max(previousTag+1, 1)
}

func (l *lineLoader) getSender() loadSender {
	if l.state.IsSessionRefused {
		return unfencedSender{counterSender{l.store}, l.getMarkerKey()}
	}
	return sessionSender{l.store, l.session, l.versionTag}
}

// endSession deletes the receipts once no run can need them. A failure leaves one small row in each shard.
func (l *lineLoader) endSession(ctx context.Context) {
	const timeout = 10 * time.Second
	if l.versionTag != 0 && !l.state.isResumable() {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		_ = l.store.DeleteLoadReceipts(ctx, l.session)
	}
}

// startEpoch covers the keys that the input lacks: they may have existed in its source.
// It raises the counters, so the loads of an earlier run must be resolved first.
func (l *lineLoader) startEpoch(ctx context.Context) (err error) {
	if l.isEpochStarted {
		return nil
	}
	l.isEpochStarted = true
	if !l.overwrite {
		if err := checkConditionalLoads(ctx, l.store); err != nil {
			return err
		}
	}
	if err := l.waitForUnfencedLoads(ctx); err != nil {
		return err
	}
	if l.lastVersion, err = getLastVersion(ctx, l.store); err != nil {
		return err
	}
	l.lastVersion = max(l.lastVersion, uint64(l.offset))
	return raiseVersions(ctx, l.store, uint64(l.offset))
}

// acceptOldRelease returns err, unless loads without a session or without conditions can avoid it.
func (l *lineLoader) acceptOldRelease(ctx context.Context, err error) error {
	if !l.state.IsSessionRefused && isSessionRefused(err) {
		l.state.IsSessionRefused = true
		return l.state.save(l.state.checkpointPath)
	}
	if !l.overwrite || !errors.Is(err, errOldRelease) {
		return err
	}
	l.hasOldRelease = true
	return l.state.extendLoadTimeout(ctx)
}

// loadChunk returns the count of imported lines.
func (l *lineLoader) loadChunk(ctx context.Context, next *chunk) (importedCount int, err error) {
	records, err := l.expiry.removeExpired(ctx, next.records)
	if err != nil {
		return 0, err
	}
	l.versionTag = getVersionTag(l.session.ID, l.state.VersionTag, next.records)
	if l.earlierTags = l.state.history.matchInput(next.data); len(next.records) > 0 {
		if err := l.state.history.recordChunk(l.versionTag); err != nil {
			return 0, err
		}
	}
	lines := listLastLines(next.records, l.expiry.isKnownExpired)
	if err := errors.Join(l.state.index.readStates(lines), l.state.startChunk(next)); err != nil {
		return 0, err
	}
	isOmitted := func(state keyState) bool { return state.status.isOmitted() }
	previousOmittedCount := len(filterLines(lines, isOmitted))
	for _, line := range lines {
		line.state.isPending = true
		if state, isResumed := l.state.resumedStates[line.Key]; isResumed {
			line.state = state
		}
	}
	if err := l.resolveEarlierLoads(ctx, filterLines(lines, isSent)); err != nil {
		return 0, err
	}
	if err := l.startEpoch(ctx); err != nil {
		return 0, err
	}
	for round := 0; ; round++ {
		pending := filterLines(lines, isPending)
		if len(pending) == 0 {
			break
		}
		if err := l.loadLines(ctx, pending, l.hasOldRelease || l.overwrite && round >= maxConditionalRounds); err != nil {
			if sent := filterLines(lines, isSent); len(sent) > 0 {
				err = fmt.Errorf("%d keys of lines %d to %d, from %.100q to %.100q, may have been written: %w",
					len(sent), l.state.LineCount+1, l.state.LineCount+next.lineCount, sent[0].Key, sent[len(sent)-1].Key, err)
			}
			return 0, err
		}
	}
	if err := l.state.finishChunk(ctx, next, lines); err != nil {
		return 0, err
	}
	l.state.VersionTag = l.versionTag
	l.state.ExpiredCount += int64(len(next.records) - len(records))
	return len(records) + previousOmittedCount - len(filterLines(lines, isOmitted)), nil
}

func isPending(state keyState) bool { return state.isPending }

func isSent(state keyState) bool { return state.sentVersion != 0 }

// resolveEarlierLoads handles the lines that an earlier run sent without learning the outcome.
// Those that are proved unwritten stay pending.
func (l *lineLoader) resolveEarlierLoads(ctx context.Context, lines []*importLine) error {
	if len(lines) == 0 {
		return nil
	}
	records := make([]client.Record, len(lines))
	for index, line := range lines {
		records[index] = client.Record{Key: line.Key, Version: line.state.sentVersion}
	}
	isUnwritten, err := l.settleEarlierLoads(ctx, records)
	if err != nil {
		return err
	}
	for index, line := range lines {
		if isUnwritten[index] {
			line.state.sentVersion = 0
		}
	}
	return errors.Join(l.compareLines(ctx, filterLines(lines, isSent)), l.state.journalStates(lines))
}

// settleEarlierLoads returns once no load of an earlier run can apply, and reports which of records are unwritten.
func (l *lineLoader) settleEarlierLoads(ctx context.Context, records []client.Record) ([]bool, error) {
	if sender, hasSession := l.getSender().(sessionSender); hasSession {
		if isUnwritten, err := sender.fenceRecords(ctx, records); !isSessionRefused(err) {
			return isUnwritten, err
		}
	}
	if err := waitForEarlierLoads(ctx, l.state.getLoadTimeout()); err != nil {
		return nil, err
	}
	return proveUnwritten(ctx, l.store, records)
}

// loadLines makes one attempt to handle each of lines. Without --overwrite, a key
// that another client has written or deleted is only compared from then on.
func (l *lineLoader) loadLines(ctx context.Context, lines []*importLine, isUnconditional bool) error {
	for _, line := range lines {
		// An expired line requires an absent key only if the key has an earlier, unexpired line.
		if line.state.status == keyUnseen && !line.hasUnexpiredLine {
			line.state.isPending = false
		}
	}
	err := l.compareLines(ctx, filterLines(lines, isPending))
	for writable := filterLines(lines, isPending); err == nil && len(writable) > 0; {
		count := countWithinLimit(writable, pb.MaxStoredOperandBytes, func(line *importLine) int { return line.storedByteCount })
		err, writable = l.sendLines(ctx, writable[:count], isUnconditional), writable[count:]
	}
	return errors.Join(l.acceptOldRelease(ctx, err), l.state.journalStates(lines))
}

// sendLines gives all lines one Version. Each shard must handle its lines in one request, so that
// its counter passes that Version for all of them or for none.
func (l *lineLoader) sendLines(ctx context.Context, lines []*importLine, isUnconditional bool) error {
	now := time.Now()
	version := min(l.lastVersion, pb.GetMaxLoadedVersion(now))
	for _, line := range lines {
		version = max(version, l.offset.raiseVersion(line.Version, now))
	}
	step := epochOffset(importVersionStep)
	if !l.state.IsSessionRefused {
		step /= 2 // The shard rounds up to the next version with the tag, which adds the other half.
	}
	version = step.raiseVersion(version, now)
	if l.state.IsSessionRefused && pb.GetNextVersion(version) != version+1 {
		// An earlier release skips no tagged version, and would give the load's expected version to the next write.
		version = epochOffset(1).raiseVersion(version, now)
	}
	records := make([]client.Record, len(lines))
	var expectedVersions []uint64
	for index, line := range lines {
		records[index] = line.Record
		records[index].Version, line.state.sentVersion = version, version
		if !isUnconditional {
			expectedVersions = append(expectedVersions, line.state.version)
		}
	}
	if err := l.state.journalStates(lines); err != nil {
		return err
	}
	l.hasSentRecords = true
	results, err := loadAtMostOnce(ctx, l.getSender(), l.state, records, expectedVersions)
	for index, result := range results {
		l.lastVersion = max(l.lastVersion, version, result.Version)
		if line := lines[index]; result.Outcome == pb.Outcome_OUTCOME_APPLIED {
			line.setHandled(keyOwned, result.Version, line.ExpiresAt)
		} else if result.Outcome != pb.Outcome_OUTCOME_UNKNOWN {
			line.state.sentVersion = 0
		}
	}
	return err
}

// compareLines reads the keys of pending lines whose loads, if any, have settled. It handles each
// line, or leaves it pending with the version that it may replace.
func (l *lineLoader) compareLines(ctx context.Context, lines []*importLine) error {
	keys, linesByKey := make([]string, len(lines)), make(map[string]*importLine, len(lines))
	for index, line := range lines {
		keys[index], linesByKey[line.Key] = line.Key, line
	}
	// vanished holds the records that absent keys had, or may have had.
	var vanished []client.Record
	if err := visitRecords(ctx, l.store, keys, func(current client.Record) error {
		line := linesByKey[current.Key]
		switch line.storedByteCount = len(current.Value); {
		case current.Version != 0:
			l.compareLine(line, current)
		case isSent(line.state):
			vanished = append(vanished, line.Record)
		case line.isExpired() && line.state.status == keyUnseen:
			line.setHandled(keyEqual, 0, pastExpiry)
		case line.isExpired():
			line.setHandled(keyEqual, 0, convertExpiry(line.state.expiryMicros))
		case l.overwrite || line.state.status == keyUnseen:
			line.state = keyState{isPending: true}
		default:
			vanished = append(vanished, client.Record{Key: line.Key, ExpiresAt: convertExpiry(line.state.expiryMicros)})
		}
		return nil
	}); err != nil {
		return err
	}
	deleted, err := l.expiry.listDeleted(ctx, vanished)
	if err != nil {
		return err
	}
	for _, record := range vanished {
		line := linesByKey[record.Key]
		line.state = keyState{isPending: !isSent(line.state)}
	}
	for _, record := range deleted {
		linesByKey[record.Key].state = keyState{status: keyMissing}
	}
	return nil
}

func (l *lineLoader) isFromRepeatedRun(line *importLine, current client.Record) bool {
	return slices.ContainsFunc(l.earlierTags, func(tag uint16) bool { return pb.HasVersionTag(current.Version, tag) }) && line.hasContentOf(current)
}

func (l *lineLoader) compareLine(line *importLine, current client.Record) {
	state, isEqual := &line.state, hasEqualContent(current, line.Record)
	isUnwritten := !isSent(*state) || current.Version <= state.sentVersion || current.Version == state.version
	// No client's write gets a tag, but another import may have the same one. So it identifies only a load that was sent.
	hasLoadVersion := pb.HasVersionTag(current.Version, l.versionTag) || current.Version <= pb.GetNextVersion(state.sentVersion)
	switch {
	case isUnwritten && (l.overwrite || state.status == keyOwned && current.Version == state.version):
		state.version, state.sentVersion = current.Version, 0
	case l.isFromRepeatedRun(line, current):
		line.setHandled(keyOwned, current.Version, current.ExpiresAt)
		state.isPending = !isEqual
	case isEqual && !isUnwritten && hasLoadVersion:
		line.setHandled(keyOwned, current.Version, current.ExpiresAt)
	case isEqual:
		line.setHandled(keyEqual, current.Version, current.ExpiresAt)
	default:
		line.setHandled(keyDiffering, current.Version, current.ExpiresAt)
	}
}
