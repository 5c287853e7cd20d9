package kv

import pb "github.com/finchline/splitkv/api/splitkv/v1"

// HasResult reports whether write is a retry that can have no effect. Evaluate will replay its
// stored result, or refuse it if its deadline or the client's watermark has removed that meanwhile.
func (e *Evaluator) HasResult(write *PreparedWrite) bool {
	if !write.id.isInDoubt {
		return false
	}
	stored, _ := e.retries.find(&write.id)
	// Only after a rejection may a retry have a later deadline, and so outlive the result.
	var response pb.Response
	return stored != nil && stored.fillResponse(&response) == nil && response.Outcome != pb.Outcome_OUTCOME_REJECTED
}
