package kv

import (
	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// PlainResponse stands for the pb.Response of most writes, which would take five cache lines from task to task.
type PlainResponse struct {
	// Conflict is nil if the write applied. The other fields are zero if it did not.
	Conflict   *pb.Record
	Version    ids.Version
	Counter    int64
	HasCounter bool
}

// FillResponse overwrites the fields that a PlainResponse can have, and reuses the array of response.Counters.
func (p *PlainResponse) FillResponse(response *pb.Response) {
	response.Outcome, response.Version, response.Counters, response.Current = pb.Outcome_OUTCOME_APPLIED, uint64(p.Version), response.Counters[:0], p.Conflict
	if p.Conflict != nil {
		response.Outcome = pb.Outcome_OUTCOME_CONFLICT
	} else if p.HasCounter {
		response.Counters = append(response.Counters, p.Counter)
	}
}

// Outcome is the answer to an evaluated write.
type Outcome struct {
	PlainResponse
	// Response, unless it is nil, replaces PlainResponse.
	Response *pb.Response
}

// CountValueBytes returns the size of the stored values that o retains.
func (o *Outcome) CountValueBytes() int {
	if o.Response == nil {
		return len(o.Conflict.GetValue())
	}
	return len(o.Response.Current.GetValue()) + pb.CountRecordBytes(o.Response.Records)
}

// isPlain reports whether the write's response can have no more than an outcome, a version, counters, a conflict and a failure.
func (w *PreparedWrite) isPlain() bool { return w.request == nil && w.phase == nil }

// fitsPlainResponse takes the response to a plain write.
func fitsPlainResponse(response *pb.Response) bool {
	return response.Outcome == pb.Outcome_OUTCOME_APPLIED && len(response.Counters) <= 1 ||
		response.Outcome == pb.Outcome_OUTCOME_CONFLICT && response.Current != nil
}

// EvaluateOutcome is Evaluate into a zero outcome, and allocates no response for most writes.
func (e *Evaluator) EvaluateOutcome(write *Write, outcome *Outcome) error {
	if !write.isPlain() {
		outcome.Response = &pb.Response{}
		return e.Evaluate(write, outcome.Response)
	}
	if e.emptyResponse == nil {
		e.emptyResponse = &pb.Response{}
	}
	response := e.emptyResponse
	if err := e.Evaluate(write, response); err != nil || !fitsPlainResponse(response) {
		outcome.Response, e.emptyResponse = response, nil
		return err
	}
	if outcome.Version, outcome.Conflict = ids.Version(response.Version), response.Current; len(response.Counters) == 1 {
		outcome.Counter, outcome.HasCounter = response.Counters[0], true
	}
	*response = pb.Response{Counters: response.Counters[:0]}
	return nil
}
