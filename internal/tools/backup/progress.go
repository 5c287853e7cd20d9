package backup

import (
	"sync/atomic"
	"time"
)

// Progress counts the finished work of an operation's current phase. It may be read meanwhile.
type Progress struct {
	RecordCount atomic.Int64
	// ByteCount counts bytes of the files read or written.
	ByteCount atomic.Int64
	// TotalBytes is the expected ByteCount, or zero if that is unknown.
	TotalBytes atomic.Int64
	// Phase is nil if the operation has only one.
	Phase atomic.Pointer[Phase]
}

// Phase is one pass of an operation over its data.
type Phase struct {
	// Verb is a past participle, such as "validated".
	Verb      string
	StartedAt time.Time
}

func (p *Progress) add(recordCount, byteCount int) {
	p.RecordCount.Add(int64(recordCount))
	p.ByteCount.Add(int64(byteCount))
}

func (p *Progress) startPhase(verb string, totalBytes int64) {
	p.RecordCount.Store(0)
	p.ByteCount.Store(0)
	p.TotalBytes.Store(totalBytes)
	p.Phase.Store(&Phase{verb, time.Now()})
}
