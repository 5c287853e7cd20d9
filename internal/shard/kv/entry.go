package kv

import (
	"encoding/binary"
	"fmt"

	"github.com/finchline/splitkv/internal/base/ids"
)

const entryHeaderBytes = 1 + 6*8

// Entry is the payload of a Raft log entry. It holds either effects and
// results, or a control command.
//
// Its encoding is the format version in one byte; Term, LogTime, LastVersion,
// LatestExpiry and the lengths of Effects and Results as little-endian 64-bit
// integers; then Effects, Results and Control.
type Entry struct {
	// Format is the cluster version that the leader knew. A release exits on a higher one than its own.
	Format ids.ClusterVersion
	// Term is the term of evaluation. An entry logged in another term was
	// evaluated against a state that may never have existed, and has no effect.
	Term         ids.Term
	LogTime      ids.Timestamp
	LastVersion  ids.Version
	LatestExpiry ids.Timestamp
	// Effects are rows to store, as storage.AppendEffect encodes them.
	Effects []byte
	// Results are additions to the retry table.
	Results []byte
	// Control is opaque to this package.
	Control []byte
}

// encodeInPlace completes a buffer that holds room for the header, then Effects.
func (e *Entry) encodeInPlace(buffer []byte) []byte {
	buffer[0] = byte(e.Format)
	for index, field := range [...]uint64{
		uint64(e.Term), uint64(e.LogTime), uint64(e.LastVersion), uint64(e.LatestExpiry),
		uint64(len(e.Effects)), uint64(len(e.Results)),
	} {
		binary.LittleEndian.PutUint64(buffer[1+8*index:], field)
	}
	return append(append(buffer, e.Results...), e.Control...)
}

// DecodeEntry decodes what Evaluator.FinishEntry returns. The result aliases data.
func DecodeEntry(data []byte) (Entry, error) {
	if len(data) == 0 {
		return Entry{}, ErrMalformed
	}
	format := ids.ClusterVersion(data[0])
	if format < ids.ClusterVersion1 || format > ids.MaxClusterVersion {
		return Entry{}, fmt.Errorf("log entry has format version %d; this release reads up to version %d",
			format, ids.MaxClusterVersion)
	}
	d := decoder{data: data[1:]}
	entry := Entry{
		Format:       format,
		Term:         ids.Term(d.readUint64()),
		LogTime:      ids.Timestamp(d.readUint64()),
		LastVersion:  ids.Version(d.readUint64()),
		LatestExpiry: ids.Timestamp(d.readUint64()),
	}
	effectsSize, resultsSize := d.readUint64(), d.readUint64()
	entry.Effects, entry.Results = d.readBytes(effectsSize), d.readBytes(resultsSize)
	entry.Control = d.data
	return entry, d.err
}
