package writepipeline

import (
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/shard/kv"
)

// CopiesLargeValue is kv.Evaluator.CopiesLargeValue.
func (p *Pipeline[C]) CopiesLargeValue(write *kv.PreparedWrite) bool {
	return p.evaluator.CopiesLargeValue(write)
}

// reclassifyWrites removes from a fetch of small writes those that would log large stored
// values, for TakeReclassified. It returns the stored bytes that the remaining writes would log.
func (p *Pipeline[C]) reclassifyWrites(f *Fetch[C]) (copiedBytes int) {
	count := 0
	for index := range f.Writes {
		byteCount := p.evaluator.EstimateCopiedBytes(&f.Writes[index])
		if byteCount >= admission.MinLargeWriteBytes && !f.IsLarge {
			p.reclassified = append(p.reclassified, f.Calls[index])
			continue
		}
		if count < index {
			f.Calls[count], f.Writes[count] = f.Calls[index], f.Writes[index]
		}
		count, copiedBytes = count+1, copiedBytes+byteCount
	}
	p.truncateFetch(f, count)
	return copiedBytes
}

// TakeReclassified returns the calls that FinishFetch and EvaluateFetched have removed because
// they would log large stored values. The owner must queue them as large writes.
func (p *Pipeline[C]) TakeReclassified() (calls []C) {
	calls, p.reclassified = p.reclassified, nil
	return calls
}
