package transactions

import (
	"strings"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
)

// A response aliases its frame, and so keeps the records of other transactions in memory.
// An attempt that waits for its remaining prepares therefore retains only copies, and is charged for their records.

// smallRecordBytes are retained even without room, so that under overload the usual transactions that have begun finish.
const smallRecordBytes = 16 << 10

// summarizeResponse copies what an attempt needs of response, except for its records.
func summarizeResponse(response *pb.Response) *pb.Response {
	summary := &pb.Response{
		Outcome: response.Outcome, Version: response.Version, Counters: response.Counters, CommitDeadlineMicros: response.CommitDeadlineMicros,
		Participant: response.Participant.CloneVT(), Failure: response.Failure.CloneVT(), CommitTime: response.CommitTime.CloneVT(),
	}
	if summary.Failure != nil {
		summary.Failure.Message = strings.Clone(summary.Failure.Message)
	}
	return summary
}

// retainRecords returns copies of records. If the node has no room for them, it refuses the attempt and returns nil.
func (a *attempt) retainRecords(records ...*pb.Record) (copies []*pb.Record) {
	byteCount := pb.CountRecordBytes(records)
	if byteCount == 0 {
		return nil
	}
	if a.chargedBytes+byteCount > a.byteCount+smallRecordBytes && !a.account.HasRoom(byteCount) {
		a.refusal, a.hasDroppedRecords = admission.FullFailure, true
		return nil
	}
	a.setCharge(a.chargedBytes + byteCount)
	for _, record := range records {
		copies = append(copies, record.CloneVT())
	}
	return copies
}
