package transactions

import (
	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// These are an attempt's additional steps if its home is not its first partition; see kv/result_locks.go.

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
