package txntable

import (
	"bytes"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/statepb"
)

// Many decisions hold the same record, such as an event's seat map. In the log, a decision may take such a value from another
// that is in the table. The table holds only whole decisions, so a source need not outlast the entry that names it.
// Both have one home, so whoever follows that partition through splits and merges sees the source.

// findSourceValue returns nil unless the table has the record that source names, in a decision of home.
func (t *Table) findSourceValue(home []byte, source *statepb.TxnValueSource) []byte {
	other := t.FindDecision(pb.TxnAttemptID{High: source.IdHigh, Low: source.IdLow})
	if records := other.GetResult().GetRecords(); uint64(source.SourceIndex) < uint64(len(records)) && bytes.Equal(other.Attempt.Home, home) {
		return records[source.SourceIndex].Value
	}
	return nil
}

// IsValueSource reports whether a decision of home may name source in place of value. source may be nil.
func (t *Table) IsValueSource(home []byte, source *statepb.TxnValueSource, value []byte) bool {
	return source != nil && len(value) > 0 && bytes.Equal(t.findSourceValue(home, source), value)
}

func (t *Table) hasValueSources(decision *statepb.TxnDecision) bool {
	for _, source := range decision.ValueSources {
		if uint64(source.RecordIndex) >= uint64(len(decision.Result.GetRecords())) || len(t.findSourceValue(decision.Attempt.Home, source)) == 0 {
			return false
		}
	}
	return true
}

// resolveValueSources returns decision without sources. If the table lacks one, that has no result.
func (t *Table) resolveValueSources(decision *statepb.TxnDecision) *statepb.TxnDecision {
	if len(decision.ValueSources) == 0 {
		return decision
	}
	resolved := decision.CloneVT()
	if resolved.ValueSources = nil; !t.hasValueSources(decision) {
		resolved.Result = nil
		return resolved
	}
	for _, source := range decision.ValueSources {
		resolved.Result.Records[source.RecordIndex].Value = t.findSourceValue(decision.Attempt.Home, source)
	}
	return resolved
}
