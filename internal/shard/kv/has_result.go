package kv

import (
	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// findRetryResult is RetryTable.find without a rejection from before the write renewed its deadline. That
// could leave the table while a delayed attempt can still apply. A follower of an earlier release would not replace it.
func (e *Evaluator) findRetryResult(id *writeID) (_ *result, isAcknowledged bool) {
	stored, isAcknowledged := e.retries.findLatestResult(id)
	if stored == nil || stored.deadline < id.deadline && stored.isRejection() && e.clusterVersion.Allows(ids.FeatureRenewedDeadlines) {
		return nil, isAcknowledged
	}
	return &stored.result, isAcknowledged
}

func (r result) isRejection() bool {
	var response pb.Response
	return r.fillResponse(&response) == nil && response.Outcome == pb.Outcome_OUTCOME_REJECTED
}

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
