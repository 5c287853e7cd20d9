package kv

import (
	"encoding/binary"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// The results of an entry are deferred only within maxBusyEntryInterval of the previous entry.
	maxBusyEntryInterval = 10 * time.Millisecond
	maxDeferredBytes     = 32 << 10
)

// AppliedRetries is the RetryTable of a replica's applied state. Nothing reads that between two flushes, and each entry
// of a busy shard finds its clients' sessions outside the processor's cache. So the results of
// successive entries stay as they were logged, and are added together. It is not safe for concurrent use.
type AppliedRetries struct {
	table *RetryTable
	// deferred has, for each entry, its log time, the size of its results, and those in format 2.
	deferred []byte
	logTime  ids.Timestamp
}

// NewAppliedRetries takes ownership of table.
func NewAppliedRetries(table *RetryTable) *AppliedRetries { return &AppliedRetries{table: table} }

// ApplyResults is Entry.ApplyResults.
func (a *AppliedRetries) ApplyResults(entry *Entry, logTime ids.Timestamp) error {
	isBusy := logTime.Sub(a.logTime) < maxBusyEntryInterval
	if a.logTime = logTime; !isBusy || entry.Format < EntryFormatCompact {
		return entry.ApplyResults(a.GetTable(), logTime)
	}
	if len(a.deferred)+len(entry.results) > maxDeferredBytes {
		a.addDeferred()
		return entry.ApplyResults(a.table, logTime)
	}
	if err := validateCompactResults(entry.results); err != nil {
		return err
	}
	a.deferred = binary.AppendUvarint(binary.LittleEndian.AppendUint64(a.deferred, uint64(logTime)), uint64(len(entry.results)))
	a.deferred = append(a.deferred, entry.results...)
	return nil
}

func (a *AppliedRetries) addDeferred() {
	for d := (decoder{data: a.deferred}); len(d.data) > 0; {
		a.table.prune(ids.Timestamp(d.readUint64()))
		_ = a.table.addCompactResults(d.readBytes(d.readUvarint())) // ApplyResults has validated them.
	}
	a.deferred = a.deferred[:0]
}

// GetTable returns a table that has every result until the next ApplyResults.
func (a *AppliedRetries) GetTable() *RetryTable {
	a.addDeferred()
	a.deferred = nil
	return a.table
}

// Clone is RetryTable.Clone.
func (a *AppliedRetries) Clone() *RetryTable { return a.GetTable().Clone() }

// GetSize is RetryTable.GetSize. Deferred results count only with their encoding, as they also acknowledge about as many.
func (a *AppliedRetries) GetSize() int { return a.table.GetSize() + len(a.deferred) }

// ChargeAccount calls RetryAccount.ChargeTable, without the deferred results.
func (a *AppliedRetries) ChargeAccount(account *RetryAccount) { account.ChargeTable(a.table) }
