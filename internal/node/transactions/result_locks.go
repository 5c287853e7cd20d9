package transactions

import (
	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// These are an attempt's additional steps if its home is not its first partition; see kv/result_locks.go.

// homeClientMask derives the client ID of a home's commit. The caller's own could meet its result in the same shard.
const homeClientMask = 0x686f6d652d636f6d

// newHomeWriteID makes a commit repeatable, and gives it the caller's deadline. It returns nil if id is nil.
// The home refuses the commit after the attempt's deadline anyway, so it need not keep the result for longer.
func newHomeWriteID(id *pb.WriteID, attempt *pb.TxnAttempt) *pb.WriteID {
	derived := id.CloneVT()
	if derived != nil {
		derived.ClientLow, derived.DeadlineMicros = id.ClientLow^homeClientMask, min(id.DeadlineMicros, attempt.DeadlineMicros)
	}
	return derived
}

// newResultLock returns nil if the transaction stores no result.
func (a *attempt) newResultLock() *pb.TxnResultLock {
	if a.txn.WriteId == nil && len(a.txn.IdempotencyKey) == 0 {
		return nil
	}
	fingerprint, normalized := a.getFingerprints()
	if normalized != nil {
		fingerprint = normalized
	}
	return &pb.TxnResultLock{WriteId: a.txn.WriteId.CloneVT(), IdempotencyKey: a.txn.IdempotencyKey, Fingerprint: fingerprint}
}

func (a *attempt) recordFirstPrepared(response *pb.Response) {
	a.routes = nil
	for _, route := range response.Routes {
		a.routes = append(a.routes, route.CloneVT())
	}
}

// restartInFirstPartition ends an attempt that cannot commit, and makes the first partition the home of the later ones.
func (a *attempt) restartInFirstPartition(expired *pb.Response) {
	a.transaction.homeIndex = firstIndex
	a.restartTransaction(expired)
}
