package writepipeline

import "github.com/finchline/splitkv/internal/shard/kv"

// HasResult is kv.Evaluator.HasResult, and false before Start.
func (p *Pipeline[C]) HasResult(write *kv.PreparedWrite) bool {
	return p.IsStarted() && p.evaluator.HasResult(write)
}
