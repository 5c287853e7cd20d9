package writepipeline

import (
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/kv"
)

// HasResult is kv.Evaluator.HasResult, and false before Start.
func (p *Pipeline[C]) HasResult(write *kv.PreparedWrite) bool {
	return p.IsStarted() && p.evaluator.HasResult(write)
}

// GetDeadlineCommitIndex is kv.Evaluator.GetDeadlineCommitIndex, and zero before Start.
func (p *Pipeline[C]) GetDeadlineCommitIndex() ids.Index {
	if !p.IsStarted() {
		return 0
	}
	return p.evaluator.GetDeadlineCommitIndex()
}
