package writepipeline

// runningFetchBytes stands for the rows that a running fetch has yet to read. The first
// is free, so that light load does not touch the counter that a node's shards share.
const runningFetchBytes = 256 << 10

// GetMemoryBytes estimates what the writes hold that have left the admission queue and are not applied.
// An entry's effects count twice, for its encoding and for the evaluator's overlay.
func (p *Pipeline[C]) GetMemoryBytes() int {
	return max(p.runningCount-1, 0)*runningFetchBytes + p.unevaluatedBytes + 2*p.unappliedBytes + p.conflictBytes
}
