package kv

import (
	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/prefetch"
)

// PrefetchRequests prepares a pass over requests that other cores have decoded.
// A transaction is a tree of small objects, and reading one after another would
// wait for each of them in turn. This takes one level of all trees at a time.
func PrefetchRequests(count int, getRequest func(index int) *pb.Request) {
	for _, prefetchLevel := range [...]func(*pb.TxnRequest){prefetchTxn, prefetchLists, prefetchElements} {
		for index := range count {
			if txn := getRequest(index).Txn; txn != nil {
				prefetchLevel(txn)
			}
		}
	}
}

// PrefetchWrites prepares the evaluation of fetched writes.
func PrefetchWrites(writes []Write) {
	PrefetchRequests(len(writes), func(index int) *pb.Request { return writes[index].Request })
	for _, write := range writes {
		for index := range write.rows {
			prefetch.Value(&write.rows[index])
		}
		for _, condition := range write.Request.Txn.GetConditions() {
			prefetch.Bytes(condition.Key)
		}
		for _, mutation := range write.Request.Txn.GetMutations() {
			prefetch.Bytes(mutation.Key)
			prefetch.Bytes(mutation.Value[:min(len(mutation.Value), 512)])
		}
	}
}

func prefetchTxn(txn *pb.TxnRequest) {
	prefetch.Value(&txn.Conditions)
	prefetch.Value(&txn.WriteId)
}

func prefetchLists(txn *pb.TxnRequest) {
	if txn.WriteId != nil {
		prefetch.Value(&txn.WriteId.ClientHigh)
		prefetch.Value(&txn.WriteId.SentMicros)
	}
	if len(txn.Conditions) > 0 {
		prefetch.Value(&txn.Conditions[0])
	}
	prefetch.Value(&txn.Mutations[0])
}

func prefetchElements(txn *pb.TxnRequest) {
	for _, condition := range txn.Conditions {
		prefetch.Value(&condition.Key)
	}
	for _, mutation := range txn.Mutations {
		prefetch.Value(&mutation.Key)
		prefetch.Value(&mutation.TtlMs)
	}
}
